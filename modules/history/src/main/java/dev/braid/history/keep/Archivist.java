package dev.braid.history.keep;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Shelf;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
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

    /** By the id of each query's newest version. */
    private final Map<Long, Long> savedBefore = new ConcurrentHashMap<>();

    private boolean started;

    /** Call on the loop. */
    public Archivist(LiveResults live, PieceExchange peers, Packing packing, Chores chores, Duration pause) {
        this.live = live;
        this.packing = packing;
        this.chores = chores;
        this.pause = pause;
        archives = packing.archives();
        refill = new SpanFetcher(archives, peers, packing);
        live.results().retain(version -> savedBefore.getOrDefault(version, 0L));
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
        if (!past.hasRetention()) return null;
        boolean hadRoom = new Spooler(live, archives).save(past, view.keepWindows());
        long unsaved = archives.of(past.name()).firstLacking(past.kept().since(past.readableFrom()));
        savedBefore.put(past.newest().id(), archives.mayHoldBack() ? unsaved : Long.MAX_VALUE);
        return hadRoom ? null : "the disk has no room for more";
    }

    private @Nullable String tidy(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (!view.current()) return null;
        long reached = Objects.requireNonNull(view.catalog()).safeBeforeWindow();
        archives.of(past.name()).deleteIf(piece -> past.hasLost(piece, reached));
        archives.of(past.name()).scrub();
        packing.packDue(past);
        return null;
    }

    private @Nullable String refill(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (view.current() && past.isKept()) refill.fetchFrom(past, view.peers());
        return null;
    }

    private Map<Shelf, Chores.Task> tasks(Duty duty) throws IOException, InterruptedException {
        Set<String> stored = archives.names();
        LiveResults.View view =
                live.view(query -> query.plan().options().retentionWindows() > 0 || stored.contains(query.name()));
        if (view.current()) for (String name : stored) if (!view.names().contains(name)) archives.delete(name);
        if (view.catalog() instanceof Catalog now)
            savedBefore.keySet().retainAll(now.queries().stream().map(Query::id).collect(Collectors.toSet()));
        var tasks = new LinkedHashMap<Shelf, Chores.Task>();
        for (Past past : view.pasts().values()) tasks.put(past.shelf(), () -> duty.attend(past, view));
        return tasks;
    }
}
