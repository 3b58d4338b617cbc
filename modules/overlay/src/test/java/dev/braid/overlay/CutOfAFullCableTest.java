package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.testing.ExpectedToFail;
import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The worst of 32 random networks: a cable with a third to spare is cut, and most detours are capped too. */
class CutOfAFullCableTest {
    private static final long SEED = 30;
    private static final long WORST_MILLIS = worstLargeFrameMillis(SEED, Globe.AMERICA, Globe.OCEANIA);

    @Test
    void theCutIsNotLongTakenForAJam() {
        assertThat(worstLargeFrameMillis(22, Globe.AMERICA, Globe.OCEANIA)).isLessThan(3500);
        assertThat(WORST_MILLIS).isLessThan(2800);
    }

    @Test
    void norIsOneBetweenTwoOfItsSitesWhileOthersGetThrough() {
        assertThat(worstLargeFrameMillis(SEED, "sfo", "syd")).isLessThan(2000);
    }

    @Test
    @ExpectedToFail(
            because = "A lost burst is sent again over detours that are nearly full themselves",
            with = "less than: 2000L")
    void everyFrameIsOnTime() {
        assertThat(WORST_MILLIS).isLessThan(2000);
    }

    private static long worstLargeFrameMillis(long seed, String one, String other) {
        var globe = new Globe(seed, 20, 3);
        var job = new Lanternet(globe, true);
        var random = new SplittableRandom(SEED * 7919);
        // The draws that gave this network no loss, little jitter and the usual distances.
        for (int bound = 3; bound <= 5; bound++) random.nextInt(bound);
        globe.run(2);
        globe.changeWide(path -> {
            path.loss = 0;
            path.jitterNanos = 1_000_000;
        });
        var before = new HashMap<String, Long>();
        Job.forEachLink((a, b) -> before.put(a + b, globe.bytes(a, b)));
        globe.run(10);
        Job.forEachLink((a, b) -> {
            double megabits = (globe.bytes(a, b) - before.get(a + b)) * 8e-7 * 1.25 * Math.pow(4, random.nextDouble());
            int queueMillis = random.nextInt(40, 400);
            if (random.nextBoolean()) globe.cap(a, b, Math.max(0.2, megabits), queueMillis);
        });
        globe.after(12.175473525006838, () -> globe.cut(one, other));
        long from = job.traffic.window();
        globe.run(25);
        return Traffic.percentile(Traffic.delays(job.large, from), 100);
    }
}
