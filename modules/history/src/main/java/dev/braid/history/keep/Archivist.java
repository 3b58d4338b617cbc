package dev.braid.history.keep;

import dev.braid.history.store.Archives;
import dev.braid.history.store.Shelf;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps each query's files equal to its {@link Past}. Each duty has a thread, so that a long refill delays no saving. */
public final class Archivist {
    private interface Duty {
        @Nullable
        String attend(Past past, LiveResults.View view) throws IOException, InterruptedException;
    }

    private final LiveResults live;
    private final Archives archives;
    private final Chores chores;
    private final Packing packing;
    private final SpanFetcher refill;
    private final Duration pause;
    private boolean started;

    public Archivist(LiveResults live, PieceExchange peers, Packing packing, Chores chores, Duration pause) {
        this.live = live;
        this.packing = packing;
        this.chores = chores;
        this.pause = pause;
        archives = packing.archives();
        refill = new SpanFetcher(archives, peers, packing);
    }

    /** Call once there is history to keep. Later calls do nothing. */
    public synchronized void start() {
        if (started) return;
        started = true;
        chores.begin("history-save", Chores.Trouble.UNSAVED, pause, () -> tasks(this::save));
        chores.begin("history-pack", Chores.Trouble.UNPACKED, pause, () -> tasks(this::tidy));
        chores.begin("history-refill", Chores.Trouble.INCOMPLETE, pause, () -> tasks(this::refill));
    }

    private @Nullable String save(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (!past.hasRetention() || new Spooler(live, archives).save(past, view.keepWindows())) return null;
        return "the disk has no room for more";
    }

    private @Nullable String tidy(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (!view.current()) return null;
        archives.of(past.name()).deleteIf(past::hasLost);
        archives.of(past.name()).scrub();
        packing.packDue(past);
        return null;
    }

    private @Nullable String refill(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (!view.current() || !past.hasRetention() || past.isDropped()) return null;
        return refill.fetchFrom(past, view.peers());
    }

    private Map<Shelf, Chores.Task> tasks(Duty duty) throws IOException, InterruptedException {
        Set<String> stored = archives.names();
        LiveResults.View view =
                live.view(query -> query.plan().options().retentionWindows() > 0 || stored.contains(query.name()));
        if (view.current()) for (String name : stored) if (!view.names().contains(name)) archives.delete(name);
        var tasks = new LinkedHashMap<Shelf, Chores.Task>();
        for (Past past : view.pasts().values()) tasks.put(past.shelf(), () -> duty.attend(past, view));
        return tasks;
    }
}
