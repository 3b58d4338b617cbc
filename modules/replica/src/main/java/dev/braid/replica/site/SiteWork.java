package dev.braid.replica.site;

import dev.braid.frame.Batch;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.platform.Loop;
import dev.braid.replica.resources.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a site stage's windows on workers: in one task each, or in one for each share of the batches, one that merges those, and one for each key range. */
final class SiteWork {
    /** A runner that has some of a window's rows. */
    record Scanned(SiteRunners.Metered holder, long rows, long nanos) {}

    private record Merged<T>(T result, long scanNanos, long mergeNanos) {}

    private final Loop loop;
    private final Worker worker;
    private final SiteRunners runners;
    private final Division division;
    private boolean divisible;

    SiteWork(Loop loop, Worker worker, SiteRunners runners) {
        this.loop = loop;
        this.worker = worker;
        this.runners = runners;
        division = new Division(loop);
    }

    /** Compiles the stage before its first window. */
    void prepare(Runnable done) {
        worker.run(true, () -> runners.use(SiteRunner::isDivisible), found -> {
            divisible = found;
            done.run();
        });
    }

    boolean isDivisible() {
        return divisible;
    }

    /**
     * @param begun has some of the window's rows already, and the batches have the rest
     * @param finish gets a runner, on a worker, with those of the batches that it has yet to scan, and gives an encoder for each key range
     */
    void run(
            boolean urgent,
            long window,
            @Nullable Scanned begun,
            List<Batch> batches,
            BiFunction<SiteRunner, List<Batch>, List<Supplier<byte[]>>> finish,
            Consumer<List<byte[]>> done) {
        int threads = divisible ? worker.divideAmong(division.shares()) : 1;
        long rows = Division.rows(batches);
        int shares = begun == null ? threads : (int) Math.max(1, threads * rows / Math.max(1, begun.rows + rows));
        if (threads == 1)
            run(
                    urgent,
                    window,
                    begun,
                    batches,
                    1,
                    finish.andThen(all -> all.stream().map(Supplier::get).toList()),
                    done);
        else
            run(
                    urgent,
                    window,
                    begun,
                    batches,
                    shares,
                    finish,
                    encoders -> encodeAtOnce(urgent, window, encoders, done));
    }

    /** On a worker, adds batches to what has been scanned, if anything has. */
    Scanned scan(@Nullable Scanned before, long window, List<Batch> batches) {
        Scanned so = before == null ? new Scanned(runners.take(), 0, 0) : before;
        long startNanos = loop.threadCpuNanos();
        return orDiscard(so, runner -> {
            runner.scan(window, batches);
            return new Scanned(
                    so.holder, so.rows + Division.rows(batches), so.nanos + loop.threadCpuNanos() - startNanos);
        });
    }

    /** On a worker, each range's rows so far. */
    List<byte[]> peek(Scanned scanned, long window, List<KeyRange> ranges) {
        return orDiscard(
                scanned,
                runner -> runner.peek(runner, window, ranges).stream()
                        .map(Supplier::get)
                        .toList());
    }

    /** Frees a runner whose rows are not needed. */
    void clear(Scanned scanned) {
        worker.run(
                true,
                () -> {
                    scanned.holder.runner().clear();
                    return scanned.holder;
                },
                runners::giveBack);
    }

    private <T> T orDiscard(Scanned scanned, Function<SiteRunner, T> work) {
        T result = null;
        try {
            result = work.apply(scanned.holder.runner());
            return result;
        } finally {
            if (result == null) runners.discard(scanned.holder);
        }
    }

    private void encodeAtOnce(
            boolean urgent, long window, List<Supplier<byte[]>> encoders, Consumer<List<byte[]>> done) {
        var parts = new TreeMap<Integer, byte[]>();
        for (int i = 0; i < encoders.size(); i++) {
            int index = i;
            worker.run(urgent, window, encoders.get(index), part -> {
                parts.put(index, part);
                if (parts.size() == encoders.size()) done.accept(List.copyOf(parts.values()));
            });
        }
    }

    private <T> void run(
            boolean urgent,
            long window,
            @Nullable Scanned begun,
            List<Batch> batches,
            int shares,
            BiFunction<SiteRunner, List<Batch>, T> finish,
            Consumer<T> done) {
        if (!divisible) {
            worker.run(urgent, window, () -> runners.use(runner -> finish.apply(runner, batches)), done);
            return;
        }
        runners.keep(shares);
        Consumer<Merged<T>> measure = merged -> {
            division.measured(shares, merged.scanNanos, merged.mergeNanos);
            done.accept(merged.result);
        };
        if (shares == 1) {
            worker.run(urgent, window, () -> merge(List.of(scan(begun, window, batches)), finish), measure);
            return;
        }
        var scanned = new ArrayList<Scanned>();
        for (int i = 0; i < shares; i++) {
            int index = i;
            Scanned before = i == 0 ? begun : null;
            worker.run(urgent, window, () -> scan(before, window, Division.share(batches, index, shares)), share -> {
                scanned.add(index == 0 ? 0 : scanned.size(), share);
                if (scanned.size() == shares) worker.run(urgent, window, () -> merge(scanned, finish), measure);
            });
        }
    }

    void close() {
        runners.close();
    }

    private <T> Merged<T> merge(List<Scanned> shares, BiFunction<SiteRunner, List<Batch>, T> finish) {
        SiteRunners.Metered first = shares.getFirst().holder;
        long startNanos = loop.threadCpuNanos();
        for (Scanned other : shares.subList(1, shares.size())) {
            first.runner().absorb(other.holder.runner());
            runners.giveBack(other.holder);
        }
        long mergeNanos = loop.threadCpuNanos() - startNanos;
        T result = finish.apply(first.runner(), List.of());
        runners.giveBack(first);
        return new Merged<>(result, shares.stream().mapToLong(Scanned::nanos).sum(), mergeNanos);
    }
}
