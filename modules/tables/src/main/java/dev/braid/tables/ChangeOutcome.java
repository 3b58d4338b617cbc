package dev.braid.tables;

import dev.braid.control.catalog.Fields;
import dev.braid.control.catalog.Refusal;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the writer has made of a request.
 *
 * @param fromWindow the first that sees the changes
 * @param counts how many rows each inserted or deleted
 * @param workNanos for a tenant's quota
 */
public record ChangeOutcome(@Nullable Refusal refusal, long fromWindow, List<Integer> counts, long workNanos) {
    static ChangeOutcome refused(int status, String reason) {
        return new ChangeOutcome(new Refusal(status, reason), 0, List.of(), 0);
    }

    boolean followsAReading() {
        return fromWindow > 0;
    }

    ChangeOutcome from(long window) {
        return new ChangeOutcome(refusal, window, counts, workNanos);
    }

    ChangeOutcome costing(long nanos) {
        return new ChangeOutcome(refusal, fromWindow, counts, nanos);
    }

    WireWriter write(WireWriter out) {
        Fields.writeOptional(
                out, refusal, (_, given) -> out.varint(given.status()).text(String.valueOf(given.getMessage())));
        return out.varint(fromWindow).list(counts, (_, count) -> out.i64(count)).varint(workNanos);
    }

    static ChangeOutcome read(WireReader in) {
        return new ChangeOutcome(
                Fields.readOptional(in, _ -> new Refusal(Fields.readInt(in), in.text())),
                in.varint(),
                in.list(_ -> (int) in.i64()),
                in.varint());
    }
}
