package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.world.Bottleneck;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A region's twin lies across an ocean, and its input is most of what the cable carries. */
class NarrowCableTest {
    private static final Partition REGION_A = new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 1);

    private Rig rig;

    @Test
    void aWokenTwinCatchesUpWithoutDelayingConsoles() {
        assertThat(riseOfTheWorstDelay(1)).isLessThanOrEqualTo(25);
    }

    @Test
    void andThatIsNoLuckOfTheSeed() {
        assertThat(LongStream.rangeClosed(2, 16)
                        .map(this::riseOfTheWorstDelay)
                        .boxed()
                        .toList())
                .allMatch(rise -> rise <= 25);
    }

    private long riseOfTheWorstDelay(long seed) {
        rig = new Rig(seed);
        rig.knobs.values().forEach(knobs -> {
            knobs.stateBytes = 1_000_000;
            knobs.extraSiteBytes = 30_000;
        });
        rig.start(60).place(REGION_A, "b2-3", true);
        rig.publish();
        rig.run(20);
        long before = bytesOverTheCable();
        rig.run(10);
        var cable = new Bottleneck(1.3 * (bytesOverTheCable() - before) * 8e-7, Duration.ofMillis(250));
        rig.world.network().change(Rig.in("a"), Rig.in("b"), path -> path.bottleneck = cable);
        rig.run(20);
        long from = rig.now();
        rig.run(30);
        long healthy = rig.worstDelayFrom(from);

        rig.world.machine("b2-3").pause();
        rig.run(30);
        rig.world.machine("b2-3").resume();
        from = rig.now();
        rig.run(10);
        assertThat(rig.report("b2-3", REGION_A).caughtUp()).isFalse();
        rig.world.runUntil(() -> rig.report("b2-3", REGION_A).caughtUp(), Duration.ofSeconds(300));

        System.out.printf(
                "worst %d ms, and %d while catching up for %d s%n",
                healthy, rig.worstDelayFrom(from), rig.now() - from);
        assertThat(rig.report("b2-3", REGION_A).caughtUp()).isTrue();
        return rig.worstDelayFrom(from) - healthy;
    }

    private long bytesOverTheCable() {
        return rig.world
                .network()
                .bytes(path -> Rig.in("a").test(path.from) && Rig.in("b").test(path.to));
    }
}
