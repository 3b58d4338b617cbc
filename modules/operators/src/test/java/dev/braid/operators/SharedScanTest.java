package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.operators.PlanRun.Twist;
import dev.braid.operators.RandomPlans.Summary;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Whichever stages share a scan, and however its batches come, each has the frame that a table of its own gives. */
class SharedScanTest {
    private static final String SITE = "ams";
    private static final int WINDOWS = 3;

    @Property(seed = "1", tries = 40, shrinking = ShrinkingMode.OFF)
    void smallWindowsAlsoGiveTheReferencesResults(@ForAll long seed) {
        check(seed, 30, true);
    }

    @Property(seed = "1", tries = 8, shrinking = ShrinkingMode.OFF)
    void windowsOfManyChunks(@ForAll long seed) {
        check(seed, 5000, false);
    }

    static void check(long seed, int mostRows, boolean withReference) {
        var random = new SplittableRandom(seed);
        List<Map<String, List<Batch>>> input = TestRows.input(random, WINDOWS, mostRows);
        var sharing = new ArrayList<SiteRunner>();
        var apart = new ArrayList<SiteRunner>();
        for (Summary summary : RandomPlans.drawSummaries(random, random.nextInt(2, 40))) {
            QueryPlan plan = summary.plan(false);
            if (!runner(plan).canShare()) continue;
            sharing.add(runner(plan));
            apart.add(runner(summary.plan(true)));
            assertThat(apart.getLast().canShare()).isFalse();
            if (!withReference || random.nextInt(4) > 0) continue;
            assertThat(new PlanRun(plan, Engine.compile(plan), input, Twist.NONE, 1, seed).result(0))
                    .isEqualTo(new Reference(plan, input).result(0));
        }
        if (sharing.isEmpty()) return;
        OpenWindow scan = Engine.sharedScans(sharing).get(),
                other = Engine.sharedScans(sharing).get();
        for (int window = 0; window < WINDOWS; window++) {
            List<Batch> batches = TestRows.recut(input.get(window).get(SITE), random);
            int early = random.nextInt(batches.size() + 1);
            for (Batch batch : batches.subList(0, early)) scan.scan(window, List.of(batch));
            compare(scan, sharing, apart, window, batches.subList(0, early));
            for (Batch batch : batches.subList(early, batches.size()))
                (random.nextBoolean() ? scan : other).scan(window, List.of(batch));
            scan.absorb(other);
            compare(scan, sharing, apart, window, batches);
            scan.clear();
        }
        Collections.shuffle(sharing, new SplittableRandom(seed));
        Collections.shuffle(apart, new SplittableRandom(seed));
        List<SiteRunner> fewer = sharing.subList(0, random.nextInt(sharing.size()) + 1);
        OpenWindow smaller = Engine.sharedScans(fewer).get();
        smaller.scan(0, input.getFirst().get(SITE));
        compare(smaller, fewer, apart, 0, input.getFirst().get(SITE));
    }

    private static void compare(
            OpenWindow scan, List<SiteRunner> sharing, List<SiteRunner> apart, int window, List<Batch> batches) {
        scan.sort();
        IntStream.range(0, sharing.size()).parallel().forEach(stage -> {
            List<KeyRange> ranges = KeyRange.ALL.split(1 + stage % 2);
            assertThat(frames(sharing.get(stage).peek(scan, window, ranges)))
                    .as("stage %d in window %d", stage, window)
                    .containsExactlyElementsOf(frames(apart.get(stage).encoders(window, batches, ranges)));
        });
    }

    private static List<byte[]> frames(List<Supplier<byte[]>> encoders) {
        return encoders.stream().map(Supplier::get).toList();
    }

    private static SiteRunner runner(QueryPlan plan) {
        return Engine.compile(plan).siteRunner(0, TestRows.regionOf(SITE), SITE);
    }
}
