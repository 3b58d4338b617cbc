package dev.braid.history.keep;

import dev.braid.history.job.Caps;
import dev.braid.history.job.Engines;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Span;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Warning;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each query's files equal to its {@link Past}. Each duty has a thread, so that a long refill delays no saving. A
 * duty that fails raises a warning and is tried again: nothing here stops the node.
 */
public final class Archivist implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Archivist.class);

    /** Long enough to pack every query's spool with one start. */
    private static final Duration PACKER_IDLE_TIME = Duration.ofSeconds(5);

    /** A failure may have cost an engine's start. */
    private static final int PAUSES_AFTER_FAILURE = 12;

    private interface Duty {
        /** Returns what is still wrong, if anything is. */
        @Nullable
        String attend(Past past, LiveResults.View view) throws IOException, InterruptedException;
    }

    private final LiveResults live;
    private final Archives archives;
    private final Duration pause;
    private final Engines packers;
    private final Peers peers;
    private final Packing packing;
    private final Refill refill;
    private final List<Thread> threads = new ArrayList<>();
    private final Map<String, Warning> warnings = new ConcurrentSkipListMap<>();

    /** Call on the loop. */
    public Archivist(LiveResults live, Messenger messenger, Archives archives, Caps caps, Duration pause) {
        this.live = live;
        this.archives = archives;
        this.pause = pause;
        packers = new Engines(2, new Caps(caps.memoryBytes(), 1, caps.time(), caps.patience()), PACKER_IDLE_TIME);
        peers = new Peers(live.loop(), messenger, archives);
        packing = new Packing(archives, packers);
        refill = new Refill(archives, peers, packing);
    }

    /** Call once there is history to keep. Later calls do nothing. */
    public synchronized void start() {
        if (!threads.isEmpty()) return;
        begin("history-unsaved", "free some disk space, or shorten the query's retention", 1, this::save);
        begin(
                "history-unpacked",
                "see the node's log, and check its disk and memory",
                PAUSES_AFTER_FAILURE,
                this::tidy);
        begin(
                "history-incomplete",
                "bring back a console node that has them, or wait until they expire",
                PAUSES_AFTER_FAILURE,
                this::refill);
    }

    public List<Warning> warnings() {
        return List.copyOf(warnings.values());
    }

    @Override
    public synchronized void close() {
        threads.forEach(Thread::interrupt);
        packers.close();
        peers.close();
        try {
            for (Thread thread : threads) thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private @Nullable String save(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (!past.hasRetention() || new Spooler(live, archives).save(past, view.keepWindows())) return null;
        return "the disk has no room for more";
    }

    private @Nullable String tidy(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (!view.current()) return null;
        archives.of(past.name()).deleteIf(past::hasLost);
        packing.packDue(past);
        return null;
    }

    private @Nullable String refill(Past past, LiveResults.View view) throws IOException, InterruptedException {
        if (!view.current()
                || !past.hasRetention()
                || past.isDropped()
                || refill.lacking(past).isEmpty()) return null;
        refill.round(past, view.peers());
        List<Span> gaps = refill.lacking(past);
        return gaps.isEmpty()
                ? null
                : "it lacks results between "
                        + Instant.ofEpochSecond(gaps.getFirst().from()) + " and "
                        + Instant.ofEpochSecond(gaps.getLast().to());
    }

    private void begin(String code, String advice, int pausesAfterFailure, Duty duty) {
        threads.add(Thread.ofPlatform().daemon().name(code).start(() -> {
            try {
                while (true) Thread.sleep(pass(code, advice, duty) ? pause : pause.multipliedBy(pausesAfterFailure));
            } catch (InterruptedException _) {
                // The node is closing.
            }
        }));
    }

    /** False if the duty failed for some query. */
    private boolean pass(String code, String advice, Duty duty) throws InterruptedException {
        LiveResults.View view;
        try {
            if (!archives.knowsItsCluster()) return true;
            Set<String> stored = archives.names();
            view = live.view(query -> query.plan().options().retentionWindows() > 0 || stored.contains(query.name()));
            if (view.current()) for (String name : stored) if (!view.names().contains(name)) archives.delete(name);
        } catch (IOException | RuntimeException e) {
            LOG.warn("History can't be kept: {}", e.toString());
            return false;
        }
        warnings.keySet().removeIf(key -> !view.pasts().containsKey(key.substring(key.indexOf(' ') + 1)));
        boolean succeeded = true;
        for (Past past : view.pasts().values()) {
            String problem;
            try {
                problem = duty.attend(past, view);
            } catch (IOException | RuntimeException e) {
                problem = e.toString();
                succeeded = false;
            }
            report(code, past.name(), problem, advice);
        }
        return succeeded;
    }

    private void report(String code, String query, @Nullable String problem, String advice) {
        String key = code + " " + query;
        if (problem == null) {
            warnings.remove(key);
            return;
        }
        String text = "the history of " + query + " on " + live.self() + ": " + problem;
        Warning earlier = warnings.get(key);
        if (earlier == null) LOG.warn("Trouble with {}", text);
        long since = earlier == null ? System.currentTimeMillis() : earlier.sinceMillis();
        warnings.put(
                key,
                new Warning(code, text, since, "questions about the past at this node, but no live window", advice));
    }
}
