package dev.braid.operators.plan;

import dev.braid.frame.Schema;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** A query as stages, producers first. The last is the final stage. Jackson can write and read it. */
public record QueryPlan(int encodingVersion, Schema output, List<Stage> stages, QueryOptions options) {
    public QueryPlan(int encodingVersion, Schema output, List<Stage> stages) {
        this(encodingVersion, output, stages, QueryOptions.DEFAULT);
    }

    /** How far behind its trio's log a site stage reads. A table with a primary key has no late rows to wait for. */
    public long latenessWindows(int stage) {
        return stages.get(stage).keyedTable() == null ? latenessWindows() : 0;
    }

    public boolean readsKeyedTable() {
        return stages.stream().anyMatch(stage -> stage.keyedTable() != null);
    }

    /** The queries whose results it reads. */
    public List<String> queriesRead() {
        return stages.stream()
                .map(Stage::queryRead)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /**
     * Whether a stage's frames only pass between stages, and can be computed again. The others may be all that is left of their
     * input, or be served by a shared job, so their coding never changes.
     */
    public boolean hasPassingFrames(int stage) {
        return stage < stages.size() - 1
                && stages.get(stage).historyWindows() != Stage.UNBOUNDED
                && stages.getLast().inputs().stream().noneMatch(edge -> edge.from() == stage);
    }

    public boolean hasUnboundedHistory() {
        return stages.stream().anyMatch(stage -> stage.historyWindows() == Stage.UNBOUNDED);
    }

    public QueryPlan with(QueryOptions changed) {
        return new QueryPlan(encodingVersion, output, stages, changed);
    }

    /** The same plan, except that columns which only the order uses don't count towards a result's size. */
    public QueryPlan weighingShownColumns() {
        Stage last = stages.getLast();
        Program program = Program.decode(last.program());
        var changed = new ArrayList<>(stages);
        changed.set(
                stages.size() - 1,
                new Stage(
                        last.scope(),
                        last.stream(),
                        last.reach(),
                        last.inputs(),
                        last.historyWindows(),
                        last.splittable(),
                        new Program(program.operators(), program.sliceKeys(), program.order(), output.size(), null)
                                .encode()));
        return new QueryPlan(encodingVersion, output, List.copyOf(changed), options);
    }

    /** Where the output has the {@link QueryOptions#tenantColumn}. */
    public OptionalInt tenantIndex() {
        return options.tenantColumn() instanceof String name
                ? OptionalInt.of(output.indexOf(name))
                : OptionalInt.empty();
    }

    /** See {@link QueryOptions#latenessWindows}. */
    public long latenessWindows() {
        return options.latenessWindows();
    }

    /** The query's present: the window whose input is being gathered at a moment. */
    public long windowAt(long epochMillis) {
        return Windows.of(epochMillis) - latenessWindows();
    }

    /** The moment from which a window's input can be complete. Its delay and deadline count from then. */
    public long dueMillis(long window) {
        return Windows.endMillis(window + latenessWindows());
    }

    /** Whether its stages make the same frames of the same input, wherever they reach. */
    public boolean hasProgramsOf(QueryPlan other) {
        return encodingVersion == other.encodingVersion
                && stages.size() == other.stages.size()
                && IntStream.range(0, stages.size()).allMatch(index -> {
                    Stage one = stages.get(index), its = other.stages.get(index);
                    return one.scope() == its.scope()
                            && Objects.equals(one.stream(), its.stream())
                            && one.inputs().equals(its.inputs())
                            && one.historyWindows() == its.historyWindows()
                            && one.splittable() == its.splittable()
                            && Arrays.equals(one.program(), its.program());
                });
    }

    /** The plan of a regional feed: the same stages, over the rows of one region's sites. */
    public QueryPlan within(String region) {
        List<Stage> narrowed = stages.stream()
                .map(stage -> (stage.scope() == Stage.Scope.SITE && stage.keyedTable() == null)
                                || stage.scope() == Stage.Scope.REGION
                        ? stage.with(stage.reach().within(region))
                        : stage)
                .toList();
        return new QueryPlan(
                encodingVersion,
                output,
                narrowed,
                new QueryOptions(QueryOptions.RegionalFeeds.OFF, options.leaveOutAfterMillis(), latenessWindows())
                        .withTenantColumn(options.tenantColumn()));
    }
}
