package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trios;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites ingest. The first has the consoles and can't finish a window alone, and the others have one node each. */
class DrainedSitesTest {
    private static final NodeId ASKED = new NodeId("europe1-1");

    private final Rig rig = Rig.formed(1, topology());
    private final NodeId second = onlyNodeOf(1);
    private final NodeId third = onlyNodeOf(2);

    @ParameterizedTest
    @ValueSource(strings = {"global:q", "direct:q"})
    void aDrainedNodeStandsInForTheLastOtherSiteUntilThatIsBack(String query) {
        post("queries", query);
        post("nodes/" + second + "/drain", "");
        rig.await("an empty node", 60, () -> !rig.hosts(second));
        rig.machine(third).kill();
        rig.await("a twin of each on the drained node", 15, () -> allStages(nodes -> nodes.contains(second)));
        rig.run(5);
        assertThat(rig.requestAt(ASKED, "GET", "status", "").json().findValuesAsText("code"))
                .contains("drain-waits");
        rig.machine(third).start();
        rig.await("an empty node again", 60, () -> !rig.hosts(second));
    }

    @ParameterizedTest
    @ValueSource(strings = {"global:q", "direct:q"})
    void aNewQueryRunsAtASecondSiteThoughBothAreBeingDrained(String query) {
        post("nodes/" + second + "/drain", "");
        post("nodes/" + third + "/drain", "");
        post("queries", query);
        assertThat(allStages(nodes -> nodes.contains(second) || nodes.contains(third)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"global:q", "direct:q"})
    void bothCanBeRetired(String query) {
        post("queries", query);
        for (NodeId node : List.of(second, third)) {
            post("sites/" + rig.catalog().topology().node(node).site() + "/suspend", "");
            post("nodes/" + node + "/drain", "");
        }
        rig.await(
                "empty nodes",
                90,
                () -> !rig.hosts(second) && !rig.hosts(third) && allStages(nodes -> nodes.size() == 2));
    }

    @Test
    void aTrioThatCannotMergeDoesNotUnsettleItsMembersOtherTrios() {
        rig.merging.add(rig.catalog().topology().node(second).site());
        assertThat(rig.requestAt(ASKED, "GET", "ok-to-stop?nodes=europe1-3", "")
                        .json()
                        .toString())
                .doesNotContain("merging");
        assertThat(rig.requestAt(ASKED, "GET", "ok-to-stop?nodes=" + second, "")
                        .json()
                        .toString())
                .contains("merging");
    }

    private boolean allStages(Predicate<List<NodeId>> wanted) {
        return !rig.catalog().replicas().isEmpty()
                && rig.catalog().replicas().stream().allMatch(replica -> wanted.test(rig.serving(replica.partition())));
    }

    private void post(String path, String body) {
        assertThat(rig.requestAt(ASKED, "POST", path, body).status()).isEqualTo(200);
    }

    private static NodeId onlyNodeOf(int site) {
        return Maps.topology(3, 1, 1).sites().stream()
                .filter(one -> !one.consoles())
                .toList()
                .get(site - 1)
                .nodes()
                .getFirst()
                .id();
    }

    private static Topology topology() {
        var sites = new ArrayList<>(Maps.topology(3, 3, 1).sites());
        sites.replaceAll(site -> new Site(
                site.name(),
                site.region(),
                site.location(),
                site.streams(),
                site.consoles(),
                site.nodes().subList(0, site.consoles() ? 3 : 1),
                List.of()));
        var bare = new Topology(sites);
        return new Topology(sites.stream()
                .map(site -> Trios.form(
                        site,
                        List.of(
                                site.consoles()
                                        ? List.of()
                                        : List.of(site.nodes().getFirst().id(), ASKED, new NodeId("europe1-2"))),
                        bare))
                .toList());
    }
}
