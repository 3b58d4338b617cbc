package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.EUROPE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two nodes each fetch a table of 8 MB across an ocean, beside 0.2 Mbit/s of live frames. There is no way round. */
class FetchTest {
    private static final int PARTS = 16, PART_BYTES = 500_000;

    @ParameterizedTest
    @CsvSource({
        "1, 1.5, 1.5, 250, 180",
        "2, 1.5, 1.5, 60, 180",
        "3, 1.5, 1.5, 1000, 180",
        "4, 0.8, 0.8, 250, 600",
        "5, 10, 10, 250, 30",
        "6, 1000, 1000, 250, 2",
        "7, 0.25, 1000, 250, 6"
    })
    void aFetchEndsSoonAndMakesNoFrameLate(
            long seed, double formerMegabits, double megabits, int queueMillis, int withinSeconds) {
        var globe = new Globe(seed, 2, 3);
        var traffic = new Traffic(globe);
        var live = liveStreams(traffic);
        globe.cap(AMERICA, EUROPE, formerMegabits, queueMillis);
        globe.run(20.4);
        globe.cap(AMERICA, EUROPE, megabits, queueMillis);
        long from = traffic.window();
        var fetches = List.of(
                traffic.fetch(PARTS, PART_BYTES, "ams-1", "nyc-1", "nyc-2"),
                traffic.fetch(PARTS, PART_BYTES, "ams-3", "nyc-1", "nyc-2"));

        boolean fetched = globe.world.runUntil(
                () -> fetches.stream().allMatch(fetch -> fetch.next == fetch.end), Duration.ofSeconds(withinSeconds));
        globe.run(3);

        assertThat(Traffic.percentile(Traffic.delays(live, from), 100)).isLessThan(1500);
        assertThat(fetched).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "35, 0", "50, 0", "100, 0", "200, 0", "1, 0.05", "50, 0.02", "1, 0.2"})
    void jitterAndRandomLossDoNotPassForANarrowLink(long jitterMillis, double loss) {
        var globe = new Globe(1, 2, 3);
        var traffic = new Traffic(globe);
        liveStreams(traffic);
        globe.changeWide(path -> {
            path.jitterNanos = jitterMillis * 1_000_000;
            path.loss = loss;
        });
        globe.run(20.4);

        Traffic.Reader fetch = traffic.fetch(PARTS, PART_BYTES, "ams-1", "nyc-1", "nyc-2");
        assertThat(globe.world.runUntil(() -> fetch.next == fetch.end, Duration.ofSeconds(30)))
                .isTrue();
    }

    @Test
    @ExpectedToFail(
            because = "A dense stream hides its jitter, which then passes for a queue",
            with = "fetched in time")
    void norDoesJitterSlowAFetchFromAfar() {
        for (long seed = 1; seed <= 3; seed++) {
            var globe = new Globe(seed, 2, 3);
            var traffic = new Traffic(globe);
            globe.changeWide(path -> {
                path.delayNanos = 100_000_000;
                path.jitterNanos = 50_000_000;
            });
            globe.run(20.4);

            Traffic.Reader fetch = traffic.fetch(8, 450_000, "ams-1", "nyc-1", "nyc-2");
            assertThat(globe.world.runUntil(() -> fetch.next == fetch.end, Duration.ofSeconds(6)))
                    .as("fetched in time")
                    .isTrue();
        }
    }

    @Test
    @ExpectedToFail(because = "Packets that meet on so slow a link pass for jitter", with = "less than: 2000L")
    void aFetchMakesNoFrameLateOnAVeryNarrowLinkWithADeepQueue() {
        for (long seed = 1; seed <= 5; seed++) {
            var globe = new Globe(seed, 2, 3);
            var traffic = new Traffic(globe);
            var live = liveStreams(traffic);
            globe.cap(AMERICA, EUROPE, 0.6, 1000);
            globe.run(20 + seed * 0.1);
            long from = traffic.window();
            for (String node : List.of("ams-1", "ams-3")) traffic.fetch(PARTS, PART_BYTES, node, "nyc-1", "nyc-2");
            globe.run(60);

            assertThat(Traffic.percentile(Traffic.delays(live, from), 100)).isLessThan(2000);
        }
    }

    @Test
    void soDoThePiecesOfASnapshot() {
        var globe = new Globe(1, 2, 3);
        var traffic = new Traffic(globe);
        var live = liveStreams(traffic);
        globe.cap(AMERICA, EUROPE, 1.5, 250);
        globe.run(20.4);
        long from = traffic.window();
        var pieces = new ArrayList<byte[]>();
        globe.on("ams-3", overlay -> overlay.listen(Messenger.Channel.REPLICA, (_, piece) -> pieces.add(piece)));

        globe.on("nyc-1", overlay -> {
            for (int i = 0; i < 64; i++)
                overlay.send(
                        new NodeId("ams-3"),
                        Messenger.Channel.REPLICA,
                        Messenger.Priority.AFTER_FRAMES,
                        new byte[48 << 10]);
        });
        globe.run(40);

        assertThat(pieces).hasSize(64);
        assertThat(Traffic.percentile(Traffic.delays(live, from), 100)).isLessThan(1000);
    }

    private static List<Traffic.Reader> liveStreams(Traffic traffic) {
        return List.of(
                traffic.stream(10_000, "ams-1", "nyc-1", "nyc-2"),
                traffic.stream(10_000, "ams-2", "nyc-2", "nyc-3"),
                traffic.stream(500, "ams-3", "nyc-1", "nyc-3"));
    }
}
