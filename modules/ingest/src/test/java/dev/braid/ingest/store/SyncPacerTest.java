package dev.braid.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class SyncPacerTest {
    private static final long MILLI = 1_000_000;

    private final SyncPacer pacer = new SyncPacer(0);
    private int syncs;
    private int steadyMillis;

    @Test
    void aSteadyStreamSharesOneSyncInEightMilliseconds() {
        play(0, 1000, _ -> 3);
        play(1000, 2000, _ -> 3);
        assertThat(steadyMillis).isEqualTo(1000);
        assertThat(syncs).isEqualTo(125);
        assertThat(pacer.isSteady(2100 * MILLI)).isFalse();
    }

    @Test
    void probesThatSendTogetherAreNoSteadyStreamHoweverManyTheyAre() {
        play(0, 5000, millis -> millis % 250 < 180 ? 50 : 0);
        assertThat(steadyMillis).isZero();
    }

    @Test
    void norIsASenderThatWaitsForEachReceipt() {
        play(0, 5000, millis -> millis % 4 == 0 ? 1 : 0);
        assertThat(steadyMillis).isZero();
        assertThat(syncs).isEqualTo(1250);
    }

    private void play(int fromMillis, int untilMillis, IntUnaryOperator batchesAt) {
        syncs = steadyMillis = 0;
        boolean wanted = false;
        for (int millis = fromMillis; millis < untilMillis; millis++) {
            for (int batch = 0; batch < batchesAt.applyAsInt(millis); batch++) {
                pacer.appendedBatch();
                wanted = true;
            }
            if (wanted && pacer.dueNanos() <= millis * MILLI) {
                pacer.syncing(millis * MILLI);
                wanted = false;
                syncs++;
            }
            if (pacer.isSteady(millis * MILLI)) steadyMillis++;
        }
    }
}
