package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.model.WaitingRule;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Holds a trio to {@link WaitingRule}. It draws each stream's graces, paces that change, restarts under one name, sources that wait for
 * each receipt, late rows, and one slow disk, failed member or outage. Choose seeds as for {@link RandomFaultsTest}.
 */
class DrawnContractsTest {
    private static final long SLACK_MILLIS = 300, SETTLED_MILLIS = 12_000, EVENTFUL_MILLIS = 15_000;

    @TestFactory
    Stream<DynamicTest> theSiteWaitsAsTheManualSays() {
        return draws(seeds(100), false);
    }

    /** Each uses all that its word allows, and at one moment: it slows down just as the path to its node fails. */
    @TestFactory
    Stream<DynamicTest> alsoForSourcesWithSlowClocksAndFailingPaths() {
        return draws(seeds(30), true);
    }

    @TestFactory
    Stream<DynamicTest> aGapStartsALeaseAgainOnlyOnceAfterAnOutage() {
        return draws(LongStream.of(301171, 302339, 305810), false);
    }

    private static LongStream seeds(long usualCount) {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", usualCount));
    }

    private static Stream<DynamicTest> draws(LongStream seeds, boolean atTheLimits) {
        return seeds.mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> new Draw(seed, atTheLimits).run()));
    }

    private static final class Draw {
        private final long seed;
        private final TestSite site;
        private final SplittableRandom random;
        private final List<PacedSource> runs = new ArrayList<>();
        private final Set<PacedSource> crashed = new HashSet<>();
        /** Their windows wait for seconds anyway, which hides a wait that is too short. */
        private final boolean hasSeldomSources;

        private final boolean atTheLimits;
        private final Set<PacedSource> losingAPath = new HashSet<>();

        private WaitingRule.Trouble trouble = WaitingRule.Trouble.NONE;
        private String fault = "no fault";
        private long stalledUntilMillis;

        Draw(long seed, boolean atTheLimits) {
            this.atTheLimits = atTheLimits;
            this.seed = seed;
            site = new TestSite(seed);
            random = site.world.forkRandom();
            hasSeldomSources = seed % 3 == 0;
        }

        void run() {
            site.streams = List.of(
                    stream(TestSite.STREAM, oneOf(300, 500, 500, 1000)),
                    stream("logs", oneOf(500, 2000, 8000, 30_000)));
            site.start();
            int count = random.nextInt(9, 20), logsInTen = random.nextInt(1, 8);
            for (int i = 0; i < count; i++) {
                StreamDefinition stream = site.streams.get(random.nextInt(10) < logsInTen ? 1 : 0);
                boolean waits = random.nextInt(4) == 0;
                var declared = waits
                        ? Declaration.NONE
                        : new Declaration((int) oneOf(0, 100, 500, 2000), (int) oneOf(250, 500, 1000, 1000));
                start(stream, "s" + i, declared, waits, random.nextLong(1000));
            }
            long first = site.run(SETTLED_MILLIS).window() - 6;
            for (PacedSource run : List.copyOf(runs.subList(0, random.nextInt(count / 4 + 1))))
                after(random.nextLong(EVENTFUL_MILLIS), () -> interrupt(run));
            if (random.nextBoolean()) carryLateRows(100);
            site.run(random.nextLong(EVENTFUL_MILLIS));
            if (atTheLimits) cutPaths();
            else strike();
            long last = site.run(EVENTFUL_MILLIS + 15_000).window();
            assertThat(site.world.runUntil(() -> site.windows().containsKey(last), Duration.ofSeconds(100)))
                    .as("%s: the windows close", this)
                    .isTrue();
            runs.forEach(PacedSource::end);
            site.run(10_000);
            check(new WaitingRule(runs.stream().map(this::recordOf).toList(), trouble), first, last);
        }

        private void check(WaitingRule rule, long first, long last) {
            assertThat(rule.lateBatches()).as("%s: late batches", this).isEmpty();
            rule.closingTimes(first, last).forEach((window, millis) -> {
                TestSite.Sealed sealed = site.windows().get(window);
                assertThat((long) sealed.missing())
                        .as("%s: missing from %d", this, window)
                        .isEqualTo(rule.missingFrom(window, TestSite.STREAM));
                assertThat(sealed.atMillis() - millis)
                        .as("%s: window %d closes after %d", this, window, millis)
                        .isLessThanOrEqualTo(SLACK_MILLIS);
            });
        }

        private StreamDefinition stream(String name, long graceMillis) {
            return new StreamDefinition(name, TestSite.SCHEMA, graceMillis, oneOf(10_000, 10_000, 40_000), 300_000, 0);
        }

        /** It keeps a pace for some batches, and may use all of a long grace. */
        private void start(StreamDefinition stream, String name, Declaration declared, boolean waits, long phase) {
            long most = hasSeldomSources && stream.graceMillis() > 1000 && random.nextBoolean()
                    ? Math.min(stream.graceMillis() - 500, 5000)
                    : declared.spanMillis();
            long[] pace = {atTheLimits ? random.nextLong(100, most) : most};
            var run = new PacedSource(site, stream.name(), name, random.nextInt(3))
                    .declaring(declared.failoverMillis(), declared.spanMillis());
            run.every(() -> {
                if (random.nextInt(30_000) < pace[0])
                    pace[0] = random.nextBoolean() ? most : random.nextLong(100, most);
                if (losingAPath.remove(run)) {
                    after(1, run::cutFromItsNode);
                    pace[0] = declared.spanMillis();
                }
                return pace[0];
            });
            if (atTheLimits && (name.hashCode() + seed) % 2 == 0)
                run.slowBy(Math.min(stream.graceMillis(), 500) / 2 - 10);
            if (waits) run.waitingForReceipts();
            run.stall(stalledUntilMillis - site.world.millis());
            runs.add(run.startAt(phase));
        }

        /** It crashes or ends, and mostly starts again. */
        private void interrupt(PacedSource run) {
            if (random.nextInt(4) == 0) run.end();
            else {
                run.crash();
                crashed.add(run);
            }
            if (random.nextInt(4) > 0) after(random.nextLong(random.nextBoolean() ? 1000 : 12_000), () -> restart(run));
        }

        private void restart(PacedSource run) {
            boolean isOver = run.sent.stream().allMatch(sent -> sent.receipt != null)
                    && (crashed.contains(run) || run.sent.getLast().batch.last());
            if (isOver) start(streamOf(run), run.name, run.declaration, false, site.world.millis() + 5);
            else after(100, () -> restart(run));
        }

        private void carryLateRows(int cuts) {
            long start = Windows.startMillis(site.window() - 7);
            var batch = TestSite.batch("late-rows-" + new UUID(0, cuts), start, start + 500, true, 1);
            site.send(random.nextInt(3), TestSite.STREAM, batch, _ -> {});
            if (cuts > 0) after(250, () -> carryLateRows(cuts - 1));
        }

        private void cutPaths() {
            fault = "paths of single sources";
            for (PacedSource run : runs)
                if (random.nextInt(3) == 0) after(random.nextLong(EVENTFUL_MILLIS), () -> losingAPath.add(run));
        }

        private void strike() {
            long from = site.world.millis(), length = random.nextLong(random.nextBoolean() ? 2000 : 20_000);
            int member = random.nextInt(3), way = random.nextInt(ProbeHabitsTest.WAYS);
            switch (random.nextInt(4)) {
                case 0 -> {
                    return;
                }
                case 1 -> {
                    var disk = site.machine(member).disk();
                    long usualNanos = disk.syncNanos;
                    disk.syncNanos = random.nextLong(100, 1000) * 1_000_000;
                    fault = "syncs of " + disk.syncNanos / 1_000_000 + " ms at " + member;
                    site.run(length);
                    disk.syncNanos = usualNanos;
                    site.run(2000);
                }
                case 2 -> {
                    fault = "way " + way + " at " + member;
                    ProbeHabitsTest.fail(site, member, way);
                    site.run(length).heal();
                    site.machine(member).start().resume();
                    site.run(3000);
                }
                default -> {
                    fault = "an outage";
                    stalledUntilMillis = from + length;
                    for (PacedSource run : runs) run.stall(length);
                    site.run(length);
                }
            }
            trouble = new WaitingRule.Trouble(from, site.world.millis());
        }

        private WaitingRule.Run recordOf(PacedSource run) {
            StreamDefinition stream = streamOf(run);
            return new WaitingRule.Run(
                    run.stream,
                    run.name,
                    stream.graceMillis(),
                    stream.failoverGraceMillis(),
                    run.declaration.failoverMillis(),
                    run.declaration.spanMillis(),
                    run.slowMillis,
                    run.sent.getFirst().receipt.openFromMillis(),
                    crashed.contains(run),
                    run.sent.stream()
                            .map(sent -> new WaitingRule.Batch(
                                    sent.batch.from(),
                                    sent.batch.until(),
                                    sent.receiptMillis,
                                    sent.receipt.lateWindows()))
                            .toList());
        }

        private StreamDefinition streamOf(PacedSource run) {
            return site.streams.get(run.stream.equals(TestSite.STREAM) ? 0 : 1);
        }

        private long oneOf(long... choices) {
            return choices[random.nextInt(choices.length)];
        }

        private void after(long millis, Runnable task) {
            site.world.after(Duration.ofMillis(millis), task);
        }

        @Override
        public String toString() {
            return "seed " + seed + ", " + fault + " in " + trouble + ", graces "
                    + site.streams.stream().map(StreamDefinition::graceMillis).toList();
        }
    }
}
