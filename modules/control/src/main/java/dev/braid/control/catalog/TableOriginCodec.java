package dev.braid.control.catalog;

import dev.braid.catalog.TableOrigin;
import dev.braid.cluster.NodeId;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Encodes a {@link TableOrigin}. */
final class TableOriginCodec {
    private TableOriginCodec() {}

    static void write(WireWriter out, TableOrigin origin) {
        out.varint(origin.version()).varint(origin.firstWindow()).varint(origin.inputFromWindow());
        out.list(
                origin.sources(),
                (_, table) -> out.varint(table.stage())
                        .varint(table.operator())
                        .varint(table.formerOperator())
                        .bool(table.regional())
                        .list(table.checkpoints(), TableOriginCodec::writeCheckpoint));
        Fields.writeTexts(out, origin.lackingSites());
    }

    static TableOrigin read(WireReader in) {
        long version = in.varint();
        long firstWindow = in.varint();
        long inputFromWindow = in.varint();
        Map<Boolean, List<TableOrigin.Table>> byParked = Fields.readList(in, TableOriginCodec::readTable).stream()
                .collect(Collectors.partitioningBy(table -> table.checkpoints().stream()
                        .anyMatch(checkpoint -> checkpoint.partition().query() != version)));
        return new TableOrigin(
                version,
                firstWindow,
                inputFromWindow,
                byParked.getOrDefault(false, List.of()),
                byParked.getOrDefault(true, List.of()),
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
