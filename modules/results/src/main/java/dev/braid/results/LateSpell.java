package dev.braid.results;

import dev.braid.replica.protocol.HoldUps;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;

/**
 * A time in which windows missed their deadline at this node.
 *
 * @param queries the first few that were late
 */
public record LateSpell(long fromMillis, long untilMillis, List<String> queries, Delay worst) {
    /**
     * Where one window's time went. The shares leave out what the node could not learn.
     *
     * @param cause what it waited for longest
     */
    public record Delay(
            String query,
            long window,
            long millis,
            long sealMillis,
            long stagesMillis,
            long networkMillis,
            HoldUps cause) {}

    void write(WireWriter out) {
        out.varint(fromMillis).varint(untilMillis).list(queries, WireWriter::text);
        out.text(worst.query).varint(worst.window).varint(worst.millis);
        out.varint(worst.sealMillis).varint(worst.stagesMillis).varint(worst.networkMillis);
        worst.cause.write(out);
    }

    static LateSpell read(WireReader in) {
        return new LateSpell(
                in.varint(),
                in.varint(),
                in.list(WireReader::text),
                new Delay(
                        in.text(), in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), HoldUps.read(in)));
    }
}
