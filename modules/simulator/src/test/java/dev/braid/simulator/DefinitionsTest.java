package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.PlanIdentity;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query means what its whole history of statements means as one script, as in `braid run`, and so does its restored copy. */
class DefinitionsTest {
    private static final Planner PLANNER = new RememberingPlanner();
    private static final String STREAMS = """
CREATE STREAM measurements (ts TIMESTAMP NOT NULL, rtt_us BIGINT);
CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, kind VARCHAR);
""";
    private static final String OUTER = "CREATE OR REPLACE VIEW worse AS SELECT * FROM slow WHERE rtt_us <> 5;";

    private static String slow(int limit) {
        return "CREATE OR REPLACE VIEW slow AS SELECT * FROM measurements WHERE rtt_us > " + limit + ";";
    }

    private static String query(String name) {
        return "CREATE QUERY " + name + " AS SELECT * FROM worse;";
    }

    private static final class Cluster {
        final SimulatedCluster nodes;
        final NodeId first;
        String history;

        Cluster(String file) {
            var world = new World(1);
            history = file;
            nodes = new SimulatedCluster(
                    world, ClusterFile.of(DrawnGeography.draw(2, world.forkRandom()), new byte[32], file), PLANNER, 20);
            first = nodes.topology.nodes().getFirst().id();
            world.machines().forEach(Machine::start);
            world.runFor(Duration.ofSeconds(8));
        }

        JsonNode call(String line, String body) {
            JsonNode answer = Requests.ok(nodes, first, line, body);
            nodes.world.runFor(Duration.ofMillis(500));
            return answer;
        }

        void apply(String... scripts) {
            for (String script : scripts) {
                call("POST sql", script);
                history += script;
            }
        }

        JsonNode backup() {
            return call("GET catalog", "");
        }

        QueryPlan plan(String name) {
            return nodes.catalog().queries().stream()
                    .filter(query -> query.name().equals(name))
                    .map(Query::plan)
                    .toList()
                    .getLast();
        }

        void createAndCompare(String name) {
            apply(query(name));
            var asOneScript =
                    (Planner.DeclaredQuery) PLANNER.plan(List.of(), history).getLast();
            assertSame(plan(name), asOneScript.plan());
        }
    }

    private static void assertSame(QueryPlan one, QueryPlan other) {
        assertThat(PlanIdentity.isSame(one, other)).isTrue();
    }

    @Test
    void onlyOrReplaceMakesAViewPickUpWhatItReads() {
        String plain = OUTER.replace("OR REPLACE ", "");
        var cluster = new Cluster(STREAMS + slow(1) + plain + query("before"));
        cluster.apply(slow(2), plain + query("unchanged"));
        assertSame(cluster.plan("unchanged"), cluster.plan("before"));
        cluster.apply(OUTER);
        cluster.createAndCompare("picked_up");

        JsonNode definitions = cluster.backup().get("definitions");
        cluster.apply(slow(2) + OUTER);
        assertThat(cluster.backup().get("definitions")).isEqualTo(definitions);
    }

    @Test
    void aReplacedTableGoesWithTheLastQueryThatReadsIt() {
        var cluster = new Cluster(STREAMS);
        for (int day = 0; day < 15; day++) {
            cluster.apply("CREATE OR REPLACE TABLE limits (rtt_us BIGINT) AS VALUES /*" + "x".repeat(950_000) + "*/ ("
                    + day + ");");
            if (day == 3)
                cluster.apply("CREATE QUERY q AS SELECT COUNT(*) AS n FROM measurements JOIN limits USING (rtt_us);");
        }
        assertThat(cluster.backup().get("definitions")).hasSize(4);
        cluster.call("DELETE queries/q", "");
        cluster.apply(slow(1));
        assertThat(cluster.backup().get("definitions").toString())
                .contains("(14)")
                .doesNotContain("(3)");
    }

    @Test
    void theCatalogsLimitCountsBytes() {
        var cluster = new Cluster(STREAMS);
        String view = "CREATE VIEW v%d AS SELECT /*" + "測".repeat(330_000) + "*/ * FROM measurements;";
        for (int i = 0; i < 12; i++) cluster.call("POST sql", view.formatted(i));
        assertThat(Requests.send(cluster.nodes, cluster.first, "POST sql", view.formatted(12))
                        .status())
                .isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void restoredQueriesHaveTheirPlans(long seed) {
        var random = new SplittableRandom(seed);
        String file = STREAMS + slow(0) + OUTER;
        var cluster = new Cluster(file);
        var names = new ArrayList<String>();
        for (int step = 0; step < 16; step++)
            switch (step == 15 ? 3 : random.nextInt(4)) {
                case 0 -> cluster.apply(slow(random.nextInt(3)));
                case 1 -> cluster.apply(OUTER);
                case 2 ->
                    cluster.apply("ALTER STREAM measurements ADD COLUMN c" + step + " BIGINT;"
                            + " ALTER STREAM measurements SET (failover = '" + (100 + step) + " ms');");
                default -> {
                    names.add("q" + step);
                    cluster.createAndCompare(names.getLast());
                }
            }
        String backup = cluster.backup().toString();

        // The second generation shows that a restored cluster knows what its queries were planned on.
        for (String fresh : List.of(STREAMS + slow(7) + OUTER, seed % 2 == 0 ? file : STREAMS)) {
            var restored = new Cluster(fresh);
            assertThat(restored.call("POST catalog/restore", backup).get("problems"))
                    .isEmpty();
            for (String name : names) assertSame(restored.plan(name), cluster.plan(name));
            assertThat(restored.nodes.catalog().streams())
                    .isEqualTo(cluster.nodes.catalog().streams());
            JsonNode again = restored.backup();
            assertThat(restored.call("POST catalog/restore", backup)
                            .get("result")
                            .asText())
                    .startsWith("Restored no SQL");
            assertThat(restored.backup().get("definitions")).isEqualTo(again.get("definitions"));
            backup = again.toString();
        }
    }

    @Test
    void aRestoreLeavesTheClustersOwnDefinitionStanding() {
        var cluster = new Cluster(STREAMS + slow(1) + OUTER + query("old"));
        cluster.apply(slow(2) + OUTER);
        var restored = new Cluster(STREAMS + slow(2) + OUTER);
        restored.call("POST catalog/restore", cluster.backup().toString());
        restored.createAndCompare("later");
    }

    @Test
    void aBackupOfAnEarlierReleaseNamesTheQueriesThatItLeavesInDoubt() {
        var cluster = new Cluster(STREAMS + slow(1) + OUTER + query("doubtful"));
        cluster.apply(slow(2) + OUTER + "CREATE QUERY plain AS SELECT COUNT(*) AS n FROM measurements;");
        JsonNode backup = cluster.backup();

        // As this release backs up a query that 0.3 made.
        backup.get("queries").forEach(query -> ((ObjectNode) query).remove("planned_on"));
        var restored = new Cluster(STREAMS);
        assertThat(restored.call("POST catalog/restore", backup.toString()).get("problems"))
                .isEmpty();
        assertSame(restored.plan("doubtful"), cluster.plan("doubtful"));

        // As 0.3 does, and then as 0.2 does.
        backup.get("queries").forEach(query -> ((ObjectNode) query).remove(List.of("plan", "priority")));
        ((ObjectNode) backup).remove("slices");
        restored = new Cluster(STREAMS);
        assertThat(restored.call("POST catalog/restore", backup.toString()).get("problems"))
                .singleElement()
                .asString()
                .contains("doubtful may give other rows");
        assertSame(restored.plan("plain"), cluster.plan("plain"));
    }

    @Test
    void soDoesOneWhoseNewestViewCanNoLongerBePlanned() {
        ObjectNode backup = (ObjectNode) new Cluster(STREAMS + slow(1) + OUTER + query("doubtful")).backup();
        backup.withArray("definitions").add("CREATE OR REPLACE VIEW worse AS SELECT * FROM slow WHERE rtt_us > 1_000");
        backup.get("queries").forEach(query -> ((ObjectNode) query).remove(List.of("plan", "planned_on")));
        assertThat(new Cluster(STREAMS)
                        .call("POST catalog/restore", backup.toString())
                        .get("problems")
                        .toString())
                .contains("doubtful may give other rows");
    }

    @Test
    void aQueryWithAnOldCommentIsRestoredAndOneWhosePlanHasChangedIsNamed() {
        ObjectNode backup = (ObjectNode) new Cluster(STREAMS + slow(1) + OUTER + query("replanned")).backup();
        ((ObjectNode) backup.get("queries").get(0)).put("plan", "0123456789abcdef");
        backup.withArray("queries")
                .addObject()
                .put("name", "noted")
                .put("sql", "CREATE QUERY noted AS SELECT COUNT(*) AS n // how many\nFROM measurements");
        JsonNode answer = new Cluster(STREAMS).call("POST catalog/restore", backup.toString());
        assertThat(answer.get("result").asText()).contains("noted");
        assertThat(answer.get("problems")).singleElement().asString().contains("replanned may give other rows");
    }

    @Test
    void whatCanNotRunIsNamedAndTheRestIsRestored() {
        var cluster = new Cluster(
                STREAMS + slow(1) + OUTER + query("sound") + "CREATE QUERY kinds AS SELECT kind FROM route_changes;");
        cluster.call("POST revocations", "{\"token\": \"leaked\"}");
        ObjectNode backup = (ObjectNode) cluster.backup();
        backup.withArray("queries")
                .addObject()
                .put("name", "retired")
                .put("sql", "CREATE QUERY retired AS SELECT COUNT(*) AS n FROM measurements WHERE site = 'gone'");

        var restored = new Cluster(STREAMS.replace("kind VARCHAR", "kind BIGINT"));
        assertThat(restored.call("POST catalog/restore", backup.toString())
                        .get("problems")
                        .toString())
                .contains("The stream route_changes was not", "kinds was not", "retired was not");
        assertSame(restored.plan("sound"), cluster.plan("sound"));
        assertThat(restored.nodes.catalog().revokedTokens()).containsExactly("leaked");
    }
}
