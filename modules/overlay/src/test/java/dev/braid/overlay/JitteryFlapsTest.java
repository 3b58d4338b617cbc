package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A link comes and goes every second, while jitter on all links looks like queues. */
class JitteryFlapsTest {
    @Test
    void theCutsAreNotTakenForOverflow() {
        for (long seed = 1; seed <= 6; seed++) {
            assertThat(worstMillis(seed, 60)).isLessThan(2000);
            assertThat(worstMillis(seed, 150)).isLessThan(3500);
        }
    }

    @Test
    @ExpectedToFail(
            because = "Much jitter spreads each burst over the whole second, which leaves no time to send it again",
            with = "less than: 2000L")
    void everyFrameIsOnTime() {
        for (long seed = 1; seed <= 6; seed++)
            assertThat(worstMillis(seed, 100)).isLessThan(2000);
    }

    private static long worstMillis(long seed, long jitterMillis) {
        var globe = new Globe(seed, 3, 3);
        var traffic = new Traffic(globe);
        var crossing = new ArrayList<Traffic.Reader>();
        for (int n = 1; n <= 3; n++)
            for (int bytes : new int[] {500, 20_000}) {
                crossing.add(traffic.stream(bytes, "ams-" + n, "nyc-" + n, "nyc-" + (n % 3 + 1)));
                crossing.add(traffic.stream(bytes, "nyc-" + n, "ams-" + n, "ams-" + (n % 3 + 1)));
                traffic.stream(bytes, "tyo-" + n, "ams-" + n, "nyc-" + n);
            }
        globe.changeWide(path -> path.jitterNanos = jitterMillis * 1_000_000);
        globe.run(20);
        long from = traffic.window();
        for (var random = new SplittableRandom(seed); globe.millis() < 40_000; ) {
            Runnable heal = globe.cut(Globe.AMERICA, Globe.EUROPE);
            globe.run(random.nextDouble(0.2, 1));
            heal.run();
            globe.run(random.nextDouble(0.2, 1));
        }
        globe.run(10);
        return Traffic.percentile(Traffic.delays(crossing, from), 100);
    }
}
