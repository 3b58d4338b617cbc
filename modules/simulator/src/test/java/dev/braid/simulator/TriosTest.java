package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.cluster.Trios;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.ingest.Declaration;
import dev.braid.simulator.check.ExportCheck;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trios of a site of six nodes change while it runs. A source throws if it gets a late window. */
class TriosTest extends TrioScenario {

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aTableOutlivesItsInputAndTheNodesOfTheTrioThatSavedIt(int coresOfANode) {
        cores = coresOfANode;
        startWith(1);
        long keys = fillAndExpire();
        if (cores > 1) world.runFor(Duration.ofSeconds(Buckets.REST_WINDOWS));
        assertThat(list(FIRST, SECOND)).isEqualTo(200);
        await(() -> cores > 1 ? bucketsOf("s0+2/3") > 0 : bucketsOf("s0+2") == 60);
        assertThat(list(SECOND)).isEqualTo(200);
        await(() -> bucketsOf("s0") == 0 && ingestList().size() == 1);

        for (int node = 1; node <= 3; node++) world.machine("s0-" + node).kill();
        world.runFor(Duration.ofSeconds(30));
        for (Machine machine : world.machines()) {
            if (!machine.isUp()) continue;
            machine.losePower();
            machine.start();
        }
        assertThat(Requests.ok(cluster, new NodeId("s0-4"), "GET trios", "").findValuesAsText("retired"))
                .contains("true");
        world.runFor(Duration.ofSeconds(20));
        for (int node = 1; node <= 3; node++) {
            world.machine("s0-" + node).disk().wipe();
            world.machine("s0-" + node).start();
        }
        assertThat(keysAfter(20)).isEqualTo(keys);
    }

    @Test
    void aRetiredTrioIsUsedAgainAndOldMovesAreForgotten() {
        startWith(2);
        assertThat(send("PUT retention", "{\"retention_s\": 60}")).isEqualTo(200);
        IntStream.range(0, 6).forEach(this::probe);
        list(FIRST);
        await(() -> bucketsOf("s0+2") == 0 && ingestList().size() == 1);
        list(FIRST, SECOND);
        world.runFor(Duration.ofSeconds(Buckets.REST_WINDOWS));
        await(() -> bucketsOf("s0+2") == 60);
        assertThat(site("s0").trios()).hasSize(2);
        assertThat(cluster.topology.trio("s0+2").members()).map(NodeId::name).containsOnly("s0-4", "s0-5", "s0-6");
        await(() -> site("s0").buckets().moves().size() == 1);
        assertThat(deliveries.lateFrom(newest().firstWindow() + 20)).isEmpty();
    }

    /** Either trio may get its next rows, so both await it. */
    @Test
    void aSourceThatJoinsAcrossAMoveAndDiesIsMissedOnce() {
        startScript(
                query("n", "measurements"),
                PLANNER,
                DrawnGeography.withSecondTrio(DrawnGeography.draw(2, world.forkRandom())));
        Buckets dealt = site("s0").buckets();
        String source = IntStream.range(0, 100)
                .mapToObj(number -> "joiner-" + number)
                .filter(name -> dealt.finalOwner(dealt.bucketOf(name)).equals("s0+2"))
                .findFirst()
                .orElseThrow();
        list(FIRST);
        await(() -> bucketsOf("s0+2") == 0);
        BucketMove move = site("s0").buckets().moves().getLast();
        long at = move.startMillis();
        world.runFor(Duration.ofMillis(at + 300 - world.millis()));
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        Batch first = Batch.of(source, at - 1000, at - 250, false, new Rows(stream.schema()));
        var node = new NodeId("s0-4");
        cluster.machine(node)
                .run(() -> cluster.running(node)
                        .member()
                        .ingest()
                        .save("s0", stream.name(), first, Declaration.NONE, _ -> {}));
        world.runFor(Duration.ofSeconds(7));
        Requests.ok(cluster, node, "POST sites/s0/release", "");
        await(() -> console.nextWindow() > move.window());
        assertThat(deliveries.of("q").get(move.window()).missingSources()).isOne();
    }

    @Test
    void aHotTrioShedsLoadByItself() {
        startWith(2);
        Buckets dealt = site("s0").buckets();
        IntStream.iterate(0, number -> number + 1)
                .filter(number -> dealt.finalOwner(dealt.bucketOf("s0-measurements-" + number))
                        .equals("s0"))
                .limit(400)
                .forEach(this::probe);
        await(() -> bucketsOf("s0") < 60);
        long move = site("s0").buckets().newestPlan();
        world.runFor(Duration.ofSeconds(35));

        assertThat(site("s0").buckets().moves()).hasSize(1);
        assertThat(sources.stream()
                        .filter(source -> cluster.trioOf(source.site, source.name, world.millis())
                                .name()
                                .equals("s0+2"))
                        .count())
                .isBetween(80L, 200L);
        assertThat(deliveries.lateFrom(move - 10)).isEmpty();
        new ExportCheck(cluster, move - 1, move + 1).run(sources);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aSiteWithASpareSurvivesASecondDeath(int coresOfANode) {
        cores = coresOfANode;
        startWith(1);
        IntStream.range(0, 6).forEach(this::probe);
        long from = Windows.of(world.millis());
        List<Trio> founded = site("s0").trios();
        world.runFor(Duration.ofSeconds(10));
        assertThat(bucketsOf("s0/3") > 0).isEqualTo(cores > 1);
        world.machine("s0-3").kill();
        world.runFor(Duration.ofSeconds(50));
        world.machine("s0-2").kill();
        world.runFor(Duration.ofSeconds(20));
        assertThat(sources).allMatch(source -> source.batches.get(source.batches.size() - 5).receipt != null);

        world.machines().forEach(Machine::start);
        await(() -> site("s0").trios().equals(founded));
        world.runFor(Duration.ofSeconds(5));
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }

    @Test
    void soDoesOneWhoseOtherNodesAreASecondTrio() {
        startWith(2);
        IntStream.range(0, 6).forEach(this::probe);
        long from = Windows.of(world.millis());
        List<Trio> founded = site("s0").trios();
        world.runFor(Duration.ofSeconds(10));
        world.machine("s0-3").kill();
        world.runFor(Duration.ofSeconds(80));
        assertThat(cluster.topology.trio("s0").guests())
                .singleElement()
                .matches(node -> node.name().startsWith("s0-"));
        world.machine("s0-2").kill();
        world.runFor(Duration.ofSeconds(20));
        assertThat(sources).allMatch(source -> source.batches.get(source.batches.size() - 5).receipt != null);

        world.machines().forEach(Machine::start);
        await(() -> site("s0").trios().equals(founded));
        world.runFor(Duration.ofSeconds(5));
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }

    @Test
    void aTrioThatHasStoppedBorrowsEvenABusyNodeAsSoonAsItsFencerCanBeReplaced() {
        startWith(2);
        IntStream.range(0, 6).forEach(this::probe);
        world.machines().forEach(machine -> machine.load = 0.5);
        long from = Windows.of(world.millis());
        world.runFor(Duration.ofSeconds(10));
        world.machine("s0-3").kill();
        world.runFor(Duration.ofSeconds(18));
        world.machine("s0-2").kill();
        world.machine("s0-3").start();
        world.runFor(Duration.ofSeconds(45));
        assertThat(sources).allMatch(source -> source.batches.get(source.batches.size() - 5).receipt != null);
        world.machine("s0-2").start();
        await(() -> cluster.topology.trio("s0").guests().isEmpty());
        world.runFor(Duration.ofSeconds(5));
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }

    @Test
    void aMemberRestartsOnAnEmptyDiskSoonAfterAnothersCrash() {
        startWith(1);
        IntStream.range(0, 6).forEach(this::probe);
        long from = Windows.of(world.millis());
        world.runFor(Duration.ofSeconds(10));
        world.machine("s0-3").kill();
        world.runFor(Duration.ofSeconds(3));
        world.machine("s0-2").kill();
        world.machine("s0-2").disk().wipe();
        world.machine("s0-2").start();
        world.runFor(Duration.ofSeconds(5));
        assertThat(sources).allMatch(source -> source.batches.get(source.batches.size() - 5).receipt != null);

        world.machine("s0-3").start();
        world.runFor(Duration.ofSeconds(5));
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }

    @Test
    void aSiteWithNoSpareBorrowsANodeOfItsRegionThatHasRoom() {
        startScript(query("n", TABLE), PLANNER, DrawnGeography.ofSize(21, world.forkRandom()));
        assertThat(site("s5").nodes()).hasSize(3);
        var stream = cluster.catalog().findStream(DrawnGeography.MEASUREMENTS);
        for (int number = 0; number < 6; number++) {
            sources.add(new SimulatedSource(cluster, site("s5"), stream, number, SimulatedSource.Manner.HEDGING));
            sources.getLast().start();
        }
        long from = Windows.of(world.millis());
        site("s0").nodes().forEach(node -> cluster.machine(node.id()).load = 0.68);
        world.runFor(Duration.ofSeconds(10));
        world.machine("s5-3").kill();
        world.runFor(Duration.ofSeconds(70));
        assertThat(site("s5").isAsFounded()).isTrue();

        world.machine("s0-2").load = 0.05;
        await(() -> cluster.topology.trio("s5").guests().equals(List.of(new NodeId("s0-2"))));
        world.runFor(Duration.ofSeconds(5));
        world.machine("s5-2").kill();
        world.runFor(Duration.ofSeconds(20));
        world.machine("s5-3").start();
        world.runFor(Duration.ofSeconds(40));
        assertThat(sources).allMatch(source -> source.batches.get(source.batches.size() - 5).receipt != null);

        world.machine("s5-2").start();
        await(() -> site("s5").isAsFounded());
        world.runFor(Duration.ofSeconds(5));
        assertThat(cluster.topology.trio("s5").members())
                .allMatch(node -> node.name().startsWith("s5-"));
        assertThat(deliveries.lateFrom(from + 5)).isEmpty();
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }

    @Test
    void aSeatGoesBackIfADiskIsLostJustAsItMoves() {
        startWith(1);
        IntStream.range(0, 6).forEach(this::probe);
        long from = Windows.of(world.millis());
        list("[\"s0-1\", \"s0-2\", \"s0-4\"]");
        assertThat(world.runUntil(() -> !cluster.topology.trio("s0").before().isEmpty(), Duration.ofMinutes(1)))
                .isTrue();
        world.machine("s0-2").kill();
        world.machine("s0-2").disk().wipe();
        world.runFor(Duration.ofSeconds(1));
        cluster.placers().forEach(placer -> cluster.machine(placer).kill());
        world.machines().forEach(Machine::start);

        await(() -> cluster.topology.trio("s0").members().contains(new NodeId("s0-3")));
        await(() -> site("s0").isAsFounded());
        world.runFor(Duration.ofSeconds(5));
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }

    @Test
    void membersAreKeptOffEachOthersMachines() {
        startWith(1);
        Machine beside = world.machine("s0-4");
        beside.kill();
        beside.hardware = world.machine("s0-1").hardware;
        beside.start();
        world.runFor(Duration.ofSeconds(15));

        assertThat(send("POST nodes/s0-2/replace", "{\"with\": \"s0-4\"}")).isEqualTo(409);
        assertThat(problems()).doesNotContain("trio-shares-machine");
        assertThat(send("POST nodes/s0-2/replace force=true", "{\"with\": \"s0-4\"}"))
                .isEqualTo(200);
        await(() -> problems().contains("trio-shares-machine"));
    }

    @Test
    void aDefaultTrioIsSpreadOverItsSitesHosts() {
        List<Node> nodes = IntStream.range(0, 6)
                .mapToObj(i -> new Node(new NodeId("n" + i), "s", "host" + i / 2 + ":700" + i, ""))
                .toList();
        var site = new Site("s", "r", null, List.of(), false, nodes, List.of());

        assertThat(Trios.form(site, List.of(List.of()), new Topology(List.of(site)))
                        .trios()
                        .getFirst()
                        .members())
                .map(NodeId::name)
                .containsExactly("n0", "n2", "n4");
    }

    @Test
    void aListIsRefusedUnlessItsTriosAreThreeKnownNodes() {
        startWith(1);
        assertThat(list(FIRST, "[\"s0-4\", \"s0-5\", \"s0-5\"]")).isEqualTo(400);
        assertThat(list(FIRST, "[\"s0-4\", \"s0-5\", \"s0-7\"]")).isEqualTo(404);
        assertThat(site("s0").isAsFounded()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTrioThatNeverOpenedKeepsItsSiteFromNothing(boolean isTakenBack) {
        startWith(1, 4);
        assertThat(
                        send(
                                "POST sql",
                                "CREATE QUERY lenient WITH (leave_out_after = '10 s') AS SELECT COUNT(*) AS n FROM measurements"))
                .isEqualTo(200);
        world.machine("s0-6").kill();
        world.runFor(Duration.ofSeconds(20));
        assertThat(list(FIRST, SECOND)).isEqualTo(200);
        if (isTakenBack) assertThat(list(FIRST)).isEqualTo(200);

        List<Machine> paused = cluster.topology.trio("s0").members().stream()
                .sorted(Comparator.comparing(cluster.catalog().members()::contains))
                .limit(2)
                .map(cluster::machine)
                .toList();
        paused.forEach(Machine::pause);
        await(() -> newest("lenient").leftOutSites().contains("s0"));
        paused.forEach(Machine::resume);
        await(() -> newest("lenient").leftOutSites().isEmpty());

        assertThat(send("POST sites/s0/release", "")).isEqualTo(200);
        assertThat(send("POST sql", "CREATE STREAM gained (ts TIMESTAMP NOT NULL, v BIGINT)"))
                .isEqualTo(200);
        assertThat(send("POST sites", """
 {"name": "s0", "region": "r0", "streams": ["measurements", "gained"], "consoles": true,
  "nodes": [{"name": "s0-1", "peer": "s0:7001", "http": "s0:8001"}]}""")).isEqualTo(200);
        await(() -> site("s0").streams().contains("gained"));
    }

    @Test
    void aRetiredTrioSurvivesASecondDeathToo() {
        startWith(2);
        list(FIRST);
        await(() -> bucketsOf("s0+2") == 0 && ingestList().size() == 1);
        keysAfter(10);
        world.machine("s0-3").kill();
        keysAfter(50);
        world.machine("s0-2").kill();
        keysAfter(15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadFencersSeatIsLentOnceTheThirdIsBackOnItsOwnDisk(boolean isWiped) {
        startWith(1, 4);
        IntStream.range(0, 6).forEach(this::probe);
        long from = Windows.of(world.millis());
        Machine third = world.machine("s0-3"), fencer = world.machine("s0-2");
        keysAfter(10);
        third.kill();
        keysAfter(15);
        fencer.kill();
        if (isWiped) third.disk().wipe();
        third.start();
        if (isWiped) {
            world.runFor(Duration.ofSeconds(50));
            assertThat(site("s0").isAsFounded()).isTrue();
        } else keysAfter(50);
        fencer.start();
        keysAfter(30);
        await(() -> site("s0").isAsFounded());
        new ExportCheck(cluster, from, Windows.of(world.millis()) - 3).run(sources);
    }
}
