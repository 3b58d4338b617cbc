package dev.braid.control.upgrade;

import dev.braid.catalog.Query;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Fields;
import dev.braid.platform.Releases;
import dev.braid.wire.Digest;
import dev.braid.wire.Formats;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.stream.Collectors;

/**
 * What a node reports of its standby.
 *
 * @param checked stands for the queries that the catalog had when the standby began its last check
 */
public record Readiness(Releases.Standby standby, long checked) {
    public static long queriesOf(ClusterState state) {
        return Digest.of(state.existingQueries().stream()
                        .map(Query::sql)
                        .distinct()
                        .sorted()
                        .collect(Collectors.joining(";")))
                .low();
    }

    public static Readiness read(WireReader in) {
        return new Readiness(
                new Releases.Standby(
                        in.text(),
                        in.oneOf(Releases.Stage.values()),
                        Fields.readOptional(
                                in, _ -> new Formats(Fields.readInt(in), Fields.readInt(in), Fields.readInt(in))),
                        Fields.readTexts(in)),
                in.i64());
    }

    public static void write(WireWriter out, Readiness readiness) {
        Releases.Standby standby = readiness.standby;
        out.text(standby.version()).u8(standby.stage().ordinal());
        Fields.writeOptional(
                out,
                standby.formats(),
                (_, formats) -> out.varint(formats.protocol())
                        .varint(formats.encoding())
                        .varint(formats.storage()));
        Fields.writeTexts(out, standby.notes());
        out.i64(readiness.checked);
    }
}
