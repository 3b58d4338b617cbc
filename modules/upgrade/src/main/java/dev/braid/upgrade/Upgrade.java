package dev.braid.upgrade;

import dev.braid.operators.plan.Planner;
import dev.braid.wire.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What makes a node's directory this release's. Working that out only reads, so it can't spoil the way back. */
public final class Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);

    /** The step can't go ahead, and has changed nothing. */
    public static final class Refused extends IOException {
        private static final long serialVersionUID = 1;

        private Refused(Path directory, Obstacle obstacle) {
            super(
                    directory + " can't be upgraded: " + obstacle.getMessage()
                            + ". Nothing in it has changed, so the release that wrote it still starts on it",
                    obstacle);
        }
    }

    /** Runs when nothing can refuse any more, and the earlier release can still open the directory. */
    public interface LastChance {
        void take() throws IOException;
    }

    /** That of 0.7. Earlier directories need conversions that later ones must not get. */
    static final int FIRST_NUMBERED = 4;

    private static final int MOST_TRIES = 3;

    /** For the step's own small files, and for whole blocks. */
    private static final long SPARE_BYTES = 1 << 20;

    private final Changes changes;

    private Upgrade(Changes changes) {
        this.changes = changes;
    }

    /** Takes the step if the directory needs it, or finishes one that was cut short. No node may be running on it. */
    public static void run(Path directory, Planner planner) throws IOException {
        run(directory, planner, () -> {});
    }

    public static void run(Path directory, Planner planner, LastChance lastChance) throws IOException {
        run(new Staging(directory, () -> {}), directory, planner, lastChance);
    }

    static void run(Staging staging, Path directory, Planner planner, LastChance lastChance) throws IOException {
        OwnerMark mark = OwnerMark.read(directory.resolve(OwnerMark.FILE));
        if (mark.format() < Formats.STORAGE) {
            Upgrade upgrade = prepare(directory, planner);
            staging.stage(upgrade.changes.files);
            lastChance.take();
            staging.commit(new OwnerMark(Formats.STORAGE, mark.node()));
            LOG.info("{} now has data format {}, and had {}", directory, Formats.STORAGE, mark.format());
            upgrade.notes().forEach(LOG::info);
        }
        staging.finish();
    }

    /** What the step would do to the queries of a node that may be running. Even with nothing to convert, each must still be planned. */
    public static List<String> check(Path directory, Planner planner) throws IOException {
        int format = OwnerMark.read(directory.resolve(OwnerMark.FILE)).format();
        if (format > Formats.STORAGE) throw new Refused(directory, new Obstacle("a later release wrote it"));
        for (int tries = 1; ; tries++)
            try {
                Upgrade upgrade = prepare(directory, planner);
                if (format < Formats.STORAGE) upgrade.checkRoom(directory);
                return format < Formats.STORAGE
                        ? upgrade.notes().stream()
                                .sorted(Comparator.comparing(note -> note.endsWith(Replanning.ROUTINE)))
                                .toList()
                        : List.of();
            } catch (NoSuchFileException | UncheckedIOException expiredMeanwhile) {
                if (tries == MOST_TRIES) throw expiredMeanwhile;
            }
    }

    private void checkRoom(Path directory) throws IOException {
        long needed = changes.files.values().stream()
                        .mapToLong(content -> content.length)
                        .sum()
                + SPARE_BYTES;
        // The catalog's folder may be a link to another volume.
        for (Path folder : Stream.concat(
                        Stream.of(directory),
                        changes.files.keySet().stream()
                                .map(name -> directory.resolve(name).getParent()))
                .toList())
            if (Files.getFileStore(folder).getUsableSpace() < needed)
                throw new Refused(directory, new Obstacle("the step needs " + needed + " free bytes in " + folder));
    }

    /** It writes nothing. */
    public static Upgrade prepare(Path directory, Planner planner) throws IOException {
        var changes = new Changes();
        int format = OwnerMark.read(directory.resolve(OwnerMark.FILE)).format();
        var conversions = new ArrayList<Conversion>(List.of(new CatalogConversion(planner, format)));
        if (format < FIRST_NUMBERED) conversions.addAll(List.of(new CheckpointConversion(), new OverlapCheck()));
        try {
            for (Conversion conversion : conversions) conversion.prepare(directory, changes);
        } catch (Obstacle obstacle) {
            throw new Refused(directory, obstacle);
        }
        return new Upgrade(changes);
    }

    /** What it does to queries, a sentence for each. */
    public List<String> notes() {
        return List.copyOf(changes.notes);
    }
}
