package dev.braid.ingest.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.ingest.link.Envelope;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.Overlay;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteMessengerTest {
    private static final List<byte[]> SECRETS = List.of(new byte[32]);
    private static final int MESSAGE_BYTES = 5000;

    private static final List<String> NAMES = List.of("a", "b", "c");

    private final World world = new World(1);
    private final Map<String, SiteMessenger> messengers = new HashMap<>();
    private final Map<String, Overlay> overlays = new HashMap<>();
    private final List<Integer> delivered = new ArrayList<>();
    private Envelope kind = Envelope.REQUEST;
    private int sent;
    private long datagramBytes;
    private long worstDelayMillis;

    @BeforeEach
    void connect() {
        for (String name : NAMES) start(name, name, topology(name, name));
        world.network().tap((_, datagram) -> datagramBytes += datagram.length);
        sendFor(1000);
    }

    @Test
    void siteMatesSendHardlyAnyDatagrams() {
        assertThat(datagramShareOfASecond()).isLessThan(0.05);
        assertEachCameOnce();
    }

    @Test
    void underLossEveryMessageComesOnceAndSoon() {
        world.network().change(path -> path.loss = 0.05);
        sendFor(20_000);
        assertEachCameOnce();
        assertThat(worstDelayMillis).isLessThan(500);
    }

    @Test
    void nothingIsSentTwiceToAMateThatIsOnlySlow() {
        world.machine("b").pause();
        assertThat(datagramShareOfASecond()).isLessThan(0.05);
        world.machine("b").resume();
        assertThat(datagramShareOfASecond()).isLessThan(0.05);
        assertEachCameOnce();
    }

    @Test
    void aFrozenMateGetsEachMessageOnceAndThenANewConnection() {
        Machine frozen = world.machine("b");
        frozen.pause();
        sendFor(3500);
        frozen.resume();
        sendFor(8000);
        assertThat(datagramShareOfASecond()).isLessThan(0.05);
        assertEachCameOnce();
    }

    @Test
    void aCutInEitherDirectionLosesAndRepeatsNothing() {
        for (String from : List.of("a", "b")) {
            Runnable heal = world.network().cutOneWay(machine -> machine.name().equals(from), _ -> true);
            sendFor(700);
            heal.run();
            sendFor(5000);
        }
        assertEachCameOnce();
    }

    @ParameterizedTest
    @CsvSource({"a, b", "b, a"})
    void aSessionsStuckMessagesComeAsSoonAsEitherEndSuspects(String suspecting, String other) {
        kind = Envelope.SESSION;
        sendFor(1000);
        Runnable heal = world.network().cutOneWay(machine -> machine.name().equals("a"), _ -> true);
        sendFor(20);
        heal.run();
        messengers.get(suspecting).suspect(new NodeId(other));
        sendFor(1000);
        assertEachCameOnce();
        assertThat(worstDelayMillis).isLessThan(100);
    }

    @Test
    void aSessionsMessagesEndNoConnectionAndAreNotLostWithOne() {
        world.runFor(Duration.ofSeconds(1));
        kind = Envelope.SESSION;
        sendFor(5000);
        assertThat(datagramShareOfASecond()).isLessThan(0.05);
        Runnable heal = world.network().cutOneWay(machine -> machine.name().equals("a"), _ -> true);
        sendFor(500);
        kind = Envelope.REQUEST;
        sendFor(4000);
        heal.run();
        sendFor(5000);
        assertEachCameOnce();
    }

    @Test
    void anEndWithAnotherSecretGetsNoConnection() {
        byte[] other = new byte[32];
        other[0] = 1;
        messengers.get("b").secrets(List.of(other));
        sendFor(2000);
        assertThat(datagramShareOfASecond()).isGreaterThan(1);
        messengers.get("a").secrets(List.of(SECRETS.getFirst(), other));
        messengers.get("b").secrets(List.of(other, SECRETS.getFirst()));
        sendFor(8000);
        assertThat(datagramShareOfASecond()).isLessThan(0.05);
        assertEachCameOnce();
    }

    /** One of the two dials the other, and either may be the one that is swapped. */
    @ParameterizedTest
    @CsvSource({"a, b", "b, a"})
    void aMachineThatWasSwappedNeitherSpeaksNorHearsUnderItsName(String swapped, String mate) {
        assertEachCameOnce();
        world.machine(swapped).pause();
        Topology moved = topology(swapped, "new");
        for (String name : List.of(mate, "c")) {
            overlays.get(name).topology(moved);
            messengers.get(name).topology(moved);
        }
        start("new", swapped, moved);
        var heard = new TreeSet<String>();
        List<String> machines = List.of(swapped, "new", mate);
        world.runFor(Duration.ofSeconds(5));
        for (String machine : machines)
            messengers
                    .get(machine)
                    .listen(
                            Messenger.Channel.INGEST,
                            (_, message) -> heard.add(machines.get(message[0]) + " to " + machine));
        world.machine(swapped).resume();
        for (int round = 0; round < 200; round++) {
            for (byte from = 0; from < 3; from++)
                messengers
                        .get(machines.get(from))
                        .send(
                                new NodeId(from == 2 ? swapped : mate),
                                Messenger.Channel.INGEST,
                                Messenger.Priority.LIVE,
                                new byte[] {from});
            world.runFor(Duration.ofMillis(100));
        }
        assertThat(heard).containsExactlyInAnyOrder("new to " + mate, mate + " to new");
    }

    private static Topology topology(String name, String machine) {
        List<Node> nodes = NAMES.stream()
                .map(each ->
                        new Node(new NodeId(each), "ams", (each.equals(name) ? machine : each) + ":1", each + ":2"))
                .toList();
        return new Topology(List.of(new Site("ams", "europe", null, List.of(), false, nodes, List.of())));
    }

    private void start(String machine, String name, Topology topology) {
        world.add(machine, machine + ":1", platform -> {
                    var overlay = new Overlay(platform, new NodeId(name), topology, SECRETS);
                    var messenger = new SiteMessenger(platform, new NodeId(name), topology, SECRETS, overlay);
                    messenger.listen(Messenger.Channel.INGEST, (_, message) -> note(message));
                    overlays.put(machine, overlay);
                    messengers.put(machine, messenger);
                })
                .start();
    }

    private double datagramShareOfASecond() {
        datagramBytes = 0;
        sendFor(1000);
        return datagramBytes / (100.0 * MESSAGE_BYTES);
    }

    private void sendFor(int millis) {
        for (int i = 0; i < millis / 10; i++) {
            var message = new WireWriter()
                    .raw(kind.alone())
                    .i32(sent++)
                    .i64(world.millis())
                    .raw(new byte[MESSAGE_BYTES]);
            messengers
                    .get("a")
                    .send(new NodeId("b"), Messenger.Channel.INGEST, Messenger.Priority.LIVE, message.toBytes());
            world.runFor(Duration.ofMillis(10));
        }
    }

    private void note(byte[] message) {
        var in = new WireReader(message, 2, message.length - 2);
        delivered.add(in.i32());
        worstDelayMillis = Math.max(worstDelayMillis, world.millis() - in.i64());
    }

    private void assertEachCameOnce() {
        world.runFor(Duration.ofSeconds(3));
        assertThat(delivered.stream().sorted().toList())
                .isEqualTo(IntStream.range(0, sent).boxed().toList());
    }
}
