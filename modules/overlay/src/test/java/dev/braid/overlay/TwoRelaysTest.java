package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.ASIA;
import static dev.braid.overlay.Globe.EUROPE;
import static dev.braid.overlay.Globe.OCEANIA;
import static dev.braid.overlay.Globe.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwoRelaysTest {
    @ParameterizedTest
    @ValueSource(longs = {3, 6, 10, 12})
    void framesStayOnTimeWhileAWayThroughTwoRelaysIsSought(long seed) {
        var job = new Job(seed);
        for (String region : List.of(EUROPE, ASIA, OCEANIA)) job.globe.cut(AMERICA, region);
        job.globe.cut(SOUTH, EUROPE);
        job.globe.run(8);
        job.report("two relays, finding");
        assertThat(job.smallMillis(100)).isLessThan(1000);
        assertThat(job.largeMillis(100)).isLessThan(2000);
    }
}
