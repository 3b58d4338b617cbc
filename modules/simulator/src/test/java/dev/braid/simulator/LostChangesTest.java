package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Warning;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes of the table trio go back to snapshots from just before a change, and the placer has missed the stop. */
class LostChangesTest extends TableScenario {
    private static final String LOST = "ingest-history-lost";

    private static final String SUM = "CREATE OR REPLACE QUERY q AS SELECT SUM(k) AS n FROM t";

    private List<NodeId> members;

    @BeforeEach
    void fillATable() {
        startScript("CREATE TABLE t (k BIGINT PRIMARY KEY); " + SUM, PLANNER);
        members = cluster.catalog().topology().tableTrio().members();
        insert(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneOldDiskLosesNothing(int oldDisks) {
        losePowerRightAfterAChange(oldDisks, 0);
        assertThat(warningsOf(members.getFirst())).doesNotContain(LOST);
        assertThat(keysAfter(5)).isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void moreStopTheTrioBeforeItSealsAWindowAgainAndAnOrderKeepsTheOtherRows(int oldDisks) {
        long window = losePowerRightAfterAChange(oldDisks, 0);
        for (NodeId member : members) {
            assertThat(warningsOf(member)).contains(LOST);
            assertThat(cluster.running(member)
                            .member()
                            .ingest()
                            .sealedLog("_tables")
                            .sealedBefore())
                    .isLessThanOrEqualTo(window);
        }
        assertThat(Requests.send(cluster, members.getFirst(), "GET tables/t/rows", "")
                        .status())
                .isEqualTo(503);
        assertThat(goOnWithWhatIsLeft(SUM)).contains("what its trio's old disks have lost");
        assertThat(keysAfter(5)).isEqualTo(101);
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        assertThat(keysAfter(30)).isEqualTo(101);
    }

    /** The join's replicas keep the rows, and some run throughout. The placer notes how far the trio is once a member has been away for long. */
    @ParameterizedTest
    @CsvSource({"0, false", "30, false", "30, true"})
    void afterThatOrderNoQueryKeepsALostRow(int secondsAway, boolean areEmpty) {
        String join = "CREATE OR REPLACE QUERY q AS SELECT SUM(k) AS n FROM t"
                + " LEFT JOIN (SELECT DISTINCT FAMILY(target) AS f FROM measurements) m ON m.f = t.k";
        Requests.ok(cluster, members.getFirst(), "POST sql", join);
        assertThat(keysAfter(15)).isEqualTo(1);
        cluster.machine(members.getLast()).losePower();
        var snapshots = members.stream()
                .map(member -> cluster.machine(member).disk().copy())
                .toList();
        insert(10);
        assertThat(keysAfter(3 + secondsAway)).isEqualTo(11);
        for (int i = 0; i < 2; i++) {
            cluster.machine(members.get(i)).losePower();
            cluster.machine(members.get(i)).disk().restore(areEmpty ? Map.of() : snapshots.get(i));
        }
        members.forEach(member -> cluster.machine(member).start());
        world.runFor(Duration.ofSeconds(20));
        assertThat(warningsOf(members.getFirst())).contains(LOST);
        goOnWithWhatIsLeft(join);
        assertThat(keysAfter(10)).isEqualTo(101);
    }

    @Test
    void witnessesThatStartMuchLaterStopItThen() {
        losePowerRightAfterAChange(2, 60);
        for (NodeId member : members) assertThat(warningsOf(member)).contains(LOST);
    }

    @Test
    void aDeadWitnessHoldsUpOneChangeForAMoment() {
        long usual = millisOfAnInsert();
        cluster.topology.siteOf(members.getFirst()).nodes().stream()
                .filter(node -> !members.contains(node.id()))
                .forEach(node -> cluster.machine(node.id()).pause());
        assertThat(millisOfAnInsert() - usual).isBetween(200L, 400L);
        assertThat(millisOfAnInsert() - usual).isLessThan(100);
    }

    private long millisOfAnInsert() {
        world.runFor(Duration.ofMillis(1200 - world.millis() % 1000));
        long sent = world.millis();
        insert(2);
        return world.millis() - sent;
    }

    /** Returns the window of the lost change. */
    private long losePowerRightAfterAChange(int oldDisks, int secondsUntilTheOthersStart) {
        cluster.machine(members.getLast()).losePower();
        var snapshots = members.stream()
                .map(member -> cluster.machine(member).disk().copy())
                .toList();
        long window = insert(10);
        world.machines().forEach(Machine::losePower);
        for (int i = 0; i < oldDisks; i++)
            cluster.machine(members.get(i)).disk().restore(snapshots.get(i));
        world.runFor(Duration.ofSeconds(5));
        members.forEach(member -> cluster.machine(member).start());
        world.runFor(Duration.ofSeconds(secondsUntilTheOthersStart));
        world.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        world.runFor(Duration.ofSeconds(20));
        return window;
    }

    /** Mends the query, adds a row, and returns the answer to the order. */
    private String goOnWithWhatIsLeft(String query) {
        NodeId node = members.getFirst();
        String answer = Requests.ok(cluster, node, "POST nodes/" + node + "/stop-waiting?force=true", "")
                .toString();
        assertThat(world.runUntil(() -> newest().stoppedBecause() != null, Duration.ofSeconds(30)))
                .isTrue();
        assertThat(newest().stoppedBecause()).contains("the table trio has lost");
        world.runFor(Duration.ofSeconds(10));
        Requests.ok(cluster, node, "POST sql", query);
        insert(100);
        follow();
        return answer;
    }

    private long insert(int key) {
        return Requests.ok(cluster, members.getFirst(), "POST sql", "INSERT INTO t VALUES (" + key + ")")
                .get("from_window")
                .asLong();
    }

    private List<String> warningsOf(NodeId member) {
        return cluster.running(member).member().ingest().warnings().stream()
                .map(Warning::code)
                .toList();
    }
}
