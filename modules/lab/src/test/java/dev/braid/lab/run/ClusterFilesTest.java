package dev.braid.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.lab.plan.Scenario;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterFilesTest {
    @Test
    void allButTheWaitingQueriesLeaveSitesOut() {
        var queries = new Scenario.Queries(List.of(), 0, List.of(), Map.of(), "2 s", List.of("q1"));
        String script = """
                CREATE QUERY q1 AS x;
                CREATE QUERY q10 AS x;
                CREATE QUERY q2 WITH (priority = 'high') AS x;
                """;
        assertThat(ClusterFiles.leavingSitesOut(script, queries)).isEqualTo("""
                CREATE QUERY q1 AS x;
                CREATE QUERY q10 WITH (leave_out_after = '2 s') AS x;
                CREATE QUERY q2 WITH (leave_out_after = '2 s', priority = 'high') AS x;
                """);
    }
}
