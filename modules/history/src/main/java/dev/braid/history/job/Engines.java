package dev.braid.history.job;

import dev.braid.history.job.Unanswered.Cause;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A few engines, which start at first need and end when they have been idle for a while. */
public final class Engines implements AutoCloseable {

    /** Compared by identity: the same engine may have been used and come back. */
    private static final class Idle {
        final EngineProcess engine;

        Idle(EngineProcess engine) {
            this.engine = engine;
        }
    }

    private final Caps caps;
    private final Duration idleTime;
    private final Semaphore turns;
    private final ArrayDeque<Idle> idle = new ArrayDeque<>();
    private final Set<EngineProcess> all = new HashSet<>();
    private boolean closed;

    /** The use of one engine. */
    public final class Turn implements AutoCloseable {
        public final EngineProcess engine;

        private final List<Semaphore> permits;

        private Turn(EngineProcess engine, List<Semaphore> permits) {
            this.engine = engine;
            this.permits = permits;
        }

        @Override
        public void close() {
            rest(engine);
            permits.forEach(Semaphore::release);
        }
    }

    public Engines(int most, Caps caps, Duration idleTime) {
        this.caps = caps;
        this.idleTime = idleTime;
        turns = new Semaphore(most, true);
    }

    public static Unanswered busy() {
        return new Unanswered(Cause.BUSY, "this node is busy with other questions; ask again, or at another node");
    }

    /** Waits in line for as long as a question may run. */
    public Turn take() throws IOException, InterruptedException {
        return take(List.of());
    }

    /** The same, but first for a permit of each of these, which the turn holds too. */
    public Turn take(List<Semaphore> shares) throws IOException, InterruptedException {
        var lines = new ArrayList<>(shares);
        lines.add(turns);
        var held = new ArrayList<Semaphore>();
        try {
            for (Semaphore line : lines) {
                if (!line.tryAcquire(caps.time().toMillis(), TimeUnit.MILLISECONDS)) throw busy();
                held.add(line);
            }
            var turn = new Turn(wake(), List.copyOf(held));
            held.clear();
            return turn;
        } finally {
            held.forEach(Semaphore::release);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        all.forEach(engine -> engine.kill(ended()));
    }

    private synchronized EngineProcess wake() throws IOException {
        if (closed) throw ended();
        all.removeIf(engine -> !engine.isUsable());
        while (idle.pollLast() instanceof Idle rested) if (rested.engine.isUsable()) return rested.engine;
        var engine = new EngineProcess(caps);
        all.add(engine);
        return engine;
    }

    private synchronized void rest(EngineProcess engine) {
        var rested = new Idle(engine);
        idle.add(rested);
        CompletableFuture.delayedExecutor(idleTime.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> endIfStillIdle(rested));
    }

    private synchronized void endIfStillIdle(Idle rested) {
        if (idle.remove(rested)) rested.engine.kill(ended());
    }

    private static Unanswered ended() {
        return new Unanswered(Cause.UNAVAILABLE, "the node is stopping");
    }
}
