package dev.braid.history.sites;

import dev.braid.history.job.Job;
import dev.braid.history.store.Shelf;
import dev.braid.history.store.Span;
import dev.braid.history.store.StoredColumn;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/**
 * Asks a member of a trio for its part of a question.
 *
 * @param bounds rows with a time outside this span have no effect
 * @param insists whether a member that has much to copy from its log first should do so
 */
record PartRequest(Shelf shelf, Job.Text text, List<StoredColumn> columns, Span bounds, boolean insists) {
    static PartRequest read(WireReader in) {
        return new PartRequest(
                Shelf.read(in),
                new Job.Text(in.text(), in.i64()),
                in.list(_ -> new StoredColumn(in.text(), in.text())),
                Span.read(in),
                in.bool());
    }

    WireWriter toWire() {
        WireWriter out = shelf.writeTo(new WireWriter()).text(text.sql()).i64(text.nowMillis());
        out.list(columns, (_, column) -> out.text(column.name()).text(column.type()));
        return bounds.writeTo(out).bool(insists);
    }
}
