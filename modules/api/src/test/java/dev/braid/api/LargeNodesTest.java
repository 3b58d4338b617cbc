package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve nodes of eight cores in four regions, with the loads and splits of journal/large-machines.md. */
class LargeNodesTest {
    private static final List<String> REGIONS = List.of("ams", "nyc", "sin", "sao");
    private static final double HOT_WEIGHT = 0.24;

    private final Map<Partition, Demand> demands = new HashMap<>();
    private final Map<NodeId, Double> loads = new HashMap<>();
    private ClusterState state = first();

    LargeNodesTest() {
        for (Replica replica : state.catalog().replicas())
            weigh(replica.partition(), replica.partition().zone().isEmpty() ? 0.01 : 0.06);
    }

    /** As recorded while one host was starved, evenly loaded, and with only two of Europe's eight cores idle. */
    static Stream<double[]> nodeLoads() {
        return Stream.of(
                new double[] {.87, .58, .57, .41, .39, .41, .35, .29, .31, .34, .31, .32},
                new double[] {.5, .5, .5, .45, .45, .45, .35, .35, .35, .3, .3, .3},
                new double[] {.7, .7, .7, .6, .6, .6, .5, .5, .5, .4, .4, .4});
    }

    @ParameterizedTest
    @MethodSource("nodeLoads")
    void slicesStayAtHomeAndAtTheNearestSiteWhileThoseHaveIdleCores(double[] nodeLoads) {
        grow(nodeLoads);
        var nearest = Map.of("ams", "nyc", "nyc", "ams", "sin", "ams", "sao", "nyc");
        assertThat(regionalSlices())
                .hasSize(24)
                .allSatisfy(slice -> assertThat(state.replicasOf(slice))
                        .extracting(twin -> state.topology().siteOf(twin.node()).name())
                        .containsExactlyInAnyOrder(slice.zone(), nearest.get(slice.zone())));
        assertThat(new MovePlanner(facts(), 0).reinforcements()).isEmpty();
    }

    @Test
    void aBusySitesFramesAreMergedOnTheMembersThatMakeThemUnlessTheyMustOutliveIt() {
        var draft = new Draft(state);
        for (Site site : state.topology().sites())
            draft.topology = draft.topology.with(site.withBuckets(site.buckets().withShards(site.name(), 6, 1)));
        state = draft.toState();
        grow(.5, .5, .5, .45, .45, .45, .35, .35, .35, .3, .3, .3);

        long heavy = state.newest("heavy").id();
        assertThat(regionalSlices())
                .filteredOn(slice -> slice.query() == heavy)
                .hasSize(16)
                .allSatisfy(slice -> assertThat(state.replicasOf(slice))
                        .extracting(Replica::node)
                        .hasSameElementsAs(
                                Dataflow.membersInTurn(state.topology(), new Partition(heavy, 0, slice.zone(), 0, 1))
                                        .subList(0, 2)));
        assertThat(regionalSlices())
                .filteredOn(slice -> slice.query() != heavy)
                .hasSize(8)
                .allSatisfy(slice -> assertThat(state.replicasOf(slice))
                        .extracting(twin -> state.topology().siteOf(twin.node()).name())
                        .contains(slice.zone())
                        .doesNotHaveDuplicates());
        assertThat(new MovePlanner(facts(), 0).repairs()).isEmpty();
    }

    @Test
    void noSliceGoesToAnOverloadedNode() {
        grow(.87, .5, .5);
        assertThat(state.replicasOn(new NodeId("ams-1")))
                .noneMatch(replica -> replica.partition().slices() > 1);
    }

    /** One that has given up has nothing to measure. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void slicesOfALargeStateGetAHeapEach(boolean measured) {
        Query query = state.newest("anomalies");
        var full = new Partition(query.id(), 1, "ams", 0, 1);
        demands.remove(full);
        if (measured) demands.put(full, new Demand(0, 2000, 0));
        Move split = new MovePlanner(facts(), 0).reslice(query, full, 2, "full", false);
        assertThat(split.joiners())
                .extracting(joiner -> joiner.node())
                .hasSize(4)
                .doesNotHaveDuplicates();
    }

    /** Every stage of the heavy query comes to have four slices, and those of {@code anomalies} two. */
    private void grow(double... nodeLoads) {
        for (int i = 0; i < nodeLoads.length; i++)
            loads.put(Maps.node(REGIONS.get(i / 3), i % 3 + 1).id(), nodeLoads[i]);
        for (String name : List.of("heavy", "anomalies", "heavy")) {
            Query query = state.newest(name);
            List<Partition> hot = state.catalog().placement().ofQuery(query.id()).stream()
                    .map(Replica::partition)
                    .filter(slice -> slice.stage() < query.finalStage())
                    .distinct()
                    .toList();
            hot.forEach(slice -> weigh(slice, HOT_WEIGHT));
            hot.forEach(slice -> split(query, slice));
        }
    }

    private void split(Query query, Partition slice) {
        Move move = new MovePlanner(facts(), 0).reslice(query, slice, 2, "hot", true);
        assertThat(move).as("the split of %s", slice).isNotNull();
        var draft = new Draft(state);
        draft.replicas.removeIf(replica -> replica.partition().equals(slice));
        for (var joiner : move.joiners()) {
            draft.replicas.add(joiner.serving(true));
            weigh(joiner.partition(), HOT_WEIGHT / 2);
        }
        state = draft.toState();
    }

    private List<Partition> regionalSlices() {
        return state.catalog().replicas().stream()
                .map(Replica::partition)
                .distinct()
                .filter(slice -> !slice.zone().isEmpty() && slice.slices() > 1)
                .toList();
    }

    private void weigh(Partition slice, double weight) {
        demands.put(slice, new Demand(weight / 2, 0, 0));
    }

    private PlacementInput facts() {
        return Maps.facts(state, demands, loads, 8);
    }

    /** The direct queries stand for the final stages of those that share a job. */
    private static ClusterState first() {
        var bare = new Topology(List.of(
                site("ams", 52.4, 4.9), site("nyc", 40.7, -74), site("sin", 1.4, 103.8), site("sao", -23.6, -46.6)));
        var topology = new Topology(bare.sites().stream()
                .map(site -> Trios.form(site, List.of(List.of()), bare))
                .toList());
        var sql = new StringBuilder("stream:pings light:one global:heavy light:other regional:anomalies global:worst");
        for (int i = 0; i < 45; i++) sql.append(" direct:q").append(i);
        List<NodeId> members = Members.founding(topology);
        return InitialCatalog.plan(
                        ClusterFile.of(topology, new byte[32], sql.toString()), new Plans(), members.getFirst(), 0)
                .build(members, members.getFirst(), 1);
    }

    private static Site site(String name, double latitude, double longitude) {
        var nodes =
                IntStream.rangeClosed(1, 3).mapToObj(n -> Maps.node(name, n)).toList();
        return new Site(name, name, new Location(latitude, longitude), List.of("pings"), true, nodes, List.of());
    }
}
