package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.check.Layer;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.world.Machine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Queries that read other queries' results. */
class StackedQueriesTest extends ScriptScenario {
    private static final String COUNTS =
            "CREATE OR REPLACE QUERY q AS SELECT site AS k, COUNT(*) AS v FROM measurements GROUP BY site;";

    private static String reader(String name, Layer.Shape shape, String input) {
        return "CREATE OR REPLACE QUERY " + name + " AS " + new Layer(shape, input, "q", 4).sql() + ";";
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 4);
    }

    /** For more, run {@code bin/braid simulate --stacked}. */
    @ParameterizedTest
    @MethodSource("seeds")
    void drawnStacksEqualTheirModelThroughAStorm(long seed) throws IOException {
        String sql = Files.readString(Path.of(System.getProperty("braid.root"), "examples", "lanternet.sql"));
        var settings = new Simulation.Settings(sql, 3, 1, Duration.ofSeconds(15), false).withAStack(seed);
        assertThat(new Simulation(seed, settings, PLANNER).run().delaysMillis()).isNotEmpty();
    }

    @Test
    void everyShapeIsExactAndOnTimeWhileAConsoleNodeDiesAndNamesASuspendedSite() {
        startWithProbes(COUNTS + reader("middle", Layer.Shape.HOP, "q"));
        for (Layer.Shape shape : Layer.Shape.values()) run(reader("r_" + shape, shape, "middle"));
        watchAll();
        world.runFor(Duration.ofSeconds(8));
        long calm = now();
        cluster.machine(new NodeId("s0-2")).losePower();
        world.runFor(Duration.ofSeconds(10));
        assertThat(deliveries.lateFrom(calm)).isEmpty();

        run(reader("middle", Layer.Shape.LAGGED, "q"));
        cluster.machine(new NodeId("s0-2")).disk().restore(Map.of());
        cluster.machine(new NodeId("s0-2")).start();
        world.runFor(Duration.ofSeconds(10));
        ok("POST sites/s2/suspend", "");
        world.runFor(Duration.ofSeconds(15));
        for (String name : deliveries.queries())
            assertThat(last(name).leftOutSites()).as(name).containsExactly("s2");
        ok("POST sites/s2/resume", "");
        world.runFor(Duration.ofSeconds(25));
        for (String name : deliveries.queries())
            assertThat(last(name).leftOutSites()).as(name).isEmpty();
        check();
    }

    @Test
    void aTableOfResultsOutlivesThemAndAPowerLoss() {
        startScript(
                COUNTS.replace("site AS k, COUNT(*) AS v", "site AS k, 3 * COUNT(*) AS v")
                        + reader("kept", Layer.Shape.LATEST, "q"),
                PLANNER);
        watchAll();
        fill(4);
        byte[] rows = last("kept").rowsJson();
        assertThat(rows).asString(StandardCharsets.UTF_8).contains("s0");
        long filled = now();
        expire();
        assertThat(world.runUntil(
                        () -> cluster.running(new NodeId("s0-1"))
                                        .member()
                                        .results()
                                        .feed("q")
                                        .oldestKept()
                                > filled,
                        Duration.ofSeconds(200)))
                .isTrue();
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        run(reader("second", Layer.Shape.LATEST, "q"));
        new Console(cluster, site("s0"), 0, "second", newest("second").firstWindow(), deliveries);
        world.runFor(Duration.ofSeconds(30));
        assertThat(last("kept").rowsJson())
                .isEqualTo(rows)
                .isEqualTo(last("second").rowsJson());
    }

    @Test
    void aReaderIsStaleWithItsInputAndNamesTheCauseAtTheBottom() {
        startWithProbes(COUNTS + reader("middle", Layer.Shape.HOP, "q") + reader("top", Layer.Shape.FILTER, "middle"));
        Predicate<Machine> inside = machine -> cluster.siteOf(machine).name().equals("s2");
        Runnable heal = world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(20));
        assertThat(cluster.running(new NodeId("s0-1"))
                        .member()
                        .results()
                        .feed("top")
                        .waitingFor())
                .containsExactly("s2");
        assertThat(ok("GET why-stale?query=top", "").toString())
                .contains("site-unreachable", "s2")
                .doesNotContain("stage-behind");
        heal.run();
        watchAll();
        world.runFor(Duration.ofSeconds(20));
        check();
    }

    @Test
    void whatWouldLeaveAReaderWithoutItsInputIsRefused() {
        startWithProbes(COUNTS + reader("middle", Layer.Shape.HOP, "q") + reader("top", Layer.Shape.FILTER, "middle"));
        assertThat(refusal("DELETE queries/q", "")).contains("read by middle");
        assertThat(refusal("POST sql", COUNTS.replace("AS v", "AS n"))).contains("middle reads the column v");
        assertThat(refusal("POST sql", COUNTS.replace("COUNT(*)", "AVG(rtt_us)")))
                .contains("middle reads the column v");
        assertThat(refusal("POST sql", COUNTS.replace(" q ", " q WITH (allowed_lateness = '5 s') ")))
                .contains("more lateness");
        assertThat(refusal("POST sql", reader("q", Layer.Shape.FILTER, "top"))).contains("its own results");
        assertThat(send("POST queries from=" + (newest().firstWindow() - 1), reader("early", Layer.Shape.FILTER, "q")))
                .isEqualTo(422);

        run(COUNTS.replace("AS v", "AS v, MAX(rtt_us) AS slowest"));
        run(COUNTS);
        for (String name : List.of("top", "middle", "q")) ok("DELETE queries/" + name, "");
        assertThat(world.runUntil(() -> cluster.catalog().replicas().isEmpty(), Duration.ofSeconds(60)))
                .isTrue();
    }

    @Test
    void aWindowThatReadsAVersionWithoutItsColumnSaysPartial() {
        startWithProbes(COUNTS.replace("AS v", "AS n"));
        run(COUNTS + reader("late_comer", Layer.Shape.FILTER, "q"));
        long switched = newest().firstWindow();
        world.runFor(Duration.ofSeconds(5));
        ok("POST queries?from=" + (switched - 3), reader("back", Layer.Shape.HOP, "q"));
        new Console(cluster, site("s0"), 0, "back", switched - 3, deliveries);
        world.runFor(Duration.ofSeconds(8));
        assertThat(deliveries.of("back").values())
                .hasSizeGreaterThan(8)
                .allSatisfy(window -> assertThat(window.partial()).isEqualTo(window.window() < switched + 3));
        assertThat(deliveries.of("back").get(switched - 1).rowsJson())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("[]");
    }

    @Test
    void aReaderStopsWithItsInputAndGoesOnWithoutAGapOnceBothAreMended() {
        String readers = reader("middle", Layer.Shape.LATEST, "q") + reader("top", Layer.Shape.HOP, "middle");
        startWithProbes(COUNTS + readers);
        stopQuery();
        assertThat(world.runUntil(() -> newest("top").stoppedBecause() != null, Duration.ofSeconds(90)))
                .isTrue();
        assertThat(newest("middle").stoppedBecause()).contains("it reads q, which was stopped");
        assertThat(refusal("POST sql", readers)).contains("mend that first");
        long stopped = newest("top").endWindow();

        run(COUNTS + readers);
        var top = new Console(cluster, site("s0"), 0, "top", stopped - 2, deliveries);
        world.runFor(Duration.ofSeconds(30));
        assertThat(top.isLagging()).isFalse();
        assertThat(last("top").partial()).isFalse();
    }

    @Test
    void aBackupBringsAStackBackWhateverItsOrder() {
        startWithProbes(COUNTS + reader("z", Layer.Shape.HOP, "q") + reader("a", Layer.Shape.FILTER, "z"));
        String backup = ok("GET catalog", "").toString();
        for (String name : List.of("a", "z", "q")) ok("DELETE queries/" + name, "");
        assertThat(ok("POST catalog/restore", backup).path("problems")).isEmpty();
        new Console(cluster, site("s0"), 0, "a", newest("a").firstWindow(), deliveries);
        world.runFor(Duration.ofSeconds(12));
        assertThat(last("a").partial()).isFalse();
    }

    private void startWithProbes(String script) {
        startScript(script, PLANNER);
        cluster.topology.sites().forEach(site -> feed(site.name()));
        world.runFor(Duration.ofSeconds(5));
    }

    private void watchAll() {
        for (Query query : cluster.catalog().queries())
            new Console(cluster, site("s0"), 0, query.name(), query.firstWindow(), deliveries);
    }

    private ResultWindow last(String name) {
        assertThat(deliveries.of(name).lastKey()).as(name).isGreaterThan(now() - 3);
        return deliveries.of(name).lastEntry().getValue();
    }

    private String refusal(String line, String body) {
        Api.Response response = Requests.send(cluster, operatorsNode, line, body);
        assertThat(response.status()).isEqualTo(409);
        return Requests.json(response).path("error").asText();
    }

    private void check() {
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(5));
        new ResultCheck(cluster, sources, deliveries).run();
    }
}
