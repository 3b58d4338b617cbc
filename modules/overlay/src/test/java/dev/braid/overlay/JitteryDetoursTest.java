package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every detour has just begun to jitter, which looks like a queue, and then the direct path is cut. */
class JitteryDetoursTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void smallFramesStillHaveACopyUnderWay(long seed) {
        var globe = new Globe(seed, 10, 3);
        var traffic = new Traffic(globe);
        traffic.staggerMillis = 80;
        globe.changeWide(path -> path.delayNanos = 40_000_000);
        traffic.stream(12_000, "ams-2", "syd-2", "akl-2");
        var small =
                List.of(traffic.stream(400, "ams-1", "syd-3", "akl-3"), traffic.stream(400, "lon-3", "syd-3", "akl-3"));
        globe.run(20);
        for (String end : List.of(Globe.EUROPE, Globe.OCEANIA))
            for (String relays : List.of(Globe.ASIA, Globe.AMERICA, Globe.SOUTH))
                globe.change(end, relays, path -> path.jitterNanos = 80_000_000);
        globe.run(2.3);
        long from = traffic.window();
        globe.cut(Globe.EUROPE, Globe.OCEANIA);
        globe.run(15);
        assertThat(Traffic.percentile(Traffic.delays(small, from), 100)).isLessThan(300);
    }
}
