package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member that has lost only its datagrams hears of no catalog, but gets every seal and can run a query alone. No window may differ. */
class DatagramCutTest extends TableScenario {
    private NodeReaders readers;
    private NodeId asked;
    private NodeId member;
    private List<Runnable> repairs;
    private FrailFunction frail;
    private boolean exits;

    @BeforeEach
    void nameTheFunction(TestInfo test) {
        frail = new FrailFunction((test.getTestMethod() + test.getDisplayName()).hashCode());
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 90})
    void aMemberDoesNotRunPastAReplacement(int seconds) {
        cutOffFor(seconds);
        replace();
        run(15);
        heal();
        await(readers::areOnTime);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "6, false", "6, true", "90, false", "90, true"})
    void aMendKeepsWhatAMemberGaveAfterAnotherHadFailed(int seconds, boolean returnsFirst) {
        cutOffFor(seconds);
        mendAfterAFailureElsewhere(returnsFirst);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soItDoesAfterAnExitAtOneNode(boolean returnsFirst) {
        exits = true;
        cutOffFor(6);
        mendAfterAFailureElsewhere(returnsFirst);
    }

    private void mendAfterAFailureElsewhere(boolean returnsFirst) {
        failElsewhere();
        await(() -> newest().stoppedBecause() != null);
        run(10);
        if (returnsFirst) heal();
        replace();
        run(10);
        if (!returnsFirst) heal();
        await(readers::areOnTime);
        var windows = deliveries.of("q");
        assertThat(windows).hasSize((int) (windows.lastKey() - windows.firstKey() + 1));
    }

    @Test
    void norOnceItHasRestartedWithTheLaterSealsOnItsDisk() {
        cutOffFor(6);
        replace();
        run(15);
        cluster.machine(member).losePower();
        cluster.machine(member).start();
        run(15);
        heal();
        await(readers::areOnTime);
    }

    @Test
    void norOnceItsOnlyPeerHasAnOldCatalogToo() {
        cutOffFor(0);
        Machine old = cluster.machine(asked);
        Machine dead = world.machines().stream()
                .filter(machine -> !machine.equals(old) && !machine.equals(cluster.machine(member)))
                .findAny()
                .orElseThrow();
        Map<String, byte[]> files = old.disk().copy();
        run(6);
        replace();
        run(15);
        dead.kill();
        old.kill();
        run(5);
        old.disk().restore(files);
        old.start();
        run(15);
        dead.start();
        heal();
        await(readers::areOnTime);
    }

    @Override
    void follow() {}

    private void cutOffFor(int seconds) {
        startScript(FrailFunction.DECLARATION + text("n"), PLANNER, DrawnGeography.ofSize(3, world.forkRandom()));
        feed("s0");
        readers = new NodeReaders(cluster, "q", newest().firstWindow(), deliveries);
        run(5);
        var replicas = cluster.catalog().placement().ofZone(newest().id(), newest().finalStage(), "");
        member = replicas.getLast().node();
        asked = replicas.getFirst().node();
        // So the function's first call for each window is another node's.
        cluster.machine(member).extraWorkNanos = 50_000_000;
        Predicate<Machine> away = cluster.machine(member)::equals;
        repairs = List.of(
                world.network().cutDatagrams(away, away.negate()),
                world.network().cutDatagrams(away.negate(), away));
        run(seconds);
        assertThat(cluster.running(member).member().results().feed("q").nextWindow())
                .as("it runs the query alone")
                .isGreaterThan(Windows.of(world.millis()) - 3);
    }

    private void failElsewhere() {
        world.runFor(Duration.ofMillis(Windows.endMillis(Windows.of(world.millis())) - world.millis()));
        if (exits) frail.exitAtNextCall();
        else frail.overflowAtCall(1);
    }

    private void replace() {
        Requests.ok(cluster, asked, "POST queries", text("m"));
    }

    private void heal() {
        repairs.forEach(Runnable::run);
        run(10);
    }

    private String text(String column) {
        return "CREATE OR REPLACE QUERY q AS SELECT " + frail.of("COUNT(*)") + " AS " + column + " FROM measurements";
    }

    private void run(int seconds) {
        world.runFor(Duration.ofSeconds(seconds));
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(40)))
                .as(() -> cluster.complaints() + readers)
                .isTrue();
    }
}
