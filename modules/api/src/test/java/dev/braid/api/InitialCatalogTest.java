package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Topology;
import dev.braid.control.consensus.InitialCatalog;
import dev.braid.control.consensus.Members;
import dev.braid.sql.SqlPlanner;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class InitialCatalogTest {
    private static final String SCRIPT = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL);
            CREATE QUERY q AS SELECT COUNT(*) AS n FROM measurements WHERE ts >= TIMESTAMP '2027-01-01 00:00:00';
            """;

    @Test
    void aConditionOnATimeFromBeforeTheClusterFormsIsRefused() {
        assertThatCode(() -> planAt("2026-12-31T00:00:00Z")).doesNotThrowAnyException();
        assertThatThrownBy(() -> planAt("2027-01-02T00:00:00Z")).hasMessageContaining("reaches back to 2027-01-01");
    }

    private static void planAt(String time) {
        Topology topology = Maps.topology(60, 3, 12);
        InitialCatalog.plan(
                ClusterFile.of(topology, new byte[32], SCRIPT),
                new SqlPlanner(),
                Members.founding(topology).getFirst(),
                Instant.parse(time).toEpochMilli());
    }
}
