package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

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
}
