package dev.braid.replica.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Heap;
import org.junit.jupiter.api.Test;

class InputBudgetTest {
    private static final long WINDOW_BYTES = 100_000;

    private final InputBudget budget = new InputBudget(new Heap(384 << 20));

    @Test
    void manyLateRunsShareWhatOneWouldNotFill() {
        assertThat(budget.lookAhead(Pace.URGENT_CATCH_UP, WINDOW_BYTES, false)).isEqualTo(64);
        for (int run = 0; run < 50; run++) budget.paceChanged(Pace.LIVE, Pace.URGENT_CATCH_UP);
        assertThat(50 * WINDOW_BYTES * budget.lookAhead(Pace.URGENT_CATCH_UP, WINDOW_BYTES, false))
                .isLessThanOrEqualTo(48 << 20);
        for (int run = 0; run < 50; run++) budget.paceChanged(Pace.URGENT_CATCH_UP, Pace.LIVE);
        assertThat(budget.lookAhead(Pace.URGENT_CATCH_UP, WINDOW_BYTES, false)).isEqualTo(64);
    }

    @Test
    void aRunThatNobodyWaitsForHoldsLittle() {
        assertThat(budget.lookAhead(Pace.BACKGROUND_CATCH_UP, WINDOW_BYTES, false))
                .isEqualTo(InputBudget.LIVE_WINDOWS);
        assertThat(budget.lookAhead(Pace.BACKGROUND_CATCH_UP, 1 << 20, false)).isEqualTo(4);
    }

    @Test
    void hugeWindowsStillFlow() {
        for (Pace pace : Pace.values())
            assertThat(budget.lookAhead(pace, 100 << 20, true)).isEqualTo(2);
    }
}
