package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.consensus.InitialCatalog;
import dev.braid.control.consensus.Members;
import dev.braid.control.placement.Demand;
import dev.braid.control.placement.MovePlanner;
import dev.braid.control.placement.PlacementInput;
import dev.braid.replica.flow.Dataflow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placement as arithmetic, with no cluster running. */
class PlacementTest {
    private static final double WORTH_AN_UNSHARED_NODE_MILLIS = 25;

    /** Each site here is a region. A console site's own rows must go to the nearest site and back, and the others' come straight. */
    @ParameterizedTest
    @CsvSource({"3,2", "3,3", "4,2", "4,3", "4,4", "5,2", "5,3", "5,5"})
    void aSmallClusterIsHardlySlowerThanItsMapRequires(int sites, int consoleSites) {
        Topology topology = Maps.topology(sites, 3, consoleSites);
        ClusterState state = first(topology, Plans.LANTERNET);
        double unavoidableMillis = 0;
        double worstMillis = 0;
        for (Site console : topology.sites().stream().filter(Site::consoles).toList()) {
            var away = topology.sites().stream()
                    .filter(site -> !site.equals(console))
                    .mapToDouble(site -> Maps.oneWayMillis(console, site))
                    .summaryStatistics();
            unavoidableMillis = Math.max(unavoidableMillis, Math.max(away.getMax(), 2 * away.getMin()));
            for (String name : List.of("anomalies", "health"))
                worstMillis = Math.max(worstMillis, delayMillis(state, state.newest(name), console));
        }
        assertThat(worstMillis).isLessThanOrEqualTo(unavoidableMillis + WORTH_AN_UNSHARED_NODE_MILLIS);
    }

    @Test
    void aSplitThatFindsTooLittleRoomTakesNoneUp() {
        Topology topology = Maps.topology(15, 3, 6);
        ClusterState state = first(topology, "stream:pings regional:q regional:r");
        Query query = state.newest("q");
        Query lighter = state.newest("r");
        var europe = new Partition(1, 1, "europe", 0, 1);
        var loads = new HashMap<NodeId, Double>();
        topology.nodes().forEach(node -> loads.put(node.id(), 0.7));
        loads.put(new NodeId("europe1-3"), 0.3);
        loads.put(new NodeId("europe2-3"), 0.3);
        var its = new Partition(lighter.id(), 1, "europe", 0, 1);
        var survey = Maps.facts(state, Map.of(europe, work(0.5), its, work(0.3)), loads, 1);
        Move unhindered = new MovePlanner(survey, 0).reslice(lighter, its, 2, "hot", true);
        var rebalancer = new MovePlanner(survey, 0);
        assertThat(rebalancer.reslice(query, europe, 2, "hot", true)).isNull();
        assertThat(rebalancer.reslice(lighter, its, 2, "hot", true)).isNotNull().isEqualTo(unhindered);
    }

    @Test
    void aSplitGoesNoFurtherThanTheNodesWithRoomCanUse() {
        Topology topology = Maps.topology(15, 3, 6);
        ClusterState state = first(topology, "stream:pings regional:q");
        var loads = new HashMap<NodeId, Double>();
        topology.nodes().forEach(node -> loads.put(node.id(), 0.9));
        loads.put(new NodeId("europe1-3"), 0.1);
        loads.put(new NodeId("europe2-3"), 0.1);
        var europe = new Partition(1, 1, "europe", 0, 1);
        var survey = Maps.facts(state, Map.of(europe, work(0.2)), loads, 1);
        Move split =
                new MovePlanner(survey, 0).reslice(state.catalog().queries().getFirst(), europe, 8, "hot", true);
        assertThat(split.partition().slices()).isEqualTo(2);
    }

    @Test
    void newSlicesKeepOffHeapsThatTheOldOneFills() {
        ClusterState state = first(Maps.topology(10, 3, 6), "stream:pings regional:q");
        var europe = new Partition(1, 1, "europe", 0, 1);
        List<NodeId> old = state.replicasOf(europe).stream().map(Replica::node).toList();
        var loads = new HashMap<NodeId, Double>();
        state.topology().nodes().forEach(node -> loads.put(node.id(), old.contains(node.id()) ? 0.1 : 0.7));
        var survey = Maps.facts(state, Map.of(europe, new Demand(0, 2300, 0)), loads, 1);
        Move split =
                new MovePlanner(survey, 0).reslice(state.catalog().queries().getFirst(), europe, 2, "full", false);
        assertThat(split.joiners()).hasSize(4).noneMatch(joiner -> old.contains(joiner.node()));
        assertThat(split.joiners().stream().map(joiner -> joiner.node())).doesNotHaveDuplicates();
    }

    @Test
    void andShareAHeapThatHasRoomRatherThanLeaveTheirRegion() {
        ClusterState state = first(Maps.topology(10, 3, 6), "stream:pings regional:q");
        var europe = new Partition(1, 1, "europe", 0, 1);
        var survey = Maps.facts(state, Map.of(europe, new Demand(0, 2000, 0)), Map.of(), 1);
        Move split =
                new MovePlanner(survey, 0).reslice(state.catalog().queries().getFirst(), europe, 4, "full", false);
        assertThat(split.joiners())
                .hasSize(8)
                .allMatch(joiner -> joiner.node().name().startsWith("europe"));
    }

    @Test
    void aSaturatedSliceIsSplitOntoNodesThatAreBusyButLessSo() {
        ClusterState state = first(Maps.topology(15, 3, 6), "stream:pings regional:q");
        var europe = new Partition(1, 1, "europe", 0, 1);
        var loads = new HashMap<NodeId, Double>();
        state.topology().nodes().forEach(node -> loads.put(node.id(), 0.7));
        state.replicasOf(europe).forEach(replica -> loads.put(replica.node(), 1.0));
        var survey = Maps.facts(state, Map.of(europe, work(0.5)), loads, 1);
        Move split = new MovePlanner(survey, 0)
                .reslice(state.catalog().queries().getFirst(), europe, 4, "overloaded", false);
        assertThat(split.joiners()).hasSize(8);
    }

    @Test
    void twinsAtALoneSiteComeToBeOnDifferentMachines() {
        Rig rig = Rig.formed(1, Maps.topology(1, 6, 1));
        var stage = rig.catalog().replicas().getFirst().partition();
        List<NodeId> together = rig.serving(stage);
        var other = rig.machine(together.getLast());
        other.hardware = rig.machine(together.getFirst()).hardware;
        other.kill();
        other.start();
        rig.await("a move", 180, () -> !rig.serving(stage).containsAll(together));
    }

    @Test
    void aDeclaredPeakGivesItsQueriesSlicesFromTheStart() {
        ClusterState state = first(
                Maps.topology(31, 3, 5),
                "stream:pings regional:q global:g regional:other",
                new ClusterFile.Peak(10_000_000, List.of("q", "g")));
        assertThat(state.catalog().placement().ranges(1, 1, "europe")).hasSize(5);
        assertThat(state.catalog().placement().ranges(1, 1, "asia")).hasSize(4);
        assertThat(state.catalog().placement().ranges(2, 2, "")).hasSize(5);
        assertThat(state.catalog().placement().ranges(3, 1, "europe")).hasSize(1);
        assertThat(state.catalog().placement().ofZone(1, 1, "europe"))
                .extracting(replica -> replica.node().name())
                .hasSize(10)
                .doesNotHaveDuplicates()
                .allMatch(node -> node.startsWith("europe"));
    }

    @Test
    void aPeakMustNameQueriesThatExist() {
        var peak = new ClusterFile.Peak(1e6, List.of("typo"));
        assertThatThrownBy(() -> first(Maps.topology(5, 3, 2), "stream:pings regional:q", peak))
                .hasMessageContaining("`peak` names typo");
    }

    @Test
    void aDeclaredPeakKeepsEveryReplicaOffMembersThatAlsoServeConsoles() {
        ClusterState state =
                first(Maps.topology(120, 3, 12), Plans.LANTERNET, new ClusterFile.Peak(2e7, List.of("anomalies")));
        assertThat(state.catalog().replicas())
                .filteredOn(replica -> replica.partition().slices() > 1)
                .hasSize(80);
        assertThat(besideConsoles(state)).isZero();
        assertThat(besideConsoles(improved(state, 0.1))).isZero();
        Query query = state.newest("anomalies");
        for (Site site : state.topology().sites())
            if (site.consoles())
                assertThat(new Dataflow(state.catalog(), site.nodes().getFirst().id())
                                .finalStage(query)
                                .standIns())
                        .isNotEmpty()
                        .allMatch(node -> state.topology().siteOf(node).consoles());
    }

    @Test
    void withNoPeakFinalReplicasLeaveSuchMembersAsTheyFillAndReturnOnlyToClearRoom() {
        ClusterState state = first(Maps.topology(60, 3, 5), Plans.LANTERNET);
        assertThat(besideConsoles(improved(state, 0.5))).isEqualTo(15);
        ClusterState relieved = improved(state, 0.62);
        assertThat(besideConsoles(relieved)).isZero();
        assertThat(besideConsoles(improved(relieved, 0.5))).isZero();
        assertThat(besideConsoles(improved(relieved, 0.1))).isEqualTo(15);
    }

    @Test
    void bothTwinsOfAGlobalSliceRunWhereTheLongestPathIsNearlyShortest() {
        Topology topology = Maps.topology(120, 3, 12);
        ClusterState state = first(topology, "stream:pings global:g", new ClusterFile.Peak(2e7, List.of("g")));
        ToDoubleFunction<Site> longest = via -> farthest(via, topology.sites().stream())
                + farthest(via, topology.sites().stream().filter(Site::consoles));
        double shortest = topology.sites().stream().mapToDouble(longest).min().orElseThrow();
        assertThat(state.catalog().placement().ofZone(1, 2, ""))
                .hasSize(16)
                .extracting(replica -> longest.applyAsDouble(topology.siteOf(replica.node())))
                .allMatch(millis -> millis <= shortest + WORTH_AN_UNSHARED_NODE_MILLIS);
    }

    private static double farthest(Site from, Stream<Site> sites) {
        return sites.mapToDouble(site -> Maps.oneWayMillis(from, site)).max().orElseThrow();
    }

    private static long besideConsoles(ClusterState state) {
        return state.catalog().replicas().stream()
                .filter(replica -> state.topology().siteOf(replica.node()).consoles())
                .count();
    }

    /** After the moves for a gain, while console nodes are so busy and the rest idle. */
    private static ClusterState improved(ClusterState state, double load) {
        var loads = new HashMap<NodeId, Double>();
        for (Site site : state.topology().sites())
            if (site.consoles()) site.nodes().forEach(node -> loads.put(node.id(), load));
        var facts = Maps.facts(state, Map.of(), loads, 1);
        var draft = new Draft(state);
        for (MovePlanner.Improvement improvement : new MovePlanner(facts, 0).improvements()) {
            draft.begin(improvement.move());
            draft.finish(improvement.move());
        }
        return draft.toState();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "400, false"})
    void aMoveMustGainMoreTheMoreStateItCarries(double megabytes, boolean moves) {
        ClusterState state = first(Maps.topology(15, 3, 6), "stream:pings regional:q");
        var europe = new Partition(1, 1, "europe", 0, 1);
        var loads = Map.of(state.replicasOf(europe).getFirst().node(), 0.65);
        var demands = Map.of(europe, new Demand(0.1, megabytes, 0));
        var survey = Maps.facts(state, demands, loads, 1);
        assertThat(new MovePlanner(survey, 0).improvements()).hasSize(moves ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({"1000, false, 1", "1, false, 0", "1000, true, 0"})
    void noMoveForAGainGoesToAHeapThatIsTooSmallOrFull(double megabytes, boolean isOutOfHeap, int moves) {
        ClusterState state = first(Maps.topology(15, 3, 6), "stream:pings regional:q");
        var europe = new Partition(1, 1, "europe", 0, 1);
        List<NodeId> twins =
                state.replicasOf(europe).stream().map(Replica::node).toList();
        var survey = Maps.facts(
                state,
                Map.of(europe, new Demand(0.1, 1, 0)),
                node -> twins.contains(node)
                        ? new PlacementInput.Host(node.equals(twins.getFirst()) ? 0.65 : 0, node.code(), 1, 1000, false)
                        : new PlacementInput.Host(0, node.code(), 1, megabytes, isOutOfHeap));
        assertThat(new MovePlanner(survey, 0).improvements()).hasSize(moves);
    }

    private static Demand work(double cores) {
        return new Demand(cores, 0, 0);
    }

    private static ClusterState first(Topology topology, String sql) {
        return first(topology, sql, ClusterFile.Peak.NONE);
    }

    private static ClusterState first(Topology topology, String sql, ClusterFile.Peak peak) {
        List<NodeId> members = Members.founding(topology);
        return InitialCatalog.plan(
                        ClusterFile.of(topology, new byte[32], sql, peak), new Plans(), members.getFirst(), 0)
                .build(members, members.getFirst(), 1);
    }

    /** The quickest final replica's, which waits for its slowest input. */
    private static double delayMillis(ClusterState state, Query query, Site console) {
        double first = Double.MAX_VALUE;
        for (Replica end : state.replicasOf(query.finalPartition())) {
            Site here = state.topology().siteOf(end.node());
            double ready = 0;
            for (List<Replica> twins : state.inputsOfFinal(query, end.node())) {
                double arrival = Double.MAX_VALUE;
                for (Replica twin : twins) {
                    Site source = state.topology().site(twin.partition().zone() + "1");
                    Site via = state.topology().siteOf(twin.node());
                    arrival = Math.min(arrival, Maps.oneWayMillis(source, via) + Maps.oneWayMillis(via, here));
                }
                ready = Math.max(ready, arrival);
            }
            first = Math.min(first, ready + Maps.oneWayMillis(here, console));
        }
        return first;
    }
}
