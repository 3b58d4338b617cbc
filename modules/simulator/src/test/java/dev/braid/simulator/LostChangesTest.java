package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Warning;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes of the table trio go back to snapshots from just before a change, and the placer has missed the stop. */
class LostChangesTest extends TableScenario {
    private static final String LOST = "ingest-history-lost";

    private List<NodeId> members;

    @BeforeEach
    void fillATable() {
        startScript("CREATE TABLE t (k BIGINT PRIMARY KEY); CREATE QUERY q AS SELECT SUM(k) AS n FROM t;", PLANNER);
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
        assertThat(Requests.ok(
                                cluster,
                                members.getFirst(),
                                "POST nodes/" + members.getLast() + "/stop-waiting?force=true",
                                "")
                        .toString())
                .contains("what its trio's old disks have lost");
        world.runFor(Duration.ofSeconds(15));
        insert(100);
        assertThat(keysAfter(5)).isEqualTo(101);
        world.machines().forEach(Machine::losePower);
        world.machines().forEach(Machine::start);
        assertThat(keysAfter(30)).isEqualTo(101);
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
