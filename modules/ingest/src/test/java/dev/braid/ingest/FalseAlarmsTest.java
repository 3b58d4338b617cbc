package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What only looks like a cut or an outage must not start a dead probe's wait again. */
class FalseAlarmsTest {
    @Test
    void oneProbesBacklogDoesNotPassForManySendersThatAreThenCutOff() {
        var site = new TestSite(1).start();
        for (int probe = 0; probe < 6; probe++) site.addProbe(0, false);
        long window = site.run(15_000).runToPhase(300).window();
        site.probes.getFirst().die();
        long now = site.run(5000).world.millis();
        for (int left = 40; left > 0; left--)
            site.save(1 + left % 2, TestSite.batch("back", now - 250 * left, now - 250 * (left - 1), left == 1, 0));
        assertThat(site.run(20_000).worstDelayMillis(window)).isLessThan(10_250);
    }

    @Test
    void aForwarderLosesTimeAtAFrozenMemberOnlyOnceAndGoesBackWhenThatAnswers() {
        var site = new TestSite(1, 6);
        site.trios.add(site.trio("ams+2", 3, 4, 5));
        site.start();
        for (int probe = 0; probe < 24; probe++) site.addProbe(3, true);
        List<Probe> forwarded = site.probes.stream()
                .filter(probe -> site.trioOf(probe.name).name().equals(TestSite.SITE))
                .toList();
        for (int member = 0; member < 3; member++) {
            long noticedMillis = site.run(4000).world.millis() + 500;
            site.machine(member).pause();
            site.run(8000).machine(member).resume();
            site.run(500);
            assertThat(forwarded.stream()
                            .flatMap(probe -> probe.sent.stream())
                            .filter(sent -> sent.receipt != null && sent.batch.until() > noticedMillis)
                            .mapToLong(sent -> sent.receiptMillis - sent.batch.until())
                            .max()
                            .orElseThrow())
                    .isLessThan(100);
        }
    }
}
