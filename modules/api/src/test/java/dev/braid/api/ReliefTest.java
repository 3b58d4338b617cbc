package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Where replicas go when nodes are short of CPU. */
class ReliefTest {
    private static final Partition EUROPE = new Partition(1, 1, "europe", 0, 1);

    private final Rig rig = Rig.formed(1, Maps.topology(20, 3, 5));

    @BeforeEach
    void settle() {
        rig.workNanos = (_, _) -> 60_000_000;
        load(rig.catalog().topology().nodes().stream().map(Node::id).toList(), 0.4);
        rig.run(150);
    }

    @Test
    void aStageLeavesAStrainedNodeInSecondsOnceAMateIsStrainedToo() {
        NodeId weak = rig.serving(EUROPE).getFirst();
        strain(List.of(weak));
        rig.run(8);
        assertThat(replicas()).hasSize(2);
        strain(rig.catalog().topology().siteOf(weak).nodes().stream()
                .map(Node::id)
                .filter(mate -> !mate.equals(weak))
                .limit(1)
                .toList());
        rig.await("a joiner", 5, () -> replicas().size() == 3);
        rig.await("the move", 10, () -> !rig.serving(EUROPE).contains(weak));

        rig.strained.clear();
        load(List.of(weak), 0.05);
        rig.run(110);
        assertThat(rig.serving(EUROPE)).doesNotContain(weak);
    }

    @Test
    void ofTwoStrainedTwinsOneLeaves() {
        List<NodeId> twins = rig.serving(EUROPE);
        strain(twins);
        rig.await("the move", 15, () -> !rig.serving(EUROPE).containsAll(twins));
    }

    @Test
    void nothingMovesToANodeWithNoRoom() {
        List<NodeId> twins = rig.serving(EUROPE);
        load(nodesInEurope(), 0.7);
        rig.run(20);
        strain(twins);
        rig.run(15);
        assertThat(replicas()).map(Replica::node).containsExactlyInAnyOrderElementsOf(twins);
    }

    @Test
    void norWhenManyNodesAreStrained() {
        List<NodeId> twins = rig.serving(EUROPE);
        strain(rig.catalog().topology().nodes().stream()
                .map(Node::id)
                .filter(node -> !node.name().startsWith("europe") || twins.contains(node))
                .toList());
        rig.run(15);
        assertThat(replicas()).map(Replica::node).containsExactlyInAnyOrderElementsOf(twins);
    }

    @Test
    void aDeadMembersStageIsNotGivenToTheMatesThatTakeItsProbes() {
        NodeId dead = rig.serving(EUROPE).stream()
                .filter(node -> !node.equals(rig.placer()))
                .findFirst()
                .orElseThrow();
        Site site = rig.catalog().topology().siteOf(dead);
        rig.machine(dead).kill();
        rig.await("a replacement", 20, () -> !rig.serving(EUROPE).contains(dead));
        assertThat(rig.serving(EUROPE)).hasSize(2).noneMatch(node -> node.name().startsWith(site.name() + "-"));
    }

    private List<Replica> replicas() {
        return rig.catalog().placement().ofZone(1, 1, "europe");
    }

    private List<NodeId> nodesInEurope() {
        return rig.catalog().topology().nodes().stream()
                .map(Node::id)
                .filter(node -> node.name().startsWith("europe"))
                .toList();
    }

    private void strain(List<NodeId> nodes) {
        rig.strained.addAll(nodes);
        load(nodes, 1);
    }

    private void load(List<NodeId> nodes, double load) {
        for (NodeId node : nodes) rig.machine(node).load = load;
    }
}
