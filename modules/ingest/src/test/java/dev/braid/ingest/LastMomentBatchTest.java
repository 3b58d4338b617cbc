package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A source's batch may come after the members have given up on it, and yet before the window is closed. */
class LastMomentBatchTest {
    @Test
    void theFirstWindowThatLacksTheSourceSaysSo() {
        var wasLate = new HashSet<Boolean>();
        for (long micros = 0; micros <= 3000; micros += 125) {
            var site = new TestSite(1).start();
            long start = site.run(3000).runToPhase(0).world.millis();
            long window = site.window();
            site.run(250).save(0, TestSite.batch("p", start, start + 250, false, 1));
            site.run(7000).world.after(Duration.ofMillis(1), () -> release(site));
            site.world.runFor(Duration.ofNanos(1000 * micros));
            boolean late = !SavingTest.late(site.save(0, TestSite.batch("p", start + 250, start + 1000, false, 1)))
                    .isEmpty();
            release(site.run(15_000));

            assertThat(site.run(2000).windows().entrySet())
                    .filteredOn(seal -> seal.getValue().missing() > 0)
                    .extracting(Map.Entry::getKey)
                    .as("the windows that miss it, if it comes after %d us", micros)
                    .containsExactly(late ? window : window + 1);
            wasLate.add(late);
        }
        assertThat(wasLate).as("the moments span the closing").hasSize(2);
    }

    private static void release(TestSite site) {
        site.machine(2).run(() -> site.release(2));
    }

    /** Its earlier batches came while an older window was held, so their marks prove nothing to a member that starts. */
    @Test
    void itsSourceIsStillAwaitedAfterARestart() {
        for (long sentMillis = 10_000; sentMillis < 10_100; sentMillis += 10) {
            TestSite site = new TestSite(1).start();
            site.addProbes(9, false);
            site.run(2000).probes.getFirst().die();
            site.cutFromClients(2);
            long end = site.runToPhase(0).world.millis() + 6000, window = Windows.of(end - 1);
            for (long until = end - 5750; until < end; until += 250)
                site.run(until - site.world.millis()).save(0, TestSite.batch("a", until - 250, until, false, 1));
            site.wires.delayNanos = 20_000_000;
            site.run(end + sentMillis - site.world.millis());
            for (int node = 0; node < 2; node++)
                site.send(node, TestSite.STREAM, TestSite.batch("a", end - 250, end + 250, false, 1), _ -> {});
            site.run(400).heal();
            site.world.machines().forEach(Machine::kill);
            site.world.machines().forEach(Machine::start);

            assertThat(site.run(25_000).windows().subMap(window, window + 2).values())
                    .as("sent %d ms after its window", sentMillis)
                    .anyMatch(seal -> seal.missing() > 0);
        }
    }
}
