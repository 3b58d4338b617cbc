package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.consensus.InitialCatalog;
import dev.braid.control.consensus.Members;
import dev.braid.control.placement.Families;
import dev.braid.operators.plan.Planner;
import dev.braid.sql.SqlPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FamiliesTest {
    private final Topology topology = Maps.topology(15, 3, 4);

    /** Nine queries that can share their stages, and one that can't. */
    private static String script() {
        var script = new StringBuilder("CREATE STREAM pings (ts TIMESTAMP NOT NULL, a BIGINT NOT NULL, b BIGINT);");
        for (int i = 0; i < 9; i++)
            script.append("CREATE QUERY q%d AS SELECT a, SUM(b + %d) AS n FROM pings GROUP BY a;".formatted(i, i));
        script.append("CREATE QUERY other AS SELECT a, b FROM pings WHERE b > 5;");
        return script.toString();
    }

    @Test
    void theFinalReplicasOfOneJobShareTheirNodes() {
        List<NodeId> members = Members.founding(topology);
        Catalog catalog = InitialCatalog.plan(
                        ClusterFile.of(topology, new byte[32], script()), new SqlPlanner(), members.getFirst(), 0)
                .build(members, members.getFirst(), 1)
                .catalog();
        assertThat(catalog.sharedJobs().getFirst().served())
                .hasSize(9)
                .map(member -> catalog.placement().ofQuery(member).stream()
                        .map(Replica::node)
                        .collect(Collectors.toSet()))
                .satisfies(hosts -> assertThat(Set.copyOf(hosts)).hasSize(1));
    }

    @Test
    void queriesThatShareTheirStagesCostASiteLessThanThoseThatDoNot() {
        var queries = new ArrayList<Query>();
        for (Planner.Declaration declaration : new SqlPlanner().plan(List.of(), script()))
            if (declaration instanceof Planner.DeclaredQuery query)
                queries.add(Query.of(queries.size() + 1, query.name(), query.sql(), query.plan(), 0, topology));

        assertThat(Families.costInSiteStages(queries)
                        .applyAsDouble(topology.sites().getFirst()))
                .isEqualTo(1 + 8 * 0.25 + 1);
    }
}
