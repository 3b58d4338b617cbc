package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PreviewTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void aReadGivesThePreviewedBatchesThemselvesAndThenTheRest() {
        site.addProbes(9, false);
        long window = site.run(4000).runToPhase(600).window();
        List<Batch> first = preview(window).batches();
        site.run(200);
        List<Batch> second = preview(window).batches();
        site.run(1000);
        assertThat(first).isNotEmpty();
        assertThat(second).isNotEmpty().doesNotContainAnyElementsOf(first);
        assertThat(read(window))
                .containsAll(first)
                .containsAll(second)
                .hasSize(site.windows().get(window).batches().size())
                .hasSizeGreaterThan(first.size() + second.size());
    }

    @Test
    void aBatchThatTheSealLacksIsNotReadThoughItWasPreviewed() {
        site.addProbes(9, false);
        long window = site.run(4000).runToPhase(600).window(), now = site.world.millis();
        site.isolate(0);
        site.send(0, TestSite.STREAM, TestSite.batch("stranded", now - 1, now, true, 1), _ -> {});
        site.run(100);
        assertThat(preview(window).batches()).extracting(Batch::source).contains("stranded");
        site.run(3000).heal();
        site.run(2000);
        assertThat(read(window)).extracting(Batch::source).isNotEmpty().doesNotContain("stranded");
    }

    @Test
    void aGuessIsDueOnceOnlyADeadSourceIsLeft() {
        site.addProbes(9, false);
        long window = site.run(4000).runToPhase(500).window();
        site.probes.getFirst().die();
        assertThat(preview(window).dueInMillis()).isPositive();
        site.run(850);
        assertThat(preview(window)).satisfies(preview -> {
            assertThat(preview.dueInMillis()).isZero();
            assertThat(preview.absent()).hasSize(1);
        });
    }

    private SealedLog.Preview preview(long window) {
        var replies = new ArrayList<SealedLog.Preview>();
        site.machine(0).run(() -> log().preview(window, TestSite.STREAM, replies::add));
        site.run(10);
        return replies.getFirst();
    }

    private List<Batch> read(long window) {
        var batches = new ArrayList<Batch>();
        site.machine(0)
                .run(() -> log().read(window, TestSite.STREAM, read -> batches.addAll(read.batches()), () -> {}));
        site.run(500);
        return batches;
    }

    private SealedLog log() {
        return Objects.requireNonNull(site.ingest(0).sealedLog(TestSite.SITE));
    }
}
