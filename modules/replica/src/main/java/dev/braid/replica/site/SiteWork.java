package dev.braid.replica.site;

import dev.braid.frame.Batch;
import dev.braid.operators.OpenWindow;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.platform.Loop;
import dev.braid.replica.resources.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the windows of a site stage, or of a shared scan, on workers: in one task each, or in one for each share of the batches and one that merges those. */
final class SiteWork {
    /** A runner or a shared scan that has some of a window's rows. */
    record Scanned(SiteRunners.Metered holder, long rows, long nanos) {}

    private record Merged<T>(T result, long scanNanos, long mergeNanos) {}

    private record Traits(boolean isDivisible, boolean canShare) {}

    final Worker worker;

    private final Loop loop;
    private final SiteRunners runners;
    private final Division division;
    private Traits traits = new Traits(false, false);

    SiteWork(Loop loop, Worker worker, SiteRunners runners) {
        this.loop = loop;
        this.worker = worker;
        this.runners = runners;
        division = new Division(loop);
    }

    /** Compiles the stage before its first window. */
    void prepare(Runnable done) {
        worker.run(true, () -> use(runner -> new Traits(runner.isDivisible(), runner.canShare())), found -> {
            traits = found;
            done.run();
        });
    }

    boolean isDivisible() {
        return traits.isDivisible;
    }

    boolean canShare() {
        return traits.canShare;
    }

    /** On a worker, with one of the stage's runners. */
    <T> T use(Function<SiteRunner, T> work) {
        return runners.use(work);
    }

    /**
     * @param begun has some of the window's rows already, and the batches have the rest
     * @param finish gets a runner, on a worker, with those of the batches that it has yet to scan
     */
    <T> void run(
            boolean urgent,
            long window,
            @Nullable Scanned begun,
            List<Batch> batches,
            BiFunction<SiteRunner, List<Batch>, T> finish,
            Consumer<T> done) {
        if (!isDivisible()) worker.run(urgent, window, () -> use(runner -> finish.apply(runner, batches)), done);
        else
            divide(
                    urgent,
                    window,
                    begun,
                    batches,
                    all -> {
                        T result = finish.apply(all.holder.runner(), List.of());
                        release(all);
                        return result;
                    },
                    done);
    }

    /** Completes a shared scan, for its stages to read. */
    void sort(boolean urgent, long window, @Nullable Scanned begun, List<Batch> batches, Consumer<Scanned> done) {
        divide(urgent, window, begun, batches, SiteWork::sorted, done);
    }

    /** On a worker, adds batches to what has been scanned, if anything has. */
    Scanned scan(@Nullable Scanned before, long window, List<Batch> batches, boolean sorts) {
        Scanned so = before == null ? new Scanned(runners.take(), 0, 0) : before;
        long startNanos = loop.threadCpuNanos();
        Scanned more = null;
        try {
            so.holder.window().scan(window, batches);
            long nanos = loop.threadCpuNanos() - startNanos;
            if (sorts) sorted(so);
            more = new Scanned(so.holder, so.rows + Division.rows(batches), so.nanos + nanos);
            return more;
        } finally {
            if (more == null) discard(so);
        }
    }

    /** On the stage's worker, each range's rows so far in its own runner or in a shared scan. */
    List<byte[]> peek(OpenWindow from, long window, List<KeyRange> ranges) {
        SiteRunners.Metered taken = from instanceof SiteRunner ? null : runners.take();
        List<byte[]> parts = null;
        try {
            SiteRunner runner = taken == null ? (SiteRunner) from : taken.runner();
            parts = runner.peek(from, window, ranges).stream()
                    .map(Supplier::get)
                    .toList();
            return parts;
        } finally {
            if (taken != null && parts == null) runners.discard(taken);
            else if (taken != null) runners.giveBack(taken);
        }
    }

    /** Frees what nobody reads any more. */
    void release(@Nullable Scanned scanned) {
        if (scanned != null) runners.giveBack(scanned.holder);
    }

    /** The same after a failure. */
    void discard(Scanned scanned) {
        runners.discard(scanned.holder);
    }

    void close() {
        worker.stop();
        runners.close();
    }

    private static Scanned sorted(Scanned scanned) {
        scanned.holder.window().sort();
        return scanned;
    }

    private <T> void divide(
            boolean urgent,
            long window,
            @Nullable Scanned begun,
            List<Batch> batches,
            Function<Scanned, T> finish,
            Consumer<T> done) {
        int threads = worker.divideAmong(division.shares());
        long rows = Division.rows(batches);
        int shares = begun == null ? threads : (int) Math.max(1, threads * rows / Math.max(1, begun.rows + rows));
        runners.keep(shares);
        Consumer<Merged<T>> measure = merged -> {
            division.measured(shares, merged.scanNanos, merged.mergeNanos);
            done.accept(merged.result);
        };
        if (shares == 1) {
            worker.run(urgent, window, () -> merge(List.of(scan(begun, window, batches, false)), finish), measure);
            return;
        }
        var scanned = new ArrayList<Scanned>();
        for (int i = 0; i < shares; i++) {
            int index = i;
            Scanned before = i == 0 ? begun : null;
            worker.run(
                    urgent,
                    window,
                    () -> scan(before, window, Division.share(batches, index, shares), false),
                    share -> {
                        scanned.add(index == 0 ? 0 : scanned.size(), share);
                        if (scanned.size() == shares) worker.run(urgent, window, () -> merge(scanned, finish), measure);
                    });
        }
    }

    private <T> Merged<T> merge(List<Scanned> shares, Function<Scanned, T> finish) {
        Scanned first = shares.getFirst();
        long startNanos = loop.threadCpuNanos();
        for (Scanned other : shares.subList(1, shares.size())) {
            first.holder.window().absorb(other.holder.window());
            release(other);
        }
        long mergeNanos = loop.threadCpuNanos() - startNanos;
        return new Merged<>(
                finish.apply(first), shares.stream().mapToLong(Scanned::nanos).sum(), mergeNanos);
    }
}
