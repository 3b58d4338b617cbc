package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that is resumed after the retention time brings all its rows back to a table by region. A table that lacks some says so. */
class LateResumeTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s0-1");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegionThatWasCutOffLosesNoRow(boolean tableIsYoung) {
        operatorsNode = ASKED;
        start(REGIONAL_TABLE);
        if (!tableIsYoung) fillAndExpire();
        sendFromS1();
        Predicate<Machine> inside = machine -> machine.name().startsWith("s1-");
        Runnable heal = world.network().cut(inside, inside.negate());
        world.runFor(Duration.ofSeconds(12));
        order("suspend");
        keysAfter(10);
        sendFromS1();
        await(() -> cluster.catalog()
                .replicasFor(cluster.catalog().queries().getFirst())
                .isEmpty());
        expire();
        expire();
        heal.run();
        expire();
        order("resume");
        assertWhole();
        await(() -> cluster.catalog().inputs().stream().noneMatch(TrioInput::isHeld));
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "suspend", "lose power", "stop"})
    void norIfMoreHappensBeforeItHasABaselineAgain(String event) {
        suspendForLong(REGIONAL_TABLE);
        order("resume");
        await(() -> !baseline().rewinds().isEmpty());
        switch (event) {
            case "replace" -> replace();
            case "suspend" -> {
                order("suspend");
                expire();
                expire();
                order("resume");
            }
            case "lose power" -> {
                world.machines().forEach(Machine::losePower);
                world.machines().forEach(Machine::start);
            }
            default -> {
                keysAfter(10);
                stopQuery();
                replace();
                follow();
            }
        }
        assertWhole();
    }

    @Test
    void aLongWindowByRegionCountsEachRowOnce() {
        String sums =
                "SELECT region, COUNT(*) AS n FROM LAGGED(TABLE regional, DESCRIPTOR(ts), INTERVAL '2' HOUR) GROUP BY region";
        startScript("CREATE QUERY q AS SELECT COALESCE(SUM(n), 0) AS n FROM (" + sums + ")", PLANNER);
        suspendForLongWith("");
        order("resume");
        await(() -> !baseline().rewinds().isEmpty());
        assertThat(keysAfter(150)).isEqualTo(keysFromAllInput());
        assertThat(lastWindow().leftOutSites()).isEmpty();
    }

    @Test
    void aRegionThatWasGivenUpLetsItsInputGoWhenItsDisksFillAndTheWindowsSaySo() {
        start(REGIONAL_TABLE);
        suspendForLongWith(" force=true");
        List<Machine> members =
                cluster.ingestNodes(site("s1")).stream().map(cluster::machine).toList();
        long capacityBytes = members.getFirst().disk().capacityBytes;
        members.forEach(member -> member.disk().capacityBytes = 0);
        feed("s1", sources.size());
        await(() -> cluster.catalog().inputs().stream().noneMatch(TrioInput::isHeld));
        members.forEach(member -> member.disk().capacityBytes = capacityBytes);
        order("resume");
        assertPartial();
    }

    @Test
    void aTableOverAllRegionsSaysThatItIsPartial() {
        start(DERIVED_TABLE);
        suspendForLongWith(" force=true");
        order("resume");
        assertPartial();
    }

    private void suspendForLong(String table) {
        start(table);
        suspendForLongWith("");
    }

    private void suspendForLongWith(String force) {
        fillAndExpire();
        sendFromS1();
        assertThat(send("POST sites/s1/suspend" + force, "")).isEqualTo(200);
        keysAfter(10);
        sendFromS1();
        expire();
    }

    private void sendFromS1() {
        feed("s1", sources.size());
        world.runFor(Duration.ofSeconds(3));
        sources.forEach(SimulatedSource::stop);
        keysAfter(3);
    }

    private void order(String verb) {
        Requests.ok(cluster, ASKED, "POST sites/s1/" + verb, "");
    }

    private void replace() {
        Requests.ok(cluster, ASKED, "POST queries", query("other", REGIONAL_TABLE));
    }

    private void assertWhole() {
        assertThat(keysAfter(40)).isEqualTo(keysFromAllInput());
        assertThat(lastWindow().partial()).isFalse();
    }

    private void assertPartial() {
        assertThat(keysAfter(60)).isLessThan(keysFromAllInput());
        assertThat(lastWindow().leftOutSites()).containsExactly("s1");
        assertThat(lastWindow().partial()).isTrue();
    }

    private ResultWindow lastWindow() {
        return deliveries.of("q").lastEntry().getValue();
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofMinutes(10))).isTrue();
    }
}
