package dev.braid.replica.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.run.Pace;
import dev.braid.replica.run.StageContext;
import dev.braid.wire.Windows;
import dev.braid.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that is ten windows behind, with a twin that is on time. */
class CatchUpPolicyTest {
    private final World world = new World(1);
    private StageContext context;
    private final CatchUpPolicy policy;
    private final long next;
    private final TwinStatus twins;

    CatchUpPolicyTest() {
        var self = new NodeId("one");
        world.add(
                        "one",
                        "one:1",
                        platform -> context = new StageContext(
                                platform, self, null, null, null, null, null, null, null, null, null, null))
                .start();
        policy = new CatchUpPolicy(context, () -> Windows.of(context.loop().wallMillis()));
        world.runFor(Duration.ofSeconds(10));
        next = Windows.of(context.loop().wallMillis()) - 10;
        twins = new TwinStatus(
                true, true, next + 10, next + 10, null, List.of(), false, false, List.of(new NodeId("twin")));
    }

    @Test
    void itHurriesForAConsumerThatItsTwinCannotReach() {
        assertThat(paceAfter(2, next, true)).isEqualTo(Pace.URGENT_CATCH_UP);
    }

    @Test
    void itYieldsWhenThatConsumerIsOnlyCatchingUpItself() {
        assertThat(paceAfter(2, next, false)).isEqualTo(Pace.BACKGROUND_CATCH_UP);
    }

    @Test
    void itYieldsWhenItsTwinServesTheConsumers() {
        assertThat(paceAfter(2, next + 10, true)).isEqualTo(Pace.BACKGROUND_CATCH_UP);
    }

    @Test
    void afterAPauseItDoubtsOldWantsForThreeSeconds() {
        policy.woken();
        assertThat(paceAfter(2, next, true)).isEqualTo(Pace.BACKGROUND_CATCH_UP);
        assertThat(paceAfter(2, next, true)).isEqualTo(Pace.URGENT_CATCH_UP);
    }

    @Test
    void aJoinerHurriesOnceItLeadsTheLateReplicasThatServe() {
        policy.observe(Outlets.NONE, false);
        var late = new TwinStatus(true, true, next - 20, next - 20, null, List.of(), true, false, twins.answering());
        assertThat(policy.joinersPace(next - 25, next - 25, late, false)).isEqualTo(Pace.BACKGROUND_CATCH_UP);
        assertThat(policy.joinersPace(next - 20, next - 20, late, false)).isEqualTo(Pace.LIVE);
        assertThat(policy.joinersPace(next, next, late, false)).isEqualTo(Pace.URGENT_CATCH_UP);
    }

    private Pace paceAfter(int seconds, long wanted, boolean needed) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            world.runFor(Duration.ofMillis(100));
            policy.observe(wanted, needed);
        }
        return policy.pace(next, next, twins, false);
    }
}
