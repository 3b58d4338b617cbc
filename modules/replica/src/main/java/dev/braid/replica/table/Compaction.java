package dev.braid.replica.table;

import dev.braid.ingest.SealedLog;
import dev.braid.operators.Compactor;
import dev.braid.operators.SiteRunner;
import dev.braid.replica.Coverage;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.resources.Worker;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Works out a trio's share of a table as it stood when a window began: a checkpoint, and the log since. The changes are
 * gathered in memory, and merged with the checkpoint one part at a time. Every member comes to the same bytes.
 */
final class Compaction {
    private record Request(int part, Consumer<byte[]> reply) {}

    /** Touched only by worker threads, one at a time. */
    private record Gathering(SiteRunner runner, Compactor changes) {}

    final long from;
    final long window;

    private final TableSource source;
    private final TableCheckpoints checkpoints;
    private final SealedLog log;
    private final Worker worker;
    private final boolean urgent;
    private final Runnable broken;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private @Nullable Gathering gathering;
    private @Nullable List<byte[]> changes;
    private long next;
    private boolean busy;

    /** {@code broken} runs if the checkpoint at {@code from} or the log since turns out to be gone. */
    Compaction(
            TableSource source,
            TableCheckpoints checkpoints,
            SealedLog log,
            Worker worker,
            long from,
            long window,
            boolean urgent,
            Runnable broken) {
        this.source = source;
        this.checkpoints = checkpoints;
        this.log = log;
        this.worker = worker;
        this.from = from;
        this.window = window;
        this.urgent = urgent;
        this.broken = broken;
        next = from;
    }

    void request(int part, Consumer<byte[]> reply) {
        requests.add(new Request(part, reply));
        proceed();
    }

    /** Call whenever the log has sealed more. */
    void proceed() {
        if (busy || worker.isStopped() || requests.isEmpty() || (next < window && next >= log.sealedBefore())) return;
        busy = true;
        if (changes != null) merge(requests.remove(), changes);
        else if (next < window) log.read(next, source.stream(), this::gather, this::fail);
        else
            worker.run(urgent, () -> gathering().changes().frames(TableName.PARTS), parts -> {
                changes = parts;
                gathering = null;
                resume();
            });
    }

    void close() {
        worker.stop();
    }

    private Gathering gathering() {
        if (gathering == null) gathering = new Gathering(source.newRunner(), source.newCompactor());
        return gathering;
    }

    private void gather(SealedLog.SealedWindow sealed) {
        if (worker.isStopped()) return;
        worker.run(
                urgent,
                () -> {
                    gathering().changes().add(gathering().runner().run(sealed.window(), sealed.batches()));
                    return sealed.window();
                },
                gathered -> {
                    next = gathered + 1;
                    resume();
                });
    }

    private void merge(Request request, List<byte[]> changed) {
        byte[] newer = changed.get(request.part());
        if (from == source.firstWindow()) answer(request, new FrameEnvelope(Coverage.COMPLETE, newer).encode());
        else
            checkpoints.read(
                    from,
                    request.part(),
                    older -> {
                        if (from == window) answer(request, older);
                        else worker.run(urgent, () -> merged(older, newer), part -> answer(request, part));
                    },
                    this::fail);
    }

    private byte[] merged(byte[] older, byte[] newer) {
        Compactor compactor = source.newCompactor();
        compactor.add(FrameEnvelope.decode(older).payload());
        compactor.add(newer);
        return new FrameEnvelope(Coverage.COMPLETE, compactor.frames(1).getFirst()).encode();
    }

    private void answer(Request request, byte[] part) {
        if (!worker.isStopped()) request.reply().accept(part);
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
