package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.Draft;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.StageTable;
import dev.braid.replica.flow.Dataflow;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** LATEST tables through changes of their queries, after the input that filled them has expired. */
class TableTest extends TableScenario {
    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE, REGIONAL_TABLE, UNION_TABLE, JOIN_TABLE, NESTED_TABLE})
    void aTableOutlivesItsQuerysVersionsItsInputAndEachDisk(String table) {
        start(table);
        long keys = fillAndExpire();
        assertThat(send("POST sql", "ALTER STREAM measurements ADD COLUMN hops BIGINT"))
                .isEqualTo(200);
        assertThat(send("POST queries", query("m", table))).isEqualTo(200);
        assertThat(keysAfter(8)).isEqualTo(keys);
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        suspend();
        assertThat(keysAfter(8)).isEqualTo(keys);
        for (NodeId member : cluster.ingestNodes(site("s0"))) {
            cluster.machine(member).losePower();
            cluster.machine(member).disk().wipe();
            cluster.machine(member).start();
            world.runFor(Duration.ofSeconds(15));
        }
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        assertThat(keysAfter(30)).isEqualTo(keys);
        assertThat(cluster.catalog().queries().getLast().leftOutSites()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {DERIVED_TABLE, REGIONAL_TABLE})
    void aCheckpointedTableGoesOnWithoutASiteThatIsCutOffAndThenCountsWhatThatSavedMeanwhile(String table) {
        start(table);
        feed("s2");
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        Predicate<Machine> away = machine -> machine.name().startsWith("s2-");
        Runnable heal = world.network().cut(away, away.negate());
        feed("s2");
        world.runFor(Duration.ofSeconds(8));
        sources.forEach(SimulatedSource::stop);
        world.runFor(Duration.ofSeconds(130));
        suspend();
        assertThat(keysAfter(15)).isBetween(50L, keys);
        heal.run();
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        assertThat(keysAfter(40)).isEqualTo(keysFromAllInput()).isGreaterThan(keys);
        assertThat(baseline().lackingSites()).isEmpty();
    }

    @Test
    void aCheckpointedTableNamesTheSiteWhoseRowsExpiredWhileItWasSuspended() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        assertThat(send("POST sites/s2/suspend force=true", "")).isEqualTo(200);
        keysAfter(10);
        expire();
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        assertThat(keysAfter(20)).isEqualTo(keys);
        assertThat(baseline().lackingSites()).containsExactly("s2");
    }

    @Test
    void aCheckpointedTableGoesOnWhenTheCheckpointsFromBeforeASuspensionAreLost() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        Query before = newest();
        suspend();
        keysAfter(70);
        // All at once, since a holder that has lost its copy fetches another.
        String former = "replica/" + Dataflow.fileName(before);
        loseFiles(name -> name.startsWith(former));
        world.runFor(Duration.ofSeconds(30));
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        assertThat(keysAfter(40)).isEqualTo(keys);
        assertThat(baseline().lackingSites()).containsExactly("s2");
    }

    @Test
    void theCheckpointsFromBeforeASuspensionOutliveEachOfTheirDisksInTurn() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        suspend();
        keysAfter(70);
        assertThat(newest().tables().getFirst().reserves().getFirst().checkpoints())
                .isNotEmpty();
        for (var checkpoint : newest().tables().getFirst().reserves().getFirst().checkpoints())
            for (NodeId holder : checkpoint.holders()) {
                cluster.machine(holder).losePower();
                cluster.machine(holder).disk().wipe();
                cluster.machine(holder).start();
                world.runFor(Duration.ofSeconds(30));
            }
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        assertThat(keysAfter(40)).isEqualTo(keys);
        assertThat(newest().leftOutSites()).isEmpty();
        assertThat(baseline().lackingSites()).isEmpty();
    }

    @Test
    void aReplacementWaitsUntilTwoDisksHoldItsCheckpoint() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        world.runFor(Duration.ofSeconds(62 - Windows.of(world.millis()) % 60));
        Query old = cluster.catalog().queries().getLast();
        List<Stage> stages = old.plan().stages();
        Machine twin = cluster.machine(cluster.catalog().replicas().stream()
                .filter(replica -> stages.get(replica.partition().stage()).historyWindows() == Stage.UNBOUNDED)
                .findFirst()
                .orElseThrow()
                .node());
        // It has no room for the next two checkpoints.
        for (int minute = 0; minute < 2; minute++) {
            world.runFor(Duration.ofSeconds(57));
            long capacityBytes = twin.disk().capacityBytes;
            twin.disk().capacityBytes = twin.disk().usedBytes();
            world.runFor(Duration.ofSeconds(3));
            twin.disk().capacityBytes = capacityBytes;
        }
        world.runFor(Duration.ofSeconds(10));
        for (int tries = 0; tries < 60 && send("POST queries", query("m", DERIVED_TABLE)) != 200; tries++)
            world.runFor(Duration.ofSeconds(1));
        assertThat(baseline().checkpoints())
                .isNotEmpty()
                .allMatch(checkpoint -> checkpoint.holders().size() > 1);
        assertThat(keysAfter(10)).isEqualTo(keys);
    }

    @Test
    void aCheckpointedTableWhoseInputIsKeptOutlivesEveryCheckpoint() {
        start(DERIVED_TABLE);
        feed("s0");
        world.runFor(Duration.ofSeconds(8));
        sources.forEach(SimulatedSource::stop);
        long keys = keysAfter(70);
        assertThat(send("POST queries", query("m", DERIVED_TABLE))).isEqualTo(200);
        keysAfter(8);
        loseTables();
        assertThat(keysAfter(60)).isEqualTo(keys).isGreaterThan(50);
    }

    @Test
    void aReplacementGetsTheRowsThatAnEarlierFilterHid() {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        String filtered = DERIVED_TABLE + " WHERE ts < TIMESTAMP '2001-01-01 00:00:00'";
        assertThat(send("POST queries", query("n", filtered))).isEqualTo(200);
        assertThat(keysAfter(8)).isZero();
        expire();

        assertThat(send("POST queries", query("n", DERIVED_TABLE))).isEqualTo(200);
        assertThat(keysAfter(8)).isEqualTo(keys);
    }

    @Test
    void aCheckpointedTableIsSplitAndMendedAfterItsInputHasExpired() {
        start(REGIONAL_TABLE);
        long keys = fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        assertThat(send("PUT slices/q", "{\"stage\": 1, \"slices\": 3}")).isEqualTo(200);
        assertThat(keysAfter(40)).isEqualTo(keys);
        assertThat(cluster.catalog().replicas())
                .anyMatch(replica -> replica.serving() && replica.partition().slices() == 3);

        stopQuery();
        world.runFor(Duration.ofSeconds(10));
        assertThat(send("POST queries", query("m", REGIONAL_TABLE))).isEqualTo(200);
        follow();
        assertThat(keysAfter(20)).isEqualTo(keys);
    }

    @Test
    void aMendStartsInAsManySlicesAsItsTableHad() {
        String table =
                "measurements m JOIN LATEST(TABLE route_changes, DESCRIPTOR(ts), DESCRIPTOR(prefix)) t ON t.prefix CONTAINS m.target";
        start(table);
        assertThat(send("PUT slices/q", "{\"stage\": 2, \"slices\": 3}")).isEqualTo(200);
        keysAfter(20);
        assertThat(send("PUT slices/q", "{\"stage\": 2, \"slices\": 1}")).isEqualTo(200);
        stopQuery();

        assertThat(send("POST queries", query("m", table))).isEqualTo(200);

        assertThat(cluster.catalog()
                        .placement()
                        .ranges(newest().id(), 2, site("s0").region()))
                .hasSize(3);
    }

    @Test
    void aTableIsStoredUnderTheSameNameInEveryRelease() {
        var query = (Planner.DeclaredQuery)
                PLANNER.plan(List.of(), STREAMS + query("n", TABLE)).getLast();
        assertThat(StageTable.all(query.plan()))
                .extracting(StageTable::id)
                .containsExactly("4ff9c0f3b8fd337515b92c8c5c67cc9d");
    }

    @Test
    void aSuspendedSitesRowsLeaveTheTableAndComeBackWithWhatItSavedMeanwhile() {
        start(TABLE);
        feed("s0");
        feed("s2");
        world.runFor(Duration.ofSeconds(5));
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
        expire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        long without = keysAfter(1);
        sources.forEach(SimulatedSource::stop);
        long resumed = Windows.of(world.millis());
        assertThat(send("POST sites/s2/resume", "")).isEqualTo(200);
        assertThat(keysAfter(20)).isGreaterThan(without + 100);
        // The version from before the suspension has left the catalog.
        deliveries.of("q").headMap(resumed).clear();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, DERIVED_TABLE})
    void aRealLossStopsTheQueryHoldsNoInputAndIsClearedByReplacingIt(String table) {
        start(table);
        fillAndExpire();
        // A power cut would undo an expiry that is not on disk yet.
        world.runFor(Duration.ofSeconds(3));
        loseTables();
        long lost = Windows.of(world.millis());
        assertThat(world.runUntil(() -> console.endedBecause() != null, Duration.ofSeconds(50)))
                .isTrue();
        assertThat(console.endedBecause()).startsWith(table.equals(TABLE) ? "share-lost" : "state-lost");
        assertThat(world.runUntil(() -> oldestKept() > lost + 20, Duration.ofSeconds(150)))
                .isTrue();
        assertThat(send("POST queries", query("n", table))).isEqualTo(200);
        follow();
        assertThat(keysAfter(40)).isZero();
    }

    /** As just after an upgrade, since 0.3 let the sites go of all input but the newest. */
    @Test
    void aTableDoesNotStartInThePastWhileASiteCanNotBeToldToKeepItsInput() {
        start(TABLE);
        world.runFor(Duration.ofSeconds(20));
        long safeBefore = Windows.of(world.millis());
        restartWithCatalog(draft -> draft.safeBeforeWindow = safeBefore);
        keysAfter(20);
        Predicate<Machine> away = machine -> machine.name().startsWith("s2-");
        Runnable heal = world.network().cut(away, away.negate());
        world.runFor(Duration.ofSeconds(12));
        assertThat(cluster.catalog().safeBeforeWindow()).isEqualTo(safeBefore);
        String request = "POST queries from=" + (safeBefore - 1);
        String past = query("n", TABLE).replace(" q ", " past ");
        assertThat(send(request, past)).isEqualTo(503);
        assertThat(send("POST queries from=" + safeBefore, past.replace(" past ", " kept ")))
                .isEqualTo(200);
        heal.run();
        world.runFor(Duration.ofSeconds(15));
        assertThat(send(request, past)).isEqualTo(200);
    }

    @Test
    void aTableThatStartsInThePastJustAsASiteIsCutOffGetsThatSitesInput() {
        start(TABLE);
        fillAndExpire();
        feed("s2");
        world.runFor(Duration.ofSeconds(30));
        long safeBefore = cluster.catalog().safeBeforeWindow();
        world.runUntil(() -> cluster.catalog().safeBeforeWindow() > safeBefore, Duration.ofSeconds(60));
        world.runFor(Duration.ofSeconds(1));
        Predicate<Machine> away = machine -> machine.name().startsWith("s2-");
        Runnable heal = world.network().cut(away, away.negate());
        assertThat(send("POST queries from=-28", query("n", TABLE).replace(" q ", " past ")))
                .isEqualTo(200);
        Query past = cluster.catalog().queries().getLast();
        var reader = new Console(cluster, site("s0"), 0, "past", past.firstWindow(), deliveries);
        world.runFor(Duration.ofSeconds(50));
        heal.run();
        sources.forEach(SimulatedSource::stop);
        keysAfter(30);
        assertThat(reader.isLagging()).as("%s", reader).isFalse();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void aLongerRetentionDoesNotOfferInputThatHasExpired() {
        start(TABLE);
        fillAndExpire();
        assertThat(send("PUT retention", "{\"retention_s\": 86400}")).isEqualTo(200);
        assertThat(send(
                        "POST queries from=" + (oldestKept() - 1),
                        query("n", TABLE).replace(" q ", " past ")))
                .isEqualTo(422);
    }

    @ParameterizedTest
    @ValueSource(strings = {TABLE, "LAGGED(TABLE seen, DESCRIPTOR(ts), INTERVAL '3' SECOND)"})
    void aStageThatReadsOnlyThePastDoesNotWaitForItsNodesClocks(String past) {
        start(past);
        feed("s0");
        world.runFor(Duration.ofSeconds(5));
        // Two right clocks in each trio keep the sites on time.
        Partition first = cluster.catalog().replicas().getFirst().partition();
        List<NodeId> hosts = cluster.catalog().replicas().stream()
                .filter(replica -> replica.partition().equals(first))
                .map(Replica::node)
                .toList();
        var slowed = new ArrayList<String>();
        for (NodeId host : hosts) {
            String site = cluster.topology.siteOf(host).name();
            if (slowed.contains(site)) continue;
            slowed.add(site);
            cluster.machine(host).stepClock(-30_000);
        }
        long from = Windows.of(world.millis());
        keysAfter(12);
        assertThat(deliveries.lateFrom(from)).isEmpty();
    }

    private void restartWithCatalog(Consumer<Draft> edit) {
        List<Machine> nodes = List.copyOf(world.machines());
        nodes.forEach(Machine::losePower);
        Machine editor = world.add("editor", "192.0.2.1:1", platform -> {
            var store = new CatalogStore(platform);
            var draft = new Draft(store.state(), cluster.catalog().version() + 1);
            edit.accept(draft);
            store.offer(store.encoded().next(draft.toState()));
        });
        editor.disk().restore(nodes.getFirst().disk().copy());
        editor.start();
        world.runFor(Duration.ofSeconds(1));
        nodes.getFirst().disk().restore(editor.disk().copy());
        nodes.forEach(Machine::start);
    }

    private void suspend() {
        assertThat(send("POST sites/s2/suspend", "")).isEqualTo(200);
    }
}
