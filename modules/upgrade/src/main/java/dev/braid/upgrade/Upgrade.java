package dev.braid.upgrade;

import dev.braid.operators.plan.Planner;
import dev.braid.wire.Formats;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

    private final Changes changes;

    private Upgrade(Changes changes) {
        this.changes = changes;
    }

    /** Takes the step if the directory needs it, or finishes one that was cut short. No node may be running on it. */
    public static void run(Path directory, Planner planner) throws IOException {
        run(new Staging(directory, () -> {}), directory, planner);
    }

    static void run(Staging staging, Path directory, Planner planner) throws IOException {
        OwnerMark mark = OwnerMark.read(directory.resolve(OwnerMark.FILE));
        if (mark.format() < Formats.STORAGE) {
            Upgrade upgrade = prepare(directory, planner);
            staging.stage(upgrade.changes.files);
            staging.commit(new OwnerMark(Formats.STORAGE, mark.node()));
            LOG.info("{} now has data format {}, and had {}", directory, Formats.STORAGE, mark.format());
            upgrade.notes().forEach(LOG::info);
        }
        staging.finish();
    }

    /** For a directory of an earlier release. It writes nothing. */
    public static Upgrade prepare(Path directory, Planner planner) throws IOException {
        var changes = new Changes();
        try {
            for (Conversion conversion :
                    List.of(new CatalogConversion(planner), new CheckpointConversion(), new OverlapCheck()))
                conversion.prepare(directory, changes);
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
