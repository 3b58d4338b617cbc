package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a plan's stages over some windows, and keeps every frame. */
final class PlanRun {
    /** What may differ between replicas, and must change no frame. */
    enum Twist {
        NONE,
        /** Rows, batches and frames come in another order. */
        SHUFFLED,
        /** Several runners share a site's batches, which come a few at a time, and are peeked at between. */
        DIVIDED,
        /** Windows are first computed from the frames of other windows, and taken back. */
        REWOUND,
        /** Runners are often replaced from their snapshots. */
        RESTORED,
        /** Runners are often replaced by new ones that replay only the history that their stage declares. */
        REPLAYED,
        /** The same, from a checkpoint and its increments. */
        CHECKPOINTED
    }

    private final QueryPlan plan;
    private final CompiledQuery query;
    private final Twist twist;
    private final int slices;
    private final SplittableRandom random;

    /** By stage, window, then partition. */
    final List<List<List<byte[]>>> frames = new ArrayList<>();

    PlanRun(
            QueryPlan plan,
            CompiledQuery query,
            List<Map<String, List<Batch>>> input,
            Twist twist,
            int slices,
            long seed) {
        this.plan = plan;
        this.query = query;
        this.twist = twist;
        this.slices = slices;
        random = new SplittableRandom(seed);
        for (int stage = 0; stage < plan.stages().size(); stage++) {
            frames.add(Stream.<List<byte[]>>generate(ArrayList::new)
                    .limit(input.size())
                    .toList());
            Stage planned = plan.stages().get(stage);
            if (planned.scope() == Stage.Scope.SITE) for (String site : TestRows.SITES) runSite(stage, site, input);
            else
                for (int slice = 0; slice < (planned.splittable() ? slices : 1); slice++)
                    runStage(stage, slice, input.size());
        }
    }

    byte[] finalFrame(int window) {
        return frames.getLast().get(window).getFirst();
    }

    List<List<Object>> result(int window) {
        return TestRows.boxed(query.resultRows(finalFrame(window)));
    }

    private void runSite(int stage, String site, List<Map<String, List<Batch>>> input) {
        var runners = new ArrayList<SiteRunner>();
        while (runners.size() < (twist == Twist.DIVIDED ? 3 : 1))
            runners.add(query.siteRunner(stage, TestRows.regionOf(site), site));
        for (int window : inSomeOrder(IntStream.range(0, input.size()).boxed().toList())) {
            List<Batch> batches = input.get(window).get(site);
            Collections.shuffle(runners, random);
            SiteRunner runner = runners.getFirst();
            if (twist == Twist.DIVIDED && runner.isDivisible()) {
                List<Batch> recut = TestRows.recut(batches, random);
                int early = random.nextInt(recut.size() + 1), later = random.nextInt(early, recut.size() + 1);
                byte[] guess = runner.run(window, recut.subList(0, early));
                runner.scan(window + 1, batches);
                runner.clear();
                scanInShares(window, recut.subList(0, early), runners);
                assertThat(runner.peek(runner, window, List.of(KeyRange.ALL))
                                .getFirst()
                                .get())
                        .isEqualTo(guess);
                scanInShares(window, recut.subList(early, later), runners);
                batches = recut.subList(later, recut.size());
            }
            if (twist != Twist.SHUFFLED) {
                frames.get(stage).get(window).add(runner.run(window, batches));
                continue;
            }
            List<Batch> recut = TestRows.recut(batches, random);
            byte[] frame = runner.run(window, recut);
            List<KeyRange> ranges = List.of(new KeyRange(0, 2), new KeyRange(1, 4), new KeyRange(3, 5));
            List<Supplier<byte[]>> encoders = runner.encoders(window, recut, ranges);
            runner.encoders(window, List.of(), ranges);
            List<byte[]> parts = encoders.parallelStream().map(Supplier::get).toList();
            assertThat(parts).containsExactlyElementsOf(query.slice(stage, frame, ranges));
            assertThat(query.slice(stage, parts.getFirst(), ranges.subList(1, 2)))
                    .containsExactly(parts.get(1));
            frames.get(stage).get(window).add(frame);
        }
    }

    private void scanInShares(int window, List<Batch> batches, List<SiteRunner> runners) {
        int from = 0;
        for (SiteRunner runner : runners) {
            int until = runner.equals(runners.getLast()) ? batches.size() : random.nextInt(from, batches.size() + 1);
            runner.scan(window, batches.subList(from, until));
            from = until;
        }
        runners.subList(1, runners.size()).forEach(runners.getFirst()::absorb);
    }

    private void runStage(int stage, int slice, int windows) {
        StageRunner runner = query.stageRunner(stage, 0);
        var checkpoints = new WireWriter();
        for (int window = 0; window < windows; window++) {
            if (twist == Twist.RESTORED && random.nextBoolean())
                runner = query.restore(stage, List.of(runner.freeze().encode(0, 1)));
            if (twist == Twist.CHECKPOINTED && random.nextInt(4) > 0) {
                checkpoints.raw(runner.checkpoint(checkpoints.size() > 0).encode(0, 1));
                if (random.nextInt(3) == 0) runner = query.restore(stage, List.of(checkpoints.toBytes()));
            }
            if (twist == Twist.REPLAYED && random.nextBoolean()) {
                runner = query.stageRunner(
                        stage,
                        Math.max(0, window - (long) plan.stages().get(stage).historyWindows()));
                if (random.nextBoolean()) replayEachInput(runner, stage, slice, window);
                while (runner.window() < window) runWindow(runner, stage, slice);
            }
            while (twist == Twist.REWOUND && runner.canRewind() && random.nextInt(3) > 0) {
                finish(runner, stage, slice, random.nextInt(windows));
                runner.rewind();
            }
            frames.get(stage).get(window).add(runWindow(runner, stage, slice));
        }
    }

    private byte[] runWindow(StageRunner runner, int stage, int slice) {
        byte[] frame = finish(runner, stage, slice, runner.window());
        runner.advance();
        return frame;
    }

    private byte[] finish(StageRunner runner, int stage, int slice, long inputWindow) {
        List<Stage.Edge> edges = plan.stages().get(stage).inputs();
        var arrivals = new ArrayList<Map.Entry<Integer, byte[]>>();
        for (int input = 0; input < edges.size(); input++)
            for (byte[] frame : framesOver(edges.get(input), inputWindow, slice)) arrivals.add(Map.entry(input, frame));
        var awaited = new int[edges.size()];
        for (Map.Entry<Integer, byte[]> arrival : arrivals) awaited[arrival.getKey()]++;
        for (Map.Entry<Integer, byte[]> arrival : inSomeOrder(arrivals)) {
            runner.accept(arrival.getKey(), arrival.getValue());
            if (--awaited[arrival.getKey()] == 0 && twist == Twist.SHUFFLED) runner.complete(arrival.getKey());
        }
        return runner.finish();
    }

    private void replayEachInput(StageRunner runner, int stage, int slice, long end) {
        long first = runner.window();
        runner.pastWindows().forEach((input, windows) -> {
            for (long past = Math.max(first, end - windows); past < end; past++)
                runner.replay(
                        input,
                        past,
                        framesOver(plan.stages().get(stage).inputs().get(input), past, slice));
        });
    }

    private List<byte[]> framesOver(Stage.Edge edge, long window, int slice) {
        if (window < edge.lagWindows()) return List.of();
        return frames.get(edge.from()).get((int) window - edge.lagWindows()).stream()
                .map(frame ->
                        edge.sliced() ? query.slice(edge.from(), frame, slices).get(slice) : frame)
                .toList();
    }

    private <T> List<T> inSomeOrder(List<T> items) {
        var ordered = new ArrayList<>(items);
        if (twist == Twist.SHUFFLED) Collections.shuffle(ordered, random);
        return ordered;
    }
}
