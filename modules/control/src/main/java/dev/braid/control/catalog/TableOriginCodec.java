package dev.braid.control.catalog;

import dev.braid.catalog.TableOrigin;
import dev.braid.cluster.NodeId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** Encodes a {@link TableOrigin}. */
final class TableOriginCodec {
    private TableOriginCodec() {}

    static void write(WireWriter out, TableOrigin origin) {
        out.varint(origin.version()).varint(origin.firstWindow()).varint(origin.inputFromWindow());
        out.list(
                origin.tables(),
                (_, table) -> out.varint(table.stage())
                        .varint(table.operator())
                        .varint(table.formerOperator())
                        .bool(table.regional())
                        .list(table.checkpoints(), TableOriginCodec::writeCheckpoint));
        Fields.writeTexts(out, origin.lackingSites());
    }

    static TableOrigin read(WireReader in) {
        return new TableOrigin(
                in.varint(),
                in.varint(),
                in.varint(),
                Fields.readList(in, TableOriginCodec::readTable),
                Fields.readTexts(in));
    }

    private static void writeCheckpoint(WireWriter out, TableOrigin.Checkpoint checkpoint) {
        Fields.writePartition(out, checkpoint.partition());
        out.varint(checkpoint.window()).list(checkpoint.holders(), (_, node) -> out.text(node.name()));
    }

    private static TableOrigin.Table readTable(WireReader in) {
        return new TableOrigin.Table(
                Fields.readInt(in),
                Fields.readInt(in),
                Fields.readInt(in),
                in.bool(),
                Fields.readList(
                        in,
                        _ -> new TableOrigin.Checkpoint(
                                Fields.readPartition(in),
                                in.varint(),
                                Fields.readList(in, _ -> new NodeId(in.text())))));
    }
}
