import dev.braid.frame.*;
import dev.braid.operators.*;
import dev.braid.operators.plan.*;
import dev.braid.sql.SqlPlanner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/** All partitions of one query's stages, on one thread, and what they have cost. */
final class Stages {
    private record Frame(int region, byte[] bytes) {}

    final long[] stageNanos;
    private final Map<List<Integer>, SiteRunner> siteRunners = new HashMap<>();
    private final Map<List<Integer>, StageRunner> runners = new HashMap<>();
    private final List<List<List<Frame>>> history = new ArrayList<>();
    final QueryPlan plan;
    private final CompiledQuery query;
    final long[] frameBytes;
    private final long[] slowestFinishNanos;

    Stages(QueryPlan plan, boolean unreplicated) {
        this.plan = plan;
        query = unreplicated ? Engine.compileUnreplicated(plan) : Engine.compile(plan);
        stageNanos = new long[plan.stages().size()];
        frameBytes = stageNanos.clone();
        slowestFinishNanos = stageNanos.clone();
    }

    static QueryPlan plan(String name) throws IOException {
        String script = Files.readString(Path.of("examples/lanternet.sql")) + Files.readString(Path.of("experiments/engine-speed/shapes.sql"));
        for (Planner.Declaration it : new SqlPlanner().plan(List.of(), script))
            if (it instanceof Planner.DeclaredQuery declared && it.name().equals(name)) return declared.plan();
        throw new IllegalArgumentException("there is no query " + name);
    }

    /** The latest window's frames, stage by stage. */
    List<byte[]> frames() {
        return history.getFirst().stream().flatMap(List::stream).map(Frame::bytes).toList();
    }

    /** The latest window's frames of one stage. */
    List<byte[]> frames(int stage) {
        return history.getFirst().get(stage).stream().map(Frame::bytes).toList();
    }

    Rows runWindow(long window, Workload.Window input) {
        runStages(window, input, plan.stages().size());
        return query.resultRows(history.getFirst().getLast().getFirst().bytes());
    }

    void runStages(long window, Workload.Window input, int count) {
        history.addFirst(new ArrayList<>());
        if (history.size() > 2) history.removeLast();
        for (int index = 0; index < count; index++) {
            long started = threadNanos();
            Stage stage = plan.stages().get(index);
            var made = new ArrayList<Frame>();
            if (stage.scope() == Stage.Scope.SITE) {
                List<List<Batch>> batches = stage.stream().equals("measurements") ? input.measured() : List.of(input.routed());
                for (int site = 0; site < batches.size(); site++) made.add(runSite(index, site, window, batches.get(site)));
            } else
                for (int region = 0; region < (stage.scope() == Stage.Scope.REGION ? Workload.REGIONS : 1); region++)
                    made.add(runStage(index, region, window));
            history.getFirst().add(made);
            stageNanos[index] += threadNanos() - started;
            for (Frame frame : made) frameBytes[index] += frame.bytes().length;
        }
    }

    private Frame runSite(int stage, int site, long window, List<Batch> batches) {
        int region = site % Workload.REGIONS;
        SiteRunner runner = siteRunners.computeIfAbsent(List.of(stage, site), _ -> query.siteRunner(stage, "region-" + region, "site-" + site));
        return new Frame(region, runner.run(window, batches));
    }

    private Frame runStage(int stage, int region, long window) {
        StageRunner runner = runners.computeIfAbsent(List.of(stage, region), _ -> query.stageRunner(stage, window));
        List<Stage.Edge> edges = plan.stages().get(stage).inputs();
        for (int input = 0; input < edges.size(); input++) {
            Stage.Edge edge = edges.get(input);
            if (edge.lagWindows() < history.size())
                for (Frame frame : history.get(edge.lagWindows()).get(edge.from()))
                    if (!edge.sameRegion() || frame.region() == region) runner.accept(input, frame.bytes());
        }
        long lastInput = threadNanos();
        byte[] frame = runner.finish();
        slowestFinishNanos[stage] = Math.max(slowestFinishNanos[stage], threadNanos() - lastInput);
        runner.advance();
        return new Frame(region, frame);
    }

    void show(long rows, int windows) {
        System.out.print(PlanText.describe(plan));
        for (int stage = 0; stage < stageNanos.length; stage++) {
            StageRunner first = runners.get(List.of(stage, 0));
            System.out.printf("stage %d: %.1f ns a row, %,d frame bytes a window", stage, stageNanos[stage] / (double) rows, frameBytes[stage] / windows);
            if (first != null)
                System.out.printf("; slowest finish %.1f ms; one partition holds %,d bytes, snapshot %,d", slowestFinishNanos[stage] / 1e6, first.stateBytes(), first.freeze().encode(0, 1).length);
            System.out.println();
        }
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
