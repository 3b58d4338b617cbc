package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that is gone, or that only sends its past, is waited for once at most. */
class BoundedWaitsTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void aBackfillHoldsUpNoWindow() {
        long now = site.run(100_000).world.millis();
        Batch old = TestSite.batch("a", now - 76_000, now - 75_000, false, 1);
        for (int node = 0; node < 3; node++) site.save(node, old);
        assertThat(site.run(5000).worstDelayMillis(Windows.of(now))).isLessThan(8);
    }

    @Test
    void sourcesThatAreRefusedFarAheadOfAWindowDoNotProlongItsWait() {
        site.addProbes(330, false);
        long window = site.run(15_000).runToPhase(300).window();
        site.machine(0).kill();
        site.probes.getFirst().die();
        site.world.after(Duration.ofMillis(300), () -> site.probes.forEach(probe -> probe.batchMillis = 8));
        // A full index keeps their batches out, and so they fall silent together.
        site.run(9600).probes.forEach(probe -> probe.fallSilent(60_000));
        assertThat(site.run(2000).windows().keySet()).contains(window);
    }

    @Test
    void membersThatKeepFailingStillGiveUpOnADeadSource() {
        site.addProbes(12, false);
        long window = site.run(3000).runToPhase(300).window();
        site.probes.getFirst().die();
        for (int cut = 0; cut < 12; cut++) {
            for (int node = 0; node < 3; node++) site.isolate(node);
            for (int node = 0; node < 3; node++) site.cutFromClients(node);
            site.run(700).heal();
            site.run(3300);
        }
        assertThat(site.windows()).containsKey(window);
        Promises.check(site);
    }

    @Test
    void aResendAfterAPowerCutDoesNotMakeADeadSourceAwaitedAgain() {
        Probe probe = site.addProbes(6, false).getFirst().sendHeadsUps();
        site.run(3000).runToPhase(300);
        probe.die();
        site.run(4000).world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        long window = site.run(1500).window();
        site.save(0, probe.sent.getLast().batch);
        assertThat(site.run(12_000).worstDelayMillis(window)).isLessThan(8);
    }

    @Test
    void aResendToAMemberThatLostItsDiskDoesNotMakeADeadSourceAwaitedAgain() {
        for (int seconds = 3; seconds < 12; seconds++) {
            var other = new TestSite(seconds).start();
            Probe probe = other.addProbes(6, false).getFirst().sendHeadsUps();
            other.run(3000).runToPhase(300);
            probe.die();
            other.run(1000L * seconds).machine(0).kill();
            other.machine(0).disk().wipe();
            other.machine(0).start();
            other.run(400).save(0, probe.sent.getLast().batch);
            long window = other.window();
            other.machine(1).kill();
            assertThat(other.run(13_000).worstDelayMillis(window)).isLessThan(500);
        }
    }

    @Test
    void aResendDoesNotMakeASourceThatHasLeftAwaitedByAMemberThatLostItsDisk() {
        Probe probe = site.addProbes(6, false).getFirst();
        site.run(3000).probes.getFirst().leave();
        site.run(12_000).runToPhase(700).machine(0).kill();
        site.machine(0).disk().wipe();
        // It takes copies while it syncs what it has merged, and only then works out whom it awaits.
        site.machine(0).disk().syncNanos = 100_000_000;
        site.machine(0).start();
        while (!site.ingest(0).ready()) site.run(1).send(1, TestSite.STREAM, probe.sent.get(9).batch, _ -> {});
        assertThat(site.release(0)).as("silent sources that it awaits").isZero();
    }

    @Test
    void theBacklogOfASourceThatARestartedTrioHasForgottenDoesNotMakeItAwaitedAgain() {
        site.addProbes(6, false);
        site.declaredMillis = 1;
        long start = site.run(3000).runToPhase(0).world.millis();
        site.run(250).save(0, TestSite.batch("a", start, start + 250, false, 1));
        site.run(9000).world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        site.declaredMillis = 0;
        long window = site.run(1500).window();
        site.save(0, TestSite.batch("a", start + 250, start + 2000, false, 1));
        assertThat(site.run(12_000).worstDelayMillis(window)).isLessThan(8);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70})
    void norDoesABatchThatItsSourcesLastHasOvertaken(int overtaking) {
        site.addProbes(6, false);
        long start = site.run(3000).runToPhase(0).world.millis();
        site.run(500);
        for (long from = start + 250, left = overtaking; left > 0; from += 10, left--)
            site.save(0, TestSite.batch("a", from, from + 10, left == 1, 1));
        site.run(30_000).world.machines().forEach(Machine::losePower);
        site.world.machines().forEach(Machine::start);
        long window = site.run(1500).window();
        site.save(0, TestSite.batch("a", start, start + 250, false, 1));
        assertThat(site.run(12_000).windows().tailMap(window).values()).allMatch(seal -> seal.missing() == 0);
        assertThat(site.worstDelayMillis(window)).isLessThan(100);
    }

    @Test
    void aNewcomerIsNotMissingFromAWindowThatHasAllOfItsBatches() {
        long window = site.run(3000).runToPhase(520).window();
        long start = Windows.startMillis(window);
        site.save(1, TestSite.batch("new", start + 400, start + 500, false, 0));
        site.machine(2).kill();
        site.runToPhase(990).isolate(0);
        site.send(1, TestSite.STREAM, TestSite.batch("new", start + 500, start + 1000, true, 3), _ -> {});
        site.run(150).machine(0).run(() -> site.release(0));
        site.run(50).heal();
        TestSite.Sealed sealed = site.run(3000).windows().get(window);
        assertThat(sealed.batches()).hasSize(2);
        assertThat(sealed.missing()).isZero();
    }

    @Test
    void aSourceThatReturnsAfterAGapHoldsUpOneWindowNotEach() {
        long now = site.run(20_000).world.millis();
        site.save(0, TestSite.batch("a", now - 100, now, false, 1));
        site.run(30_000).probes.add(new Probe(site, "a", 0, false));
        site.run(15_000);
        assertThat(site.windows().lastKey()).isGreaterThan(site.window() - 3);
    }
}
