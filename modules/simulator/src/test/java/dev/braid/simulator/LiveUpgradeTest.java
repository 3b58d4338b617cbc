package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.api.Api;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.ControlPlane;
import dev.braid.platform.Release;
import dev.braid.platform.Warning;
import dev.braid.wire.Formats;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code braid upgrade} under load. Choose seeds with {@code -Dupgrade.seeds=COUNT}. */
class LiveUpgradeTest extends OutageScenario {
    private static final String SAME = "9.0.1", NEXT = "9.1.0";
    private static final Formats NEXT_FORMATS = new Formats(Formats.PROTOCOL + 20, Formats.ENCODING, Formats.STORAGE);
    private static final Set<String> ENDS = Set.of("done", "checked", "refused", "failed");
    private static final String SQL = """
            CREATE STREAM measurements (ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT);
            CREATE STREAM route_changes (ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR);
            CREATE QUERY by_region WITH (leave_out_after = '4 s') AS SELECT region, COUNT(*) AS n FROM measurements GROUP BY region;
            CREATE QUERY recent WITH (leave_out_after = '4 s') AS
            SELECT region, MAX(rtt_us) AS most FROM LAGGED(TABLE measurements, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY region;
            """;

    private SplittableRandom random;
    private long first;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("upgrade.seeds", 6));
    }

    static LongStream fewSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("upgrade.seeds", 2));
    }

    @Test
    void equalNumbersGoOutNodeByNodeAndBackWithNoLateWindow() {
        begin(1);
        assertThat(upgrade("POST upgrade", SAME, "s1-1").path("stage").asText()).isEqualTo("done");
        assertThat(running(SAME)).containsExactly("s1-1");
        assertThat(Requests.json(ask("s0-1", "GET status")).path("problems").findValuesAsText("code"))
                .contains("mixed-releases");
        upgrade("POST upgrade", SAME);
        assertThat(running(Release.VERSION)).isEmpty();
        upgrade("POST upgrade", Release.VERSION);
        assertThat(running(SAME)).isEmpty();
        run(5);
        assertThat(deliveries.lateFrom(first)).isEmpty();
        checkAll();
    }

    @Test
    void aRefusalOrADryRunChangesNothing() {
        begin(2);
        assertThat(upgrade("POST upgrade?dry_run=true", NEXT).path("way").asText())
                .isEqualTo("all at once");
        assertThat(upgrade("POST upgrade", NEXT, "s1-1").path("reasons").toString())
                .contains("none can go ahead");
        world.machine("s2-1").releases.staged.remove(NEXT);
        assertThat(upgrade("POST upgrade", NEXT).path("reasons").toString()).contains("s2-1: it is not staged");
        assertThat(Requests.send(cluster, new NodeId("s0-1"), "POST upgrade", "{\"release\": \"1/../../tmp\"}")
                        .status())
                .isEqualTo(400);
        run(15);
        assertThat(running(NEXT)).isEmpty();
        assertThat(world.machines()).allMatch(machine -> machine.releases.standby() == null);
    }

    @Test
    void aNodeThatWasGivenALaterProtocolByHandTakesNobodyWithIt() {
        begin(3);
        Machine stray = world.machine("s2-1");
        stray.releases.prepare(NEXT);
        stray.releases.handOver(Set.of());
        run(30);
        assertThat(running(NEXT)).containsExactly("s2-1");
    }

    @Test
    void aReleaseThatDiesStopsAtItsFirstNode() {
        begin(4);
        world.machines().forEach(machine -> machine.releases.handOverMillis = 3_600_000);
        assertThat(upgrade("POST upgrade", SAME).path("stage").asText()).isEqualTo("failed");
        assertThat(world.machines()).filteredOn(machine -> !machine.isUp()).hasSize(1);
    }

    @Test
    void aSwitchMakesFewWindowsLateThoughAMemberDiesJustBeforeIt() {
        begin(5);
        while (!step("POST upgrade", NEXT).path("stage").asText().equals("switching")) run(0.5);
        long atMillis = ((ControlPlane) cluster.running(placer()).member().control())
                .parts()
                .state()
                .switchover()
                .atMillis();
        run((atMillis - world.millis() - 100) / 1000.0);
        for (var site : cluster.topology.sites())
            cluster.machine(site.nodes().get(1).id()).losePower();
        run(20);
        assertThat(deliveries.lateFrom(first))
                .as("one line for each query, site and window")
                .hasSizeLessThan(5 * consoles.size());
        assertThat(consoles).noneMatch(console -> console.isLagging());
        for (Machine machine : world.machines()) if (!machine.isUp()) machine.releases.staged.remove(NEXT);
        world.machines().forEach(Machine::start);
        run(10);
        assertThat(cluster.running(new NodeId("s0-2")).member().warnings())
                .extracting(Warning::code)
                .contains("upgrade-blocked");
        world.machines().forEach(machine -> machine.releases.staged.put(NEXT, NEXT_FORMATS));
        run(30);
        assertThat(running(Release.VERSION)).isEmpty();
        checkAll();
    }

    /** Results stand still before the nodes start, and no witness outlives that. */
    @Test
    void aSiteThatIsCutOffAtTheCommitIsLeftOut() {
        commitSwitch(6);
        Runnable heal = cut("s4");
        assertThat(millisUntilLiveWithout("s4")).isLessThan(15_000);
        heal.run();
        awaitAllSites(120);
        checkAll();
    }

    /** The consoles of s0 or s1 may have had a window that the others lack. Then that site must be waited for. */
    @ParameterizedTest
    @MethodSource("fewSeeds")
    void consolesAgreeWheneverASiteIsCutOffInASwitch(long seed) {
        commitSwitch(seed);
        run(random.nextDouble(6));
        Runnable heal = cut("s" + seed % 3);
        run(25);
        heal.run();
        awaitAllSites(120);
        checkAll();
    }

    @Test
    void aSwitchMakesFewWindowsLateThoughASiteIsCutOffThroughout() {
        begin(7);
        Runnable heal = cut("s4");
        run(30);
        long from = now();
        upgrade("POST upgrade", NEXT);
        run(60);
        assertThat(deliveries.lateFrom(from)).hasSizeLessThan(5 * consoles.size());
        heal.run();
        awaitAllSites(120);
        assertThat(running(Release.VERSION)).isEmpty();
        checkAll();
    }

    @Test
    void aSwitchComesThoughQueriesKeepChanging() {
        begin(8);
        world.machines().forEach(machine -> machine.releases.prepareMillis = 10_000);
        for (long end = now() + 30; running(NEXT).isEmpty(); step("POST upgrade", NEXT)) {
            assertThat(now()).isLessThan(end);
            send(
                    "s0-1",
                    "POST queries",
                    "CREATE QUERY q" + world.millis() + " AS SELECT COUNT(*) AS n FROM route_changes;");
        }
        run(20);
        assertThat(running(Release.VERSION)).isEmpty();
        assertThat(cluster.catalog().queries()).hasSizeGreaterThan(8);
        checkAll();
    }

    /** Any node may take the request, and the caller comes and goes. */
    @ParameterizedTest
    @MethodSource("seeds")
    void everyNodeGetsThereAndNothingIsLostWhateverFails(long seed) {
        begin(seed);
        String release = seed % 2 == 0 ? NEXT : SAME;
        Runnable heal = seed % 3 == 0 ? cut("s4") : () -> {};
        for (int left = 4; left > 0; left--) {
            for (int steps = random.nextInt(release.equals(NEXT) ? 7 : 20); steps > 0; steps--)
                step("POST upgrade", release);
            run(random.nextDouble(2));
            Machine victim = cluster.machine(random.nextInt(3) == 0 ? placer() : anyNode());
            boolean pauses = random.nextInt(4) == 0;
            if (pauses) victim.pause();
            else victim.kill();
            world.after(Duration.ofMillis(random.nextLong(12_000)), pauses ? victim::resume : victim::start);
        }
        run(12);
        upgrade("POST upgrade", release);
        heal.run();
        run(30);
        // A switch needs no further command.
        if (running(NEXT).isEmpty()) upgrade("POST upgrade", release);
        assertThat(running(Release.VERSION)).isEmpty();
        awaitAllSites(120);
        checkAll();
    }

    private void begin(long seed) {
        start(seed, 5, SQL);
        random = world.forkRandom();
        first = now();
        for (Machine machine : world.machines()) {
            machine.releases.staged.put(SAME, Formats.OWN);
            machine.releases.staged.put(NEXT, NEXT_FORMATS);
            machine.releases.prepareMillis = random.nextLong(500, 4000);
            machine.releases.handOverMillis = random.nextLong(100, 600);
        }
    }

    private void commitSwitch(long seed) {
        begin(seed);
        run(35); // While a cluster forms, no site is left out.
        while (!step("POST upgrade", NEXT).path("stage").asText().equals("switching")) run(0.5);
    }

    private JsonNode upgrade(String line, String release, String... canaries) {
        for (long end = now() + 600; now() < end; ) {
            JsonNode page = step(line, release, canaries);
            if (ENDS.contains(page.path("stage").asText())) return page;
        }
        throw new AssertionError("it never ends: " + step(line, release, canaries));
    }

    private JsonNode step(String line, String release, String... canaries) {
        run(0.7);
        NodeId at = anyNode();
        while (!cluster.machine(at).isUp()) at = anyNode();
        String nodes = canaries.length == 0 ? "" : '"' + String.join("\",\"", canaries) + '"';
        List<Api.Response> answer =
                Requests.begin(cluster, at, line, "{\"release\": \"%s\", \"nodes\": [%s]}".formatted(release, nodes));
        world.runUntil(() -> !answer.isEmpty(), Duration.ofSeconds(3));
        return Requests.json(answer.isEmpty() ? new Api.Response(0, new byte[0]) : answer.getFirst());
    }

    private NodeId anyNode() {
        List<Node> nodes = cluster.topology.nodes();
        return nodes.get(random.nextInt(nodes.size())).id();
    }

    private NodeId placer() {
        return cluster.placers().isEmpty() ? anyNode() : cluster.placers().getFirst();
    }

    private List<String> running(String release) {
        return world.machines().stream()
                .filter(machine -> machine.releases.version().equals(release))
                .map(Machine::name)
                .toList();
    }

    private void checkAll() {
        assertThat(sources).allMatch(source -> source.lateWindows().ceiling(first) == null);
        checkResults();
    }
}
