package dev.braid.operators.plan;

import dev.braid.frame.Schema;
import java.util.ArrayList;
import java.util.List;

/** A query as stages, producers first. The last is the final stage. Jackson can write and read it. */
public record QueryPlan(int encodingVersion, Schema output, List<Stage> stages, QueryOptions options) {
    public QueryPlan(int encodingVersion, Schema output, List<Stage> stages) {
        this(encodingVersion, output, stages, QueryOptions.DEFAULT);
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
                        new Program(program.operators(), program.sliceKeys(), program.order(), output.size())
                                .encode()));
        return new QueryPlan(encodingVersion, output, List.copyOf(changed), options);
    }

    /** The plan of a regional feed: the same stages, over the rows of one region's sites. */
    public QueryPlan within(String region) {
        List<Stage> narrowed = stages.stream()
                .map(stage -> stage.scope() == Stage.Scope.SITE || stage.scope() == Stage.Scope.REGION
                        ? stage.with(stage.reach().within(region))
                        : stage)
                .toList();
        return new QueryPlan(
                encodingVersion,
                output,
                narrowed,
                new QueryOptions(QueryOptions.RegionalFeeds.OFF, options.leaveOutAfterMillis()));
    }
}
