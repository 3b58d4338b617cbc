package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow cable whose queue holds two packets. It drops the tail of each burst, with hardly a delay before it. */
class ShortQueueTest {
    private Globe globe;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void overflowDrawsNoMoreBytesButRandomLossDoes(long seed) {
        globe = new Globe(seed, 15, 3);
        var traffic = new Traffic(globe);
        traffic.staggerMillis = 60;
        var large = traffic.stream(28_000, "ams-2", "syd-2", "akl-2");
        for (String console : List.of("ams-1", "ams-3", "lon-1", "lon-3")) {
            traffic.stream(250, console, "syd-3", "akl-3");
            traffic.stream(40, console, "syd-1", "akl-1");
        }
        globe.run(15);
        double usual = bytesPerSecond(10);
        long from = traffic.window();

        globe.cap(Globe.OCEANIA, Globe.EUROPE, 1.5 * usual * 8e-6, 50);
        assertThat(bytesPerSecond(8) / usual).isLessThan(1.35);
        assertThat(bytesPerSecond(17) / usual).isLessThan(1.06);
        assertThat(large.worst(from)).isLessThan(1300);

        globe.cap(Globe.OCEANIA, Globe.EUROPE, 1000, 50);
        globe.run(8);
        globe.change(Globe.OCEANIA, Globe.EUROPE, path -> path.loss = 0.05);
        globe.run(5);
        assertThat(bytesPerSecond(25) / usual).isGreaterThan(1.1);
    }

    private double bytesPerSecond(int seconds) {
        long before = globe.bytes(Globe.OCEANIA, Globe.EUROPE);
        globe.run(seconds);
        return (globe.bytes(Globe.OCEANIA, Globe.EUROPE) - before) / (double) seconds;
    }
}
