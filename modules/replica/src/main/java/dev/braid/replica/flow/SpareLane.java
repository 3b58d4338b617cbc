package dev.braid.replica.flow;

import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the work that nobody waits for, such as a replay beside a twin that is on time. Threads have no priorities, and on one
 * core any busy thread takes its share from ingest. So this work goes one task at a time, and leaves gaps.
 */
public final class SpareLane {
    /** A window's seal and stages are over by this time in the second. */
    private static final long QUIET_FROM_MILLIS = 200;

    private static final long QUIET_UNTIL_MILLIS = 980;
    private static final double LONGEST_REST = 3;

    private final Loop loop;

    private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
    private boolean preparing;
    private boolean busy;
    private long turnStartNanos;
    private long lastTurnMillis;
    private long restOwedNanos;

    public SpareLane(Loop loop) {
        this.loop = loop;
    }

    Loop loop() {
        return loop;
    }

    <T> void run(Supplier<T> work, Consumer<T> done) {
        Runnable turn = () -> loop.offload(Loop.Priority.BACKGROUND, work, result -> {
            done.accept(result);
            endTurn();
        });
        if (preparing) turns.addFirst(turn);
        else turns.addLast(turn);
        wake();
    }

    /** Gives a turn to a task on the loop. The spare work that it asks for goes next, so input that it has read never piles up. */
    public void prepare(Runnable task) {
        turns.add(() -> {
            preparing = true;
            task.run();
            preparing = false;
            endTurn();
        });
        wake();
    }

    private void wake() {
        if (busy) return;
        busy = true;
        loop.defer(this::takeTurn);
    }

    private void takeTurn() {
        busy = !turns.isEmpty();
        if (!busy) return;
        long phase = Math.floorMod(loop.wallMillis() - QUIET_FROM_MILLIS, Windows.LENGTH_MILLIS);
        long room = QUIET_UNTIL_MILLIS - QUIET_FROM_MILLIS;
        if (phase + Math.min(lastTurnMillis, room / 2) > room) {
            restOwedNanos = 0;
            loop.schedule((Windows.LENGTH_MILLIS - phase) * 1_000_000, this::takeTurn);
            return;
        }
        turnStartNanos = loop.nanos();
        turns.remove().run();
    }

    /** The busier the node, the longer the rest: as long as the work at a third busy. Short rests are saved up. */
    private void endTurn() {
        long nanos = Math.min(loop.nanos() - turnStartNanos, Windows.LENGTH_MILLIS * 1_000_000);
        lastTurnMillis = nanos / 1_000_000;
        double load = loop.load();
        restOwedNanos += (long) ((double) nanos * Math.min(LONGEST_REST, 2 * load / (1 - load)));
        if (restOwedNanos < 2_000_000) {
            loop.defer(this::takeTurn);
        } else {
            loop.schedule(restOwedNanos, this::takeTurn);
            restOwedNanos = 0;
        }
    }
}
