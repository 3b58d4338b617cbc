package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cable that narrows for a few seconds, and queues seconds of traffic where another would drop it. */
class DeepBufferTest {
    @ParameterizedTest
    @CsvSource({"1, 1200, 0.3", "2, 2000, 0.3", "3, 2000, 0.1", "4, 2000, 0.6", "5, 5000, 0.1", "6, 5000, 0.3"})
    void largeFramesAreOnTimeAgainAfterEverySpell(long seed, int queueMillis, double megabits) {
        var globe = new Globe(seed, 2, 3);
        var traffic = new Traffic(globe);
        for (int i = 1; i <= 3; i++) traffic.stream(24_000, "ams-" + i, "nyc-" + i);
        globe.run(10);
        for (int spell = 0; spell < 8; spell++) {
            globe.cap(Globe.AMERICA, Globe.EUROPE, megabits, queueMillis);
            globe.run(3.1 + spell);
            globe.cap(Globe.AMERICA, Globe.EUROPE, 1000, queueMillis);
            globe.run(25);
            long from = traffic.window();
            globe.run(8);
            for (var reader : traffic.readers)
                assertThat(reader.worst(from)).as("spell %d", spell).isLessThan(1500);
        }
    }
}
