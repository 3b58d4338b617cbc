package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.operators.TooBigException;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares a node's heap among the runners of all its queries, and stops one partition when they hold too much.
 * Runners report from worker threads as they grow, so one window's work can't jump far past the limit.
 */
public final class MemoryBudget {
    /** The rest is for ingest, waiting input, snapshots, the collector, and the copies that a growing table needs. */
    private static final int HEAP_SHARE = 2;

    /** Ends work whose outcome nobody wants, since its memory is no longer counted. */
    static final class Abandoned extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final long limitBytes;
    private final BiConsumer<Partition, String> stop;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Runnable> dueStops = new ArrayList<>();
    private long heldBytes;

    /** {@code stop} is called on the loop, and must close that partition's accounts. */
    public MemoryBudget(long heapBytes, BiConsumer<Partition, String> stop) {
        limitBytes = heapBytes / HEAP_SHARE;
        this.stop = stop;
    }

    public synchronized Account open(Partition partition) {
        var account = new Account(partition);
        accounts.add(account);
        return account;
    }

    public synchronized long heldBytes() {
        return heldBytes;
    }

    /** Call on the loop after a runner's work, which may have condemned a query that is idle. */
    public synchronized void enforce(Loop loop) {
        if (dueStops.isEmpty()) return;
        dueStops.forEach(loop::defer);
        dueStops.clear();
    }

    private synchronized void charge(Account account, long bytes) {
        if (account.closed) throw new Abandoned();
        heldBytes += bytes - account.bytes;
        account.bytes = bytes;
        if (heldBytes > limitBytes) {
            condemn(largestOf(culprit()));
            // A condemned query's memory comes back only later, and another large one must not fill the heap meanwhile.
            if (heldBytes > limitBytes / 4 * 5 && heldBy(account) > limitBytes / 2) condemn(account);
        }
        if (account.verdict != null) throw new TooBigException(account.verdict);
    }

    private synchronized void close(Account account) {
        if (accounts.remove(account)) heldBytes -= account.bytes;
        account.closed = true;
    }

    /** A query with over half of the room, or else the newest that matters: the older ones did fit without it. */
    private Account culprit() {
        Account largest = Collections.max(accounts, Comparator.comparingLong(this::heldBy));
        long most = heldBy(largest);
        if (most > limitBytes / 2) return largest;
        return accounts.stream()
                .filter(account -> heldBy(account) >= most / 4)
                .max(Comparator.comparingLong(account -> account.partition.query()))
                .orElseThrow();
    }

    private Account largestOf(Account ofQuery) {
        return accounts.stream()
                .filter(ofQuery::sameQuery)
                .max(Comparator.comparingLong(account -> account.bytes))
                .orElseThrow();
    }

    private long heldBy(Account ofQuery) {
        return accounts.stream()
                .filter(ofQuery::sameQuery)
                .mapToLong(account -> account.bytes)
                .sum();
    }

    private void condemn(Account chosen) {
        if (chosen.verdict != null) return;
        String verdict = "it holds " + (heldBy(chosen) >> 20) + " MiB on a node that has " + (limitBytes >> 20)
                + " MiB for all its queries. Look less far back, use fewer keys, or give the nodes a larger heap.";
        for (Account account : accounts) if (account.partition.equals(chosen.partition)) account.verdict = verdict;
        dueStops.add(() -> stop.accept(chosen.partition, verdict));
    }

    /** One runner's meter. It throws {@link TooBigException} once its partition must stop. */
    public final class Account implements LongConsumer {
        private final Partition partition;
        private @Nullable String verdict;
        private long bytes;
        private boolean closed;

        private Account(Partition partition) {
            this.partition = partition;
        }

        @Override
        public void accept(long nowHeld) {
            charge(this, nowHeld);
        }

        public void close() {
            MemoryBudget.this.close(this);
        }

        private boolean sameQuery(Account other) {
            return partition.query() == other.partition.query();
        }
    }
}
