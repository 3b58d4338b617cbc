package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.tables.Caller;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Many tenants change their rows from all over the world, and each change counts within two seconds. Through single faults, 99% do, and all within three. */
class TenantChangeTest extends TableScenario {
    private final List<Long> delaysMillis = new ArrayList<>();
    private int sent;

    @Test
    void whicheverMemberOfTheTableTrioDiesOrLosesItsCable() {
        startScript("""
                CREATE TABLE rules (c VARCHAR, v BIGINT, PRIMARY KEY (c)) WITH (tenant_column = 'c');
                CREATE QUERY q AS SELECT COUNT(*) AS n FROM rules""", PLANNER, DrawnGeography.draw(7, world.forkRandom()));
        List<NodeId> members = cluster.catalog().topology().tableTrio().members();
        List<NodeId> doors = cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(node -> !members.contains(node))
                .toList();
        changeForAWhile(doors);
        assertThat(delaysMillis).allMatch(millis -> millis <= 2000);
        for (NodeId member : members) {
            world.after(Duration.ofMillis(2300), cluster.machine(member)::kill);
            changeForAWhile(doors);
            cluster.machine(member).start();
            changeForAWhile(doors);
        }
        String home = cluster.topology.siteOf(members.getFirst()).region();
        for (String region : cluster.topology.sites().stream()
                .map(site -> site.region())
                .distinct()
                .toList()) {
            if (region.equals(home)) continue;
            Runnable heal = world.network().cut(in(home), in(region));
            changeForAWhile(doors);
            heal.run();
        }
        world.runFor(Duration.ofSeconds(3));
        assertThat(delaysMillis)
                .hasSize(sent)
                .allMatch(millis -> millis < 3000)
                .filteredOn(millis -> millis > 2000)
                .hasSizeLessThan(sent / 100);
    }

    private Predicate<Machine> in(String region) {
        return machine ->
                cluster.topology.siteOf(new NodeId(machine.name())).region().equals(region);
    }

    private void changeForAWhile(List<NodeId> doors) {
        for (int turn = 0; turn < 100; turn++) {
            change(doors.get(sent % doors.size()), "c" + sent++);
            world.runFor(Duration.ofMillis(73));
        }
    }

    private void change(NodeId door, String tenant) {
        byte[] sql = ("INSERT INTO rules VALUES ('" + tenant + "', 1)").getBytes(StandardCharsets.UTF_8);
        var caller = new Caller(tenant, false, new Caller.Tenant(tenant, 1, _ -> {}));
        var request = new Api.Request("POST", List.of("sql"), Map.of(), sql, caller, () -> true);
        long sentMillis = world.millis();
        SimulatedCluster.Running node = cluster.running(door);
        node.loop()
                .schedule(
                        0,
                        () -> node.member().api().handle(request, response -> {
                            if (response.status() == 200)
                                delaysMillis.add(Windows.startMillis(Requests.json(response)
                                                .path("from_window")
                                                .asLong())
                                        - sentMillis);
                        }));
    }
}
