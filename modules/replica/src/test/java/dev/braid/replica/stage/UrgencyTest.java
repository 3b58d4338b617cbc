package dev.braid.replica.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that is ten windows behind, with a twin that is on time. */
class UrgencyTest {
    private final World world = new World(1);
    private Surroundings around;
    private final Urgency urgency;
    private final long next;
    private final Twins twins;

    UrgencyTest() {
        var self = new NodeId("one");
        world.add(
                        "one",
                        "one:1",
                        platform -> around = new Surroundings(platform, self, null, null, null, null, null, null, null))
                .start();
        urgency = new Urgency(around);
        world.runFor(Duration.ofSeconds(10));
        next = around.liveEdge() - 10;
        twins = new Twins(true, true, next + 10, next + 10, null, null, List.of(new NodeId("twin")));
    }

    @Test
    void itHurriesForAConsumerThatItsTwinCannotReach() {
        assertThat(paceAfter(2, next, true)).isEqualTo(Pace.HURRIED);
    }

    @Test
    void itYieldsWhenThatConsumerIsOnlyCatchingUpItself() {
        assertThat(paceAfter(2, next, false)).isEqualTo(Pace.SPARE);
    }

    @Test
    void itYieldsWhenItsTwinServesTheConsumers() {
        assertThat(paceAfter(2, next + 10, true)).isEqualTo(Pace.SPARE);
    }

    @Test
    void afterAPauseItDoubtsOldWantsForThreeSeconds() {
        urgency.woken();
        assertThat(paceAfter(2, next, true)).isEqualTo(Pace.SPARE);
        assertThat(paceAfter(2, next, true)).isEqualTo(Pace.HURRIED);
    }

    private Pace paceAfter(int seconds, long wanted, boolean needed) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            world.runFor(Duration.ofMillis(100));
            urgency.observe(wanted, needed);
        }
        return urgency.pace(next, next, twins, false);
    }
}
