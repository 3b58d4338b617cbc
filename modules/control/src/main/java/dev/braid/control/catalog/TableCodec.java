package dev.braid.control.catalog;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;

/** Encodes tables, and what versions know of those that they read. */
final class TableCodec {
    private TableCodec() {}

    static void write(WireWriter out, TableUse use) {
        writeTable(out.varint(use.stage()).varint(use.operator()), use.table());
        Fields.writeOptional(out, use.baseline(), TableCodec::writeBaseline);
        Fields.writeOptional(out, use.proposed(), TableCodec::writeBaseline);
        Fields.writeOptional(out, use.reserve(), TableCodec::writeBaseline);
    }

    static TableUse read(WireReader in) {
        return new TableUse(
                Fields.readInt(in),
                Fields.readInt(in),
                readTable(in),
                Fields.readOptional(in, TableCodec::readBaseline),
                Fields.readOptional(in, TableCodec::readBaseline),
                Fields.readOptional(in, TableCodec::readBaseline));
    }

    static void writeKeyed(WireWriter out, KeyedTable keyed) {
        TableDefinition definition = keyed.definition();
        var plan = new WireWriter();
        QueryCodec.writePlan(plan, definition.plan());
        QueryCodec.writeSchema(out.text(definition.name()), definition.columns());
        out.list(definition.key(), (_, column) -> out.varint(column)).bytes(plan.toBytes());
        writeTable(out.u8(definition.tenantAccess().ordinal()), keyed.table());
    }

    static KeyedTable readKeyed(WireReader in) {
        return new KeyedTable(
                new TableDefinition(
                        in.text(),
                        QueryCodec.readSchema(in),
                        Fields.readList(in, Fields::readInt),
                        QueryCodec.readPlan(new WireReader(in.bytes())),
                        in.oneOf(TableDefinition.TenantAccess.values())),
                readTable(in));
    }

    private static void writeTable(WireWriter out, Table table) {
        out.text(table.id()).varint(table.firstWindow()).varint(table.inputFromWindow());
        Fields.writeOptional(out, table.shareName(), WireWriter::text);
    }

    private static Table readTable(WireReader in) {
        return new Table(in.text(), in.varint(), in.varint(), Fields.readOptional(in, WireReader::text));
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
