package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.catalog.Inputs;
import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlPlane;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.Handover;
import dev.braid.control.lifecycle.Handovers;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Formats;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outages and operators' steps below a query that reads others. */
class ReadersInputsTest extends ScriptScenario {
    private static final String TARGETS = "CREATE OR REPLACE QUERY q AS SELECT DISTINCT target FROM measurements;";

    private static String at(String site) {
        return "CREATE QUERY at_" + site + " AS SELECT DISTINCT site, target FROM measurements WHERE site = '" + site
                + "';";
    }

    @ParameterizedTest
    @ValueSource(strings = {"(SELECT DISTINCT target FROM measurements WHERE site = 's2')", "at_s2"})
    void aReaderThatWaitsForASuspendedSiteKeepsTheResultsThatItReads(String own) {
        startScript(
                TARGETS + at("s2") + "CREATE QUERY known AS SELECT COUNT(*) AS n FROM " + own
                        + " own RIGHT JOIN LATEST(TABLE q, DESCRIPTOR(window_time), DESCRIPTOR(target)) seen USING (target);"
                        + counting("all_known", "LATEST(TABLE q, DESCRIPTOR(window_time), DESCRIPTOR(target))"),
                PLANNER,
                withConsolesAt("s0"));
        ok("PUT retention", "{\"retention_s\": 60}");
        var known = new Console(cluster, site("s0"), 0, "known", newest("known").firstWindow(), deliveries);
        fill(3);
        Runnable heal = cut("s2");
        world.runFor(Duration.ofSeconds(8));
        long cut = now();
        ok("POST sites/s2/suspend", "");
        fill(3);
        world.runFor(Duration.ofSeconds(200));
        assertThat(oldestKept()).as("the other sites' batches expire").isGreaterThan(cut + 60);

        heal.run();
        ok("POST sites/s2/resume", "");
        world.runFor(Duration.ofSeconds(60));
        assertThat(known.isLagging()).as("%s", known).isFalse();
        assertThat(deliveries.of("known").subMap(cut, cut + 200)).hasSize(200);
        assertThat(countOf("known")).isPositive().isEqualTo(countOf("all_known"));
    }

    @Test
    void aReaderThatWaitsForASuspendedSiteKeepsItsTableThroughAnUpgrade() {
        startScript(
                TARGETS
                        + at("s2")
                        + counting("known", "LATEST(TABLE at_s2, DESCRIPTOR(window_time), DESCRIPTOR(target))"),
                PLANNER,
                withConsolesAt("s0"));
        feed("s2");
        world.runFor(Duration.ofSeconds(3));
        sources.forEach(SimulatedSource::stop);
        long keys = countOf("known");
        expire();
        Runnable heal = cut("s2");
        world.runFor(Duration.ofSeconds(8));
        ok("POST sites/s2/suspend", "");
        expire();
        long safe = cluster.catalog().safeBeforeWindow();
        Query stored = replan("known", newest("known").firstWindow());
        world.runFor(Duration.ofSeconds(20));
        assertThat(cluster.catalog().safeBeforeWindow()).isGreaterThanOrEqualTo(safe);
        heal.run();
        ok("POST sites/s2/resume", "");
        world.runFor(Duration.ofSeconds(60));
        assertThat(newest("known").id()).isGreaterThan(stored.id());
        assertThat(countOf("known")).isPositive().isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 300})
    void aLossThatIsAcceptedTakesOnlyThatSitesRowsFromAReader(int outageSeconds) {
        String paths = " AS WITH paths AS (SELECT window_time AS ts, site, target FROM at_s2"
                + " UNION ALL SELECT window_time, site, target FROM at_s0)";
        startScript(
                TARGETS + at("s0") + at("s2")
                        + "CREATE QUERY known" + paths
                        + " SELECT COUNT(*) AS n FROM LATEST(TABLE paths, DESCRIPTOR(ts), DESCRIPTOR(site, target)) WHERE site = 's0';"
                        + "CREATE QUERY every" + paths + " SELECT COUNT(*) AS n FROM paths;"
                        + counting("sound", "LATEST(TABLE at_s0, DESCRIPTOR(window_time), DESCRIPTOR(target))"),
                PLANNER,
                withConsolesAt("s0", "s1"));
        List<Console> consoles = List.of(
                new Console(cluster, site("s0"), 0, "known", newest("known").firstWindow(), deliveries),
                new Console(cluster, site("s1"), 0, "known", newest("known").firstWindow(), deliveries),
                new Console(cluster, site("s1"), 0, "every", newest("every").firstWindow(), deliveries));
        fill(3);
        List<NodeId> members = cluster.ingestNodes(site("s2"));
        List<Machine> lost = members.stream().map(cluster::machine).toList();
        for (Machine machine : lost) {
            machine.losePower();
            machine.disk().wipe();
        }
        long loss = now();
        lost.forEach(Machine::start);
        fill(3);
        world.runFor(Duration.ofSeconds(outageSeconds));
        ok("POST sites/s2/suspend?force=true", "");
        ok("POST nodes/" + members.getFirst() + "/accept-loss?force=true", "");
        ok("POST sites/s2/resume", "");
        world.runFor(Duration.ofSeconds(60));

        assertThat(consoles).as("%s", cluster.complaints()).noneMatch(Console::isLagging);
        assertThat(countOf("known")).isPositive().isEqualTo(countOf("sound"));
        ResultWindow during = deliveries.of("every").get(loss + 2);
        assertThat(during.partial()).isTrue();
        assertThat(numberIn(during)).isPositive();
        assertThat(deliveries.of("known").lastEntry().getValue().partial()).isFalse();

        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        world.runFor(Duration.ofSeconds(30));
        assertThat(countOf("known")).isEqualTo(countOf("sound"));
    }

    @Test
    void aReaderSkipsNoWindowWhenTheResultsThatItLooksBackOnAreLost() {
        String hop = "HOP(TABLE q, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '60' SECOND)";
        startScript(TARGETS + counting("recent", hop), PLANNER, withConsolesAt("s0"));
        feed("s1");
        var recent =
                new Console(cluster, site("s0"), 0, "recent", newest("recent").firstWindow(), deliveries);
        world.runFor(Duration.ofSeconds(10));
        Query replaced = newest();
        run(TARGETS.replace(";", " WHERE ts IS NOT NULL OR rtt_us > 0;"));
        assertThat(world.runUntil(() -> cluster.catalog().replicasFor(replaced).isEmpty(), Duration.ofSeconds(40)))
                .isTrue();
        loseFilesAt(site("s0"), name -> name.startsWith("results/"));
        world.runFor(Duration.ofSeconds(70));
        assertThat(recent.isLagging()).as("%s", recent).isFalse();
        assertThat(deliveries.of("recent").lastEntry().getValue().partial()).isFalse();
    }

    @Test
    void theCatalogKnowsWhichOfAReadersWindowsLeftASiteOutEvenOnceItsInputIsGone() {
        String kept = "CREATE OR REPLACE QUERY kept WITH (retention = '1 d') AS SELECT COUNT(*) AS n FROM ";
        startScript(
                TARGETS + "CREATE QUERY middle AS SELECT DISTINCT target FROM"
                        + " HOP(TABLE q, DESCRIPTOR(window_time), INTERVAL '1' SECOND, INTERVAL '5' SECOND);"
                        + kept + "middle;",
                PLANNER);
        new Console(cluster, site("s0"), 0, "kept", newest("kept").firstWindow(), deliveries);
        ok("PUT retention", "{\"retention_s\": 60}");
        ok("POST sites/s2/suspend", "");
        world.runFor(Duration.ofSeconds(15));
        ok("POST sites/s2/resume", "");
        world.runFor(Duration.ofSeconds(25));
        assertThat(deliveries.of("kept").values())
                .anyMatch(window -> !window.leftOutSites().isEmpty());
        assertAbsencesAreThoseOfTheWindows();

        run(kept + "measurements;");
        world.runFor(Duration.ofSeconds(20));
        for (String name : List.of("middle", "q")) ok("DELETE queries/" + name, "");
        console.close();
        assertThat(world.runUntil(
                        () -> cluster.catalog().queries().stream()
                                .allMatch(query -> query.name().equals("kept")),
                        Duration.ofSeconds(300)))
                .isTrue();
        assertAbsencesAreThoseOfTheWindows();
    }

    private void assertAbsencesAreThoseOfTheWindows() {
        List<LeftOutSpan> spans = cluster.catalog().queries().stream()
                .filter(version -> version.name().equals("kept"))
                .flatMap(version -> Inputs.of(cluster.catalog(), version).absences().stream())
                .toList();
        for (ResultWindow result : deliveries.of("kept").values())
            assertThat(spans.stream()
                            .filter(span -> span.firstWindow() <= result.window() && result.window() < span.endWindow())
                            .map(LeftOutSpan::site)
                            .distinct())
                    .as("window %d by %s", result.window(), spans)
                    .containsExactlyElementsOf(result.leftOutSites());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void readersGoOnWithoutAnyConsoleNodesThatMayStop(int consoleNodes) {
        var script = new StringBuilder(TARGETS);
        for (int i = 0; i < 4; i++)
            script.append(counting("r" + i, "q WHERE window_time > TIMESTAMP '200" + i + "-01-01 00:00:00'"));
        List<Node> nodes = IntStream.rangeClosed(1, consoleNodes)
                .mapToObj(i -> new Node(new NodeId("c-" + i), "c", "c-" + i + ":1", "c-" + i + ":2"))
                .toList();
        var sites = new ArrayList<>(withConsolesAt().sites());
        sites.add(new Site("c", site0().region(), site0().location(), List.of(), true, nodes, List.of()));
        startScript(script.toString(), PLANNER, new Topology(sites));
        world.runFor(Duration.ofSeconds(20));
        int allowed = 0;
        for (Node staying : nodes) {
            List<String> others = nodes.stream()
                    .filter(node -> !node.equals(staying))
                    .map(node -> node.id().name())
                    .toList();
            JsonNode verdict = ok("GET ok-to-stop?nodes=" + String.join(",", others), "");
            if (!verdict.path("ok").asBoolean()) continue;
            allowed++;
            others.forEach(name -> world.machine(name).losePower());
            world.runFor(Duration.ofSeconds(8));
            for (int i = 0; i < 4; i++)
                assertThat(cluster.running(staying.id())
                                .member()
                                .results()
                                .feed("r" + i)
                                .nextWindow())
                        .as("r%d without %s", i, others)
                        .isGreaterThan(now() - 3);
            others.forEach(name -> world.machine(name).start());
            world.runFor(Duration.ofSeconds(40));
        }
        assertThat(allowed).isPositive();
    }

    @Test
    void aRetiredSiteAndADeadNodeHoldNeitherAnUpgradeNorItsReaders() {
        startScript(TARGETS + counting("reader", "q"), PLANNER, withConsolesAt("s0"));
        ok("POST sites/s2/suspend", "");
        site("s2").nodes().forEach(node -> cluster.machine(node.id()).losePower());
        world.runFor(Duration.ofSeconds(120));
        ok("DELETE sites/s2?force=true", "");
        world.machines().forEach(machine -> machine.releases.staged.put("9.0.1", Formats.OWN));
        assertThat(ok("POST upgrade?dry_run=true", "{\"release\": \"9.0.1\"}").path("away"))
                .isEmpty();

        cluster.machine(new NodeId("s0-3")).losePower();
        world.runFor(Duration.ofSeconds(10));
        Query stored = replan("reader");
        world.runFor(Duration.ofSeconds(20));
        assertThat(newest("reader").id()).isGreaterThan(stored.id());
        assertThat(countOf("reader")).isZero();
    }

    @Test
    void aQueryWhoseCheckpointsAreCutOffAtAnUpgradeGoesOnOnceTheyAreBack() {
        startScript(query("n", REGIONAL_TABLE), PLANNER, withConsolesAt("s0"));
        long keys = fillAndExpire();

        List<Machine> away = baseline().checkpoints().getLast().holders().stream()
                .map(cluster::machine)
                .toList();
        away.forEach(Machine::losePower);
        world.runFor(Duration.ofSeconds(10));
        replan("q");
        world.runFor(Duration.ofSeconds(200));
        away.forEach(Machine::start);
        assertThat(keysAfter(90)).isEqualTo(keys);
    }

    @Test
    void aSiteWhoseConsolesAreSwitchedOffDoesNotCallItsQueriesDropped() {
        startScript(TARGETS, PLANNER, withConsolesAt("s0", "s1"));
        ResultSeries feed =
                cluster.running(new NodeId("s0-1")).member().results().feed("q");
        edit(draft -> draft.topology = withConsolesAt("s1"));
        assertThat(feed.endedBecause()).contains("no longer serves consoles");
    }

    /** As an upgrade leaves a query whose plan has changed. */
    private Query replan(String name) {
        return replan(name, now() + 5);
    }

    private Query replan(String name, long holdWindow) {
        Query stored = newest(name);
        var purpose = new Handover.Replan(
                stored, IntStream.range(0, stored.tables().size()).boxed().toList());
        edit(draft ->
                Handovers.begin(draft.toState(), draft, Handover.planned(name, purpose, holdWindow, draft.version)));
        return stored;
    }

    /** Every node that is up gets the same next version. */
    private void edit(Consumer<Draft> change) {
        List<Machine> up = world.machines().stream().filter(Machine::isUp).toList();
        Function<Machine, CatalogStore> store = machine -> ((ControlPlane)
                        cluster.running(new NodeId(machine.name())).member().control())
                .parts()
                .store();
        EncodedCatalog newest = up.stream()
                .map(store)
                .max(Comparator.comparingLong(CatalogStore::version))
                .orElseThrow()
                .encoded();
        var draft = new Draft(newest.state(), newest.version() + 2);
        change.accept(draft);
        for (Machine machine : up) machine.run(() -> store.apply(machine).offer(newest.next(draft.toState())));
        world.runFor(Duration.ofSeconds(2));
    }

    private Site site0() {
        return withConsolesAt().sites().getFirst();
    }

    private Topology withConsolesAt(String... names) {
        return new Topology(DrawnGeography.draw(3, new SplittableRandom(1)).sites().stream()
                .map(site -> new Site(
                        site.name(),
                        site.region(),
                        site.location(),
                        site.streams(),
                        Set.of(names).contains(site.name()),
                        site.nodes(),
                        site.trios()))
                .toList());
    }

    private Runnable cut(String site) {
        Predicate<Machine> inside = machine -> cluster.siteOf(machine).name().equals(site);
        return world.network().cut(inside, inside.negate());
    }

    private void loseFilesAt(Site site, Predicate<String> lost) {
        List<Machine> machines =
                site.nodes().stream().map(node -> cluster.machine(node.id())).toList();
        machines.forEach(Machine::losePower);
        for (Machine machine : machines) {
            Map<String, byte[]> files = machine.disk().copy();
            files.keySet().removeIf(lost);
            machine.disk().restore(files);
            machine.start();
        }
    }
}
