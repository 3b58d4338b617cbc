package dev.braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Feed;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.wire.Windows;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FeedsTest {
    private final Rig rig = Rig.formed(1, Maps.topology(10, 3, 4));

    @Test
    void theCatalogKnowsThatATrioHasSealedAndStaysAheadOfAMemberThatIsAway() {
        assertThat(rig.catalog().feeds()).allMatch(feed -> feed.sealedBefore() > feed.firstWindow());
        List<Feed> before = rig.catalog().feeds();
        rig.run(60);
        assertThat(rig.catalog().feeds()).isEqualTo(before);

        long diedIn = Windows.of(rig.world.millis());
        rig.machine(new NodeId("asia1-2")).kill();
        rig.run(20);
        assertThat(sealedBefore("asia1")).isGreaterThan(diedIn + 1);
        var marks = new HashSet<Long>();
        for (int second = 0; second < 300; second++, rig.run(1)) marks.add(sealedBefore("asia1"));
        assertThat(marks).hasSizeLessThan(8);
    }

    @Test
    void anAddedSiteOpensThoughVersionsAreSlowToReachSomeConsoles() {
        var nodes = List.of(Maps.node("new", 1), Maps.node("new", 2), Maps.node("new", 3));
        var site = new Site("new", "arctic", null, List.of("pings"), true, nodes, List.of());
        rig.file = ClusterFile.of(rig.catalog().topology().with(site), new byte[32], "");
        nodes.forEach(rig::add);
        rig.ok(
                "POST",
                "sites",
                nodes.stream()
                        .map(node -> "{\"name\": \"%s\", \"peer\": \"%s\", \"http\": \"%s\"}"
                                .formatted(node.id(), node.peer(), node.http()))
                        .collect(Collectors.joining(
                                ",",
                                "{\"name\": \"new\", \"region\": \"arctic\", \"streams\": [\"pings\"], \"consoles\": true, \"nodes\": [",
                                "]}")));
        rig.catalogDelayMillis = node -> node.name().startsWith("new-") ? 5000 : 0;
        nodes.forEach(node -> rig.machine(node.id()).start());
        rig.await("the site to count", 150, () -> rig.query("anomalies").trios().contains("new"));
    }

    private long sealedBefore(String trio) {
        return rig.catalog().feeds().stream()
                .filter(feed -> feed.trio().equals(trio))
                .findFirst()
                .orElseThrow()
                .sealedBefore();
    }
}
