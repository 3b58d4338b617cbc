package dev.braid.replica.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.MissedArrivals;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissedReadsTest {
    @Test
    void aFrameTakesOnceWhatTwoTablesHaveMissed() {
        var missed = List.of(new MissedArrivals(100, 100, 200), new MissedArrivals(100, 101, 200));

        assertThat(MissedReads.readsFor(missed, 101).values())
                .extracting(MissedReads.Read::arrivedIn)
                .containsExactly(104L, 105L, 106L, 107L, 108L);
    }
}
