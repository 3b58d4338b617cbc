package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.PendingScript;
import dev.braid.control.catalog.PendingStop;
import dev.braid.control.consensus.InitialCatalog;
import dev.braid.control.consensus.Members;
import dev.braid.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EncodedCatalogTest {
    private final Topology topology = Maps.topology(60, 3, 12);
    private final List<NodeId> members = Members.founding(topology);
    private final EncodedCatalog first = EncodedCatalog.first(
            7,
            InitialCatalog.plan(
                            ClusterFile.of(topology, new byte[32], Plans.LANTERNET), new Plans(), members.getFirst(), 0)
                    .build(members, members.getFirst(), 100));

    private static EncodedCatalog edit(EncodedCatalog base, Consumer<Draft> edit) {
        var draft = new Draft(base.state());
        edit.accept(draft);
        return base.next(draft.toState());
    }

    @Test
    void changesBridgeAnyGapAndShareWhatTheyLeaveAlone() {
        EncodedCatalog third =
                edit(edit(first, draft -> draft.revokedTokens.add("old")), draft -> draft.replicas.removeLast());
        byte[] changes = third.changesSince(1);
        assertThat(changes.length).isLessThan(third.changesSince(0).length / 10);
        EncodedCatalog applied = EncodedCatalog.apply(first, changes);
        assertThat(applied.changesSince(0)).isEqualTo(third.changesSince(0));
        assertThat(applied.state().topology()).isSameAs(first.state().topology());
        assertThat(EncodedCatalog.apply(first, third.changesSince(2)))
                .as("changes that skip a version")
                .isNull();
    }

    @Test
    void aLaterFormatOrACutIsRefused() {
        byte[] whole = first.changesSince(0);
        assertThatThrownBy(() -> EncodedCatalog.apply(null, Arrays.copyOf(whole, whole.length - 1)))
                .isInstanceOf(MalformedException.class);
        whole[0] = 3;
        assertThatThrownBy(() -> EncodedCatalog.apply(null, whole)).hasMessageContaining("format 3");
    }

    @Test
    void theOrderOfTheFileDoesNotChooseTheMembers() {
        var reversed = new Topology(topology.sites().reversed().stream()
                .map(site -> site.withNodes(site.nodes().reversed()))
                .toList());
        assertThat(Members.founding(reversed)).isEqualTo(members);
    }

    @Test
    void pendingOperationsAreStoredUntilTheyEnd() {
        var script = new PendingScript(2, List.of("worst"), "CREATE VIEW v AS SELECT 'é'");
        EncodedCatalog begun = edit(first, draft -> {
            draft.forcedSites.add("oceania1");
            draft.failures.put(3L, new PendingStop("too large", 180));
            draft.scripts.add(script);
        });
        ClusterState read = EncodedCatalog.apply(null, begun.changesSince(0)).state();
        assertThat(read.forcedSites()).containsExactly("oceania1");
        assertThat(read.failures()).containsExactly(Map.entry(3L, new PendingStop("too large", 180)));
        assertThat(read.scripts()).containsExactly(script);

        EncodedCatalog ended = edit(begun, draft -> {
            draft.forcedSites.clear();
            draft.failures.clear();
            draft.scripts.clear();
        });
        read = EncodedCatalog.apply(begun, ended.changesSince(begun.version())).state();
        assertThat(read.forcedSites()).isEmpty();
        assertThat(read.failures()).isEmpty();
        assertThat(read.scripts()).isEmpty();
    }

    @Test
    void aStepLeadsOnFromItsOwnBaseOnly() {
        EncodedCatalog second = edit(first, draft -> {
            draft.removeReplicas(draft.queries.getLast().id());
            draft.queries.removeLast();
        });
        EncodedCatalog third = edit(second, draft -> draft.revokedTokens.add("old"));
        assertThat(EncodedCatalog.apply(first, second.stepFrom(first)).changesSince(0))
                .isEqualTo(second.changesSince(0));
        assertThat(EncodedCatalog.apply(first, third.stepFrom(first)).changesSince(0))
                .isEqualTo(third.changesSince(0));
        assertThat(EncodedCatalog.apply(first, third.stepFrom(second))).isNull();
        assertThat(third.stepFrom(second)).hasSizeLessThan(40);
    }
}
