package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SpreadTest {
    private static final long MANY_BYTES = 50 << 20;

    private Spread spread = new Spread(8);
    private int loops;

    @Test
    void aLightNodeAndOneThatIsBusyWithSomethingElseHaveNoClientLoop() {
        assertThat(spread.review(0.3, MANY_BYTES, new double[0])).isEmpty();
        assertThat(spread.review(1, 100_000, new double[0])).isEmpty();
    }

    @Test
    void theNodesOwnLoopKeepsACore() {
        for (int cores = 1; cores <= 8; cores++) {
            spread = new Spread(cores);
            assertThat(after(5, 0.5, 20)).isEqualTo(cores - 1);
        }
    }

    @Test
    void loopsComeAtOnceAndGoOnlyAfterAWhile() {
        assertThat(after(2, 0.3, 1.1)).isEqualTo(3);
        assertThat(after(60, 0.3, 0.9)).isEqualTo(3);
        assertThat(after(5, 0.1, 0.1)).isEqualTo(3);
        assertThat(after(10, 0.1, 0.1)).isZero();
    }

    @Test
    void anUnevenLoadIsDealtAgainSoonAndThenSeldom() {
        int deals = 0;
        for (int second = 0; second < 22; second++)
            if (spread.review(0.3, 0, new double[] {0.9, 0.1, 0.1}).isPresent()) deals++;
        assertThat(deals).isEqualTo(3);
    }

    private int after(int seconds, double ingestLoad, double clientsLoad) {
        for (int second = 0; second < seconds; second++) {
            var loads = new double[loops];
            Arrays.fill(loads, Math.min(1, clientsLoad / loops));
            loops = (loops == 0
                            ? spread.review(Math.min(1, ingestLoad + clientsLoad), MANY_BYTES, loads)
                            : spread.review(ingestLoad, 0, loads))
                    .orElse(loops);
        }
        return loops;
    }
}
