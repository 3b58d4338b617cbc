package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A table over sums keeps what it has when a site goes. The site brings all its rows when it returns.
 */
class LeftOutSumsTest extends TableScenario {
    private static final NodeId ASKED = new NodeId("s0-1");
    private static final String PANES =
            "CREATE QUERY q AS SELECT COALESCE(SUM(n), 0) AS n FROM (SELECT region, COUNT(*) AS n FROM LAGGED(TABLE regional, DESCRIPTOR(ts), INTERVAL '2' HOUR) GROUP BY region)";

    @ParameterizedTest
    @ValueSource(strings = {DERIVED_TABLE, REGIONAL_TABLE, JOIN_TABLE})
    void aQueryLeavesASilentSiteOutByItselfAfterItsTablesInputHasExpired(String table) {
        startScript(query("n", table).replace(" q AS", " q WITH (leave_out_after = '10 s') AS"), PLANNER);
        feed("s2");
        fillAndExpire();
        retain(86_400);
        sendFrom("s2");
        Runnable heal = cutOff("s2");
        feed("s2", sources.size());
        feed("s0", sources.size());
        world.runFor(Duration.ofSeconds(20));
        sources.forEach(SimulatedSource::stop);
        keysAfter(130);
        assertThat(lastWindow().leftOutSites()).containsExactly("s2");
        heal.run();
        assertWhole();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "suspend", "lose power", "stop"})
    void aReturnLosesNoRowIfMoreHappensBeforeTheTableHasABaselineAgain(String event) {
        start(REGIONAL_TABLE);
        suspendS1(86_400);
        keysAfter(130);
        order("s1/resume");
        await(() -> newest().leftOutSites().isEmpty());
        switch (event) {
            case "replace" -> replace();
            case "suspend" -> {
                order("s1/suspend");
                keysAfter(130);
                order("s1/resume");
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
    void aReturnWaitsUntilItsAbsenceHasBeenReplayed() {
        start(DERIVED_TABLE);
        suspendS1(86_400);
        keysAfter(2400);
        long resumed = Windows.of(world.millis());
        order("s1/resume");
        await(() -> lastWindow().leftOutSites().isEmpty());
        assertWhole();
        assertThat(deliveries.lateFrom(resumed)).isEmpty();
    }

    @Test
    void aLongWindowCountsEachRowOnce() {
        startScript(PANES, PLANNER);
        suspendS1(86_400);
        keysAfter(130);
        order("s1/resume");
        assertThat(keysAfter(150)).isEqualTo(keysFromAllInput());
        assertThat(lastWindow().leftOutSites()).isEmpty();
        new ResultCheck(cluster, sources, deliveries).run();
    }

    @Test
    void aReturnReplaysOnlyItsOwnAbsenceBesideASiteThatStaysAway() {
        start(DERIVED_TABLE);
        fillAndExpire();
        retain(300);
        order("s1/suspend?force=true");
        long retired = Windows.of(world.millis());
        keysAfter(420);
        order("s2/suspend");
        sendFrom("s2");
        await(() -> cluster.catalog().safeBeforeWindow() > retired);
        order("s2/resume");
        await(() -> !newest().leftOutSites().contains("s2"));
        assertThat(baseline().fromWindow()).isGreaterThan(retired);
        assertThat(keysAfter(40)).isEqualTo(keysFromAllInput());
        assertThat(lastWindow().leftOutSites()).containsExactly("s1");
        assertThat(lastWindow().partial()).isFalse();
    }

    @Test
    void aReaderThatLeavesASiteOutLaterTakesTheTableOfOneThatHas() {
        startScript(
                query("n", DERIVED_TABLE).replace(" q AS", " q WITH (leave_out_after = '10 s') AS") + ";"
                        + query("n", DERIVED_TABLE).replace(" q AS", " other AS"),
                PLANNER);
        new Console(cluster, site("s0"), 0, "other", newest("other").firstWindow(), deliveries);
        fillAndExpire();
        retain(86_400);
        feed("s2");
        keysAfter(70);
        cutOff("s2");
        keysAfter(130);
        order("s2/suspend");
        assertThat(keysAfter(30))
                .isEqualTo(numberIn(deliveries.of("other").lastEntry().getValue()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteThatReturnsLongAfterTheRetentionTimeLosesNoRow(boolean anotherWentFirst) {
        start(DERIVED_TABLE);
        fillAndExpire();
        if (anotherWentFirst) order("s1/suspend");
        keysAfter(70);
        sendFrom("s2");
        long saw = Windows.of(world.millis());
        Runnable heal = cutOff("s2");
        world.runFor(Duration.ofSeconds(12));
        order("s2/suspend");
        keysAfter(10);
        sendFrom("s2");
        if (anotherWentFirst) order("s1/resume");
        keysAfter(400);
        heal.run();
        order("s2/resume");
        assertWhole();
        await(() -> oldestKept() > saw);
    }

    /** The site sends just before and after. Returns the number of keys from long before. */
    private long suspendS1(long retentionSeconds) {
        long keys = fillAndExpire();
        retain(retentionSeconds);
        sendFrom("s1");
        order("s1/suspend");
        keysAfter(10);
        sendFrom("s1");
        return keys;
    }

    private void sendFrom(String site) {
        feed(site, sources.size());
        world.runFor(Duration.ofSeconds(3));
        sources.forEach(SimulatedSource::stop);
        keysAfter(3);
    }

    private Runnable cutOff(String site) {
        Predicate<Machine> inside = machine -> machine.name().startsWith(site + "-");
        return world.network().cut(inside, inside.negate());
    }

    private void retain(long seconds) {
        Requests.ok(cluster, ASKED, "PUT retention", "{\"retention_s\": " + seconds + "}");
    }

    private void order(String siteAndVerb) {
        Requests.ok(cluster, ASKED, "POST sites/" + siteAndVerb, "");
    }

    private void replace() {
        Requests.ok(cluster, ASKED, "POST queries", query("other", REGIONAL_TABLE));
    }

    private void assertWhole() {
        assertThat(keysAfter(40)).isEqualTo(keysFromAllInput());
        assertThat(lastWindow().leftOutSites()).isEmpty();
        assertThat(lastWindow().partial()).isFalse();
    }

    private ResultWindow lastWindow() {
        return deliveries.of("q").lastEntry().getValue();
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofMinutes(10))).isTrue();
    }
}
