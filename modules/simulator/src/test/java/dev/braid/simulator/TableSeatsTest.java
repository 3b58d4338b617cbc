package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Draft;
import dev.braid.control.table.TableSeats;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The table trio's seats follow the cluster as it changes. */
class TableSeatsTest extends TrioScenario {
    @Test
    void theyLeaveARetiredTrio() {
        startWith(2);
        fillTable();
        List<NodeId> going = cluster.topology.trio("s0").members();
        assertThat(seats()).containsAnyElementsOf(going);
        list(SECOND);
        await(() -> ingestList().size() == 1);
        assertOutlives(going);
    }

    @Test
    void theyLeaveASuspendedSiteAndComeBack() {
        startScript(query("n", TABLE), PLANNER);
        fillTable();
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
        assertOutlives(site("s2").nodes().stream().map(Node::id).toList());
        world.machines().forEach(Machine::start);
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        await(() -> seats().stream().map(cluster.topology::siteOf).distinct().count() == 3);
    }

    @Test
    void theyLeaveDrainedNodes() {
        startWith(1);
        fillTable();
        List<NodeId> going = seats();
        for (NodeId node : going)
            assertThat(send("POST nodes/" + node + "/drain", "")).isEqualTo(200);
        await(() -> Collections.disjoint(seats(), going));
    }

    @Test
    void inATrialTheyLeaveADrainedNodeThatThePlacerHasNeverHeard() {
        startWith(1);
        fillTable();
        NodeId dead = seats().getFirst();
        Draft draft = Draft.first(cluster.topology, List.of(), seats().getLast(), 0);
        draft.draining.add(dead);

        assertThat(new TableSeats(draft, node -> node.equals(dead) ? 2 : 1).improvements(seats(), _ -> true))
                .extracting(TableSeats.Change::leaver)
                .contains(dead);
    }

    private void fillTable() {
        assertThat(send("POST sql", OWNERS + "INSERT INTO owners VALUES (1, 1), (2, 2);"))
                .isEqualTo(200);
    }

    private List<NodeId> seats() {
        return cluster.topology.tableTrio().members();
    }

    private void assertOutlives(List<NodeId> going) {
        await(() -> Collections.disjoint(seats(), going));
        world.runFor(Duration.ofSeconds(10));
        going.forEach(node -> cluster.machine(node).kill());
        world.runFor(Duration.ofSeconds(10));
        assertThat(Requests.ok(cluster, operatorsNode, "GET tables/owners/rows", "")
                        .get("rows"))
                .hasSize(2);
    }
}
