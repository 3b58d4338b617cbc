package dev.braid.history;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.NodeId;
import dev.braid.history.ask.Questions;
import dev.braid.history.ask.Relations;
import dev.braid.history.ask.Tables;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Engines;
import dev.braid.history.keep.Archivist;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.store.Archives;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Warning;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A node's history. It has no thread, file or process until some query has a retention, or someone asks a question. */
public final class History implements AutoCloseable {
    /** How often the files are looked after. */
    public static final Duration PAUSE = Duration.ofSeconds(5);

    private static final Duration ENGINE_IDLE_TIME = Duration.ofMinutes(10);

    private final NodeId self;
    private final Archives archives;
    private final Engines engines;
    private final Archivist archivist;
    private final Questions questions;

    /** Call on the loop. */
    public History(Path directory, LiveResults live, Tables tables, Messenger messenger, Caps caps, Duration pause) {
        self = live.self();
        engines = new Engines(Questions.AT_ONCE, caps, ENGINE_IDLE_TIME);
        archives = new Archives(directory.toAbsolutePath().normalize());
        archivist = new Archivist(live, messenger, archives, caps, pause);
        questions = new Questions(new Relations(live, archives, tables, archivist::start), engines, caps);
        if (Files.exists(directory)) archivist.start();
    }

    public void catalog(long clusterId, Catalog catalog) {
        archives.belongTo(clusterId);
        if (catalog.topology().contains(self)
                && catalog.topology().siteOf(self).consoles()
                && catalog.queries().stream()
                        .anyMatch(query -> query.plan().options().retentionWindows() > 0)) archivist.start();
    }

    public Questions questions() {
        return questions;
    }

    public List<Warning> warnings() {
        return archivist.warnings();
    }

    @Override
    public void close() {
        engines.close();
        questions.close();
        archivist.close();
    }
}
