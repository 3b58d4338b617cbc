package dev.braid.replica.table;

import dev.braid.frame.LateRows;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.vector.Limits;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.Worker;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Works out a trio's share of a table as it stood when a window began: a checkpoint, and the log since. The changes are
 * gathered in memory, and merged with the checkpoint one part at a time. Every member comes to the same bytes.
 */
final class Compaction {
    /** Unpacked, a window's changes take four times their weight. Those that weigh over this part of the most room stay packed. */
    private static final int HEAVY_SHARE = 12;

    final long from;

    private final TableSource source;
    private final TableCheckpoints checkpoints;
    private final SealedLog log;
    private final Worker worker;
    private final MemoryBudget.Loan room;
    private final boolean urgent;
    private final Runnable broken;
    private final TreeMap<Integer, Consumer<SharePart>> requests = new TreeMap<>();
    /** By their numbers, those that the last merge settled. */
    private final TreeMap<Integer, SharePart> made = new TreeMap<>();

    private @Nullable PartMerger merger;
    private int partsRead;
    private int partsMade;
    private @Nullable GatheredChanges gathering;
    private @Nullable List<byte[]> changes;
    private AsOf asOf;
    private long enoughBytes = Long.MAX_VALUE;
    private long next;
    private boolean busy;

    /** {@code broken} runs if the checkpoint at {@code from} or the log since turns out to be gone. */
    Compaction(
            TableSource source,
            TableCheckpoints checkpoints,
            SealedLog log,
            Worker worker,
            MemoryBudget.Loan room,
            long from,
            AsOf asOf,
            boolean urgent,
            Runnable broken) {
        this.source = source;
        this.checkpoints = checkpoints;
        this.log = log;
        this.worker = worker;
        this.room = room;
        this.from = from;
        this.asOf = asOf;
        this.urgent = urgent;
        this.broken = broken;
        next = from;
    }

    /** Lets it settle for an earlier window, once the changes take so much of the heap. */
    void endEarlyAt(long bytes) {
        enoughBytes = bytes;
    }

    /** As of which it gives the table. */
    long window() {
        return asOf.window();
    }

    /** The first window whose changes it has yet to gather. */
    long gatheredUntil() {
        return next;
    }

    /** Not while it waits for the log to seal more. */
    boolean isWorking() {
        return busy && !worker.isStopped();
    }

    /** A part that lies past the last gets no reply. */
    void request(int part, Consumer<SharePart> reply) {
        requests.put(part, reply);
        proceed();
    }

    /** Call whenever the log has sealed more. */
    void proceed() {
        if (busy
                || worker.isStopped()
                || requests.isEmpty()
                || (next < asOf.arrivedBefore() && next >= log.sealedBefore())) return;
        busy = true;
        if (changes != null) serve(changes);
        else if (!source.takesLateRows() && next < window()) log.read(next, source.stream(), this::gather, this::fail);
        else if (next < window()) log.readWithArrivals(next, source.stream(), this::gather, this::fail);
        else if (next < asOf.arrivedBefore()) log.readArrivals(next, source.stream(), this::gatherAwaited, this::fail);
        else
            work(this::changedParts, parts -> {
                changes = parts;
                gathering = null;
                resume();
            });
    }

    void close() {
        worker.stop();
        room.close();
    }

    /** Only its room bounds it. The fixed limits are a query's, and a share has deleted keys too, and may serve a protected query. */
    private <T> void work(Supplier<T> task, Consumer<T> done) {
        worker.run(urgent, () -> Limits.lifted(task), done);
    }

    private GatheredChanges gathering() {
        if (gathering == null) gathering = new GatheredChanges(source, room.mostBytes() / HEAVY_SHARE, room::resize);
        return gathering;
    }

    private List<byte[]> changedParts() {
        List<byte[]> parts = gathering().parts();
        room.resize(bytesOf(parts));
        return parts;
    }

    private static long bytesOf(List<byte[]> parts) {
        return parts.stream().mapToLong(part -> part.length).sum();
    }

    private void gatherAwaited(List<LateRows> arrivals) {
        gather(new SealedLog.SealedWindow(
                next,
                List.of(),
                arrivals.stream().map(late -> late.before(window())).toList(),
                0));
    }

    private void gather(SealedLog.SealedWindow sealed) {
        if (worker.isStopped()) return;
        work(() -> gathering().add(sealed), bytes -> {
            next = sealed.window() + 1;
            if (bytes >= enoughBytes) asOf = AsOf.startOf(next);
            resume();
        });
    }

    private void serve(List<byte[]> changed) {
        int wanted = requests.firstKey();
        boolean hasMadeAll = !made.isEmpty() && made.lastEntry().getValue().isLast();
        if (made.get(wanted) instanceof SharePart part) {
            Objects.requireNonNull(requests.remove(wanted)).accept(part);
            resume();
        } else if (wanted >= partsMade && hasMadeAll) {
            requests.clear();
            resume();
        } else {
            if (merger == null || wanted < partsMade) {
                merger = new PartMerger(
                        source::newCompactor, changed, window(), bytes -> room.resize(bytesOf(changed) + bytes));
                partsRead = partsMade = 0;
            }
            mergeNext(merger);
        }
    }

    private void mergeNext(PartMerger with) {
        int part = partsRead++;
        if (from == source.firstWindow())
            work(() -> with.merge(new KeyRange(part, SharePart.LEAST_PARTS), List.of()), this::merged);
        else
            checkpoints.read(
                    from,
                    part,
                    older -> work(() -> with.merge(older.range(), List.of(older.rows())), this::merged),
                    this::fail);
    }

    private void merged(List<SharePart> parts) {
        made.clear();
        for (SharePart part : parts) made.put(partsMade++, part);
        resume();
    }

    private void resume() {
        busy = false;
        proceed();
    }

    private void fail() {
        if (worker.isStopped()) return;
        close();
        broken.run();
    }
}
