package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of a site's two trios holds its windows for its only source, and the other has long sealed them. */
class SeveralTriosTest {
    private final TestSite site = new TestSite(1, 6);
    private long held;
    private long from;

    @BeforeEach
    void fallSilent() {
        site.trios = new ArrayList<>(List.of(site.trio("ams", 0, 1, 2), site.trio("ams+2", 3, 4, 5)));
        from = site.start().run(3000).runToPhase(100).world.millis();
        held = Windows.of(from);
        site.save(0, TestSite.batch("relay", from - 1, from, false, 0));
        site.run(5000);
    }

    @Test
    void allOfARelaysSourcesCountInTheWindowThatWaitedForIt() {
        var parts = new ArrayList<Batch>();
        for (int i = 0; i < 4000; i++) parts.add(TestSite.batch("p" + i, from, from + 250, true, 1));
        parts.add(TestSite.batch("relay", from, from + 250, true, 1));
        Batch relay = Batch.relaying(parts);
        for (int node : List.of(0, 3))
            assertThat(site.save(node, relay))
                    .isInstanceOfSatisfying(
                            SaveOutcome.Saved.class,
                            saved -> assertThat(saved.lateWindows()).isEmpty());

        String trio = site.trioOf("relay").name();
        assertThat(site.run(2000).sealed.get(trio).get(held).batches())
                .containsAll(relay.parts().stream().map(Batch::digest).toList());

        parts.set(0, TestSite.batch("another", from, from + 250, true, 1));
        assertThat(site.save(0, Batch.relaying(parts))).isInstanceOf(SaveOutcome.Overlaps.class);
    }

    @Test
    void anExportAtEitherTrioSaysWhichWindowsMayStillGainRows() {
        for (int node : List.of(0, 3))
            assertThat(site.open(node, held - 1, held + 2))
                    .isInstanceOfSatisfying(
                            ExportOutcome.Pages.class,
                            pages -> assertThat(pages.sealedBefore()).isEqualTo(held));
    }
}
