package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GuessesTest {
    private final Globe globe = new Globe(1, 10, 3);
    private final Traffic traffic = new Traffic(globe);

    @Test
    void aFrameThatWasGuessedTakesOnlyTheDistanceAndIsSentOnce() {
        var reader = traffic.stream(2_000_000, "ams-1", "nyc-1");
        globe.cap("nyc", "ams", 100, 250);
        globe.run(10.5);
        // The path takes 55 ms, and the bytes 175.
        assertThat(reader.worst(traffic.window() - 3)).isGreaterThan(200);
        long first = traffic.window(), before = globe.bytes("nyc", "ams");
        for (int second = 0; second < 10; second++) {
            guess("nyc-1", 0);
            globe.run(1);
        }
        assertThat(reader.worst(first)).isLessThan(80);
        assertThat(reader.guessed).hasSize(10);
        assertThat(globe.bytes("nyc", "ams") - before).isLessThan((long) (10 * 2_000_000 * 1.12));
    }

    @Test
    void aGuessIsNoFrameHoweverLongItStands() {
        var reader = traffic.stream(1000, "ams-1", "nyc-1", "sfo-1");
        globe.run(3.5);
        traffic.stuck.addAll(List.of("nyc-1", "sfo-1"));
        guess("nyc-1", 0);
        guess("sfo-1", 0);
        long window = traffic.window();
        globe.run(20);
        assertThat(reader.guessed).containsExactly(window);
        assertThat(reader.next).isEqualTo(window);
    }

    @Test
    void aNeighboursBadSecondStopsLargeGuessesButNoSmallOnes() {
        traffic.stream(400_000, "ams-1", "nyc-1");
        var small = traffic.stream(300, "ams-2", "nyc-2");
        var large = traffic.stream(6000, "ams-3", "nyc-2");
        globe.run(15.9);
        globe.cap("nyc", "ams", 6, 250);
        globe.run(1);
        globe.cap("nyc", "ams", 400, 250);
        globe.run(10.5);
        guess("nyc-2", 0);
        globe.run(0.3);
        assertThat(small.guessed).hasSize(1);
        assertThat(large.guessed).isEmpty();
    }

    /** Each reader checks every frame's bytes. */
    @Test
    void guessesThatDifferAndChangeAreNoDisputeAndDelayNothing() {
        for (int bytes : new int[] {1, 4001, 200_000}) {
            traffic.stream(bytes, "ams-1", "nyc-1", "sfo-1");
            traffic.stream(bytes, "sfo-1", "nyc-1", "sfo-1");
        }
        globe.run(3.5);
        var random = new SplittableRandom(1);
        for (int step = 0; step < 400; step++) {
            guess(random.nextBoolean() ? "nyc-1" : "sfo-1", random.nextInt(3));
            globe.run(random.nextDouble(0.2));
        }
        assertThat(traffic.readers).allSatisfy(reader -> {
            assertThat(reader.mismatches).isEmpty();
            assertThat(reader.guessed).isNotEmpty();
            assertThat(reader.worst(1)).isLessThan(250);
        });
    }

    private void guess(String sender, int error) {
        globe.on(sender, _ -> traffic.taps.get(sender).forEach(tap -> tap.guess(error)));
    }
}
