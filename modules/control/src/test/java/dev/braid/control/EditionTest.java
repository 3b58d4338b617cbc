package dev.braid.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.agreement.Blueprint;
import dev.braid.control.agreement.Members;
import dev.braid.control.state.ClusterState;
import dev.braid.control.state.Draft;
import dev.braid.control.state.Edition;
import dev.braid.control.state.Move;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EditionTest {
    private final Topology topology = Maps.topology(60, 3, 12);
    private final List<NodeId> members = Members.founding(topology);
    private final Edition first = Edition.first(
            7,
            Blueprint.plan(ClusterFile.of(topology, new byte[32], Plans.LANTERNET), new Plans(), members.getFirst())
                    .build(members, members.getFirst(), 100));

    private static Edition edit(Edition base, Consumer<Draft> edit) {
        var draft = new Draft(base.state());
        edit.accept(draft);
        return base.next(draft.toState());
    }

    @Test
    void changesBridgeAnyGapAndShareWhatTheyLeaveAlone() {
        Edition third =
                edit(edit(first, draft -> draft.revokedTokens.add("old")), draft -> draft.replicas.removeLast());
        byte[] changes = third.changesSince(1);
        assertThat(changes.length).isLessThan(third.changesSince(0).length / 10);
        Edition applied = Edition.apply(first, changes);
        assertThat(applied.changesSince(0)).isEqualTo(third.changesSince(0));
        assertThat(applied.state().topology()).isSameAs(first.state().topology());
        assertThat(Edition.apply(first, third.changesSince(2)))
                .as("changes that skip a version")
                .isNull();
    }

    @Test
    void aLaterFormatOrACutIsRefused() {
        byte[] whole = first.changesSince(0);
        assertThatThrownBy(() -> Edition.apply(null, Arrays.copyOf(whole, whole.length - 1)))
                .isInstanceOf(MalformedException.class);
        whole[0] = 3;
        assertThatThrownBy(() -> Edition.apply(null, whole)).hasMessageContaining("format 3");
    }

    @Test
    void theOrderOfTheFileDoesNotChooseTheMembers() {
        var reversed = new Topology(topology.sites().reversed().stream()
                .map(site -> site.withNodes(site.nodes().reversed()))
                .toList());
        assertThat(Members.founding(reversed)).isEqualTo(members);
    }

    @Test
    void aCatalogOfThePreviousReleaseOpensWholeAndCanBeEdited() throws IOException {
        Edition old;
        try (InputStream stored = EditionTest.class.getResourceAsStream("catalog-0.2.0.bin")) {
            old = Edition.apply(null, stored.readAllBytes());
        }
        Edition edited =
                Edition.apply(null, edit(old, draft -> draft.keepWindows = 600).changesSince(0));

        for (ClusterState state : List.of(old.state(), edited.state())) {
            assertThat(state.topology().nodes()).hasSize(18);
            assertThat(state.catalog().queries())
                    .extracting(Query::name)
                    .containsExactly("anomalies", "worst", "health");
            assertThat(state.catalog().revokedTokens()).containsExactly("old");
            assertThat(state.handovers())
                    .extracting(handover -> handover.successor().name())
                    .containsExactly("anomalies", "worst");
            assertThat(state.handovers())
                    .allMatch(handover -> handover.earliestEnd() == 200 && handover.sinceVersion() == 2);
            assertThat(state.moves()).extracting(Move::reason).containsExactly("nearer");
            assertThat(state.suspendedSites()).containsExactly("oceania1");
            assertThat(state.draining()).hasSize(1);
            assertThat(state.mishaps()).hasSize(1);
        }
        assertThat(edited.state().catalog().replicas())
                .containsExactlyInAnyOrderElementsOf(old.state().catalog().replicas());
    }

    @Test
    void aStepLeadsOnFromItsOwnBaseOnly() {
        Edition second = edit(first, draft -> {
            draft.removeReplicas(draft.queries.getLast().id());
            draft.queries.removeLast();
        });
        Edition third = edit(second, draft -> draft.revokedTokens.add("old"));
        assertThat(Edition.apply(first, second.stepFrom(first)).changesSince(0)).isEqualTo(second.changesSince(0));
        assertThat(Edition.apply(first, third.stepFrom(first)).changesSince(0)).isEqualTo(third.changesSince(0));
        assertThat(Edition.apply(first, third.stepFrom(second))).isNull();
        assertThat(third.stepFrom(second)).hasSizeLessThan(40);
    }
}
