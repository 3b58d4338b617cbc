package dev.braid.upgrade;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Baseline.Checkpoint;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.control.catalog.Fields;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.PlaceFilters;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import dev.braid.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What 0.4 and earlier releases stored of a version's tables.
 *
 * @param shares the first window of each table that the trios kept, by its files' name. One that is missing began with the version's input.
 * @param origin the checkpoints that the version began with
 * @param saved later ones of its own
 */
record WireTables(
        Map<String, Long> shares,
        @Nullable Origin origin,
        @Nullable Origin saved) {
    static final WireTables NONE = new WireTables(Map.of(), null, null);

    /** Checkpoints of another version than {@code version} are of regions that were left out. */
    record Origin(long version, long firstWindow, long inputFromWindow, List<Part> parts, List<String> lackingSites) {}

    record Part(int stage, int operator, List<Checkpoint> checkpoints) {}

    static Map<String, Long> readShares(WireReader in) {
        var shares = new TreeMap<String, Long>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) shares.put(in.text(), in.varint());
        return shares;
    }

    static Origin readOrigin(WireReader in) {
        return new Origin(in.varint(), in.varint(), in.varint(), in.list(WireTables::readPart), Fields.readTexts(in));
    }

    private static Part readPart(WireReader in) {
        int stage = Fields.readInt(in);
        int operator = Fields.readInt(in);
        int formerOperator = Fields.readInt(in);
        in.bool();
        return new Part(
                stage,
                operator,
                in.list(_ -> new Checkpoint(
                        readPartition(in), formerOperator, in.varint(), Fields.readList(in, Fields::readNode))));
    }

    /** A version that ran on its own checkpoints starts at its tables' beginning, until the placer has made a baseline of those. */
    List<TableUse> of(Query version) {
        QueryPlan plan = version.plan();
        var uses = new ArrayList<TableUse>();
        for (StageTable latest : StageTable.all(plan))
            uses.add(
                    plan.stages().get(latest.stage()).historyWindows() == Stage.UNBOUNDED
                            ? checkpointed(version, latest)
                            : TableUse.of(latest, shared(version, latest)));
        return List.copyOf(uses);
    }

    private Table shared(Query version, StageTable latest) {
        TableBranch fed = TableBranch.at(version.plan(), latest.stage(), latest.operator())
                .getFirst();
        String exact = TableNames.sharesIn04(fed, version.plan());
        String name = shares.containsKey(exact) ? exact : TableNames.sharesIn03(fed, version.plan());
        long first = shares.getOrDefault(name, version.inputFromWindow());
        return new Table(latest.id(), first, first, name);
    }

    private TableUse checkpointed(Query version, StageTable latest) {
        long first = origin == null ? version.inputFromWindow() : origin.firstWindow();
        QueryPlan plan = version.plan();
        var kept = (Operator.Latest)
                Program.decode(plan.stages().get(latest.stage()).program())
                        .operators()
                        .get(latest.operator());
        boolean isFiltered = kept.deleted() != null
                || !PlaceFilters.liftedFrom(plan, TableBranch.at(plan, latest.stage(), latest.operator()))
                        .equals(plan);
        String id = isFiltered ? latest.id() + "/" + latest.stage() + "." + latest.operator() : latest.id();
        TableUse use = TableUse.of(latest, new Table(id, first, first, null, false));
        Baseline begun = origin == null ? use.baseline() : baseline(origin, latest);
        return use.with(
                saved == null ? begun : baseline(saved, latest),
                null,
                version.leftOutSites().isEmpty() ? List.of() : List.of(Objects.requireNonNull(begun)));
    }

    private static Baseline baseline(Origin origin, StageTable latest) {
        List<Checkpoint> checkpoints = origin.parts().stream()
                .filter(part -> part.stage() == latest.stage() && part.operator() == latest.operator())
                .flatMap(part -> part.checkpoints().stream())
                .toList();
        LongSummaryStatistics windows = checkpoints.stream()
                .filter(checkpoint -> checkpoint.partition().query() == origin.version())
                .mapToLong(Checkpoint::window)
                .summaryStatistics();
        boolean hasRows = windows.getCount() > 0;
        return new Baseline(
                hasRows ? windows.getMin() : origin.inputFromWindow(),
                hasRows ? windows.getMax() : origin.inputFromWindow(),
                origin.inputFromWindow(),
                latest.regional(),
                checkpoints,
                origin.lackingSites(),
                origin.lackingSites(),
                false,
                List.of(),
                null);
    }

    static Partition readPartition(WireReader in) {
        return new Partition(
                in.varint(), Fields.readInt(in), Fields.readName(in), Fields.readInt(in), Fields.readInt(in));
    }
}
