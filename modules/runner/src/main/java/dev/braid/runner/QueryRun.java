package dev.braid.runner;

import dev.braid.frame.JsonRows;
import dev.braid.frame.Schema;
import dev.braid.operators.InheritedMarks;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.Result;
import dev.braid.operators.ResultMarks;
import dev.braid.operators.function.FunctionCaller;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.ResultInput;
import dev.braid.sql.ReferenceRun;
import dev.braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One query's windows, in turn, over the input that a cluster would have counted in each. */
final class QueryRun {
    /** A window as consoles get it. */
    record Given(Result result, ResultMarks marks) {}

    private record Input(ResultInput read, QueryRun run, InheritedMarks marks) {}

    private final String name;
    private final QueryPlan plan;
    private final Timeline timeline;
    private final LeftOutSites leftOut;
    private final boolean clusterLimits;
    private final Scripts scripts;
    private final Shortfall shortfall;
    private final long last;
    private long first;

    /** By the sites that each leaves out. A window that leaves a site out has none of its history either, and later ones have all of it again. */
    private final Map<List<String>, ReferenceRun> variants = new LinkedHashMap<>();

    private final List<Input> inputs = new ArrayList<>();
    private @Nullable Given newest;

    QueryRun(
            String name,
            Scripts scripts,
            Timeline timeline,
            LeftOutSites leftOut,
            boolean clusterLimits,
            long first,
            long last) {
        this.name = name;
        this.timeline = timeline;
        this.leftOut = leftOut;
        this.clusterLimits = clusterLimits;
        this.scripts = scripts;
        this.last = last;
        plan = scripts.query(name);
        shortfall = new Shortfall(name, plan, timeline.coverage, first);
        beginAt(first);
    }

    private void beginAt(long window) {
        first = window;
        variants.clear();
        for (List<String> sites : leftOut.within(name, first, last)) {
            ReferenceRun run = clusterLimits
                    ? ReferenceRun.asInCluster(plan, timeline.regions(), first)
                    : new ReferenceRun(plan, timeline.regions(), first);
            scripts.fillTables(run);
            variants.put(sites, run);
        }
    }

    /** Those that it reads must run each window before it does. */
    void readFrom(Map<String, QueryRun> runs) {
        for (ResultInput read : ResultInput.all(plan))
            inputs.add(new Input(read, Objects.requireNonNull(runs.get(read.query())), new InheritedMarks(read)));
    }

    Given next(long window, FunctionCaller functions) {
        if (window == shortfall.start() && window > first) beginAt(window);
        var results = new ArrayList<ReferenceRun.Input>();
        ResultMarks inherited = ResultMarks.NONE;
        for (Input input : inputs) {
            Given given = Objects.requireNonNull(input.run.newest);
            Schema columns = input.run.plan.output();
            results.add(ReferenceRun.Input.of(input.read, window, columns, given.result.rowsJson()));
            input.marks.add(window, given.marks, given.result.moreRows(), columns);
            inherited = inherited.and(input.marks.of(window));
        }
        List<ReferenceRun.Input> rows = timeline.inputs(window, plan.latenessWindows(), first);
        for (Map.Entry<List<String>, ReferenceRun> variant : variants.entrySet()) {
            List<String> without = variant.getKey();
            ReferenceRun run = variant.getValue();
            Result result = next(
                    functions,
                    run,
                    Stream.concat(rows.stream().filter(input -> !without.contains(input.site())), results.stream())
                            .toList());
            if (without.equals(leftOut.of(name, window)))
                newest = new Given(
                        result,
                        new ResultMarks(run.isPartial(window), without)
                                .and(shortfall.of(window, without))
                                .and(inherited));
        }
        return Objects.requireNonNull(newest);
    }

    private Result next(FunctionCaller functions, ReferenceRun run, List<ReferenceRun.Input> rows) {
        long window = run.window();
        try {
            return functions.run(
                    () -> false,
                    () -> clusterLimits ? run.nextDelivered(rows) : new Result(JsonRows.array(run.next(rows)), 0));
        } catch (QueryLimitException e) {
            throw new MalformedException(name + " stopped at window " + window + ": " + e.getMessage());
        }
    }
}
