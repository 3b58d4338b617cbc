package dev.braid.ingest.serve;

import dev.braid.frame.LateRows;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.arrival.Arrivals;
import dev.braid.ingest.seal.Ledger;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The end of an export: the batches that lie before its range, and arrived in it. They may have outlived their own windows. */
final class EarlierBatches implements ExportOutcome.Pages {
    private final Loop loop;
    private final Ledger ledger;
    private final Arrivals arrivals;
    private final String stream;
    private final long first;
    private final long end;
    private final ArrayDeque<ExportOutcome.SavedBatch> queued = new ArrayDeque<>();
    private long window;

    EarlierBatches(Loop loop, Ledger ledger, Arrivals arrivals, String stream, long first, long end) {
        this.loop = loop;
        this.ledger = ledger;
        this.arrivals = arrivals;
        this.stream = stream;
        this.first = first;
        this.end = end;
        window = Math.max(first, ledger.firstWindow());
    }

    @Override
    public void next(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed) {
        next(page, failed, loop.nanos());
    }

    private void next(Consumer<List<ExportOutcome.SavedBatch>> page, Consumer<String> failed, long sinceNanos) {
        if (!queued.isEmpty() || window >= end) page.accept(takePage());
        else if (window < ledger.oldestKept()) failed.accept("the range expired during the export");
        else if (loop.nanos() - sinceNanos > Exports.GIVE_UP_NANOS)
            failed.accept("the late rows of window " + window + " could not be fetched from a peer");
        else
            arrivals.read(
                    window,
                    stream,
                    Loop.Priority.EXPORT,
                    arrived -> {
                        queue(arrived);
                        loop.defer(() -> next(page, failed));
                    },
                    () -> loop.schedule(Exports.RETRY_NANOS, () -> next(page, failed, sinceNanos)));
    }

    private void queue(List<LateRows> arrived) {
        for (LateRows late : arrived)
            if (late.batch().until() <= Windows.startMillis(first))
                queued.add(new ExportOutcome.SavedBatch(late.batch(), late.windows(), OptionalLong.of(window)));
        window++;
    }

    private List<ExportOutcome.SavedBatch> takePage() {
        var batches = new ArrayList<ExportOutcome.SavedBatch>();
        for (int size = 0; !queued.isEmpty() && size < Exports.PAGE_BYTES && batches.size() < Exports.PAGE_BATCHES; ) {
            batches.add(queued.remove());
            size += batches.getLast().batch().size();
        }
        return batches;
    }
}
