package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two far senders, which each owe half of a frame, freezes at some moment of the second. There is no way round their cable. */
class FrozenSenderTest {
    @ParameterizedTest
    @ValueSource(doubles = {1.3, 2})
    void itsHalfCrossesANarrowLinkInTime(double timesUsual) {
        for (int seed = 1; seed <= 12; seed++) {
            var globe = new Globe(seed, 2, 3);
            var traffic = new Traffic(globe);
            globe.changeWide(path -> path.delayNanos = 140_000_000);
            var readers = List.of(
                    traffic.stream(45_000, "ams-1", "nyc-1", "nyc-2", "nyc-3"),
                    traffic.stream(500, "ams-2", "nyc-1", "nyc-2"),
                    traffic.stream(45_000, "ams-3", "nyc-2", "nyc-3", "nyc-1"));
            globe.run(10);
            long before = globe.bytes("nyc", "ams");
            globe.run(10);
            globe.cap("nyc", "ams", timesUsual * (globe.bytes("nyc", "ams") - before) * 8e-7, 250);
            globe.run(50 + seed * 0.08);
            long from = traffic.window();

            globe.machine("nyc-1").pause();
            globe.run(12);

            assertThat(Traffic.percentile(Traffic.delays(readers, from), 100))
                    .as("seed " + seed)
                    .isLessThan(2000);
        }
    }
}
