package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While the gateways refuse requests, a source that keeps trying is waited for, and a dead one is not. */
class RefusalsTest {
    private final TestSite site = new TestSite(1).start();
    private final List<Probe> probes = site.addProbes(12, false);

    @Test
    void aProbeThatDiesWhileEveryMemberRefusesAnotherCostsTheFailoverGrace() {
        long window = site.run(3000).window();
        refuse(2000, "greedy");
        probes.getFirst().die();
        refuse(40_000, "greedy");
        assertThat(site.worstDelayMillis(window)).isBetween(10_000L, 10_500L);
        Promises.check(site);
    }

    @Test
    void soDoesOneThatDiesWhileOneMemberIsDeadAndMostSourcesAreBehind() {
        long window = site.run(3000).window();
        site.machine(2).kill();
        List<Probe> behind = probes.subList(1, 9);
        behind.forEach(probe -> probe.queueMillis = 1200);
        refuse(5000, "greedy");
        probes.getFirst().die();
        refuse(40_000, "greedy");
        assertThat(site.windows().lastKey()).isGreaterThan(window + 25);
        behind.forEach(probe -> probe.queueMillis = 0);
        site.machine(2).start();
        Promises.check(site.run(10_000));
    }

    /** A request may take a moment longer on its way than the last. */
    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void aProbeThatIsRefusedAtAnotherMemberEveryFiveSecondsIsNeverLate(long jitterMillis) {
        Probe refused = probes.getFirst();
        refuse(3000, "greedy");
        refused.fallSilent(45_000);
        for (int turn = 0; turn < 9; turn++) {
            int node = turn % 2;
            site.machine(node).run(() -> site.ingest(node).turnedAway(TestSite.STREAM, refused.name));
            refuse(5000, "greedy");
            site.run(jitterMillis);
        }
        assertThat(site.run(5000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    void aRefusalThatNamesNobodyMayBeAnyonesAndShieldsAll() {
        site.run(3000).probes.getFirst().fallSilent(30_000);
        for (int turn = 0; turn < 60; turn++) {
            for (int node = 0; node < 2; node++) site.machine(node).run(site.ingest(node)::turnedAway);
            refuse(500, "greedy");
        }
        assertThat(site.run(5000).probes.getFirst().lateWindows()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            because = "A connection that was dropped unread may have been the silent probe's",
            with = "less than: 10500L")
    void aProbeThatDiesAmidRefusalsThatNameNobodyCostsTheFailoverGrace() {
        long window = site.run(3000).window();
        probes.getFirst().die();
        for (int turn = 0; turn < 40; turn++) {
            for (int node = 0; node < 2; node++) site.machine(node).run(site.ingest(node)::turnedAway);
            site.run(500);
        }
        assertThat(site.worstDelayMillis(window)).isLessThan(10_500);
    }

    @Test
    void refusalsDoNotHideAnOutage() {
        refuse(3000, "greedy");
        probes.subList(0, 7).forEach(probe -> probe.fallSilent(40_000));
        probes.getFirst().fallSilent(46_000);
        refuse(50_000, "greedy");
        for (Probe probe : site.run(5000).probes)
            assertThat(probe.lateWindows()).isEmpty();
    }

    private void refuse(long millis, String source) {
        for (long left = millis; left > 0; left -= 500) {
            for (int node = 0; node < 3; node++) {
                TrioIngest ingest = site.ingest(node);
                site.machine(node).run(() -> ingest.turnedAway(TestSite.STREAM, source));
            }
            site.run(500);
        }
    }
}
