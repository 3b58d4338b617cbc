package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.Control;
import dev.braid.testing.ExpectedToFail;
import dev.braid.world.Machine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the catalog can vouch for when all of some nodes have restarted. */
class CatalogAfterPowerLossTest {
    @Test
    @ExpectedToFail(
            because = "A member that has restarted can't tell its disk from an old one, and so waits for the third",
            with = "expected: 200 but was: 503")
    void twoOfThreeMembersThatReturnAfterAPowerLossTakeChanges() {
        Rig rig = Rig.formed(1, Maps.topology(1, 3, 1));
        List<Machine> members =
                rig.catalog().members().stream().map(rig::machine).toList();
        members.forEach(Machine::kill);
        members.stream().limit(2).forEach(Machine::start);
        rig.run(90);
        assertThat(rig.requestAt(
                                new NodeId(members.getFirst().name()), "POST", "revocations", "{\"token\": \"leaked\"}")
                        .status())
                .isEqualTo(200);
    }

    /** The first two disks are as in the test above. */
    @Test
    void aChangeThatOnlyTheThirdRemembersIsKept() {
        Rig rig = Rig.formed(1, Maps.topology(1, 3, 1));
        List<Machine> members =
                rig.catalog().members().stream().map(rig::machine).toList();
        var first = new NodeId(members.get(0).name());
        Map<String, byte[]> copy = members.get(1).disk().copy();
        members.get(0).kill();
        assertThat(rig.requestAt(new NodeId(members.get(2).name()), "POST", "revocations", "{\"token\": \"leaked\"}")
                        .status())
                .isEqualTo(200);
        members.forEach(Machine::kill);
        members.get(1).disk().restore(copy);
        members.stream().limit(2).forEach(Machine::start);
        rig.run(90);
        assertThat(rig.requestAt(first, "POST", "revocations", "{\"token\": \"other\"}")
                        .status())
                .isEqualTo(503);
        members.get(2).start();
        rig.run(20);
        assertThat(rig.peers.get(first.name()).control.catalog().revokedTokens())
                .containsExactly("leaked");
    }

    @Test
    @ExpectedToFail(
            because = "A site that can reach no member takes its own newest catalog for the current one",
            with = "the revoked token gets in")
    void aSiteThatRestartsWhileCutOffAcceptsNoTokenThatWasRevokedMeanwhile() {
        Rig rig = Rig.formed(1, Maps.topology(7, 3, 1));
        Site far = rig.catalog().topology().sites().stream()
                .filter(site -> site.nodes().stream()
                        .noneMatch(node -> rig.catalog().members().contains(node.id())))
                .findFirst()
                .orElseThrow();
        List<Machine> machines =
                far.nodes().stream().map(node -> rig.machine(node.id())).toList();
        machines.forEach(Machine::kill);
        rig.ok("POST", "revocations", "{\"token\": \"leaked\"}");
        rig.isolate(far.name() + "-");
        machines.forEach(Machine::start);
        rig.run(20);
        Control control = rig.peers.get(machines.getFirst().name()).control;
        assertThat(control.isCurrent() && !control.catalog().revokedTokens().contains("leaked"))
                .as("the revoked token gets in")
                .isFalse();
    }
}
