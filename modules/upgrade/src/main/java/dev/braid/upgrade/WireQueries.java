package dev.braid.upgrade;

import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.control.catalog.Fields;
import dev.braid.control.catalog.Handover;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the streams, plans, versions and handovers of a {@link WireCatalog}. */
final class WireQueries {
    private static final int REQUIRED = 0;
    private static final int ADDED = 2;

    private static final int NO_SUCCESSOR = 0;
    /** As 0.2 wrote it: with no length, so it can't have later fields. */
    private static final int INLINE_SUCCESSOR = 1;

    private static final int FRAMED_SUCCESSOR = 2;

    private WireQueries() {}

    static StreamDefinition readStream(WireReader in) {
        return new StreamDefinition(in.text(), readSchema(in), in.varint(), in.varint(), in.varint(), 0);
    }

    /** The reader must end where the query does. Fields added since 0.2 follow the base, while bytes remain. */
    static Query readQuery(WireReader in, QueryPlan plan) {
        Query base = readBaseQuery(in, plan);
        // What ran before there were priorities must not begin to give way.
        if (in.remaining() == 0) return base.with(Priority.PROTECTED).withTables(WireTables.NONE.of(base));
        Priority priority = in.oneOf(Priority.values());
        Map<String, Long> shares = WireTables.readShares(in);
        Query query = base.with(priority).pausedBecause(Fields.readOptional(in, WireReader::text));
        var former = new WireTables(
                shares,
                Fields.readOptional(in, WireTables::readOrigin),
                Fields.readOptional(in, WireTables::readOrigin));
        return query.withTables(former.of(query));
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
        var options = new QueryOptions(feeds, leaveOutAfterMillis, 0);
        return new QueryPlan(base.encodingVersion(), base.output(), List.copyOf(stages), options);
    }

    /** The fields that 0.2 wrote. */
    static QueryPlan readBasePlan(WireReader in) {
        return new QueryPlan(Fields.readInt(in), readSchema(in), Fields.readList(in, WireQueries::readStage));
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

    static Schema readSchema(WireReader in) {
        return new Schema(Fields.readList(in, _ -> {
            String name = in.text();
            var type = new Type(in.oneOf(Type.Kind.values()), Fields.readInt(in));
            int presence = in.u8();
            return new Field(name, type, presence != REQUIRED, presence == ADDED);
        }));
    }

    static Handover readHandover(WireReader in) {
        String name = in.text();
        long earliestEnd = in.varint();
        Query successor = readSuccessor(in);
        List<String> admits = Fields.readTexts(in);
        String stoppedBecause = Fields.readOptional(in, WireReader::text);
        Handover.Purpose purpose;
        if (stoppedBecause != null) purpose = new Handover.Stop(stoppedBecause);
        else if (successor == null) purpose = new Handover.Drop();
        else if (successor.id() == 0) purpose = new Handover.Replace(successor);
        else purpose = new Handover.Renew(successor, admits);
        return new Handover(name, purpose, earliestEnd, in.bool(), in.varint());
    }

    private static @Nullable Query readSuccessor(WireReader in) {
        return switch (in.u8()) {
            case NO_SUCCESSOR -> null;
            case INLINE_SUCCESSOR -> readBaseQuery(in, readBasePlan(in));
            case FRAMED_SUCCESSOR -> {
                QueryPlan plan = readPlan(new WireReader(in.bytes()));
                yield readQuery(new WireReader(in.bytes()), plan);
            }
            default -> throw new MalformedException("a handover was written by a later release");
        };
    }
}
