package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.world.CappedLink;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region's twin lies across an ocean, and its input is most of what the cable carries. */
class NarrowCableTest {
    private static final Partition REGION_A = new Partition(1, ToyQuery.REGION_STAGE, "a", 0, 1);

    private Rig rig;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void aWokenTwinCatchesUpOverDetoursWithoutDelayingConsoles(long seed) {
        catchUp(seed, Long.MAX_VALUE);
    }

    /** Its input is about five eighths of the usual traffic, so the backlog would take minutes. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void andOverThatCableIfNoNodeRelays(long seed) {
        catchUp(seed, 0);
    }

    @Test
    void oneThatIsFillingItsHistoryGoesBackIfItsTwinsLeave() {
        wakeUnderCap(1, 0);
        rig.run(30);
        assertThat(rig.report("b2-3", REGION_A).caughtUp()).isFalse();
        rig.world.network().change(path -> path.bottleneck = null);
        rig.replicas.removeIf(replica ->
                replica.partition().equals(REGION_A) && replica.node().name().startsWith("a"));
        rig.publish();
        rig.run(15);
        rig.assertCurrent();
    }

    /** Returns the worst delay under the cap before the pause. */
    private long wakeUnderCap(long seed, long relayBytesPerSecond) {
        rig = new Rig(seed);
        rig.relayBytesPerSecond = relayBytesPerSecond;
        rig.knobs.values().forEach(knobs -> {
            knobs.stateBytes = 1_000_000;
            knobs.extraSiteBytes = 30_000;
        });
        rig.start(60).place(REGION_A, "b2-3", true);
        rig.publish();
        rig.run(20);
        long before = bytesOverTheCable();
        rig.run(10);
        var cable = new CappedLink(1.3 * (bytesOverTheCable() - before) * 8e-7, Duration.ofMillis(250));
        rig.world.network().change(Rig.in("a"), Rig.in("b"), path -> path.bottleneck = cable);
        rig.run(20);
        long from = rig.now();
        rig.run(30);
        long healthy = rig.worstDelayFrom(from);

        rig.world.machine("b2-3").pause();
        rig.run(30);
        rig.world.machine("b2-3").resume();
        return healthy;
    }

    private void catchUp(long seed, long relayBytesPerSecond) {
        long healthy = wakeUnderCap(seed, relayBytesPerSecond);
        long from = rig.now();
        rig.run(4);
        assertThat(rig.report("b2-3", REGION_A).caughtUp()).isFalse();
        rig.world.runUntil(() -> rig.report("b2-3", REGION_A).caughtUp(), Duration.ofSeconds(86));

        System.out.printf(
                "worst %d ms, and %d while catching up for %d s%n",
                healthy, rig.worstDelayFrom(from), rig.now() - from);
        assertThat(rig.report("b2-3", REGION_A).caughtUp()).isTrue();
        // The step back to live traffic counts too.
        rig.run(5);
        assertThat(rig.worstDelayFrom(from) - healthy).isLessThanOrEqualTo(25);
    }

    private long bytesOverTheCable() {
        return rig.world
                .network()
                .bytes(path -> Rig.in("a").test(path.from) && Rig.in("b").test(path.to));
    }
}
