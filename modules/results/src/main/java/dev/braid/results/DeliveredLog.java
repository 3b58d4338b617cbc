package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.ingest.SealedLog.SealedWindow;
import dev.braid.operators.plan.ResultInput;
import dev.braid.platform.Loop;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.site.ResultLog;
import dev.braid.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a query's delivered windows into the batches that one stage of its reader scans. */
final class DeliveredLog implements ResultLog {
    private static final Logger LOG = LoggerFactory.getLogger(DeliveredLog.class);

    /** Rows this small take less time to parse than to pass to another thread and back. */
    private static final int SMALL_BYTES = 8192;

    private final Loop loop;
    private final ResultInput input;
    private final InputFeeds.Feed feed;
    private final List<Runnable> listeners = new ArrayList<>();

    /** A read from the disk brings many windows, and a replay asks for the others next. */
    private final ArrayDeque<ResultWindow> readAhead = new ArrayDeque<>();

    DeliveredLog(ResultsContext context, Query reader, ResultInput input) {
        this.input = input;
        loop = context.loop;
        feed = context.inputs.open(reader, input.query(), () -> listeners.forEach(Runnable::run));
    }

    @Override
    public long sealedBefore() {
        return feed.next();
    }

    @Override
    public long oldestKept() {
        return feed.oldestKept();
    }

    @Override
    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        if (!readAhead.isEmpty() && readAhead.getFirst().window() == window) {
            parse(readAhead.remove(), reply, gone);
            return;
        }
        feed.read(
                window,
                windows -> {
                    if (windows.size() > 1) {
                        readAhead.clear();
                        readAhead.addAll(windows.subList(1, windows.size()));
                    }
                    parse(windows.getFirst(), reply, gone);
                },
                gone);
    }

    @Override
    public HoldUps holdUps() {
        return feed.holdUps();
    }

    @Override
    public void close() {
        feed.close();
    }

    private void parse(ResultWindow result, Consumer<SealedWindow> reply, Runnable gone) {
        Consumer<Optional<SealedWindow>> done = parsed -> parsed.ifPresentOrElse(reply, gone);
        if (result.rowsJson().length <= SMALL_BYTES) done.accept(sealed(result));
        else loop.offload(Loop.Priority.QUERY, () -> sealed(result), done);
    }

    private Optional<SealedWindow> sealed(ResultWindow result) {
        try {
            return Optional.of(new SealedWindow(
                    result.window(),
                    input.batchesOf(result.window(), result.columns(), result.rowsJson()),
                    List.of(),
                    0));
        } catch (MalformedException e) {
            LOG.error("Window {} of {} can't be read as input: {}", result.window(), input.query(), e.getMessage());
            return Optional.empty();
        }
    }
}
