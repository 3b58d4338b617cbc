package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source spends doesn't depend on where its batches end. */
class BudgetTest {
    private final TestSite site = new TestSite(1).start();

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 500, 900})
    void aSourceWhoseBatchesComeWithinAGraceSpendsNothing(int phase) {
        site.addProbes(6, false);
        long start = site.run(3000).runToPhase(phase).world.millis();
        var late = new ArrayList<Long>();
        send(start - 1, start, 500);
        for (long until = start + 1000; until <= start + 200_000; until += 1000) {
            site.run(until + 460 - site.world.millis());
            late.addAll(send(until - 1000, until, 500));
        }
        assertThat(late).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 1000, 15_000})
    void oneThatWakesSeldomGetsOnlyItsGraceInTheEnd(int spanMillis) {
        site.addProbes(4, false);
        long start = site.run(3000).runToPhase(0).world.millis();
        send(start - 1, start, 0);
        for (long since = start; since < start + 120_000; since += 15_000) {
            site.run(since + 15_000 - site.world.millis());
            for (long from = since; from < since + 15_000; from += spanMillis) send(from, from + spanMillis, 0);
        }
        assertThat(site.worstDelayMillis(Windows.of(start + 75_000))).isLessThan(Windows.DEADLINE_MILLIS);
    }

    /** Returns the windows that the batch was late for. */
    private List<Long> send(long from, long until, int failoverMillis) {
        site.declaredMillis = failoverMillis;
        site.declaredSpanMillis = 1000;
        return SavingTest.late(site.save(0, TestSite.batch("a", from, until, false, 1)));
    }
}
