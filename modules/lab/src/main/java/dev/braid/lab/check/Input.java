package dev.braid.lab.check;

import dev.braid.lab.data.MadeRows;
import dev.braid.lab.data.RowMaker;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.record.LoadRecord;
import java.util.ArrayList;
import java.util.List;

/** The rows that count in each window, made again from the plan and the receipts. */
final class Input {
    /** Is told the rows from the batch's arrays. */
    interface RowVisitor<E extends Exception> {
        void visit(PlannedSource source, MadeRows rows, int row) throws E;
    }

    record Played(PlannedSource source, LoadRecord.Sent sent) {}

    private final List<Played> played = new ArrayList<>();
    private final Clock clock;
    private final RowMaker maker;

    Input(Plan plan, Clock clock, List<LoadRecord> loads) {
        this.clock = clock;
        maker = new RowMaker(plan.scenario(), clock);
        List<PlannedSource> sources = PlannedSource.allOf(plan);
        for (LoadRecord load : loads)
            for (LoadRecord.Sent sent : load.sources()) played.add(new Played(sources.get(sent.source()), sent));
    }

    List<Played> played() {
        return played;
    }

    <E extends Exception> void visit(Played one, long window, MadeRows rows, RowVisitor<E> visitor) throws E {
        long from = 1000 * window - clock.startMillis();
        int end = Math.min(one.sent().batches(), one.source().batchAt(from + 999) + 1);
        for (int batch = Math.max(1, one.source().batchAt(from)); batch < end; batch++) {
            if (one.sent().lateWindowsOf(batch).contains(window)) continue;
            maker.make(one.source(), batch, rows);
            for (int row = 0; row < rows.size; row++)
                if (rows.times[row] / 1000 == window) visitor.visit(one.source(), rows, row);
        }
    }

    /** The measurements in the batches that end within a span. */
    long measurementsBetween(long fromMillis, long untilMillis) {
        long rows = 0;
        for (Played one : played) {
            PlannedSource source = one.source();
            if (source.feed()) continue;
            int end = Math.min(one.sent().batches(), source.batchAt(untilMillis - clock.startMillis()));
            for (int batch = Math.max(1, source.batchAt(fromMillis - clock.startMillis())); batch < end; batch++)
                rows += maker.rowCount(source, batch);
        }
        return rows;
    }

    /** The first window that a batch with no receipt may be in. From there on, nobody knows the right answers. */
    long firstUncertainWindow() {
        long first = Long.MAX_VALUE;
        for (Played one : played)
            for (int batch : one.sent().withoutReceipt())
                first = Math.min(first, (clock.startMillis() + one.source().from(batch)) / 1000);
        return first;
    }
}
