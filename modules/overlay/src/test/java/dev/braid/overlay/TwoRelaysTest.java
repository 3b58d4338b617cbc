package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.ASIA;
import static dev.braid.overlay.Globe.EUROPE;
import static dev.braid.overlay.Globe.OCEANIA;
import static dev.braid.overlay.Globe.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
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

    @Test
    @ExpectedToFail(because = "A way through two nodes of one region is found only by trial", with = "less than: 2000L")
    void andWhileBothRelaysMustBeInOneRegion() {
        for (long seed = 1; seed <= 40; seed++) {
            var globe = new Globe(seed, 3, 3);
            var traffic = new Traffic(globe);
            Traffic.Reader reader = traffic.stream(500, "ams-1", "nyc-1", "nyc-2");
            globe.run(10.5);
            for (String place : List.of(EUROPE, "tyo-2", "tyo-3")) globe.cut(AMERICA, place);
            for (String place : List.of("tyo-1", "tyo-2")) globe.cut(EUROPE, place);
            long from = traffic.window();
            globe.run(30);
            assertThat(reader.worst(from)).isLessThan(2000);
        }
    }
}
