package dev.braid.replica.resources;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.QueryCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Shares a node's heap among the runners of all its queries, and pauses partitions, the least important first, when they
 * hold too much. Runners report from worker threads as they grow, so one window's work can't jump far past the limit.
 */
public final class MemoryBudget {

    /** Changes smaller than this are not worth the lock. */
    private static final long STEP_BYTES = 64 << 10;

    /** Ends work whose outcome nobody wants, since its memory is no longer counted. */
    static final class Abandoned extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Ends work whose {@link Loan} can't grow. */
    static final class NoRoom extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Is called on the loop, and must close the partition's accounts. */
    public interface Evictor {
        void evict(Partition partition, long heldBytes, String reason);
    }

    private final Loop loop;
    private final Heap.Room held;
    private final Heap.Room lent;

    private final Evictor evictor;
    private final List<Account> accounts = new ArrayList<>();
    private final List<Runnable> dueEvictions = new ArrayList<>();

    public MemoryBudget(Loop loop, Evictor evictor) {
        this.loop = loop;
        this.evictor = evictor;
        held = loop.heap().room(HeapUse.QUERIES);
        lent = loop.heap().room(HeapUse.SNAPSHOTS);
        loop.heap().takeFromQueriesWith(loop, this::giveUp);
    }

    public Account open(Partition partition, QueryCode code) {
        return open(partition, code, evictor);
    }

    /** For memory that is given up in another way than by pausing a partition. */
    public synchronized Account open(Partition partition, QueryCode code, Evictor its) {
        var account = new Account(partition, code, its);
        accounts.add(account);
        return account;
    }

    public Loan lend() {
        return new Loan();
    }

    public long heldBytes() {
        return held.heldBytes();
    }

    /** What runners may hold while the rest of the heap is not full. */
    public long limitBytes() {
        return held.mostBytes();
    }

    public long freeBytes() {
        return held.limitBytes() - held.heldBytes();
    }

    public synchronized long heldBy(Partition partition) {
        return accounts.stream()
                .filter(account -> account.partition.equals(partition))
                .mapToLong(account -> account.bytes)
                .sum();
    }

    /** Call on the loop after a runner's work, however that ended. It may have condemned partitions that are idle. */
    public void enforce() {
        takeEvictions().forEach(loop::defer);
    }

    /** A batch can't be computed again, and a query's state can. */
    private void giveUp(long bytes) {
        synchronized (this) {
            long left = Math.max(0, held.heldBytes() - bytes);
            while (held.heldBytes() > left) evict(victim(), 0, left, Failure.BESIDE_A_BATCH);
        }
        evictNow();
    }

    private void evictNow() {
        takeEvictions().forEach(Runnable::run);
    }

    private synchronized List<Runnable> takeEvictions() {
        List<Runnable> due = List.copyOf(dueEvictions);
        dueEvictions.clear();
        return due;
    }

    /** True if it has grown into room that others have yet to leave. */
    private synchronized boolean charge(Account account, long bytes) {
        if (account.ended) return false;
        boolean grows = bytes > account.bytes;
        held.add(bytes - account.bytes);
        account.bytes = bytes;
        while (held.isOver()) evict(victim(), 0, held.limitBytes(), "");
        return grows && !account.ended && !dueEvictions.isEmpty();
    }

    private synchronized void close(Account account) {
        if (accounts.remove(account)) held.add(-account.bytes);
        account.ended = true;
    }

    private Account victim() {
        List<Account> holders =
                accounts.stream().filter(account -> account.bytes > 0).toList();
        Priority lowest = Collections.min(holders, Comparator.comparing(Account::priority))
                .priority();
        List<Account> candidates = holders.stream()
                .filter(account -> account.priority().compareTo(lowest) <= 0)
                .toList();
        if (lowest == Priority.PROTECTED) return furthestAhead(candidates);
        QueryCode culprit = culprit(candidates);
        return Collections.max(
                candidates.stream()
                        .filter(account -> account.code.equals(culprit))
                        .toList(),
                Comparator.comparingLong(account -> account.bytes));
    }

    /** A query with over half of the room, or else the newest that is not tiny beside the largest of its priority. */
    private QueryCode culprit(List<Account> candidates) {
        Map<QueryCode, Long> held = byQuery(candidates);
        long most = Collections.max(held.values());
        long least = most > limitBytes() / 2 ? most : most / 4;
        return Collections.min(
                held.keySet().stream()
                        .filter(code -> held.getOrDefault(code, 0L) >= least)
                        .toList(),
                QueryCode.LEAST_IMPORTANT_FIRST);
    }

    /** Large protected partitions that don't fit together take turns. The one that is furthest behind always gets on. */
    private static Account furthestAhead(List<Account> candidates) {
        long most =
                candidates.stream().mapToLong(account -> account.bytes).max().orElseThrow();
        return Collections.max(
                candidates.reversed().stream()
                        .filter(account -> account.bytes >= most / 4)
                        .toList(),
                Comparator.comparingLong(account -> account.window));
    }

    private static Map<QueryCode, Long> byQuery(List<Account> some) {
        var held = new HashMap<QueryCode, Long>();
        for (Account account : some) held.merge(account.code, account.bytes, Long::sum);
        return held;
    }

    private void evict(Account chosen, long inputBytes, long roomBytes, String beside) {
        long bytes = heldBy(chosen.partition) + inputBytes;
        String reason = "one of its stages needs over " + (bytes >> 20) + " MiB, and the node has " + (roomBytes >> 20)
                + " MiB for all its queries" + beside;
        for (Account account : List.copyOf(accounts)) if (account.partition.equals(chosen.partition)) close(account);
        dueEvictions.add(() -> chosen.evictor.evict(chosen.partition, bytes, reason));
    }

    /** The room of a snapshot or a compaction. It takes only what is free, since the one can be done without and the other can wait. */
    public final class Loan {
        private long bytes;
        private boolean closed;

        private Loan() {}

        public long mostBytes() {
            return lent.mostBytes();
        }

        /** False if that is too much. It counts all the same, until it is closed. */
        public boolean grow(long more) {
            synchronized (MemoryBudget.this) {
                bytes += more;
                lent.add(more);
                return !lent.isOver() && held.heldBytes() + lent.heldBytes() <= lent.mostBytes();
            }
        }

        /** Becomes so large, or ends the worker's task as one that is short of memory. */
        public void resize(long total) {
            synchronized (MemoryBudget.this) {
                if (closed) throw new Abandoned();
                boolean grows = total > bytes;
                if (!grow(total - bytes) && grows) throw new NoRoom();
            }
        }

        public void close() {
            synchronized (MemoryBudget.this) {
                closed = true;
                lent.add(-bytes);
                bytes = 0;
            }
        }
    }

    /** One runner's meter, which also lets more urgent work go first. It throws once the runner's partition must pause. */
    public final class Account implements LongConsumer {
        private final Partition partition;
        private final QueryCode code;
        private final Evictor evictor;
        private volatile long window;
        private volatile long bytes;
        private volatile boolean ended;

        private Account(Partition partition, QueryCode code, Evictor evictor) {
            this.evictor = evictor;
            this.partition = partition;
            this.code = code;
        }

        /** Notes the first window that the runner is still going to give. */
        public void reached(long next) {
            window = next;
        }

        @Override
        public void accept(long nowHeld) {
            if (Math.abs(nowHeld - bytes) >= STEP_BYTES && charge(this, nowHeld))
                loop.executeAndWait(MemoryBudget.this::evictNow);
            if (ended) throw new Abandoned();
            loop.yieldCpu();
        }

        /** Call on the loop, when the heap is full and the runner's input is still growing. */
        public void pauseIfLarge(long inputBytes) {
            synchronized (MemoryBudget.this) {
                if (!ended && inputBytes > limitBytes() / 8) evict(this, inputBytes, held.limitBytes(), "");
                enforce();
            }
        }

        public void close() {
            MemoryBudget.this.close(this);
        }

        private Priority priority() {
            return code.query().priority();
        }
    }
}
