package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class BacklogPacerTest {
    private final BacklogPacer pacer = new BacklogPacer(0);
    private long nanos;

    @Test
    void backlogsTakeAboutWhatLeavesLiveReceiptsAsQuickAsUsual() {
        for (int usualMillis : new int[] {30, 300}) {
            run(400, 0, _ -> usualMillis);
            IntUnaryOperator receiptMillis = taken -> taken > 200 ? 5 * usualMillis : usualMillis;
            run(100, 10_000, receiptMillis);
            IntSummaryStatistics taken = run(200, 10_000, receiptMillis);
            assertThat(taken.getMin()).isGreaterThanOrEqualTo(100);
            assertThat(taken.getMax()).isBetween(201, 250);
        }
    }

    @Test
    void theyCatchUpInTheEndHoweverSlowLiveReceiptsStay() {
        run(100, 0, _ -> 30);
        IntSummaryStatistics taken = run(1200, 10_000, _ -> 900);
        assertThat(taken.getMin()).isEqualTo(BacklogPacer.LEAST_PER_PERIOD);
        assertThat(taken.getMax()).isBetween(150, 160);
    }

    @Test
    void aBusyMachinesJitterDoesNotHoldThemBack() {
        var random = new Random(1);
        run(100, 0, _ -> 30 + random.nextInt(80));
        assertThat(run(40, 1000, _ -> 30 + random.nextInt(80)).getMax()).isEqualTo(1000);
    }

    @Test
    void withNoLiveBatchesTheySoonTakeAllThatComes() {
        assertThat(run(100, 1000, _ -> 0).getMax()).isEqualTo(1000);
    }

    private IntSummaryStatistics run(int periods, int offered, IntUnaryOperator receiptMillis) {
        var statistics = new IntSummaryStatistics();
        for (int period = 0; period < periods; period++, nanos += BacklogPacer.PERIOD_NANOS) {
            int taken = 0;
            while (taken < offered && pacer.tryTake(nanos)) taken++;
            pacer.noteLiveReceipt(receiptMillis.applyAsInt(taken) * 1_000_000L, nanos);
            statistics.accept(taken);
        }
        return statistics;
    }
}
