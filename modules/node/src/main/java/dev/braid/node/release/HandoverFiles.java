package dev.braid.node.release;

import dev.braid.history.store.Scratch;
import dev.braid.platform.Releases.Stage;
import dev.braid.platform.Releases.Standby;
import dev.braid.wire.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What a node and its standby tell each other, in a private temporary directory. They are of different releases, so these lines never change. */
record HandoverFiles(Path directory) {
    private static final String VERDICT = "verdict", MERGED = "merged", DRAFT = "draft";

    /** A verdict travels in each of the node's reports. */
    private static final int MOST_NOTES = 10;

    /** The stage, the version, the three numbers, and a line for each note. */
    void writeVerdict(Standby standby) throws IOException {
        var lines = new ArrayList<>(List.of(standby.stage().name(), standby.version()));
        for (int number : new int[] {Formats.PROTOCOL, Formats.ENCODING, Formats.STORAGE}) lines.add("" + number);
        standby.notes().stream().limit(MOST_NOTES).forEach(note -> lines.add(note.replace('\n', ' ')));
        if (standby.notes().size() > MOST_NOTES) lines.add("`braid check-data` has the other notes");
        write(VERDICT, lines);
    }

    @Nullable
    Standby readVerdict() throws IOException {
        if (!(read(VERDICT) instanceof List<String> lines)) return null;
        int[] numbers = lines.subList(2, 5).stream().mapToInt(Integer::parseInt).toArray();
        return new Standby(
                lines.get(1),
                Stage.valueOf(lines.getFirst()),
                new Formats(numbers[0], numbers[1], numbers[2]),
                lines.subList(5, lines.size()));
    }

    /** The standby then checks the data again, and writes another. */
    void withdrawVerdict() throws IOException {
        Files.delete(directory.resolve(VERDICT));
    }

    boolean hasVerdict() {
        return Files.exists(directory.resolve(VERDICT));
    }

    /** A node's last act. Without it, the standby doesn't take over. */
    void writeMerged(Set<String> parts) throws IOException {
        write(MERGED, parts);
    }

    @Nullable
    List<String> readMerged() throws IOException {
        return read(MERGED);
    }

    void delete() {
        try {
            Scratch.deleteTree(directory);
        } catch (IOException | UncheckedIOException cause) {
            LoggerFactory.getLogger(HandoverFiles.class).debug("{} is left behind", directory, cause);
        }
    }

    private void write(String name, Collection<String> lines) throws IOException {
        Files.move(
                Files.write(directory.resolve(DRAFT), lines), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    private @Nullable List<String> read(String name) throws IOException {
        return Files.exists(directory.resolve(name)) ? Files.readAllLines(directory.resolve(name)) : null;
    }
}
