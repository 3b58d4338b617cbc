package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script's statements resolve names in order, and take effect together or not at all. None ends a node. */
class ScriptsTest extends ScriptScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementReadsATableOfItsOwnScript(boolean placerDies) {
        start("measurements");
        Requests.begin(cluster, operatorsNode, "POST sql", OWNERS + counting("q", "owners"));
        assertThat(world.runUntil(() -> newest().holdWindow() != Query.OPEN, Duration.ofSeconds(10)))
                .isTrue();
        if (placerDies) {
            world.machines().forEach(Machine::losePower);
            world.machines().forEach(Machine::start);
        }
        world.runFor(Duration.ofSeconds(30));

        run("INSERT INTO owners VALUES (4, 'a'), (6, 'b')");
        assertThat(countOf("q")).isEqualTo(2);
    }

    @Test
    void aScriptThatTookEffectIsNotRefusedByTheNextPlacer() {
        startScript(OWNERS + counting("q", "measurements"), PLANNER);
        Machine placer = cluster.machine(cluster.placers().getFirst());
        List<Api.Response> answers = Requests.begin(cluster, operatorsNode, "POST sql", "DROP TABLE owners");
        cluster.onChange((_, after) -> {
            if (after.keyedTables().isEmpty()) world.network().cut(placer::equals, other -> !other.equals(placer));
        });

        world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(40));

        assertThat(cluster.catalog().keyedTables()).isEmpty();
        assertThat(answers.getFirst().status()).isIn(200, 503);
    }

    @Test
    void twoQueriesSwapTheirTables() {
        startScript("""
                CREATE VIEW lost AS SELECT ts, target FROM measurements WHERE rtt_us IS NULL;
                CREATE VIEW back AS SELECT ts, target FROM measurements WHERE rtt_us IS NOT NULL;
                """ + counting("q", latest("lost")) + counting("r", latest("back")), PLANNER);
        fill(8);
        List<Long> before = List.of(countOf("q"), countOf("r"));

        run(counting("q", latest("back")) + counting("r", latest("lost")));

        assertThat(List.of(countOf("r"), countOf("q"))).isEqualTo(before).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aTableMovesFromOneQueryToAnother(String table) {
        startScript(counting("q", table) + counting("r", "measurements"), PLANNER);
        long keys = fillAndExpire();

        run(counting("q", "measurements") + counting("r", table));

        assertThat(countOf("r", now() + 40)).isEqualTo(keys);
    }

    @Test
    void aReplacementSharesATableThatALateReaderBeganBeforeTheCluster() {
        start("measurements");

        run(counting("q", DERIVED_TABLE) + counting("report WITH (allowed_lateness = '100 s')", DERIVED_TABLE));

        fill(8);
        long window = now();
        assertThat(countOf("q", window)).isPositive().isEqualTo(countOf("report", window));
    }

    @Test
    void aScriptDropsWhatOnlyTheReplacedTextUsed() {
        startScript(OWNERS + "CREATE VIEW named AS SELECT name FROM owners;" + counting("q", "named"), PLANNER);
        String drops = "DROP VIEW named; DROP TABLE owners;";

        assertThat(send("POST sql", drops + counting("q", "measurements"))).isEqualTo(409);
        run(counting("q", "measurements") + drops);

        assertThat(cluster.catalog().keyedTables()).isEmpty();
        keysAfter(10);
    }

    @Test
    void aScriptMakesATableAgainForItsReplacement() {
        startScript(OWNERS + counting("q", "measurements"), PLANNER);
        run("INSERT INTO owners VALUES (4, 'a'), (6, 'b')");

        run("DROP TABLE owners;" + OWNERS + counting("q", "owners") + "INSERT INTO owners VALUES (5, 'c')");

        assertThat(countOf("q")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", OWNERS})
    void heldWindowsReadTheTableThatWasDroppedAfterThem(String madeAgain) {
        start("measurements");
        run(OWNERS + "INSERT INTO owners VALUES (4, 'a'), (6, 'b')");
        run(counting("q", "owners WHERE family NOT IN (SELECT FAMILY(target) FROM measurements)"));
        assertThat(keysAfter(10)).isEqualTo(2);
        site("s2").nodes().forEach(node -> cluster.machine(node.id()).losePower());
        world.runFor(Duration.ofSeconds(20));
        long held = now() - 5;

        run(counting("q", "measurements"));
        run("DROP TABLE owners;" + madeAgain);
        world.runFor(Duration.ofSeconds(10));
        ok("POST sites/s2/suspend?force=true", "");

        assertThat(countOf("q", held)).isEqualTo(2);
        assertThat(keysAfter(10)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queriesWhoseSharedPlanWouldBeHugeRunAlone(boolean inOneScript) {
        String total = "CREATE QUERY total AS SELECT COUNT(*) AS n FROM measurements GROUP BY region;";
        startScript(counting("q", TABLE) + (inOneScript ? "" : total), PLANNER);
        String listed = IntStream.range(0, 2400).mapToObj(n -> "" + 7 * n).collect(Collectors.joining(", "));
        String buckets = IntStream.range(0, 120)
                .mapToObj(n -> "COUNT(*) FILTER (WHERE rtt_us < " + n + ") AS under" + n)
                .collect(Collectors.joining(", "));
        cluster.onChange((_, after) -> assertThat(after.sharedJobs().size()).isZero());

        run("CREATE VIEW watched AS SELECT * FROM measurements WHERE rtt_us IN (" + listed + ")");
        run(total + "CREATE QUERY histogram AS SELECT " + buckets + " FROM watched GROUP BY region");

        keysAfter(20);
        assertThat(newest("histogram").isOpen()).isTrue();
    }

    @Test
    void aNameMeansOneThingInAnyCase() {
        startScript(OWNERS + counting("q", "measurements"), PLANNER);

        for (String name : List.of("Q", "measurements", "Owners"))
            assertThat(send("POST sql", counting(name, "measurements")))
                    .as(name)
                    .isEqualTo(409);
        assertThat(send("POST sql", OWNERS.replace("owners", "q"))).isEqualTo(409);
        assertThat(send("POST sql", "CREATE STREAM Q (ts TIMESTAMP NOT NULL)")).isEqualTo(409);

        ok("DELETE queries/q", "");
        run(counting("Q", "measurements"));
    }

    @Test
    void aQueryThatIsMadeAgainWithALatenessGivesWindowsAtOnce() {
        start("measurements");
        ok("DELETE queries/q", "");

        run("CREATE QUERY q WITH (allowed_lateness = '1 h') AS SELECT COUNT(*) + 7 AS n FROM measurements");

        assertThat(countOf("q")).isEqualTo(7);
    }

    @Test
    void versionsThatDifferOnlyInTheirSitesDoNotFillTheCatalog() {
        start("measurements");
        run("CREATE TABLE notes (family BIGINT, note VARCHAR) AS VALUES "
                + IntStream.range(0, 15)
                        .mapToObj(n -> "(" + n + ", '" + n + "x".repeat(60_000) + "')")
                        .collect(Collectors.joining(", ")));
        for (int n = 0; n < 10; n++)
            run(counting(
                    "large" + n,
                    "measurements JOIN notes ON notes.family = FAMILY(target) + " + n + " AND note > source"));

        for (int outage = 0; outage < 3; outage++) {
            ok("POST sites/s2/suspend", "");
            assertThat(world.runUntil(() -> !newest().leftOutSites().isEmpty(), Duration.ofSeconds(90)))
                    .isTrue();
            ok("POST sites/s2/resume", "");
            assertThat(world.runUntil(() -> newest().leftOutSites().isEmpty(), Duration.ofSeconds(90)))
                    .isTrue();
        }

        run(counting("another", "measurements"));
    }
}
