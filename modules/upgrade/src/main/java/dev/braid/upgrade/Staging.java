package dev.braid.upgrade;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.SortedMap;

/**
 * Replaces several files as one, whenever the process dies. The new contents first lie beside the old, where earlier releases overlook
 * them. One write of the {@link OwnerMark} then decides: before it the step begins again, and after it the next start finishes the renames.
 */
final class Staging {
    private static final String LIST = "upgrade";

    /** Beside its file, since a folder may be a link to another volume. */
    private static final String SUFFIX = ".upgraded";

    private final Path directory;
    private final Runnable afterEachWrite;

    Staging(Path directory, Runnable afterEachWrite) {
        this.directory = directory;
        this.afterEachWrite = afterEachWrite;
    }

    void stage(SortedMap<String, byte[]> files) throws IOException {
        for (String name : listed()) Files.deleteIfExists(directory.resolve(name + SUFFIX));
        write(LIST + SUFFIX, String.join("\n", files.keySet()).getBytes(StandardCharsets.UTF_8));
        publish(LIST);
        for (var file : files.entrySet()) write(file.getKey() + SUFFIX, file.getValue());
    }

    /** In place and within one sector, so it needs no room and can't be torn. */
    void commit(OwnerMark mark) throws IOException {
        Files.writeString(directory.resolve(OwnerMark.FILE), mark.text(), WRITE, DSYNC);
        afterEachWrite.run();
    }

    void finish() throws IOException {
        for (String name : listed())
            if (Files.exists(directory.resolve(name + SUFFIX))) publish(name);
            // The last life may have died between its rename and the sync.
            else syncFolderOf(name);
        if (Files.deleteIfExists(directory.resolve(LIST))) syncFolderOf(LIST);
    }

    private List<String> listed() throws IOException {
        Path list = directory.resolve(LIST);
        return Files.exists(list) ? Files.readAllLines(list) : List.of();
    }

    private void write(String name, byte[] content) throws IOException {
        Files.write(directory.resolve(name), content, CREATE, TRUNCATE_EXISTING, WRITE, DSYNC);
        syncFolderOf(name);
    }

    private void publish(String name) throws IOException {
        Files.move(directory.resolve(name + SUFFIX), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        syncFolderOf(name);
    }

    private void syncFolderOf(String name) throws IOException {
        try (var folder = FileChannel.open(directory.resolve(name).getParent(), READ)) {
            folder.force(true);
        }
        afterEachWrite.run();
    }
}
