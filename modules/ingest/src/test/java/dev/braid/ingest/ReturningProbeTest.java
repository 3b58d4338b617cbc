package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A probe with one batch in flight returns with a backlog to a slow site, where a late batch takes twice as long as a live one. */
class ReturningProbeTest {
    private final TestSite site = new TestSite(1);

    @ParameterizedTest
    @CsvSource({"250,100", "1000,100", "1000,150", "1000,200"})
    void ifItsLiveBatchesGoFirstItIsOnTimeAtOnceAndStaysSo(long batchMillis, long syncMillis) {
        Probe probe = dropOut(batchMillis, syncMillis);
        probe.sendsNewestFirst = true;
        long window = site.run(12_000).window();
        site.run(30_000);

        assertThat(probe.lateWindows().tailSet(window + 1)).isEmpty();
        assertThat(site.worstDelayMillis(window)).isLessThan(2000);
        Promises.check(site);
    }

    @Test
    void ifItsBacklogGoesFirstAndOnlyGrowsItHoldsNoWindowAndIsNamedWithItsCure() {
        Probe probe = dropOut(250, 100);
        long window = site.run(12_000).window();
        site.run(40_000);

        assertThat(site.worstDelayMillis(window)).isLessThan(500);
        assertThat(site.ingest(1).warnings()).singleElement().asString().contains(probe.name, "ahead of any backlog");
        syncIn(10);
        window = site.run(4000).window();
        Promises.check(site.run(5000));
        assertThat(probe.lateWindows().tailSet(window)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            because = "Its backlog only grows, and waiting for that would make every result late",
            with = "its late windows")
    void ifItsBacklogGoesFirstItIsOnTimeInTheEnd() {
        Probe probe = dropOut(250, 100);
        long window = site.run(72_000).window();
        site.run(60_000);
        assertThat(probe.lateWindows().tailSet(window)).as("its late windows").isEmpty();
    }

    private Probe dropOut(long batchMillis, long syncMillis) {
        for (Probe probe : site.start().addProbes(18, false)) {
            probe.returnsHome = true;
            probe.phaseMillis = 13L * site.probes.indexOf(probe);
        }
        syncIn(syncMillis);
        Probe probe = site.addProbe(0, true);
        probe.failoverMillis = 3000;
        probe.batchMillis = batchMillis;
        probe.phaseMillis = batchMillis * 4 / 5;
        site.run(13_000);
        probe.fallSilent(12_001);
        return probe;
    }

    private void syncIn(long millis) {
        site.world.machines().forEach(machine -> machine.disk().syncNanos = millis * 1_000_000);
    }
}
