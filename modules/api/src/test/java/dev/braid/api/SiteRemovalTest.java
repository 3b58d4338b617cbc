package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Location;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.table.Baselines;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Beside sites that ingest, there is one of a single node, which is drained or dies. */
class SiteRemovalTest {
    private static final NodeId LAST = new NodeId("lon-1");

    private Rig rig;

    @ParameterizedTest
    @CsvSource({"1, 1, true", "1, 1, false", "1, 0, true", "2, 0, true", "2, 1, true", "3, 1, true", "3, 2, true"})
    void theLastNodeOfASiteCanBeDrainedAndRemoved(int otherSites, int otherConsoleSites, boolean consoles) {
        drain(otherSites, otherConsoleSites, consoles);
        boolean hasTheOnlyResults = otherConsoleSites == 0;
        if (hasTheOnlyResults)
            assertThat(rig.requestAt(new NodeId("europe1-1"), "DELETE", "nodes/" + LAST, "")
                            .status())
                    .isEqualTo(409);
        assertThat(rig.requestAt(new NodeId("europe1-1"), "DELETE", "nodes/" + LAST + "?force=" + hasTheOnlyResults, "")
                        .status())
                .isEqualTo(200);
        assertThat(rig.catalog().replicas().stream()
                        .filter(Replica::serving)
                        .collect(Collectors.groupingBy(Replica::partition, Collectors.counting()))
                        .values())
                .allMatch(copies -> copies >= 2);
    }

    @Test
    void aResumeEndsTheForceOfASuspension() {
        form(2, 1, false);
        var asked = new NodeId("europe1-1");
        String site = rig.catalog().topology().trios().getLast().site();
        rig.requestAt(asked, "POST", "sites/" + site + "/suspend?force=true", "");
        assertThat(rig.live().getFirst().control.parts().state().forcedSites()).containsExactly(site);
        rig.requestAt(asked, "POST", "sites/" + site + "/resume", "");
        assertThat(rig.live().getFirst().control.parts().state().forcedSites()).isEmpty();
    }

    @Test
    void twinsPartAgainWhenTheDrainIsCalledOff() {
        drain(1, 1, false);
        assertThat(rig.requestAt(new NodeId("europe1-1"), "POST", "nodes/" + LAST + "/undrain", "")
                        .status())
                .isEqualTo(200);
        awaitTwinsApart();
    }

    @Test
    void twinsShareTheOnlySiteThatIsLeftUntilTheOtherIsBack() {
        form(1, 1, false);
        rig.machine(LAST).kill();
        rig.await("replacements", 15, () -> !rig.hosts(LAST));
        assertThat(rig.catalog().replicas())
                .allMatch(replica -> rig.serving(replica.partition()).size() == 2);
        rig.machine(LAST).start();
        awaitTwinsApart();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "4, 2"})
    void aDeadConsoleSitesFinalReplicaIsMadeUpForUntilItIsBack(int otherSites, int otherConsoleSites) {
        form(otherSites, otherConsoleSites, true);
        Partition last = rig.query("q").finalPartition();
        int copies = rig.serving(last).size();
        rig.machine(LAST).kill();
        rig.await("replacements", 15, () -> !rig.hosts(LAST));
        assertThat(rig.serving(last)).hasSize(copies);
        rig.machine(LAST).start();
        rig.await(
                "the final replica back, and none to spare",
                60,
                () -> rig.serving(last).contains(LAST) && rig.serving(last).size() == copies);
    }

    /** Each site has a final replica already, so the dead one's gets no successor. */
    @Test
    void aDeadReplicaOfAQueryWithATableHoldsNoInputPastTheRetentionTime() {
        form(2, 2, true);
        rig.ok("POST", "queries", "table:t");
        rig.ok("PUT", "retention", "{\"retention_s\": 120}");
        rig.run(10);
        rig.machine(LAST).kill();
        long died = Windows.of(rig.world.millis());
        rig.run(100);
        assertThat(rig.catalog().safeBeforeWindow()).isLessThanOrEqualTo(Baselines.inputNeeded(rig.query("t")));
        rig.run(250);
        assertThat(rig.serving(rig.query("t").finalPartition())).contains(LAST);
        assertThat(rig.catalog().safeBeforeWindow()).isGreaterThan(died + 30);
    }

    private void awaitTwinsApart() {
        rig.await(
                "a twin of each at the second site",
                60,
                () -> rig.catalog().replicas().stream()
                        .allMatch(replica -> rig.serving(replica.partition()).contains(LAST)));
    }

    private void drain(int otherSites, int otherConsoleSites, boolean consoles) {
        form(otherSites, otherConsoleSites, consoles);
        var asked = new NodeId("europe1-1");
        assertThat(rig.requestAt(asked, "POST", "nodes/" + LAST + "/drain", "").status())
                .isEqualTo(200);
        rig.await(
                "an empty node",
                60,
                () -> !rig.hosts(LAST) && !rig.catalog().members().contains(LAST));
    }

    private void form(int otherSites, int otherConsoleSites, boolean consoles) {
        var sites =
                new ArrayList<>(Maps.topology(otherSites, 3, otherConsoleSites).sites());
        sites.add(new Site(
                "lon", "europe", new Location(51, 0), List.of(), consoles, List.of(Maps.node("lon", 1)), List.of()));
        rig = Rig.formed(1, new Topology(sites));
        var asked = new NodeId("europe1-1");
        assertThat(rig.requestAt(asked, "POST", "queries", "direct:q").status()).isEqualTo(200);
        assertThat(rig.hosts(LAST)).isTrue();
    }
}
