package dev.braid.history.sites;

import dev.braid.catalog.LeftOutSpan;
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
 * @param triosAsked all of the site's that the asker knows
 * @param bounds rows with a time outside this span have no effect
 * @param insists whether a member that has much to copy from its log first should do so
 */
record PartRequest(
        Shelf shelf, List<String> triosAsked, Job.Text text, List<StoredColumn> columns, Span bounds, boolean insists) {
    static PartRequest read(WireReader in) {
        return new PartRequest(
                Shelf.read(in),
                in.list(WireReader::text),
                new Job.Text(in.text(), in.i64(), in.list(PartRequest::readLeftOut)),
                in.list(_ -> new StoredColumn(in.text(), in.text())),
                Span.read(in),
                in.bool());
    }

    WireWriter toWire() {
        WireWriter out = shelf.writeTo(new WireWriter()).list(triosAsked, WireWriter::text);
        out.text(text.sql()).i64(text.nowMillis()).list(text.leftOut(), PartRequest::write);
        out.list(columns, (_, column) -> out.text(column.name()).text(column.type()));
        return bounds.writeTo(out).bool(insists);
    }

    private static Job.LeftOut readLeftOut(WireReader in) {
        return new Job.LeftOut(in.text(), in.list(_ -> new LeftOutSpan(in.text(), in.i64(), in.i64())));
    }

    private static void write(WireWriter out, Job.LeftOut leftOut) {
        out.text(leftOut.query())
                .list(
                        leftOut.spans(),
                        (_, span) ->
                                out.text(span.site()).i64(span.firstWindow()).i64(span.endWindow()));
    }
}
