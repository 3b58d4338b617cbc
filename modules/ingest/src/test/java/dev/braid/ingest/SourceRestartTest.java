package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceRestartTest {
    private final TestSite site = new TestSite(1).start().run(3000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theGapAfterALastBatchIsNotAwaitedEvenIfTheNextRunOvertakesIt(boolean overtaken) {
        long killedAt = cover(site.world.millis() - 1, 8);
        long restartedAt = site.run(3000).world.millis();
        Batch last = TestSite.batch("agent", killedAt, killedAt + 1, true, 0);
        if (!overtaken) site.save(0, last);
        site.save(1, TestSite.batch("agent", restartedAt - 1, restartedAt, false, 0));
        if (overtaken) site.save(0, last);
        cover(restartedAt, 8);
        assertThat(site.windows().lastKey()).isGreaterThanOrEqualTo(site.window() - 2);
    }

    private long cover(long from, int batches) {
        for (int i = 0; i < batches; i++) {
            long until = site.run(250).world.millis();
            site.save(0, TestSite.batch("agent", from, until, false, 1));
            from = until;
        }
        return from;
    }
}
