package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.node.NodeCore;
import dev.braid.platform.Warning;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A name and the secret don't make a node part of the cluster. */
class IdentityTest {
    private final World world = new World(1);
    private final Map<Integer, NodeCore> members = new HashMap<>();
    private final Map<Integer, String> hosts = new HashMap<>();

    @Test
    void aNodeOnAnotherClustersDiskTakesNoPartInItsTrio() {
        startFirstOnAForeignDisk();
        assertThat(members.get(1).ingest().ready()).isFalse();
        assertThat(codes(1)).contains("other-cluster");
        assertThat(codes(2)).contains("other-cluster");
        assertThat(status(1, "GET", "queries", "")).isEqualTo(503);
        assertThat(status(2, "GET", "queries", "")).isEqualTo(200);
        awaitReady(2, 3);

        machine(1).kill();
        machine(1).disk().wipe();
        machine(1).start();
        awaitReady(1, 2, 3);
    }

    @Test
    void anEmptyNodeDoesNotJoinAMateThatRunsOnAnotherClustersDisk() {
        startFirstOnAForeignDisk();
        machine(2).kill();
        machine(2).disk().wipe();
        machine(3).pause();
        machine(2).start();
        run(3);
        machine(3).resume();
        run(15);

        assertThat(members.get(2).control().clusterId())
                .isEqualTo(members.get(3).control().clusterId());
    }

    @Test
    void norDoesItChooseBetweenTwoThatNobodyVouchesFor() {
        startFirstOnAForeignDisk();
        List.of(2, 3).forEach(number -> machine(number).kill());
        machine(2).disk().wipe();
        List.of(2, 3).forEach(number -> machine(number).start());
        run(60);
        assertThat(members.get(2).control().catalog()).isNull();

        machine(1).kill();
        run(20);
        assertThat(members.get(2).control().clusterId())
                .isEqualTo(members.get(3).control().clusterId());
    }

    @Test
    void aRemovedNodeAnswersItsRemovalAndThenNothingUntilItIsAddedAgain() {
        growToFive();
        assertThat(status(4, "DELETE", "nodes/ams-4", "")).isEqualTo(200);
        assertDismissed(4);

        machine(4).kill();
        machine(4).start();
        run(10);
        assertDismissed(4);

        add(4);
        awaitReady(4);
    }

    @Test
    void nodesThatWereRemovedWhileDownDoNotVouchForEachOther() {
        growToFive();
        for (int number : List.of(4, 5)) {
            machine(number).kill();
            assertThat(status(1, "DELETE", "nodes/ams-" + number, "")).isEqualTo(200);
        }
        machine(4).start();
        machine(5).start();
        run(10);
        assertDismissed(4);
        assertDismissed(5);
    }

    @Test
    void aMachineWhoseNameWentToAnotherAddressDuringACutIsTold() {
        growToFive();
        String moved = """
                {"name": "ams-4", "site": "ams", "peer": "elsewhere:1", "http": "elsewhere:2"}""";
        Runnable heal = world.network().cut(machine(4)::equals, other -> !other.equals(machine(4)));
        assertThat(status(1, "POST", "nodes", moved)).isEqualTo(200);
        run(5);
        heal.run();
        run(10);
        assertDismissed(4);
    }

    @Test
    void soIsOneThatStoodStillAndThenReadsTheChangeFromItsSocket() {
        growToFive();
        machine(4).pause();
        assertThat(status(1, "POST", "nodes", """
                {"name": "ams-4", "site": "ams", "peer": "elsewhere:1", "http": "elsewhere:2"}""")).isEqualTo(200);
        run(5);
        machine(4).resume();
        run(10);
        assertDismissed(4);
        add(4);
        awaitReady(4);
    }

    @Test
    void nodesThatWereDownWhileAllOthersMovedFindThemAgain() {
        growToFive();
        List.of(4, 5).forEach(number -> machine(number).kill());
        run(30);
        for (int number = 1; number <= 3; number++) {
            machine(number).kill();
            hosts.put(number, "moved-" + number);
            add(number);
            install(5, number);
            awaitReady(number);
            run(70);
        }
        assertThat(status(1, "POST", "revocations", "{\"token\": \"leaked\"}")).isEqualTo(200);
        List.of(4, 5).forEach(number -> machine(number).start());
        run(15);
        assertThat(members.get(4).control().catalog().revokedTokens()).contains("leaked");
        awaitReady(4, 5);
    }

    @Test
    void newNodesThatOutnumberTheRunningOnesWaitToBeAdded() {
        install(3, 1, 2, 3);
        awaitReady(1, 2, 3);
        install(8, 4, 5, 6, 7, 8);
        run(90);
        for (int number = 4; number <= 8; number++) {
            assertThat(members.get(number).control().catalog()).isNull();
            assertThat(members.get(number).warnings().getFirst().problem()).contains("braid nodes add");
        }
        for (int number = 4; number <= 8; number++) add(number);
        awaitReady(4, 5, 6, 7, 8);
    }

    @Test
    void theyFormNoClusterOfTheirOwnWhileTheyAreCutOff() {
        install(3, 1, 2, 3);
        awaitReady(1, 2, 3);
        List<Machine> old = List.copyOf(world.machines());
        world.network().cut(old::contains, other -> !old.contains(other));
        install(8, 4, 5, 6, 7, 8);
        run(90);

        for (int number = 4; number <= 8; number++) {
            assertThat(members.get(number).control().catalog()).isNull();
            assertThat(members.get(number).warnings().getFirst().problem()).contains("ams-1, ams-2, ams-3");
        }
    }

    private void startFirstOnAForeignDisk() {
        install(3, 1, 2, 3);
        awaitReady(1, 2, 3);
        world.machines().forEach(Machine::kill);
        var foreign = machine(1).disk().copy();
        for (Machine machine : world.machines()) {
            machine.disk().wipe();
            machine.start();
        }
        awaitReady(1, 2, 3);

        machine(1).kill();
        machine(1).disk().restore(foreign);
        machine(1).start();
        run(15);
    }

    private void growToFive() {
        install(3, 1, 2, 3);
        awaitReady(1, 2, 3);
        for (int number : List.of(4, 5)) {
            add(number);
            assertThat(status(1, "POST", "nodes/ams-" + number + "/drain", "")).isEqualTo(200);
        }
        install(5, 4, 5);
        awaitReady(4, 5);
    }

    private void assertDismissed(int number) {
        assertThat(members.get(number).ready()).isFalse();
        assertThat(members.get(number).control().isCurrent()).isFalse();
        assertThat(codes(number)).contains("not-in-catalog");
        assertThat(status(number, "GET", "catalog", "")).isEqualTo(503);
    }

    /** Starts machines with a cluster file of so many nodes. */
    private void install(int nodes, int... numbers) {
        List<Node> all = IntStream.rangeClosed(1, nodes).mapToObj(this::node).toList();
        var trio = new Trio("ams", "ams", all.stream().limit(3).map(Node::id).toList());
        var site = new Site("ams", "europe", null, List.of("m"), false, all, List.of(trio));
        var file = ClusterFile.of(
                new Topology(List.of(site)), new byte[32], "CREATE STREAM m (ts TIMESTAMP NOT NULL, v BIGINT);");
        for (int number : numbers) {
            Node node = node(number);
            world.add(
                            host(number),
                            node.peer(),
                            platform -> members.put(
                                    number, NodeCore.start(platform, file, node.id(), new RememberingPlanner())))
                    .start();
        }
    }

    private String host(int number) {
        return hosts.getOrDefault(number, "ams-" + number);
    }

    private Node node(int number) {
        return new Node(new NodeId("ams-" + number), "ams", host(number) + ":1", host(number) + ":2");
    }

    private void add(int number) {
        String body = """
                {"name": "ams-%1$d", "site": "ams", "peer": "%2$s:1", "http": "%2$s:2"}""".formatted(number, host(number));
        assertThat(status(number == 1 ? 2 : 1, "POST", "nodes", body)).isEqualTo(200);
    }

    private int status(int at, String method, String path, String body) {
        var request =
                new Api.Request(method, List.of(path.split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8));
        var responses = new ArrayList<Api.Response>();
        machine(at).run(() -> members.get(at).api().handle(request, responses::add));
        world.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(40));
        return responses.getFirst().status();
    }

    private void awaitReady(int... numbers) {
        run(1);
        assertThat(world.runUntil(
                        () -> IntStream.of(numbers)
                                .allMatch(number -> members.get(number).ready()),
                        Duration.ofSeconds(30)))
                .isTrue();
    }

    private List<String> codes(int number) {
        return members.get(number).warnings().stream().map(Warning::code).toList();
    }

    private Machine machine(int number) {
        return world.machine(host(number));
    }

    private void run(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }
}
