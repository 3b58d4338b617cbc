package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReorderedRelayTest {
    @Test
    void itsRowsMayComeInAnotherOrderButNotFromAnotherSource() {
        var site = new TestSite(1).start();
        long from = site.world.millis();
        assertThat(site.save(0, relay(from, "p", 1, 2))).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.save(1, relay(from, "p", 2, 1))).isInstanceOf(SaveOutcome.Saved.class);
        assertThat(site.save(2, relay(from, "q", 1, 2))).isInstanceOf(SaveOutcome.Overlaps.class);
    }

    private static Batch relay(long from, String probe, int... offsets) {
        var rows = new Rows(TestSite.SCHEMA);
        for (int offset : offsets) rows.longs(0).add(from + offset);
        return Batch.relaying(List.of(
                Batch.of(probe, from, from + 100, true, rows), TestSite.batch("agent", from, from + 100, true, 0)));
    }
}
