package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.UserFunction;
import dev.braid.replica.Replicas;
import dev.braid.results.ResultSeries;
import dev.braid.simulator.client.Console;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stopped query that is replaced goes on where it stopped, and that costs nothing else. */
public class MendTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s0-2");

    @UserFunction
    public static long failing(boolean fails) {
        return fails ? 1 + failing(fails) : 0;
    }

    @UserFunction
    public static long exiting(boolean exits) {
        if (exits) System.exit(3);
        return 0;
    }

    @Test
    void aTwinThatIsSlowToFailCostsNoWindow() {
        long failed = Windows.of(world.millis()) + 20;
        startFailingAt(failed);
        Replica twin = finalReplicas().getLast();
        Machine slow = cluster.machine(twin.node());
        await(() -> world.millis() >= Windows.endMillis(failed), 30);
        slow.extraWorkNanos = 8_000_000_000L;
        await(
                () -> cluster.running(twin.node()).member().replicas().reports().stream()
                        .anyMatch(
                                report -> report.partition().equals(twin.partition()) && report.nextWindow() > failed),
                1);
        slow.extraWorkNanos = 0;
        run(15);
        assertThat(console.nextWindow()).isEqualTo(failed);
        assertThat(mend().firstWindow()).isEqualTo(failed);
    }

    @ParameterizedTest
    @CsvSource({
        "s1-3, 8, false",
        "s0-3 s1-3, 6, false",
        "s0-3 s1-3, 6, true",
        "s0-1 s1-3 s2-3, 1, false",
        "s0-3 s1-3, 0, true"
    })
    void aMendSkipsNoWindowThoughConsoleNodesAreAway(String nodes, int windowsBefore, boolean theyReturn) {
        long failed = Windows.of(world.millis()) + 30;
        startFailingAt(failed);
        List<Machine> away = Stream.of(nodes.split(" "))
                .map(name -> cluster.machine(new NodeId(name)))
                .toList();
        await(() -> console.nextWindow() >= failed - windowsBefore, 30);
        away.forEach(Machine::kill);
        assertThat(cluster.catalog().members())
                .as("a stop needs most of the catalog's members")
                .filteredOn(member -> !cluster.machine(member).isUp())
                .hasSizeLessThan(3);
        await(() -> newest().stoppedBecause() != null, 30);
        if (theyReturn) away.forEach(Machine::start);
        run(20);
        assertThat(mend().firstWindow()).isEqualTo(failed);
        console = new Console(cluster, site("s0"), 0, "q", failed - 1, deliveries);
        keysAfter(10);
    }

    @Test
    void aMendGivesNoWindowThatConsolesOutOfReachHadFromTheOldText() {
        start("(SELECT * FROM measurements WHERE site = 's1')");
        var beyond = new Console(cluster, site("s1"), 0, "q", newest().firstWindow(), deliveries);
        Requests.ok(cluster, ASKED, "POST sites/s1/suspend", "");
        Predicate<Machine> inside = machine -> machine.name().startsWith("s1-");
        Runnable heal = world.network().cut(inside, inside.negate());
        run(10);
        Machine crashed = finalReplicas().stream()
                .map(replica -> cluster.machine(replica.node()))
                .filter(inside.negate())
                .findFirst()
                .orElseThrow();
        crashOutOfMemory(crashed);
        run(25);
        assertThat(beyond.nextWindow()).isGreaterThan(console.nextWindow() + 25);

        heal.run();
        await(() -> newest().stoppedBecause() != null, 30);
        Requests.ok(cluster, ASKED, "POST sites/s1/resume", "");
        assertThat(mend().firstWindow())
                .isGreaterThanOrEqualTo(deliveries.of("q").lastKey() + 1);
        assertThat(cluster.catalog().queries().getFirst().endWindow()).isEqualTo(beyond.nextWindow());
    }

    @Test
    void aDropThatBreaksOffLeavesASilentNodeItsWindows() {
        start("measurements");
        Query dropped = newest();
        Predicate<Machine> lost = machine -> machine.name().startsWith("s2-");
        world.network().cut(lost, lost.negate());
        run(12);
        cluster.machine(new NodeId("s1-3")).kill();
        run(1);
        cluster.machine(new NodeId("s1-3")).start();
        run(10);
        Requests.ok(cluster, ASKED, "DELETE queries/q", "");
        long promised = newest().endWindow();
        Requests.ok(cluster, ASKED, "POST sites/s2/suspend", "");
        await(() -> cluster.catalog().replicasFor(dropped).isEmpty(), 60);
        assertThat(newest().endWindow()).isLessThan(promised);
        assertThat(newest().reach()).isEqualTo(promised);
    }

    @Test
    void consolesAgreeAfterTheMendOfAQueryThatEndedEveryNode() {
        long first = endEveryNodeAndMend().firstWindow();
        console = new Console(cluster, site("s0"), 0, "q", first, deliveries);
        keysAfter(30);
    }

    @ParameterizedTest
    @ValueSource(strings = {"measurements", TABLE, DERIVED_TABLE, REGIONAL_TABLE})
    void theTextThatFailedGivesEveryWindowInDoubtAgain(String table) {
        start(table);
        if (table.equals("measurements")) feed("s0");
        else fillAndExpire();
        long shown = endEveryNode();
        assertThat(newest().endWindow()).as("the nodes have forgotten a window").isLessThan(shown);
        Requests.ok(cluster, ASKED, "POST queries", query("m", table));
        assertThat(newest().firstWindow()).isGreaterThanOrEqualTo(shown);
        console = new Console(cluster, site("s1"), 0, "q", shown - 15, deliveries);
        keysAfter(30);
    }

    /** In some of these seconds a replica starts on a checkpoint that is ahead of every console node's disk. */
    @ParameterizedTest
    @ValueSource(ints = {3, 8, 13, 18})
    void soItDoesWhicheverDiskWasSyncedLast(int seconds) {
        start(DERIVED_TABLE);
        feed("s0");
        run(60 + seconds);
        long shown = endEveryNode();
        Requests.ok(cluster, ASKED, "POST queries", query("m", DERIVED_TABLE));
        console = new Console(cluster, site("s1"), 0, "q", shown - 12, deliveries);
        keysAfter(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3, 5, 8, 10, 12})
    void soItDoesIfAReplacementWasWaiting(int seconds) {
        start("measurements");
        feed("s0");
        run(120);
        Query old = newest();
        Requests.ok(
                cluster,
                ASKED,
                "POST queries",
                query("m", "HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' MINUTE)"));
        long begins = newest().firstWindow();
        await(() -> console.nextWindow() > begins - seconds, 30);
        long shown = console.nextWindow();
        world.machines().forEach(machine -> crashOutOfMemory(machine, old));
        run(30);
        assertThat(cluster.catalog().queries().getFirst().stoppedBecause()).isNotNull();
        console = new Console(cluster, site("s1"), 0, "q", shown - 15, deliveries);
        keysAfter(30);
    }

    @Test
    void windowsInDoubtThatTheOldTextCannotGiveAgainAreGoneForAll() {
        start("measurements");
        feed("s0");
        long shown = endEveryNode();
        long stop = newest().endWindow();
        failTheRerun();
        long first = newest().firstWindow();
        assertThat(first).isGreaterThanOrEqualTo(shown);
        for (Node node : site("s0").nodes()) {
            ResultSeries feed = cluster.running(node.id()).member().results().feed("q");
            assertThat(feed.oldestKeptFor(stop)).isEqualTo(first);
            assertThat(feed.oldestKeptFor(stop - 1)).isLessThan(stop);
        }
        console = new Console(cluster, site("s0"), 0, "q", first, deliveries);
        keysAfter(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 9})
    void aFunctionThatExitsAgainAtTheMendShowsThatNobodyHadItsWindow(int windowsBefore) {
        long failed = Windows.of(world.millis()) + 30;
        startFailingAt(failed, "exiting");
        await(() -> console.nextWindow() >= failed - windowsBefore, 40);
        world.machines().forEach(Machine::losePower);
        run(10);
        world.machines().forEach(Machine::start);
        await(() -> newest().stoppedBecause() != null, 60);
        assertThat(newest().reach()).as("the windows in doubt").isGreaterThan(failed);

        mend();
        console = new Console(cluster, site("s0"), 0, "q", failed - 12, deliveries);
        keysAfter(30);
        assertThat(deliveries.of("q"))
                .containsKeys(failed - 1, failed)
                .allSatisfy((window, result) ->
                        assertThat(result.rowsJson()).asString().contains(window < failed ? "\"n\"" : "\"m\""));
    }

    private void failTheRerun() {
        Predicate<Machine> away = machine -> machine.name().startsWith("s2-");
        Runnable heal = world.network().cut(away, away.negate());
        mend();
        Query rerun = cluster.catalog().queries().get(1);
        world.machines().forEach(machine -> crashOutOfMemory(machine, rerun));
        heal.run();
        run(40);
    }

    @Test
    void consolesAgreeAfterAFunctionHasEndedOnlyOneNode() {
        start("measurements");
        feed("s0");
        run(10);
        long shown = console.nextWindow();
        await(() -> console.nextWindow() > shown, 3);
        world.machines().forEach(Machine::losePower);
        Machine ended = cluster.machine(new NodeId("s2-1"));
        // With all nodes back, the window might be computed again before the stop.
        crashOutOfMemory(ended);
        cluster.catalog().members().forEach(member -> cluster.machine(member).start());
        await(() -> newest().stoppedBecause() != null, 60);
        world.machines().forEach(Machine::start);

        mend();
        console = new Console(cluster, site("s1"), 0, "q", shown, deliveries);
        keysAfter(30);
    }

    @Test
    void aRerunReadsASoundSiteThatHasBeenSuspendedSince() {
        start("measurements");
        feed("s2");
        long shown = endEveryNode();
        Requests.ok(cluster, ASKED, "POST sites/s2/suspend", "");
        assertThat(mend().leftOutSites()).containsExactly("s2");
        console = new Console(cluster, site("s0"), 0, "q", shown - 15, deliveries);
        keysAfter(20);
    }

    @Test
    void noSuspensionChangesAWindowInDoubt() {
        start("measurements");
        feed("s2");
        long shown = endEveryNode();
        run(70);
        List<Machine> away = site("s2").nodes().stream()
                .map(node -> cluster.machine(node.id()))
                .toList();
        away.forEach(Machine::kill);
        run(10);
        mend();
        run(10);
        assertThat(Requests.send(cluster, ASKED, "POST sites/s2/suspend", "").status())
                .isEqualTo(409);
        away.forEach(Machine::start);
        console = new Console(cluster, site("s0"), 0, "q", shown - 15, deliveries);
        keysAfter(40);
    }

    private Query endEveryNodeAndMend() {
        start("measurements");
        feed("s0");
        endEveryNode();
        return mend();
    }

    /** Returns the first window that the console had not had. */
    private long endEveryNode() {
        run(10);
        long shown = console.nextWindow();
        await(() -> console.nextWindow() > shown, 3);
        world.machines().forEach(this::crashOutOfMemory);
        await(() -> newest().stoppedBecause() != null, 60);
        run(10);
        return shown + 1;
    }

    @Test
    void aMendSkipsNoWindowThoughTheConsoleNodesThatKnewHaveRestartedOrDied() {
        mendAfterRestartsAndADeath(Machine::start);
    }

    @Test
    @ExpectedToFail(
            because = "Its trio waits for it, since another member restarted as it died",
            with = "waiting for window .* greater than")
    void norDoesItWaitForTheOneThatDied() {
        mendAfterRestartsAndADeath(_ -> {});
    }

    @Test
    void aMendWaitsForNoDeadConsoleNodeThatItsTrioCanDoWithout() {
        start("measurements");
        feed("s0");
        run(5);
        for (Node node : site("s0").nodes()) crashOutOfMemory(cluster.machine(node.id()));
        cluster.machine(new NodeId("s1-1")).kill();
        await(() -> newest().stoppedBecause() != null, 60);
        long next = console.nextWindow();
        assertThat(mend().firstWindow()).isGreaterThan(next);
        console = new Console(cluster, site("s0"), 0, "q", next - 5, deliveries);
        keysAfter(15);
    }

    private void mendAfterRestartsAndADeath(Consumer<Machine> thenToTheDead) {
        start("measurements");
        feed("s0");
        run(5);
        for (Replica replica : finalReplicas()) crashOutOfMemory(cluster.machine(replica.node()));
        cluster.machine(new NodeId("s1-3")).kill();
        await(() -> newest().stoppedBecause() != null, 60);
        run(10);
        long next = console.nextWindow();
        long first = mend().firstWindow();
        assertThat(cluster.catalog().queries().get(1).firstWindow()).isEqualTo(next);
        thenToTheDead.accept(cluster.machine(new NodeId("s1-3")));
        console = new Console(cluster, site("s0"), 0, "q", next - 1, deliveries);
        keysAfter(30);
        assertThat(deliveries.of("q"))
                .containsKeys(next, first)
                .allSatisfy((window, result) ->
                        assertThat(result.rowsJson()).asString().contains(window < first ? "\"n\"" : "\"m\""));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWindowThatLooksBackBeyondATablesBaselineIsGiven(boolean replacementWaits) {
        start(DERIVED_TABLE);
        long keys = fillAndExpire();
        run(70);
        String text = "CREATE OR REPLACE QUERY q AS WITH sizes AS (SELECT THIS_SECOND() AS ts, COUNT(*) AS n FROM "
                + DERIVED_TABLE
                + ") SELECT MIN(n) AS n FROM HOP(TABLE sizes, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' MINUTE)";
        if (replacementWaits) Requests.ok(cluster, ASKED, "POST queries", text);
        Query old = cluster.catalog().queries().getFirst();
        crashOutOfMemory(cluster.machine(new NodeId("s0-1")), old);
        await(() -> cluster.catalog().queries().getFirst().stoppedBecause() != null, 30);
        long stop = console.nextWindow();
        console.close();
        if (!replacementWaits) {
            assertThat(send("POST queries", text)).isEqualTo(409);
            Requests.ok(cluster, ASKED, "POST queries", query("k", DERIVED_TABLE));
            Requests.ok(cluster, ASKED, "POST queries", text);
        }
        long first = newest().firstWindow();
        assertThat(first).isGreaterThan(stop);
        console = new Console(cluster, site("s0"), 0, "q", replacementWaits ? first : stop, deliveries);
        run(40);
        if (replacementWaits) {
            var outcome = new ArrayList<String>();
            ResultSeries feed = cluster.running(ASKED).member().results().feed("q");
            cluster.machine(ASKED)
                    .run(() -> feed.read(first - 1, _ -> outcome.add("given"), () -> outcome.add("gone")));
            await(() -> !outcome.isEmpty(), 10);
            assertThat(outcome).containsExactly("gone");
        }
        assertThat(keysAfter(110)).isEqualTo(keys);
        assertThat(deliveries.of("q").tailMap(stop).values()).allMatch(window -> numberIn(window) == keys);
    }

    @Test
    void everyNodeStaysReadyWhileAMendCatchesUp() {
        start("measurements");
        stopQuery();
        run(20);
        var unready = new HashSet<NodeId>();
        watchReadiness(unready);
        mend();
        run(5);
        assertThat(unready).isEmpty();
    }

    @Test
    void aLostTableStartsAfreshAfterTheWindowsThatItsTrioHasGivenUp() {
        start("LATEST((SELECT ts, target FROM measurements WHERE site = 's2'), DESCRIPTOR(ts), DESCRIPTOR(target))");
        String text = newest().sql();
        run(10);
        stopQuery();
        List<Machine> lost = site("s2").trios().getFirst().members().stream()
                .map(cluster::machine)
                .toList();
        for (Machine machine : lost) {
            machine.losePower();
            machine.disk().wipe();
        }
        lost.forEach(Machine::start);
        run(15);
        Requests.ok(cluster, ASKED, "POST nodes/" + lost.getFirst().name() + "/accept-loss?force=true", "");
        run(15);
        Requests.ok(cluster, ASKED, "POST queries", text);
        run(40);
        assertThat(newest().stoppedBecause()).isNull();
        assertThat(newest().sitesLackingInTables(cluster.topology)).containsExactly("s2");
        follow();
        keysAfter(5);
    }

    @ParameterizedTest
    @CsvSource({"measurements,false", "regional,false", "regional,true"})
    void aTableKeepsItsSlicesUnderANewText(String rows, boolean stops) {
        String table =
                "LATEST((SELECT ts, region, target FROM " + rows + "), DESCRIPTOR(ts), DESCRIPTOR(region, target))";
        start(table);
        int stage = StageTable.all(newest().plan()).getFirst().stage();
        Requests.ok(cluster, ASKED, "PUT slices/q", "{\"stage\": " + stage + ", \"slices\": 2}");
        await(() -> slicesOfTable() == 2, 30);
        long keys = fillAndExpire();
        Requests.ok(cluster, ASKED, "PUT slices/q", "{\"stage\": " + stage + ", \"slices\": 1}");
        if (stops) stopQuery();
        Requests.ok(cluster, ASKED, "POST queries", query("m", table));
        follow();
        assertThat(keysAfter(15)).isEqualTo(keys);
        assertThat(slicesOfTable()).isEqualTo(2);
    }

    @Test
    void aMendWhoseInheritedTableDoesNotFitIsSplitThoughItIsNew() {
        String copies = IntStream.range(0, 100).mapToObj(i -> "(" + i + ")").collect(Collectors.joining(", "));
        String table = "LATEST(TABLE wide, DESCRIPTOR(ts), DESCRIPTOR(region, target, i))";
        startScript(
                "CREATE TABLE copies (i BIGINT NOT NULL) AS VALUES " + copies + ";"
                        + "CREATE VIEW wide AS SELECT ts, region, target, i FROM measurements, copies;"
                        + query("n", table),
                PLANNER);
        Requests.ok(cluster, ASKED, "PUT priorities/q", "{\"priority\": \"normal\"}");
        long keys = fillAndExpire();
        Requests.ok(cluster, ASKED, "PUT retention", "{\"retention_s\": 86400}");
        cluster.heapBytes = 3
                * cluster.topology.nodes().stream()
                        .flatMap(node -> cluster.running(node.id()).member().replicas().reports().stream())
                        .mapToLong(Replicas.Report::stateBytes)
                        .max()
                        .orElseThrow()
                / 2;
        stopQuery();
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
        run(20);
        Requests.ok(cluster, ASKED, "POST queries", query("m", table));
        follow();
        assertThat(keysAfter(60)).isEqualTo(keys);
    }

    private int slicesOfTable() {
        int stage = StageTable.all(newest().plan()).getFirst().stage();
        return cluster.catalog().placement().ofQuery(newest().id()).stream()
                .filter(replica -> replica.partition().stage() == stage)
                .mapToInt(replica -> replica.partition().slices())
                .min()
                .orElse(0);
    }

    private void watchReadiness(Set<NodeId> unready) {
        for (Site site : cluster.topology.sites())
            site.nodes().stream()
                    .filter(node -> !cluster.running(node.id()).member().ready())
                    .forEach(node -> unready.add(node.id()));
        world.after(Duration.ofMillis(5), () -> watchReadiness(unready));
    }

    private void startFailingAt(long window) {
        startFailingAt(window, "failing");
    }

    private void startFailingAt(long window, String method) {
        String time = Instant.ofEpochMilli(Windows.startMillis(window))
                .toString()
                .replace('T', ' ')
                .replace("Z", "");
        startScript(
                "CREATE FUNCTION failing AS '%s.%s';".formatted(MendTest.class.getName(), method)
                        + "CREATE QUERY q AS SELECT failing(COUNT(*) = 0 AND THIS_SECOND() >= TIMESTAMP '%s') AS n FROM measurements"
                                .formatted(time),
                PLANNER);
    }

    private List<Replica> finalReplicas() {
        return cluster.catalog().placement().ofZone(newest().id(), newest().finalStage(), "");
    }

    private Query mend() {
        Requests.ok(cluster, ASKED, "POST queries", query("m", "measurements"));
        return newest();
    }

    private void run(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    private void await(BooleanSupplier condition, int seconds) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(seconds)))
                .as(cluster::complaints)
                .isTrue();
    }
}
