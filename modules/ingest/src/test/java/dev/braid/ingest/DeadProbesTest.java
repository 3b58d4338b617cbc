package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A probe that fell silent by itself is no sign of a later outage, and hides none. */
class DeadProbesTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void probesThatDieOneAtATimeWhileTheSiteCatchesUpAreNoOutage() {
        List<Probe> probes = fallBehind(6);
        for (Probe probe : probes.subList(1, 4)) {
            probe.die();
            site.run(12_000);
        }
        assertThat(site.run(60_000).windows().lastKey()).isGreaterThan(site.window() - 3);
        Promises.check(site);
    }

    @Test
    void halfOfThoseThatRemainAreOne() {
        List<Probe> probes = fallBehind(6);
        for (Probe probe : probes.subList(1, 3)) {
            probe.die();
            site.run(12_000);
        }
        List<Probe> cutOff = probes.subList(3, 5);
        cutOff.forEach(probe -> probe.fallSilent(90_000));
        site.run(100_000);
        for (Probe probe : cutOff) assertThat(probe.lateWindows()).isEmpty();
    }

    /** The first is waiting for a frozen member, and has not used up its time when the cut takes both. */
    @Test
    void aProbeThatMayStillBeFailingOverCountsTowardsOne() {
        List<Probe> probes = site.addProbes(4, true);
        site.run(13_000).machine(1).pause();
        probes.get(1).fallSilent(30_000);
        site.run(2500).probes.getFirst().fallSilent(27_500);
        site.run(5000).machine(1).resume();
        for (Probe probe : site.run(30_000).probes)
            assertThat(probe.lateWindows()).isEmpty();
    }

    @Test
    void oneProbesBriefDelaysDoNotProlongTheWaitForADeadOne() {
        List<Probe> probes = site.addProbes(4, false);
        probes.getFirst().failoverMillis = 2500;
        long window = site.run(13_000).runToPhase(100).window();
        site.machine(2).kill();
        probes.getFirst().die();
        site.run(1400);
        for (int turn = 0; turn < 5; turn++) {
            probes.get(1).queueMillis = 0;
            site.run(250).probes.get(1).queueMillis = 220;
            site.run(250);
        }
        assertThat(site.run(3000).windows().get(window).atMillis() - Windows.endMillis(window))
                .isLessThan(3250);
    }

    @Test
    void jobsThatFinishedWhileTheSiteCatchesUpHideNoOutage() {
        for (Probe probe : cutOffAfterJobs(2000))
            assertThat(probe.lateWindows()).isEmpty();
    }

    /** The jobs still count at first, but have lapsed when the windows reach the outage. */
    @Test
    void probesThatFallSilentTogetherAreNotTakenForDead() {
        for (Probe probe : cutOffAfterJobs(450).subList(1, 7))
            assertThat(probe.lateWindows()).isEmpty();
    }

    @Test
    void jobsThatFinishAsAnOutageBeginsDoNotHideIt() {
        for (Probe probe : cutOffAfterJobs(0)) assertThat(probe.lateWindows()).isEmpty();
    }

    /** Eight jobs each send a last batch during a catch-up. A little later, all seven probes are cut off for 35 s. */
    private List<Probe> cutOffAfterJobs(long gapMillis) {
        List<Probe> probes = fallBehind(7);
        for (int job = 0; job < 8; job++) {
            long now = site.world.millis();
            site.save(job % 3, TestSite.batch("job-" + job, now - 100, now, true, 1));
        }
        site.run(gapMillis).probes.forEach(probe -> probe.fallSilent(35_000));
        site.run(45_000);
        return probes;
    }

    /** After an outage, the first probe takes 80 s to send its backlog. */
    private List<Probe> fallBehind(int count) {
        List<Probe> probes = site.addProbes(count, false);
        site.run(3000).probes.forEach(probe -> probe.fallSilent(80_000));
        probes.getFirst().lanes = 1;
        probes.getFirst().queueMillis = 120;
        site.run(83_000);
        return probes;
    }
}
