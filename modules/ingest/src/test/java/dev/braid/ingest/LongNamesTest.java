package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class LongNamesTest {
    /** A poll names every silent source, and a vote names them twice. Fewer and longer names make the test quick. */
    @Test
    void sourcesThatVanishTogetherFitIntoAMessage() {
        var site = new TestSite(1).start().run(3000);
        long now = site.world.millis();
        var outcomes = new ArrayList<SaveOutcome>();
        for (int source = 0; source < 1600; source++) {
            if (source % 5 == 0) site.run(1);
            String name = source + "\u6e2c".repeat(3800);
            site.send(source % 3, TestSite.STREAM, TestSite.batch(name, now, now + 1, false, 0), outcomes::add);
        }
        site.run(8000).release(0);
        site.run(10_000);
        assertThat(site.wires.largestSeenBytes).isLessThan(20 << 20);
        assertThat(site.windows().lastKey()).isGreaterThan(site.window() - 3);
        long saved =
                outcomes.stream().filter(SaveOutcome.Saved.class::isInstance).count();
        assertThat(saved).isGreaterThan(700);
        assertThat(outcomes.stream().filter(SaveOutcome.Overloaded.class::isInstance))
                .hasSize((int) (1600 - saved));
        assertThat(site.windows().values().stream()
                        .mapToLong(TestSite.Sealed::missing)
                        .sum())
                .isEqualTo(saved);

        now = site.run(660_000).world.millis();
        assertThat(site.save(0, TestSite.batch("\u6e2c".repeat(200), now, now + 1, true, 0)))
                .isInstanceOf(SaveOutcome.Saved.class);
    }
}
