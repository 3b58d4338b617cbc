package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.consensus.Members;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FormationTest {
    @Test
    void formsQuicklyWithAFirstWindowInThePast() {
        var rig = new Rig(1, Maps.topology(15, 3, 6), Plans.LANTERNET);
        rig.machine(Members.founding(rig.file.topology()).getFirst()).stepClock(3_600_000);
        rig.world.machines().forEach(Machine::start);
        rig.await("formation", 2.5, () -> rig.everyoneHas(1));
        Catalog catalog = rig.catalog();
        assertThat(catalog.queries())
                .hasSize(3)
                .allMatch(query -> query.firstWindow() <= Windows.of(World.START_MILLIS));
        assertThat(catalog.members().stream()
                        .map(member -> catalog.topology().siteOf(member).region())
                        .distinct())
                .hasSize(5);
    }

    @Test
    void formsWithoutItsFirstMember() {
        var rig = new Rig(2, Maps.topology(15, 3, 6), Plans.LANTERNET);
        String absent = Members.founding(rig.file.topology()).getFirst().name();
        rig.world.machines().stream()
                .filter(machine -> !machine.name().equals(absent))
                .forEach(Machine::start);
        rig.await("formation", 15, () -> rig.everyoneHas(1));
    }

    @Test
    void restartsFromItsDiskAloneOrFromAnyPeer() {
        var rig = Rig.formed(3, Maps.topology(5, 3, 2));
        List<NodeId> members = rig.catalog().members();
        long version = rig.catalog().version();
        rig.world.machines().forEach(Machine::losePower);
        rig.world.machine("asia1-1").start();
        assertThat(rig.peers.get("asia1-1").version()).isEqualTo(version);
        rig.world.machine("asia1-2").disk().wipe();
        rig.world.machine("asia1-2").start();
        assertThat(members).doesNotContain(new NodeId("asia1-1"), new NodeId("asia1-2"));
        rig.await("a copy from a peer", 5, () -> rig.everyoneHas(version));
    }

    @Test
    void emptyDisksNeverFormASecondCluster() {
        var rig = Rig.formed(4, Maps.topology(10, 3, 2));
        Runnable heal = rig.isolate("oceania2");
        for (Machine machine : rig.world.machines()) {
            if (machine.name().startsWith("oceania2")) continue;
            machine.kill();
            machine.disk().wipe();
        }
        rig.world.machines().forEach(Machine::start);
        rig.run(60);
        assertThat(rig.peers.get("asia1-1").control.warnings().getFirst().problem())
                .contains("no node has answered at oceania2");
        heal.run();
        rig.await("the old catalog", 20, () -> rig.everyoneHas(1));
    }

    @Test
    void everyNodeSaysWhatIsWrongWithTheSql() {
        var rig = new Rig(5, Maps.topology(3, 3, 2), "stream:pings oops");
        rig.world.machines().forEach(Machine::start);
        rig.run(7);
        assertThat(rig.live())
                .allSatisfy(
                        peer -> assertThat(peer.control.warnings().getFirst().problem())
                                .contains("script, line 1, column 14: what is oops?"));
    }

    private static void assertEachConsoleSiteHasAFinalAndOneNearby(Topology topology, List<Site> finals) {
        assertThat(finals).hasSizeLessThanOrEqualTo(2 * 12);
        for (Site site : topology.sites()) {
            if (!site.consoles()) continue;
            double nearest = site.kilometresTo(topology.nearestTo(site).getFirst());
            assertThat(finals)
                    .contains(site)
                    .anyMatch(other -> !other.equals(site) && site.kilometresTo(other) <= nearest + 1501);
        }
    }

    @Test
    void twinsAreApartAndEveryConsoleSiteHasTheFinalStage() {
        Catalog catalog = Rig.formed(6, Maps.topology(60, 3, 12)).catalog();
        Topology topology = catalog.topology();
        catalog.replicas().stream()
                .collect(Collectors.groupingBy(Replica::partition))
                .forEach((partition, replicas) -> {
                    List<Site> sites = replicas.stream()
                            .map(replica -> topology.siteOf(replica.node()))
                            .toList();
                    assertThat(sites).doesNotHaveDuplicates();
                    switch (catalog.queries()
                            .get((int) partition.query() - 1)
                            .plan()
                            .stages()
                            .get(partition.stage())
                            .scope()) {
                        case FINAL -> assertEachConsoleSiteHasAFinalAndOneNearby(topology, sites);
                        case REGION ->
                            assertThat(sites)
                                    .hasSize(2)
                                    .allMatch(site -> site.region().equals(partition.zone()));
                        default -> assertThat(sites).hasSize(2);
                    }
                });
        assertThat(catalog.replicas().stream()
                        .filter(replica -> replica.partition().stage() == 1)
                        .map(Replica::node))
                .hasSize(30)
                .doesNotHaveDuplicates();
    }
}
