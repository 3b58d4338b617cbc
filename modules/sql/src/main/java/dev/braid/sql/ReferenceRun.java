package dev.braid.sql;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Compactor;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.Engine;
import dev.braid.operators.FrozenState;
import dev.braid.operators.Result;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.ResultInput;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;

/**
 * Runs a query in one thread with no replicas and no faults, by the same stage runners as a cluster. What it gives is
 * what every console must get.
 */
public final class ReferenceRun {
    /**
     * What one site has of a stream for a window.
     *
     * @param batches their rows of other windows are ignored
     * @param arrivals the late rows that tables take in this window
     */
    public record Input(String site, String region, String stream, List<Batch> batches, List<LateRows> arrivals) {
        public Input(String site, String region, String stream, List<Batch> batches) {
            this(site, region, stream, batches, List.of());
        }

        /** A query's result, for one stage that reads it. */
        public static Input of(ResultInput read, long window, Schema columns, byte[] rowsJson) {
            return new Input(
                    String.valueOf(read.stage()),
                    "",
                    ResultInput.streamOf(read.query()),
                    read.batchesOf(window, columns, rowsJson));
        }

        private boolean isFor(int index, Stage stage) {
            return stream.equals(stage.stream())
                    && (stage.queryRead() == null
                            ? stage.reach().includes(region, site)
                            : site.equals(String.valueOf(index)));
        }
    }

    /** What one partition of a stage gave in a window. */
    private record Output(String region, byte[] frame, List<byte[]> late) {}

    private final QueryPlan plan;
    private final CompiledQuery query;
    private final List<String> regions;
    private final int[] slices;
    private final Map<List<Object>, SiteRunner> siteRunners = new HashMap<>();
    private final Map<List<Object>, StageRunner> runners = new HashMap<>();

    /** For this window and those before it that a lagged edge still needs, newest first: each stage's outputs. */
    private final List<List<List<Output>>> outputs = new ArrayList<>();

    private final int longestLag;

    private final Map<List<Integer>, Long> headStarts = new HashMap<>();
    private long wholeFrom;
    private List<List<Output>> latest = List.of();
    private long window;
    private boolean combinesSites;

    /** The regions are all that inputs will name. Input before {@code firstWindow} counts as empty. */
    public ReferenceRun(QueryPlan plan, Collection<String> regions, long firstWindow) {
        this(plan, Engine.compileUnreplicated(plan), regions, firstWindow, 1);
    }

    /** A run with all of a cluster's limits, among them that on a result's size. */
    public static ReferenceRun asInCluster(QueryPlan plan, Collection<String> regions, long firstWindow) {
        return new ReferenceRun(plan, Engine.compile(plan), regions, firstWindow, 1);
    }

    /** Runs each stage that may be split as several slices, which changes no result. */
    ReferenceRun(QueryPlan plan, CompiledQuery query, Collection<String> regions, long firstWindow, int slices) {
        this.plan = plan;
        this.regions = List.copyOf(new TreeSet<>(regions));
        this.slices = plan.stages().stream()
                .mapToInt(stage -> stage.splittable() ? slices : 1)
                .toArray();
        this.query = query;
        window = firstWindow;

        wholeFrom = firstWindow + LookBack.of(plan);
        longestLag = plan.stages().stream()
                .flatMap(stage -> stage.inputs().stream())
                .mapToInt(Stage.Edge::lagWindows)
                .max()
                .orElse(0);
    }

    /** The window that {@link #next} will run. */
    public long window() {
        return window;
    }

    /** Whether a window looks back on input from before the run began. */
    public boolean isPartial(long result) {
        return result < wholeFrom;
    }

    /** Before the first window, has a table take the changes from another window on. Earlier ones must come straight from sites, whose trios would have kept them.
     *
     * @param awaited the rows from before the table began that arrived within the query's allowed lateness after that
     */
    public void startTable(
            int stage, int operator, long firstWindow, List<Input> awaited, LongFunction<List<Input>> inputs) {
        boolean ofPanes =
                Program.decode(plan.stages().get(stage).program()).operators().get(operator) instanceof Operator.Panes;
        if (ofPanes) {
            headStarts.put(List.of(stage, operator), window - firstWindow);
            wholeFrom = window + LookBack.of(plan, (at, index) -> headStarts.getOrDefault(List.of(at, index), 0L));
        }
        for (String region : plan.stages().get(stage).scope() == Stage.Scope.REGION ? regions : List.of(""))
            for (int slice = 0; slice < slices[stage]; slice++)
                runner(stage, region, slice).startTable(operator, ofPanes ? firstWindow : firstWindow + 1);

        for (TableBranch table : TableBranch.of(plan)) {
            if (table.stage() != stage || table.operator() != operator) continue;
            var shares = new TreeMap<String, Compactor>();
            for (long past = ofPanes ? firstWindow : firstWindow - 1; past < Math.max(window, firstWindow); past++)
                for (Output output :
                        runSites(table.siteStage(), past, past < firstWindow ? awaited : inputs.apply(past))) {
                    Compactor share = shares.computeIfAbsent(output.region(), _ -> query.compactor(table));
                    share.add(past, output.frame());
                    if (!ofPanes) output.late().forEach(share::addLate);
                }
            shares.forEach(
                    (region, share) -> seed(table, region, share.frames(1).getFirst()));
        }
    }

    /** Tells the meter of the heap that each runner takes. The meter stops the run by throwing. */
    void meter(LongConsumer meter) {
        for (int stage = 0; stage < slices.length; stage++)
            if (plan.stages().get(stage).scope() != Stage.Scope.SITE)
                runner(stage, "", 0).meter(meter);
    }

    /** Before the first window, fills a table with a primary key from {@link TableEdit#frames()}. */
    public void fillTable(String name, List<byte[]> frames) {
        for (TableBranch table : TableBranch.of(plan))
            if (name.equals(plan.stages().get(table.siteStage()).keyedTable()))
                for (byte[] frame : frames) seed(table, "", frame);
    }

    private void seed(TableBranch table, String from, byte[] rows) {
        Stage stage = plan.stages().get(table.stage());
        Stage.Edge edge = stage.inputs().get(table.edge());
        int count = slices[table.stage()];
        for (String region : stage.scope() == Stage.Scope.REGION ? regions : List.of(""))
            for (int slice = 0; slice < count && (!edge.sameRegion() || region.equals(from)); slice++)
                runner(table.stage(), region, slice)
                        .seed(
                                table.operator(),
                                query.shareOfTable(table.stage(), table.operator(), rows, slice, count));
    }

    /** Between two windows, has new slices take over the state of each stage that can divide it. */
    void reslice(int count) {
        for (int stage = 0; stage < slices.length; stage++) {
            if (!plan.stages().get(stage).splittable() || !query.dividesState(stage)) continue;
            for (String region : plan.stages().get(stage).scope() == Stage.Scope.REGION ? regions : List.of("")) {
                var states = new ArrayList<FrozenState>();
                for (int old = 0; old < slices[stage]; old++)
                    states.add(runner(stage, region, old).freeze());
                for (int slice = 0; slice < count; slice++) {
                    var parts = new ArrayList<byte[]>();
                    for (FrozenState state : states) parts.add(state.encode(slice, count));
                    runners.put(List.of(stage, region, slice), query.restore(stage, parts));
                }
            }
            slices[stage] = count;
        }
    }

    /** Has stages read the sites' frames as one from now on, or no longer, which changes no result. */
    void combineSites(boolean combines) {
        combinesSites = combines;
    }

    private StageRunner runner(int stage, String region, int slice) {
        return runners.computeIfAbsent(List.of(stage, region, slice), _ -> query.stageRunner(stage, window));
    }

    /** Runs one window and gives its result. Throws {@link QueryLimitException} as a cluster would stop the query. */
    public Rows next(List<Input> inputs) {
        return query.resultRows(nextFrame(inputs));
    }

    /** The same, in the form in which consoles get it. */
    public Result nextDelivered(List<Input> inputs) {
        return Result.of(query, nextFrame(inputs));
    }

    /** What each partition of a stage gave in the last window that was run. */
    List<byte[]> frames(int stage) {
        return latest.get(stage).stream().map(Output::frame).toList();
    }

    private byte[] nextFrame(List<Input> inputs) {
        var current = new ArrayList<List<Output>>();
        outputs.addFirst(current);
        latest = current;
        for (int stage = 0; stage < plan.stages().size(); stage++) {
            boolean atSites = plan.stages().get(stage).scope() == Stage.Scope.SITE;
            current.add(atSites ? runSites(stage, window, inputs) : runPartitions(stage));
        }
        if (outputs.size() > longestLag) outputs.removeLast();
        window++;
        return current.getLast().getFirst().frame();
    }

    private List<Output> runSites(int index, long window, List<Input> inputs) {
        Stage stage = plan.stages().get(index);
        var made = new ArrayList<Output>();
        for (Input input : inputs) {
            if (!input.isFor(index, stage)) continue;
            if (stage.queryRead() == null && !regions.contains(input.region()))
                throw new IllegalArgumentException("unknown region " + input.region());
            SiteRunner runner = siteRunners.computeIfAbsent(
                    List.of(index, input.region(), input.site()),
                    _ -> query.siteRunner(index, input.region(), input.site()));
            // A cluster's sites send only the late rows that they think a table needs.
            List<byte[]> late = input.arrivals().isEmpty() ? List.of() : runner.runLate(input.arrivals());
            made.add(new Output(input.region(), runner.run(window, input.batches()), late));
        }
        return made;
    }

    private List<Output> runPartitions(int index) {
        Stage stage = plan.stages().get(index);
        List<String> wanted = stage.reach().regions();
        int count = slices[index];
        var made = new ArrayList<Output>();
        for (String region : stage.scope() == Stage.Scope.REGION ? regions : List.of("")) {
            if (wanted != null && !wanted.contains(region)) continue;
            for (int slice = 0; slice < count; slice++) {
                StageRunner runner = runner(index, region, slice);
                feed(runner, stage, region, slice, count);
                made.add(new Output(region, runner.finish(), runner.lateRows()));
                runner.advance();
            }
        }
        return made;
    }

    private void feed(StageRunner runner, Stage stage, String region, int slice, int count) {
        for (int input = 0; input < stage.inputs().size(); input++) {
            Stage.Edge edge = stage.inputs().get(input);
            if (edge.lagWindows() >= outputs.size()) continue;
            var frames = new ArrayList<byte[]>();
            for (Output output : outputs.get(edge.lagWindows()).get(edge.from())) {
                if (edge.sameRegion() && !output.region().equals(region)) continue;
                UnaryOperator<byte[]> share = rows -> edge.sliced() && count > 1
                        ? query.slice(edge.from(), rows, count).get(slice)
                        : rows;
                frames.add(share.apply(output.frame()));
                for (byte[] late : output.late()) runner.acceptLate(input, share.apply(late));
            }
            boolean combined = combinesSites
                    && frames.size() > 1
                    && plan.stages().get(edge.from()).scope() == Stage.Scope.SITE;
            for (byte[] frame : combined ? List.of(query.combine(edge.from(), frames)) : frames)
                runner.accept(input, frame);
        }
    }
}
