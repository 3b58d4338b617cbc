package dev.braid.client;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a spool's files are sent: the oldest first, except for the last batch of a run.
 *
 * <p>A site that gets a last batch stops waiting for its source, unless it has a later one. So a last batch waits for the
 * receipt of the batch after it, and then frees only the gap between the two. It also waits for those before it, since a
 * request that left during an outage could arrive at any time.
 */
final class Backlog {
    /** One file's place in the order. */
    static final class Cut {
        volatile Path file;
        private @Nullable Cut next;
        private boolean last;
        private boolean putBack;

        private Cut(Path file) {
            this.file = file;
        }
    }

    private final SequencedSet<Cut> unsettled = new LinkedHashSet<>();
    private final Queue<Cut> untaken = new ArrayDeque<>();
    private boolean anySettled;

    synchronized void add(Path file) {
        var cut = new Cut(file);
        if (!unsettled.isEmpty() && unsettled.getLast().next == null) unsettled.getLast().next = cut;
        unsettled.add(cut);
        untaken.add(cut);
        notifyAll();
    }

    synchronized boolean isEmpty() {
        return unsettled.isEmpty();
    }

    synchronized Cut take() throws InterruptedException {
        for (; ; wait()) {
            Cut oldest = unsettled.isEmpty() ? null : unsettled.getFirst();
            if (oldest != null && oldest.putBack && mayEndRun(oldest)) {
                oldest.putBack = false;
                return oldest;
            }
            if (!untaken.isEmpty()) return untaken.remove();
        }
    }

    /** Whether a last batch may leave now. If another follows it directly, the start of that run is saved already. */
    synchronized boolean mayEndRun(Cut cut) {
        return !unsettled.isEmpty()
                && cut.equals(unsettled.getFirst())
                && (cut.next == null || cut.next.last || !unsettled.contains(cut.next));
    }

    /** Keeps a last batch until it may leave. */
    synchronized void putBack(Cut cut) {
        cut.last = cut.putBack = true;
        notifyAll();
    }

    synchronized void settle(Cut cut) {
        unsettled.remove(cut);
        anySettled = true;
        notifyAll();
    }

    /** Waits until the site has answered for some file, unless no older one is on its way. */
    synchronized void awaitFirstAnswer(Cut cut) throws InterruptedException {
        while (!anySettled
                && unsettled.stream().takeWhile(older -> !older.equals(cut)).anyMatch(older -> !older.putBack)) wait();
    }
}
