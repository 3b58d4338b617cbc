package dev.braid.replica.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.replica.flow.Producer;
import dev.braid.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusPollerTest {
    private static final NodeId REPLICA = new NodeId("far-1");
    private static final Partition PARTITION = new Partition(1, 1, "far", 0, 1);
    private static final Producer PRODUCER =
            new Producer(PARTITION, List.of(REPLICA), List.of(), List.of(), List.of("far"), false);

    private final World world = new World(1);
    private StatusPoller poller;
    private int questions;
    private boolean jammed;

    StatusPollerTest() {
        var messenger = new Messenger() {
            @Override
            public void listen(Channel channel, Handler handler) {}

            @Override
            public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
                questions++;
                return true;
            }

            @Override
            public long roundTripNanos(NodeId peer) {
                return 100_000_000;
            }

            @Override
            public boolean jammed(NodeId peer) {
                return jammed;
            }
        };
        world.add(
                        "one",
                        "one:1",
                        platform -> poller = new StatusPoller(platform.loop(), messenger, Messenger.Channel.REPLICA))
                .start();
        world.runFor(Duration.ofSeconds(10));
    }

    @Test
    void aReplicaThatIsAskedNowAndThenGetsTimeToAnswerEachTime() {
        assertThat(poller.nanosUntilSilent(PRODUCER, 5)).isPositive();
        poller.receive(REPLICA, new ReplicaMessage.Status(PARTITION, 5, false, 0, false, HoldUps.NONE));
        world.runFor(Duration.ofSeconds(2));
        assertThat(poller.nanosUntilSilent(PRODUCER, 7)).isPositive();
        world.runFor(Duration.ofMillis(600));
        assertThat(poller.nanosUntilSilent(PRODUCER, 7)).isZero();
    }

    @Test
    void anAnswerFromJustBeforeADeathDoesNotHideIt() {
        poller.nanosUntilSilent(PRODUCER, 5);
        poller.receive(REPLICA, new ReplicaMessage.Status(PARTITION, 5, false, 0, false, HoldUps.NONE));
        world.runFor(Duration.ofMillis(400));
        assertThat(poller.nanosUntilSilent(PRODUCER, 5)).isPositive();
        world.runFor(Duration.ofMillis(600));
        assertThat(poller.nanosUntilSilent(PRODUCER, 5)).isZero();
        assertThat(poller.anyHasReached(PRODUCER, 5)).isFalse();
    }

    @Test
    void whileAnswersAreSlowASlowReplicaIsNotSilentAndADeadOneStillIs() {
        answerAfter(500);
        for (int i = 0; i < 20; i++) assertThat(answerAfter(700)).isPositive();
        poller.nanosUntilSilent(PRODUCER, 5);
        world.runFor(Duration.ofMillis(1300));
        assertThat(poller.nanosUntilSilent(PRODUCER, 5)).isZero();
        for (int i = 0; i < 5; i++) answerAfter(110);
        assertThat(answerAfter(250)).as("the patience is short again").isZero();
    }

    /** Asks, and returns how much patience was left when the answer came. */
    private long answerAfter(int millis) {
        poller.nanosUntilSilent(PRODUCER, 5);
        world.runFor(Duration.ofMillis(millis));
        long left = poller.nanosUntilSilent(PRODUCER, 5);
        poller.receive(REPLICA, new ReplicaMessage.Status(PARTITION, 5, false, 0, false, HoldUps.NONE));
        world.runFor(Duration.ofMillis(1500));
        return left;
    }

    @Test
    void aJamGetsAQuarterOfTheQuestions() {
        int usual = questionsIn14Seconds();
        jammed = true;
        assertThat(questionsIn14Seconds()).isBetween(1, usual / 4);
    }

    private int questionsIn14Seconds() {
        questions = 0;
        for (int step = 0; step < 280; step++) {
            poller.ask(REPLICA, PARTITION, 5);
            world.runFor(Duration.ofMillis(50));
        }
        return questions;
    }
}
