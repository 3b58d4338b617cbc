package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.KeyRange;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacerTest {
    private static final Partition EUROPE = new Partition(1, 1, "europe", 0, 1);

    private final Rig rig = Rig.formed(1, Maps.topology(15, 3, 6));

    private boolean hasTwoLiveTwins(Partition partition) {
        List<NodeId> twins = rig.serving(partition);
        return twins.stream()
                        .filter(node -> rig.machine(node).isUp())
                        .map(node -> rig.catalog().topology().siteOf(node))
                        .distinct()
                        .count()
                == 2;
    }

    @Test
    void replacesADeadReplicaWithin15Seconds() {
        for (int round = 0; round < 3; round++) {
            NodeId victim = rig.serving(EUROPE).getFirst();
            rig.machine(victim).kill();
            rig.await("a replacement", 15, () -> !rig.hosts(victim) && hasTwoLiveTwins(EUROPE));
            rig.run(20);
        }
    }

    @Test
    void doesSoEvenIfThePlacerDiesWithIt() {
        NodeId placer = rig.placer();
        NodeId victim = rig.serving(EUROPE).getFirst();
        rig.machine(placer).kill();
        rig.machine(victim).kill();
        rig.await("a replacement", 15, () -> !rig.hosts(victim) && hasTwoLiveTwins(EUROPE));
        rig.await("a new member", 45, () -> !rig.catalog().members().contains(placer));
        assertThat(rig.catalog().members()).hasSize(5);
    }

    @Test
    void replacesBothTwinsAndAWholeSite() {
        rig.serving(EUROPE).forEach(node -> rig.machine(node).kill());
        rig.await("two replacements", 15, () -> hasTwoLiveTwins(EUROPE));
        rig.catalog()
                .topology()
                .siteOf(rig.serving(EUROPE).getFirst())
                .nodes()
                .forEach(node -> rig.machine(node.id()).kill());
        rig.await("a replacement at another site", 20, () -> hasTwoLiveTwins(EUROPE));
    }

    @Test
    void deadTwinsKeepAStateThatCannotBeRebuiltUntilTheyReturn() {
        rig.ok("POST", "queries", "table:routes");
        // Until then, the logs could rebuild it.
        rig.ok("PUT", "retention", "{\"retention_s\": 60}");
        rig.await(
                "its first input to expire",
                300,
                () -> rig.catalog().safeBeforeWindow() > rig.query("routes").firstWindow());
        var table = new Partition(4, 1, "europe", 0, 1);
        List<NodeId> twins = rig.serving(table);
        rig.catchUpMillis = node -> twins.contains(node) ? 2000 : Long.MAX_VALUE;
        twins.forEach(node -> rig.machine(node).kill());
        rig.run(60);
        assertThat(rig.serving(table)).isEqualTo(twins);
        twins.forEach(node -> rig.machine(node).start());
        rig.await(
                "the repair to be called off",
                20,
                () -> rig.catalog().replicas().stream()
                                .filter(replica -> replica.partition().equals(table))
                                .count()
                        == 2);
        assertThat(rig.serving(table)).isEqualTo(twins);
    }

    @Test
    void movesNothingWhileARegionIsCutOffOrAfterIt() {
        List<Replica> before = rig.catalog().replicas();
        for (String region : rig.catalog().topology().regions()) {
            Runnable heal = rig.isolate(region);
            rig.run(90);
            assertThat(rig.catalog().replicas()).as("with %s cut off", region).isEqualTo(before);
            heal.run();
            rig.run(25);
        }
    }

    @Test
    void movesNothingOnANoisyNetwork() {
        rig.run(120);
        long version = rig.catalog().version();
        rig.jitterMillis = 40;
        rig.loss = 0.02;
        rig.run(1800);
        assertThat(rig.catalog().version()).isEqualTo(version);
    }

    @Test
    void aFinalReplicaKeepsOffItsProducersNodesHoweverCrowdedTheRestAre() {
        var small = Rig.formed(1, Maps.topology(2, 3, 2));
        for (int i = 0; i < 12; i++) small.ok("POST", "queries", (i % 2 == 0 ? "regional:q" : "light:q") + i);
        for (Query query : small.catalog().queries()) {
            int last = query.plan().stages().size() - 1;
            List<NodeId> finals = small.serving(new Partition(query.id(), last, "", 0, 1));
            assertThat(small.catalog().replicas())
                    .filteredOn(replica -> replica.partition().query() == query.id()
                            && replica.partition().stage() == last - 1)
                    .isNotEmpty()
                    .noneMatch(replica -> finals.contains(replica.node()));
        }
    }

    @Test
    void aFinalStageThatReadsSitesRunsAtTwoSitesBesidesTheConsoles() {
        var small = Rig.formed(1, Maps.topology(4, 3, 1));
        small.ok("POST", "queries", "direct:q");
        assertThat(small.serving(new Partition(4, 1, "", 0, 1)))
                .extracting(node -> small.catalog().topology().siteOf(node))
                .doesNotHaveDuplicates()
                .filteredOn(site -> !site.consoles())
                .hasSize(2);
    }

    @Test
    void aPausedPlacerBlamesNobody() {
        List<Replica> before = rig.catalog().replicas();
        Machine placer = rig.machine(rig.placer());
        placer.pause();
        rig.run(2.9);
        placer.resume();
        rig.run(30);
        assertThat(rig.catalog().replicas()).isEqualTo(before);
    }

    @Test
    void leavesASiteWhoseLinksHaveGrownSlow() {
        String slow =
                rig.catalog().topology().node(rig.serving(EUROPE).getFirst()).site();
        rig.oneWayMillis = (a, b) ->
                Maps.oneWayMillis(a, b) + (a.name().equals(slow) != b.name().equals(slow) ? 80 : 0);
        rig.await(
                "a move",
                120,
                () -> rig.serving(EUROPE).stream().noneMatch(node -> node.name().startsWith(slow)));
    }

    @Test
    void splitsAHotStageAndMergesItWhenItHasCooled() {
        rig.workNanos =
                (partition, _) -> partition.query() == 1 && partition.zone().equals("europe")
                        ? 250_000_000 / partition.slices()
                        : 5_000_000;
        rig.await("a split", 70, () -> hasTwoLiveTwins(new Partition(1, 1, "europe", 3, 4)));
        assertThat(rig.serving(EUROPE)).isEmpty();
        assertThat(KeyRange.ALL.split(4)).allMatch(range -> hasTwoLiveTwins(EUROPE.with(range)));
        rig.workNanos = (_, _) -> 5_000_000;
        rig.await("a merge", 1000, () -> hasTwoLiveTwins(EUROPE));
    }

    @Test
    void emptiesALimpingMachine() {
        NodeId limper = rig.serving(EUROPE).getFirst();
        rig.workNanos = (_, node) -> node.equals(limper) ? 400_000_000 : 5_000_000;
        rig.await("an empty machine", 50, () -> !rig.hosts(limper));
        assertThat(rig.get("status").findValuesAsText("code")).containsExactly("node-limping");
    }

    @Test
    void aJoinerWithOtherDigestsNeverServesAndStopsTheQuery() {
        List<NodeId> twins = rig.serving(EUROPE);
        rig.catalog().topology().nodes().stream()
                .map(Node::id)
                .filter(node -> !twins.contains(node))
                .forEach(rig.corrupt::add);
        rig.machine(twins.getFirst()).kill();
        rig.await("a stop", 20, () -> {
            assertThat(rig.serving(EUROPE)).isEqualTo(twins);
            return !rig.query("anomalies").isOpen();
        });
        assertThat(rig.query("anomalies").stoppedBecause()).contains("different frames");
    }

    @Test
    void letsInputGoOnlyOnceEveryQueryIsPastIt() {
        long first = rig.catalog().safeBeforeWindow();
        rig.ok("PUT", "retention", "{\"retention_s\": 120}");
        rig.run(200);
        assertThat(rig.catalog().safeBeforeWindow()).isGreaterThan(first);
        long cut = Windows.of(rig.world.millis());
        rig.isolate("oceania3");
        rig.run(300);
        assertThat(rig.catalog().safeBeforeWindow()).isLessThanOrEqualTo(cut - 30);
    }

    @Test
    void aDeadConsoleNodeHoldsNoInputPastTheRetentionTime() {
        Topology three = Maps.topology(3, 3, 1);
        Site consoles =
                three.sites().stream().filter(Site::consoles).findFirst().orElseThrow();
        List<Node> pair = consoles.nodes().subList(0, 2);
        var small = Rig.formed(
                1,
                three.with(new Site(
                        consoles.name(), consoles.region(), consoles.location(), List.of(), true, pair, List.of())));
        small.ok("PUT", "retention", "{\"retention_s\": 120}");
        small.machine(pair.getLast().id()).kill();
        small.run(30);
        long ended = small.query("anomalies").id();
        small.ok("DELETE", "queries/anomalies", "");
        long dropped = Windows.of(small.world.millis());
        small.run(60);
        assertThat(small.catalog().safeBeforeWindow()).isLessThan(dropped - 30);
        small.run(300);
        assertThat(small.catalog().safeBeforeWindow()).isGreaterThan(dropped + 30);
        assertThat(small.catalog().replicas())
                .noneMatch(replica -> replica.partition().query() == ended);
    }

    @Test
    void letsGoOfTheLastInputOfASiteThatHasStopped() {
        rig.ok("PUT", "retention", "{\"retention_s\": 600}");
        long before = rig.catalog().safeBeforeWindow();
        rig.run(700);
        long stop = Windows.of(rig.world.millis());
        rig.lagWindows = (_, _) -> Windows.of(rig.world.millis() - 300) - stop;
        rig.run(600);
        long held = rig.catalog().safeBeforeWindow();
        assertThat(held).isGreaterThan(before);
        rig.lagWindows = (_, _) -> Windows.of(rig.world.millis() - 300) - stop - 20;
        rig.run(320);
        assertThat(rig.catalog().safeBeforeWindow()).isEqualTo(held + 20);
    }

    @Test
    void keepsTheSlicesThatAnOperatorAskedForUntilTheOrderIsLifted() {
        assertThat(rig.request("PUT", "slices/anomalies", "{\"stage\": 2, \"slices\": 3}")
                        .json()
                        .toString())
                .contains("sliced are [1]");
        rig.ok("PUT", "slices/anomalies", "{\"stage\": 1, \"zone\": \"europe\", \"slices\": 3}");
        var third = new Partition(1, 1, "europe", 2, 3);
        rig.await("three slices", 45, () -> hasTwoLiveTwins(third));
        rig.run(400);
        assertThat(hasTwoLiveTwins(third)).isTrue();
        assertThat(rig.serving(new Partition(1, 1, "asia", 0, 1))).hasSize(2);

        rig.ok("PUT", "slices/anomalies", "{\"stage\": 1, \"slices\": 1}");
        rig.await("a merge", 30, () -> hasTwoLiveTwins(EUROPE));
    }

    @Test
    void splitsAStageOnceItHasNoRoomToDouble() {
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 95_000_000 : 5_000_000;
        rig.run(120);
        assertThat(rig.serving(EUROPE)).hasSize(2);
        rig.workNanos = (partition, _) -> partition.equals(EUROPE) ? 110_000_000 : 5_000_000;
        rig.await("a split", 30, () -> rig.serving(EUROPE).isEmpty());
    }

    @Test
    void splitsOnlyTheKeyRangeThatIsHotAndMergesItBack() {
        var hotKeys = new KeyRange(7, 8);
        rig.workNanos = (partition, _) ->
                partition.with(KeyRange.ALL).equals(EUROPE) && partition.range().contains(hotKeys)
                        ? (partition.slices() == 1 ? 190_000_000 : partition.slices() == 2 ? 130_000_000 : 90_000_000)
                        : 5_000_000;
        var coolHalf = new Partition(1, 1, "europe", 0, 2);
        rig.await("a split", 70, () -> hasTwoLiveTwins(coolHalf));
        List<NodeId> untouched = rig.serving(coolHalf);
        rig.await("another", 70, () -> rangesInEurope().size() > 2);
        rig.run(30);
        assertThat(rangesInEurope()).containsExactly(new KeyRange(0, 2), new KeyRange(2, 4), new KeyRange(3, 4));
        assertThat(rig.serving(coolHalf)).isEqualTo(untouched);
        rig.workNanos = (_, _) -> 5_000_000;
        rig.await("a merge", 400, () -> hasTwoLiveTwins(EUROPE));
    }

    @Test
    void splitsAStageThatCouldNotDoubleWithinALimitUnlessThatGainsNothing() {
        rig.limitPercent = partition -> partition.query() != 1 || partition.stage() != 1
                ? 0
                : partition.zone().equals("europe") ? 60 / partition.slices() : 60;
        rig.run(200);
        assertThat(rangesInEurope()).hasSize(2);
        assertThat(rig.catalog().placement().ranges(1, 1, "asia")).hasSize(2);
    }

    private List<KeyRange> rangesInEurope() {
        return rig.catalog().placement().ranges(1, 1, "europe");
    }
}
