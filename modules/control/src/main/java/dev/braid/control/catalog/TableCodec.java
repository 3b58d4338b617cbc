package dev.braid.control.catalog;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** Encodes the tables that a version reads. */
final class TableCodec {
    private TableCodec() {}

    static void write(WireWriter out, TableUse use) {
        Table table = use.table();
        out.varint(use.stage()).varint(use.operator());
        out.text(table.id()).varint(table.firstWindow()).varint(table.inputFromWindow());
        Fields.writeOptional(out, table.shareName(), WireWriter::text);
        Fields.writeOptional(out, use.baseline(), TableCodec::writeBaseline);
        Fields.writeOptional(out, use.proposed(), TableCodec::writeBaseline);
        Fields.writeOptional(out, use.reserve(), TableCodec::writeBaseline);
    }

    static TableUse read(WireReader in) {
        return new TableUse(
                Fields.readInt(in),
                Fields.readInt(in),
                new Table(in.text(), in.varint(), in.varint(), Fields.readOptional(in, WireReader::text)),
                Fields.readOptional(in, TableCodec::readBaseline),
                Fields.readOptional(in, TableCodec::readBaseline),
                Fields.readOptional(in, TableCodec::readBaseline));
    }

    private static void writeBaseline(WireWriter out, Baseline baseline) {
        out.varint(baseline.fromWindow()).varint(baseline.rightFromWindow()).varint(baseline.inputFromWindow());
        out.bool(baseline.regional()).list(baseline.checkpoints(), (_, checkpoint) -> {
            Fields.writePartition(out, checkpoint.partition());
            out.varint(checkpoint.operator()).varint(checkpoint.window()).list(checkpoint.holders(), Fields::writeNode);
        });
        Fields.writeTexts(out, baseline.absentSites());
        Fields.writeTexts(out, baseline.lackingSites());
        out.bool(baseline.replayable());
    }

    private static Baseline readBaseline(WireReader in) {
        return new Baseline(
                in.varint(),
                in.varint(),
                in.varint(),
                in.bool(),
                Fields.readList(
                        in,
                        _ -> new Baseline.Checkpoint(
                                Fields.readPartition(in),
                                Fields.readInt(in),
                                in.varint(),
                                Fields.readList(in, Fields::readNode))),
                Fields.readTexts(in),
                Fields.readTexts(in),
                in.bool());
    }
}
