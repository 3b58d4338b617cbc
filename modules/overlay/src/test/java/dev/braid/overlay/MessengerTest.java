package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.overlay.Messenger.Channel;
import dev.braid.overlay.Messenger.Priority;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MessengerTest {
    private final Globe globe = new Globe(1, 5, 3);
    private final List<byte[]> received = new ArrayList<>();

    private void listen(String node) {
        globe.install(node, overlay -> overlay.listen(Channel.INGEST, (_, message) -> received.add(message)));
    }

    private void send(String from, String to, Priority priority, byte[] message) {
        globe.on(
                from,
                overlay -> assertThat(overlay.send(new NodeId(to), Channel.INGEST, priority, message))
                        .isTrue());
    }

    private long millisUntil(int messages) {
        long start = globe.millis();
        assertThat(globe.world.runUntil(() -> received.size() >= messages, Duration.ofSeconds(60)))
                .isTrue();
        return globe.millis() - start;
    }

    @Test
    void everyMessageArrivesWholeAndOnceOverAnUnrulyNetwork() {
        globe.network.change(path -> {
            path.loss = 0.05;
            path.duplication = path.reordering = 0.1;
            path.corruption = 0.01;
        });
        var sent = new ArrayList<Digest>();
        var random = new SplittableRandom(2);
        for (String to : List.of("ams-1", "ams-2", "syd-1")) {
            listen(to);
            for (int i = 0; i < 200; i++) {
                byte[] message =
                        Globe.noise(random.nextLong(), i == 0 ? 0 : random.nextInt(1 << random.nextInt(4, 16)));
                sent.add(Digest.of(message));
                send("ams-1", to, Priority.values()[i % 3], message);
                globe.run(0.005);
            }
        }
        globe.run(60);
        assertThat(received.stream().map(Digest::of).sorted())
                .containsExactlyElementsOf(sent.stream().sorted().toList());
    }

    @Test
    void aMessageThatIsTooLargeIsRefusedAndTheLargestRecordOfAnEarlierReleaseIsNot() {
        listen("ams-2");
        globe.on("ams-1", overlay -> {
            for (int bytes : new int[] {Messenger.MAX_MESSAGE_BYTES + 1, 58_000_000})
                assertThat(overlay.send(new NodeId("ams-2"), Channel.INGEST, Priority.LIVE, new byte[bytes]))
                        .isEqualTo(bytes == 58_000_000);
        });
        globe.run(5);
        assertThat(globe.count("too_large")).isOne();
        assertThat(received).extracting(message -> message.length).containsExactly(58_000_000);
    }

    @Test
    void theLargestMessageCrossesASiteWithoutHoldingUpASmallOne() {
        listen("ams-2");
        byte[] large = Globe.noise(1, Messenger.MAX_MESSAGE_BYTES);
        send("ams-1", "ams-2", Priority.LIVE, large);
        globe.run(0.002);
        send("ams-1", "ams-2", Priority.LIVE, new byte[100]);
        assertThat(millisUntil(1)).isLessThan(2);
        assertThat(millisUntil(2)).isLessThan(200);
        assertThat(Arrays.equals(received.getLast(), large)).isTrue();
    }

    @Test
    void controlOfSeveralPacketsIsNotPacedOnAWayThatWasNarrow() {
        listen("nyc-1");
        globe.cap("ams", "nyc", 0.5, 50);
        for (int i = 0; i < 10; i++) send("ams-1", "nyc-1", Priority.LIVE, Globe.noise(i, 50_000));
        millisUntil(10);
        globe.change("ams", "nyc", path -> path.bottleneck = null);
        for (int i = 0; i < 10; i++) send("ams-1", "nyc-1", Priority.CONTROL, Globe.noise(i, 5000));
        assertThat(millisUntil(20)).isLessThan(60);
    }

    @Test
    void aConversationInsideASiteNeedsNoPacketsJustForAcknowledgements() {
        globe.install(
                "ams-2",
                overlay -> overlay.listen(
                        Channel.INGEST, (from, _) -> overlay.send(from, Channel.INGEST, Priority.LIVE, new byte[20])));
        listen("ams-1");
        for (int i = 0; i < 200; i++) {
            for (int batch = 0; batch < 2; batch++) send("ams-1", "ams-2", Priority.LIVE, new byte[500]);
            globe.run(0.02);
        }
        Machine one = globe.machine("ams-1"), other = globe.machine("ams-2");
        assertThat(received).hasSize(400);
        assertThat(globe.network.path(one, other).packets + globe.network.path(other, one).packets)
                .isLessThan(420);
    }

    @Test
    void aRestartOfEitherEndHealsWithinTwoRoundTrips() {
        listen("ams-1");
        send("nyc-1", "ams-1", Priority.CONTROL, new byte[1]);
        assertThat(millisUntil(1)).isLessThan(170);
        globe.run(1);
        globe.restart("nyc-1");
        send("nyc-1", "ams-1", Priority.CONTROL, new byte[2]);
        assertThat(millisUntil(2)).isLessThan(170);
        globe.run(1);
        globe.restart("ams-1");
        send("nyc-1", "ams-1", Priority.CONTROL, new byte[3]);
        globe.run(0.115);
        send("nyc-1", "ams-1", Priority.CONTROL, new byte[4]);
        assertThat(millisUntil(3)).isLessThan(60);
        assertThat(received.getLast()).hasSize(4);
    }

    @Test
    void twoNodesThatGreetEachOtherAtOnceAgreeOnOneSession() {
        var random = new SplittableRandom(1);
        listen("ams-1");
        listen("ams-2");
        for (int round = 0; round < 400; round++) {
            globe.restart("ams-1");
            if (round % 4 > 0) globe.restart("ams-2");
            long jitter = random.nextLong(300_000);
            globe.change("ams-1", "ams-2", path -> {
                path.jitterNanos = jitter;
                path.reordering = jitter % 2 * 0.3;
            });
            for (int burst = 0; burst < 2; burst++) {
                received.clear();
                globe.after(random.nextDouble(0.0003), () -> send("ams-1", "ams-2", Priority.LIVE, new byte[1]));
                globe.after(random.nextDouble(0.0003), () -> send("ams-2", "ams-1", Priority.LIVE, new byte[2]));
                globe.run(0.25);
            }
            assertThat(received).as("round %d", round).hasSize(2);
        }
    }

    @Test
    void aLinkThatWasIdleForLongLosesNothing() {
        listen("ams-2");
        int sent = 0;
        for (int idleSeconds : new int[] {10, 19, 21, 29, 30, 31, 300}) {
            send("ams-1", "ams-2", Priority.LIVE, new byte[1]);
            assertThat(millisUntil(++sent)).isLessThan(2);
            globe.run(idleSeconds);
        }
    }

    @Test
    void theQueueForADeadPeerIsBoundedAndDrainsByItself() {
        globe.machine("ams-2").kill();
        byte[] message = new byte[16 << 20];
        var accepted = new ArrayList<Boolean>();
        Consumer<Overlay> offer =
                overlay -> accepted.add(overlay.send(new NodeId("ams-2"), Channel.INGEST, Priority.LIVE, message));
        for (int i = 0; i < 4; i++) globe.on("ams-1", offer);
        globe.run(4.5);
        assertThat(globe.overlay("ams-1").warnings()).extracting(Warning::code).contains("node-unreachable");
        globe.run(2);
        globe.on("ams-1", offer);
        globe.run(0.1);
        assertThat(accepted).containsExactly(true, true, true, false, true);
        assertThat(globe.bytes("ams-1", "ams-2")).isLessThan(5000);
    }

    @Test
    void theSecretRotatesWithoutLosingAMessage() {
        byte[] next = Globe.noise(9, 32);
        listen("ams-1");
        for (List<byte[]> secrets : List.of(List.of(Globe.SECRET, next), List.of(next, Globe.SECRET), List.of(next)))
            for (Machine machine : globe.world.machines()) {
                globe.on(machine.name(), overlay -> overlay.secrets(secrets));
                send("nyc-1", "ams-1", Priority.LIVE, new byte[1]);
                globe.run(0.2);
            }
        assertThat(received).hasSize(45);
        globe.restart("nyc-1");
        send("nyc-1", "ams-1", Priority.LIVE, new byte[1]);
        globe.run(3);
        assertThat(received).hasSize(45);
        assertThat(globe.count("wrong_secret")).isPositive();
    }

    @Test
    void aNodeIsHeardOnlyOnceTheTopologyNamesIt() {
        var without = new Topology(globe.topology.sites().stream()
                .filter(site -> !site.name().equals("syd"))
                .toList());
        listen("ams-1");
        globe.on("ams-1", overlay -> overlay.topology(without));
        send("syd-1", "ams-1", Priority.CONTROL, new byte[1]);
        globe.run(2);
        assertThat(received).isEmpty();
        assertThat(globe.count("unknown_node")).isPositive();
        globe.on("ams-1", overlay -> overlay.topology(globe.topology));
        assertThat(millisUntil(1)).isLessThan(1500);
    }
}
