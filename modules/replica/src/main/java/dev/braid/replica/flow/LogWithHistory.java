package dev.braid.replica.flow;

import dev.braid.frame.LateRows;
import dev.braid.ingest.ExpiredWindows;
import dev.braid.ingest.SealedLog;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** A trio's log, whose reads go on into this member's raw history. {@link #oldestKept} is still the log's own. */
public record LogWithHistory(SealedLog log, String trio, long latenessWindows, ExpiredWindows history)
        implements SealedLog {
    @Override
    public long sealedBefore() {
        return log.sealedBefore();
    }

    @Override
    public long oldestKept() {
        return log.oldestKept();
    }

    @Override
    public void retain(LongUnaryOperator neededFrom) {
        log.retain(neededFrom);
    }

    @Override
    public void watch(Runnable listener) {
        log.watch(listener);
    }

    @Override
    public void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        log.read(window, stream, reply, () -> readExpired(window, stream, reply, gone));
    }

    @Override
    public void readWithArrivals(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        log.readWithArrivals(window, stream, reply, () -> readExpired(window, stream, reply, gone));
    }

    @Override
    public void readArrivals(long window, String stream, Consumer<List<LateRows>> reply, Runnable gone) {
        log.readArrivals(
                window, stream, reply, () -> readExpired(window, stream, read -> reply.accept(read.arrivals()), gone));
    }

    @Override
    public void preview(long window, String stream, Consumer<Preview> reply) {
        log.preview(window, stream, reply);
    }

    @Override
    public SealedLog delayedBy(long windows) {
        return new LogWithHistory(log.delayedBy(windows), trio, latenessWindows + windows, history);
    }

    private void readExpired(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        history.read(new ExpiredWindows.Read(trio, stream, window, latenessWindows), reply, gone);
    }
}
