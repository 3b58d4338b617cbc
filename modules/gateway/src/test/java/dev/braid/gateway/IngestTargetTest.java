package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IngestTargetTest {
    @Test
    void onlyASenderThatNamedItsSiteHearsOfAnotherSitesNode() {
        var trio = new Trio(
                "b+2", "b", Stream.of("b-2", "b-3", "a-1").map(NodeId::new).toList());
        var topology =
                new Topology(List.of(site("a", List.of(), "a-1"), site("b", List.of(trio), "b-1", "b-2", "b-3")));
        var target = new IngestTarget(
                "b",
                topology.site("b").buckets(),
                StreamDefinition.withDefaultGraces("s", Schema.parse("ts TIMESTAMP")));
        var self = new NodeId("b-1");
        assertThat(target.addressesOf(topology, self, "b+2", false, false))
                .containsExactly("http://b-2:80", "http://b-3:80");
        assertThat(target.addressesOf(topology, self, "b+2", true, false)).contains("http://a-1:80");

        Topology onLoan = topology.with(trio.withSeat(new NodeId("a-1"), self).lending(self, new NodeId("a-1")));
        assertThat(target.addressesOf(onLoan, self, "b+2", true, false))
                .containsExactly("http://b-2:80", "http://b-3:80");
    }

    private static Site site(String name, List<Trio> trios, String... nodes) {
        return new Site(
                name,
                "europe",
                null,
                List.of("s"),
                false,
                Stream.of(nodes)
                        .map(node -> new Node(new NodeId(node), name, node + ":70", node + ":80"))
                        .toList(),
                trios);
    }
}
