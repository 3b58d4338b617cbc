package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientHoldsTest {
    private final ClientHolds holds = new ClientHolds();
    private long window = 100;

    @Test
    void aSteadySiteIsReadFewTimesAndSoonAfterItsLastBatch() {
        for (int i = 0; i < 30; i++) readings(25);
        assertThat(readings(25)).hasSizeLessThanOrEqualTo(3).allMatch(millis -> millis < 30);
    }

    @Test
    void oneLateWindowHardlyDelaysTheNext() {
        for (int i = 0; i < 30; i++) readings(3);
        readings(500);
        assertThat(readings(3).getLast()).isLessThanOrEqualTo(5);
    }

    @Test
    void itFollowsSourcesThatBecomeQuicker() {
        for (int i = 0; i < 30; i++) readings(25);
        for (int i = 0; i < 6; i++) readings(3);
        assertThat(readings(3).getLast()).isLessThanOrEqualTo(5);
    }

    /** When clients are read, after the end of a window whose last batch comes so much later. */
    private List<Long> readings(long lastBatchMillis) {
        var readings = new ArrayList<Long>();
        long end = Windows.endMillis(window), at = -10;
        while (at < lastBatchMillis) readings.add(at += holds.mostMillis(window, end + at));
        holds.mostMillis(++window, end + at);
        return readings;
    }
}
