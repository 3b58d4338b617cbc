package dev.braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.cluster.Topology;
import dev.braid.control.placement.Families;
import dev.braid.operators.plan.Planner;
import dev.braid.sql.SqlPlanner;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FamiliesTest {
    @Test
    void queriesThatShareTheirStagesCostASiteLessThanThoseThatDoNot() {
        Topology topology = Maps.topology(2, 3, 1);
        var script = new StringBuilder("CREATE STREAM pings (ts TIMESTAMP NOT NULL, a BIGINT NOT NULL, b BIGINT);");
        for (int i = 0; i < 9; i++)
            script.append("CREATE QUERY q%d AS SELECT a, SUM(b + %d) AS n FROM pings GROUP BY a;".formatted(i, i));
        script.append("CREATE QUERY other AS SELECT a, b FROM pings WHERE b > 5;");
        var queries = new ArrayList<Query>();
        for (Planner.Declaration declaration : new SqlPlanner().plan(List.of(), script.toString()))
            if (declaration instanceof Planner.DeclaredQuery query)
                queries.add(Query.of(queries.size() + 1, query.name(), query.sql(), query.plan(), 0, topology));

        assertThat(Families.costInSiteStages(queries).applyAsDouble(topology.sites().getFirst()))
                .isEqualTo(1 + 8 * 0.25 + 1);
    }
}
