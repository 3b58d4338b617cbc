package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * A move of buckets costs no row and no window, whatever the probes' habits. The two trios have six nodes, or the same three. Choose seeds as
 * for {@link RandomFaultsTest}.
 */
class EverydayMovesTest {
    private static final long[] BATCH_MILLIS = {100, 250, 300, 500, 1000};

    @TestFactory
    Stream<DynamicTest> aMoveDelaysNoWindow() {
        return seeds("calm", day -> day.endWithin(day.longestBatchMillis + 150));
    }

    @TestFactory
    Stream<DynamicTest> noProbeIsLateThroughOneFaultAtAMove() {
        return seeds("fault", day -> {
            day.failANode();
            day.endWithin(Long.MAX_VALUE);
        });
    }

    @TestFactory
    Stream<DynamicTest> aProbeThatDiesAtAMoveMakesNoWindowLate() {
        return seeds("death", day -> {
            day.site.probes.forEach(probe -> probe.declare((int) Math.min(100, probe.hedgeMillis)));
            day.nearTheMove(day.site.probes.getFirst()::die);
            day.endWithin(Windows.DEADLINE_MILLIS - 150);
        });
    }

    @TestFactory
    Stream<DynamicTest> norDoesOneThatDiesThereBesideANode() {
        return seeds("death and fault", day -> {
            day.site.probes.forEach(probe -> probe.declare((int) Math.min(100, probe.hedgeMillis)));
            day.nearTheMove(day.site.probes.getFirst()::die);
            day.failANode();
            day.endWithin(Windows.DEADLINE_MILLIS);
        });
    }

    @TestFactory
    Stream<DynamicTest> theWaitsForTwoThatDieThereBesideANodeDoNotAddUp() {
        return seeds("deaths and fault", day -> {
            for (Probe probe : day.site.probes.subList(0, 2)) day.nearTheMove(probe::die);
            day.failANode();
            day.endWithin(11_000);
        });
    }

    @TestFactory
    Stream<DynamicTest> aProbeThatReturnsAtAMoveIsOnTimeOnceItHasCaughtUp() {
        return seeds("return", day -> {
            day.site.world.machines().forEach(machine -> machine.disk().syncNanos = 10_000_000);
            Probe back = day.site.addProbe(0, true).declare(100);
            long silenceMillis = day.random.nextLong(2000, 9000);
            day.nearTheMove(-silenceMillis - 1000, () -> back.fallSilent(silenceMillis));
            day.endWithin(Long.MAX_VALUE);
            List<Probe.Sent> backlog = back.sent.stream()
                    .filter(sent -> !sent.receipt.lateWindows().isEmpty() && sent.batch.rowCount() > 0)
                    .toList();
            long caughtUpMillis = back.sent.stream()
                    .filter(sent ->
                            sent.batch.until() > backlog.getFirst().batch.until())
                    .filter(sent -> sent.receiptMillis - sent.batch.until() < 2 * back.batchMillis)
                    .findFirst()
                    .orElseThrow()
                    .receiptMillis;
            assertThat(Windows.endMillis(back.lateWindows().getLast()) - day.moveMillis)
                    .as("%s: caught up at %d", day.story, caughtUpMillis - day.moveMillis)
                    .isLessThanOrEqualTo(caughtUpMillis - day.moveMillis);
            for (int i = 1; i < backlog.size(); i++) {
                long tookMillis = backlog.get(i).receiptMillis - backlog.get(i - 1).receiptMillis;
                assertThat(tookMillis)
                        .as(
                                "%s: a receipt at %d took %d",
                                day.story, backlog.get(i).receiptMillis - day.moveMillis, tookMillis)
                        .isLessThan(back.batchMillis);
            }
        });
    }

    @Test
    void aProbeThatLosesASecondAtADeadNodeHasNoSlowClockAtItsNewTrio() {
        var day = new Day(2, "calm");
        Probe probe = day.site.addProbe(0, false);
        probe.returnsHome = true;
        probe.hedgeMillis = 1000;
        probe.lanes = 8;
        day.at(-4000, day.site.machine(0)::kill);
        day.at(40_000, day.site.machine(0)::start);
        day.site.run(60_000);
        assertThat(probe.lateWindows()).isEmpty();
    }

    @Test
    void aProbeThatDiesJustAfterAMoveGetsOnlyItsGraceAndFailoverTime() {
        var site = new TestSite(1);
        var mover = new Mover(site);
        site.start().addProbes(12, false).forEach(probe -> probe.declare(100));
        long moveMillis = mover.planAll(Mover.OLD);
        site.publish();
        site.run(moveMillis + 900 - site.world.millis()).probes.getFirst().die();
        TestSite.Sealed window = site.run(4000).sealed.get(Mover.NEW).get(Windows.of(moveMillis));
        assertThat(window.missing()).isOne();
        assertThat(window.atMillis() - moveMillis - Windows.LENGTH_MILLIS).isLessThan(650);
    }

    @Test
    void aConnectionThatIsStillBackingOffAtAMoveIsWaitedFor() {
        var site = new TestSite(1);
        var mover = new Mover(site);
        site.start().addProbes(12, false).forEach(probe -> probe.returnsHome = true);
        long moveMillis = mover.planAll(Mover.OLD);
        site.publish();
        site.run(moveMillis - 5000 - site.world.millis()).machine(0).pause();
        site.run(2000).machine(0).resume();
        site.run(3600).probes.getFirst().fallSilent(3000);
        assertThat(site.run(8000).probes.getFirst().lateWindows()).isEmpty();
    }

    private static Stream<DynamicTest> seeds(String kind, Consumer<Day> test) {
        long first = Long.getLong("ingest.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("ingest.seeds", 40))
                .mapToObj(seed ->
                        DynamicTest.dynamicTest(kind + ", seed " + seed, () -> test.accept(new Day(seed, kind))));
    }

    private static final class Day {
        final long seed;
        final TestSite site;
        final SplittableRandom random;
        final Mover mover;
        final long moveMillis;
        final StringBuilder story;
        long longestBatchMillis;

        Day(long seed, String kind) {
            this.seed = seed;
            site = new TestSite(seed, seed % 2 == 0 ? 3 : 6);
            mover = new Mover(site);
            random = site.start().world.forkRandom();
            long[] spans = kind.equals("fault") ? BATCH_MILLIS : new long[] {BATCH_MILLIS[random.nextInt(4)]};
            boolean inStep = random.nextBoolean();
            for (int left = random.nextInt(6, 30); left > 0; left--) {
                boolean naive = !kind.startsWith("death") && random.nextInt(4) == 0;
                Probe probe = site.addProbe(left % site.ids.size(), naive);
                probe.batchMillis = spans[random.nextInt(spans.length)];
                probe.phaseMillis = inStep ? 0 : random.nextLong(probe.batchMillis);
                if (!naive) ProbeHabitsTest.pickHabits(probe, random);
                longestBatchMillis = Math.max(longestBatchMillis, probe.batchMillis);
            }
            int kept = random.nextBoolean() ? 0 : 60;
            moveMillis = mover.plan(
                    Mover.OLD,
                    site.buckets.ownedBy(Mover.OLD).skip(kept).boxed().toList());
            site.publish();
            story = new StringBuilder("%s, seed %d: %d nodes, %d probes of %d ms, %d buckets stay"
                    .formatted(kind, seed, site.ids.size(), site.probes.size(), longestBatchMillis, kept));
        }

        void nearTheMove(Runnable event) {
            nearTheMove(0, event);
        }

        void nearTheMove(long shiftMillis, Runnable event) {
            long offsetMillis = shiftMillis + random.nextLong(-2500, 2000);
            story.append(", at ").append(offsetMillis);
            at(offsetMillis, event);
        }

        void at(long offsetMillis, Runnable event) {
            site.world.after(Duration.ofMillis(moveMillis + offsetMillis - site.world.millis()), event);
        }

        void failANode() {
            int node = random.nextInt(site.ids.size()), way = random.nextInt(ProbeHabitsTest.WAYS);
            long lengthMillis = random.nextLong(random.nextBoolean() ? 1500 : 12_000);
            story.append(", way %d at node %d for %d ms".formatted(way, node, lengthMillis));
            nearTheMove(() -> {
                ProbeHabitsTest.fail(site, node, way);
                site.world.after(Duration.ofMillis(lengthMillis), () -> {
                    site.heal();
                    site.machine(node).start().resume();
                });
            });
        }

        void endWithin(long delayMillis) {
            site.run(5000);
            mover.record();
            site.publish();
            site.run(moveMillis + 18_000 - site.world.millis());
            assertThat(site.buckets.moves()).hasSize(1);
            long move = Windows.of(moveMillis);
            for (Probe probe : site.probes)
                if (!probe.atFault || probe.dead)
                    assertThat(probe.lateWindows().stream().map(window -> window - move))
                            .as("%s: %s", story, probe.name)
                            .isEmpty();
            site.sealed.forEach((trio, windows) -> {
                for (long window = move - 4; window < move + 15; window++) {
                    long sealedMillis =
                            windows.containsKey(window) ? windows.get(window).atMillis() : site.world.millis();
                    long tookMillis = sealedMillis - Windows.endMillis(window);
                    assertThat(tookMillis)
                            .as("%s: window %d of %s took %d", story, window - move, trio, tookMillis)
                            .isLessThan(delayMillis);
                }
            });
            Promises.check(site);
        }
    }
}
