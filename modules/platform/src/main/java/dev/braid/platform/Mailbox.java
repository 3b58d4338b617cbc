package dev.braid.platform;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/** Carries tasks from one loop to another, in order. All of a pass go together, so no batch pays for a hand-off of its own. */
public final class Mailbox {
    /** How the receiver shares its time between these tasks and its sockets and timers. */
    public enum Pace {
        LIVE(4_000_000, 0),
        /** An old batch can make the trio's three members read an index. Each of them then rests five times as long. */
        BACKLOG(1_000_000, 5);

        private final long sliceNanos;
        private final int restFactor;

        Pace(long sliceNanos, int restFactor) {
            this.sliceNanos = sliceNanos;
            this.restFactor = restFactor;
        }
    }

    private static final long COSTLY_NANOS = 20_000_000;

    private final Loop sender;
    private final Loop receiver;
    private final Pace pace;
    private final Supplier<Runnable> preface;

    /** The sender's. */
    private List<Runnable> unsent = new ArrayList<>();

    /** The receiver's. A task stays in it while it runs. */
    private final Queue<Runnable> received = new ArrayDeque<>();

    /** @param preface is asked as each parcel leaves, for a task to run ahead of it */
    public Mailbox(Loop sender, Loop receiver, Pace pace, Supplier<Runnable> preface) {
        this.sender = sender;
        this.receiver = receiver;
        this.pace = pace;
        this.preface = preface;
    }

    public Mailbox(Loop sender, Loop receiver, Pace pace) {
        this(sender, receiver, pace, () -> () -> {});
    }

    public void post(Runnable task) {
        if (unsent.isEmpty()) sender.defer(this::send);
        unsent.add(task);
    }

    private void send() {
        List<Runnable> parcel = unsent;
        unsent = new ArrayList<>();
        parcel.addFirst(preface.get());
        receiver.execute(() -> {
            boolean wasIdle = received.isEmpty();
            received.addAll(parcel);
            if (wasIdle) deliver();
        });
    }

    private void deliver() {
        long startNanos = receiver.nanos(), spentNanos = 0;
        for (; !received.isEmpty() && spentNanos < pace.sliceNanos; spentNanos = receiver.nanos() - startNanos) {
            received.element().run();
            received.remove();
        }
        if (!received.isEmpty())
            receiver.schedule(spentNanos < COSTLY_NANOS ? 0 : pace.restFactor * spentNanos, this::deliver);
    }
}
