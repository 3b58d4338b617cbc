package dev.braid.control.catalog;

import dev.braid.catalog.Lineage;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Encodes streams, plans and queries. */
public final class QueryCodec {
    private static final int REQUIRED = 0;
    private static final int NULLABLE = 1;
    private static final int ADDED = 2;

    private QueryCodec() {}

    /** A plan's own {@code equals} compares its programs by identity. */
    public static boolean isSamePlan(QueryPlan one, QueryPlan other) {
        var first = new WireWriter();
        var second = new WireWriter();
        writePlan(first, one);
        writePlan(second, other);
        return Arrays.equals(first.toBytes(), second.toBytes());
    }

    static void writeStream(WireWriter out, StreamDefinition stream) {
        writeSchema(out.text(stream.name()), stream.schema());
        out.varint(stream.graceMillis()).varint(stream.failoverGraceMillis()).varint(stream.outageGraceMillis());
    }

    static StreamDefinition readStream(WireReader in) {
        return new StreamDefinition(in.text(), readSchema(in), in.varint(), in.varint(), in.varint(), 0);
    }

    /** All of a query but its plan, which never changes and is kept apart. */
    static void writeQuery(WireWriter out, Query query) {
        out.varint(query.id()).text(query.name()).text(query.sql());
        out.varint(query.firstWindow()).varint(query.endWindow());
        Fields.writeOptional(out, query.stoppedBecause(), WireWriter::text);
        out.varint(query.holdWindow()).varint(query.inputFromWindow());
        Fields.writeTexts(out, query.trios());
        Fields.writeTexts(out, query.leftOutSites());
        out.varint(query.priority().ordinal());
        // The empty fields around this one are those of FormerTables.
        Fields.writeOptional(out.varint(0), query.pausedBecause(), WireWriter::text);
        out.bool(false).bool(false).list(query.tables(), TableCodec::write);
        out.varint(query.lineage().firstVersion()).varint(query.lineage().fromWindow());
        out.varint(query.lineage().doubtedBefore());
        out.varint(query.lineage().tenantsFromWindow());
    }

    /** The reader must end where the query does. Fields added since 0.2 follow the base, while bytes remain. */
    static Query readQuery(WireReader in, QueryPlan plan) {
        Query base = readBaseQuery(in, plan);
        // What ran before there were priorities must not begin to give way.
        if (in.remaining() == 0) return base.with(Priority.PROTECTED).withTables(FormerTables.NONE.of(base));
        Priority priority = in.oneOf(Priority.values());
        Map<String, Long> shares = FormerTables.readShares(in);
        Query query = base.with(priority).pausedBecause(Fields.readOptional(in, WireReader::text));
        var former = new FormerTables(
                shares,
                Fields.readOptional(in, FormerTables::readOrigin),
                Fields.readOptional(in, FormerTables::readOrigin));
        query = query.withTables(in.remaining() == 0 ? former.of(query) : Fields.readList(in, TableCodec::read));
        return in.remaining() == 0
                ? query
                : query.with(new Lineage(in.varint(), in.varint(), in.varint(), in.varint()));
    }

    /** The fields that 0.2 wrote. */
    static Query readBaseQuery(WireReader in, QueryPlan plan) {
        return new Query(
                in.varint(),
                in.text(),
                in.text(),
                plan,
                in.varint(),
                in.varint(),
                Fields.readOptional(in, WireReader::text),
                in.varint(),
                in.varint(),
                Fields.readList(in, Fields::readName),
                Fields.readTexts(in));
    }

    static void writePlan(WireWriter out, QueryPlan plan) {
        writeSchema(out.varint(plan.encodingVersion()), plan.output());
        out.list(plan.stages(), QueryCodec::writeStage);
        out.varint(plan.options().regionalFeeds().ordinal())
                .varint(plan.options().leaveOutAfterMillis());
        for (Stage stage : plan.stages()) {
            Fields.writeTexts(out, stage.reach().exceptRegions());
            Fields.writeTexts(out, stage.reach().exceptSites());
        }
        // Stored definitions are found by the digest of these bytes, so a plan without the option keeps those it had.
        long retention = plan.options().retentionWindows();
        if (plan.options().tenantColumn() instanceof String tenantColumn)
            out.varint(plan.latenessWindows()).varint(retention).text(tenantColumn);
        else if (retention > 0) out.varint(plan.latenessWindows()).varint(retention);
        else if (plan.latenessWindows() > 0) out.varint(plan.latenessWindows());
    }

    /** The reader must end where the plan does. Fields added since 0.2 follow the base, while bytes remain. */
    static QueryPlan readPlan(WireReader in) {
        QueryPlan base = readBasePlan(in);
        if (in.remaining() == 0) return base;
        QueryOptions.RegionalFeeds feeds = in.oneOf(QueryOptions.RegionalFeeds.values());
        long leaveOutAfterMillis = in.varint();
        var stages = new ArrayList<Stage>();
        for (Stage stage : base.stages())
            stages.add(stage.with(new Stage.Reach(
                    stage.reach().regions(), stage.reach().sites(), Fields.readTexts(in), Fields.readTexts(in))));
        long lateness = in.remaining() == 0 ? 0 : in.varint();
        long retention = in.remaining() == 0 ? 0 : in.varint();
        String tenantColumn = in.remaining() == 0 ? null : in.text();
        var options = new QueryOptions(feeds, leaveOutAfterMillis, lateness, retention, tenantColumn);
        return new QueryPlan(base.encodingVersion(), base.output(), List.copyOf(stages), options);
    }

    /** The fields that 0.2 wrote. */
    static QueryPlan readBasePlan(WireReader in) {
        return new QueryPlan(Fields.readInt(in), readSchema(in), Fields.readList(in, QueryCodec::readStage));
    }

    private static void writeStage(WireWriter out, Stage stage) {
        out.text(stage.scope().name());
        Fields.writeOptional(out, stage.stream(), WireWriter::text);
        Fields.writeOptional(out, stage.reach().regions(), Fields::writeTexts);
        Fields.writeOptional(out, stage.reach().sites(), Fields::writeTexts);
        out.list(
                stage.inputs(),
                (_, edge) -> out.varint(edge.from())
                        .bool(edge.sameRegion())
                        .bool(edge.sliced())
                        .varint(edge.lagWindows()));
        out.varint(stage.historyWindows()).bool(stage.splittable()).bytes(stage.program());
    }

    private static Stage readStage(WireReader in) {
        return new Stage(
                scope(in.text()),
                Fields.readOptional(in, WireReader::text),
                new Stage.Reach(Fields.readOptional(in, Fields::readTexts), Fields.readOptional(in, Fields::readTexts)),
                Fields.readList(in, _ -> new Stage.Edge(Fields.readInt(in), in.bool(), in.bool(), Fields.readInt(in))),
                Fields.readInt(in),
                in.bool(),
                in.bytes());
    }

    private static Stage.Scope scope(String name) {
        for (Stage.Scope scope : Stage.Scope.values()) if (scope.name().equals(name)) return scope;
        throw new MalformedException("no stage has the scope " + name);
    }

    static void writeSchema(WireWriter out, Schema schema) {
        out.list(
                schema.fields(),
                (_, field) -> out.text(field.name())
                        .varint(field.type().kind().ordinal())
                        .varint(field.type().scale())
                        .u8(field.added() ? ADDED : field.nullable() ? NULLABLE : REQUIRED));
    }

    static Schema readSchema(WireReader in) {
        return new Schema(Fields.readList(in, _ -> {
            String name = in.text();
            var type = new Type(in.oneOf(Type.Kind.values()), Fields.readInt(in));
            int presence = in.u8();
            return new Field(name, type, presence != REQUIRED, presence == ADDED);
        }));
    }
}
