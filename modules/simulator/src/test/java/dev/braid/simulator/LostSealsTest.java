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

/** A trio loses windows that a console has had, and only the rest of the cluster can tell. */
class LostSealsTest extends TableScenario {
    private List<NodeId> ids;
    private List<Machine> members;

    @BeforeEach
    void feedATrio() {
        start("measurements");
        feed("s2");
        keysAfter(10);
        ids = site("s2").trios().getFirst().members();
        members = ids.stream().map(cluster::machine).toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void volumesThatGoBackToSnapshotsAreReported(int volumes) {
        if (volumes == 2) members.getLast().kill();
        var snapshots = members.stream().map(member -> member.disk().copy()).toList();
        showWindowsAndLosePower();
        for (int i = 0; i < volumes; i++) members.get(i).disk().restore(snapshots.get(i));
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
    }

    @Test
    void noOrderSealsThoseWindowsAgain() {
        members.getLast().kill();
        showWindowsAndLosePower();
        members.subList(0, 2).forEach(member -> member.disk().wipe());
        warningsAfterAStart();
        Requests.ok(cluster, new NodeId("s0-1"), "POST nodes/" + ids.getFirst() + "/stop-waiting?force=true", "");
        assertThat(warningsAfterAStart()).contains("ingest-history-lost");
    }

    @Test
    void aPowerCutWithOneLostDiskIsNoLoss() {
        members.getLast().kill();
        showWindowsAndLosePower();
        members.getFirst().disk().wipe();
        long shown = console.nextWindow();
        assertThat(warningsAfterAStart()).doesNotContain("ingest-history-lost");
        assertThat(console.nextWindow()).isGreaterThan(shown + 10);
    }

    private void showWindowsAndLosePower() {
        long first = console.nextWindow();
        assertThat(world.runUntil(() -> console.nextWindow() > first + 3, Duration.ofSeconds(9)))
                .isTrue();
        members.forEach(Machine::losePower);
        world.runFor(Duration.ofSeconds(10));
    }

    private List<String> warningsAfterAStart() {
        members.stream().filter(member -> !member.isUp()).forEach(Machine::start);
        world.runFor(Duration.ofSeconds(12));
        return cluster.running(ids.getFirst()).member().ingest().warnings().stream()
                .map(Warning::code)
                .toList();
    }
}
