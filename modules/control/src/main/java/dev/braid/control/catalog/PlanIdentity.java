package dev.braid.control.catalog;

import dev.braid.frame.Schema;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.Digest;
import dev.braid.wire.WireWriter;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;

/** Tells plans apart, whose own {@code equals} compares their programs by identity. */
public final class PlanIdentity {
    private static final Map<QueryPlan, String> NAMES = Collections.synchronizedMap(new WeakHashMap<>());

    private PlanIdentity() {}

    /** Equal plans have one name, under which they are stored once. */
    static String nameOf(QueryPlan plan) {
        return NAMES.computeIfAbsent(plan, _ -> Digest.of(Smile.write(plan)).toString());
    }

    public static boolean isSame(QueryPlan one, QueryPlan other) {
        return one.equals(other) || nameOf(one).equals(nameOf(other));
    }

    /** Catalogs have stored these since 0.4, so what is digested must not change. The text has the later options. */
    static Digest digest(String sql, QueryPlan plan) {
        var out = new WireWriter().text(sql);
        writePlan(out, plan);
        return Digest.of(out.toBytes());
    }

    private static void writePlan(WireWriter out, QueryPlan plan) {
        writeSchema(out.varint(plan.encodingVersion()), plan.output());
        out.list(plan.stages(), PlanIdentity::writeStage);
        out.varint(plan.options().regionalFeeds().ordinal())
                .varint(plan.options().leaveOutAfterMillis());
        for (Stage stage : plan.stages()) {
            Fields.writeTexts(out, stage.reach().exceptRegions());
            Fields.writeTexts(out, stage.reach().exceptSites());
        }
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

    private static void writeSchema(WireWriter out, Schema schema) {
        out.list(
                schema.fields(),
                (_, field) -> out.text(field.name())
                        .varint(field.type().kind().ordinal())
                        .varint(field.type().scale())
                        .u8(field.added() ? 2 : field.nullable() ? 1 : 0));
    }
}
