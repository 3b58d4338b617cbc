package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.client.Console;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Results and logs after a forced override, without the catalog's majority, or once a table has outgrown the heap. */
class LastResortsTest extends TableScenario {
    @Test
    @ExpectedToFail(
            because = "Only the lost site could give that window again, and the force is an order to go on without it",
            with = "consoles-disagree")
    void consolesAgreeAfterAForcedSuspension() {
        start("measurements");
        feed("s2");
        keysAfter(10);
        long shown = console.nextWindow();
        world.runUntil(() -> console.nextWindow() > shown, Duration.ofSeconds(3));
        world.machines().forEach(Machine::losePower);
        world.machines().stream()
                .filter(machine -> !machine.name().startsWith("s2-"))
                .forEach(Machine::start);
        world.runFor(Duration.ofSeconds(25));
        Requests.ok(cluster, new NodeId("s0-1"), "POST sites/s2/suspend?force=true", "");
        var later = new Console(cluster, site("s1"), 0, "q", shown, deliveries);
        world.runFor(Duration.ofSeconds(15));
        assertThat(later.nextWindow()).isGreaterThan(shown);
    }

    @Test
    @ExpectedToFail(
            because = "No disk has those batches any more, so a window that is computed again lacks them",
            with = "consoles-disagree")
    void consolesAgreeAfterATrioHasStoppedWaitingForItsLostDisks() {
        start("measurements");
        feed("s2");
        keysAfter(10);
        List<Machine> members = site("s2").trios().getFirst().members().stream()
                .map(cluster::machine)
                .toList();
        Machine left = members.getLast();
        long cut = console.nextWindow();
        Runnable heal = world.network().cut(left::equals, machine -> !machine.equals(left));
        world.runUntil(() -> console.nextWindow() > cut + 2, Duration.ofSeconds(10));
        sources.getFirst().die();
        world.machines().stream().filter(machine -> !machine.equals(left)).forEach(Machine::losePower);
        members.subList(0, 2).forEach(member -> member.disk().wipe());
        heal.run();
        world.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        world.runFor(Duration.ofSeconds(20));
        Requests.ok(
                cluster,
                new NodeId("s0-1"),
                "POST nodes/" + members.getFirst().name() + "/stop-waiting?force=true",
                "");
        var later = new Console(cluster, site("s1"), 0, "q", cut, deliveries);
        world.runUntil(() -> later.nextWindow() > cut + 2, Duration.ofMinutes(6));
        assertThat(later.nextWindow()).isGreaterThan(cut + 2);
    }

    @Test
    void aTableThatOutgrowsTheHeapLetsTheLogExpire() {
        start("measurements");
        cluster.heapBytes = 40 << 20;
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(15));
        String copies = IntStream.range(0, 40).mapToObj(i -> "(" + i + ")").collect(Collectors.joining(", "));
        Requests.ok(
                cluster,
                new NodeId("s0-1"),
                "POST queries",
                "CREATE TABLE copies (i BIGINT NOT NULL) AS VALUES " + copies + ";"
                        + "CREATE TABLE notes (note VARCHAR NOT NULL) AS VALUES ('" + "x".repeat(3000) + "');"
                        + "CREATE VIEW wide AS SELECT ts, target, i, note FROM measurements, copies, notes;"
                        + "CREATE QUERY big AS SELECT COUNT(*) AS n FROM LATEST(TABLE wide, DESCRIPTOR(ts), DESCRIPTOR(target, i)) WHERE note = ''");
        feed("s0");
        world.runFor(Duration.ofSeconds(45));
        sources.getFirst().stop();
        expire();
    }

    @Test
    @ExpectedToFail(
            because = "No node can tell whether the lost majority had agreed on the version's end",
            with = "the held query's next window")
    void aQueryGoesOnIfTheCatalogLosesItsMajorityDuringItsReplacement() {
        start("measurements");
        keysAfter(10);
        var request = new Api.Request(
                "POST", List.of("queries"), Map.of(), query("m", "measurements").getBytes(StandardCharsets.UTF_8));
        cluster.machine(operatorsNode)
                .run(() -> cluster.running(operatorsNode).member().api().handle(request, _ -> {}));
        assertThat(world.runUntil(() -> newest().holdWindow() != Query.OPEN, Duration.ofSeconds(5)))
                .isTrue();
        long hold = newest().holdWindow();

        var sites = new HashSet<String>();
        for (NodeId member : cluster.catalog().members())
            if (sites.add(cluster.topology.node(member).site()))
                cluster.machine(member).kill();
        world.runFor(Duration.ofSeconds(60));

        assertThat(console.nextWindow()).isGreaterThanOrEqualTo(hold);
        assertThat(console.nextWindow()).as("the held query's next window").isGreaterThan(hold);
    }
}
