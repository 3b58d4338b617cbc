package dev.braid.control.placer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Fault;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A pass that fails changes nothing, and stops no other. */
class PassesTest {
    private final ClusterState base = Draft.first(new Topology(List.of()), List.of(), new NodeId("a-1"), 0)
            .toState();

    @Test
    void theEditsOfAPassThatThrowsAreTakenBack() {
        for (int seed = 0; seed < 8; seed++) {
            var passes = new Passes(new Random(seed));
            passes.schedule(List.of(
                    new Passes.Pass("one", (_, draft) -> draft.revokedTokens.add("a")),
                    new Passes.Pass("broken", (_, draft) -> {
                        draft.revokedTokens.add("half");
                        draft.keepWindows = 1;
                        throw new IllegalStateException("a bug");
                    }),
                    new Passes.Pass("other", (_, draft) -> draft.revokedTokens.add("b"))));
            var draft = new Draft(base);

            passes.run(base, draft);

            assertThat(draft.revokedTokens).containsExactly("a", "b");
            assertThat(draft.keepWindows).isEqualTo(base.catalog().keepWindows());
            assertThat(draft.faults).extracting(Fault::work).containsExactly("broken");
        }
    }

    @Test
    void noPassGrowsTheCatalogPastWhatNodesCanStore() {
        var stage = new Stage(Stage.Scope.FINAL, null, Stage.Reach.EVERYWHERE, List.of(), 0, false, new byte[1 << 20]);
        var plan = new QueryPlan(1, new Schema(List.of()), Collections.nCopies(64, stage));
        var passes = new Passes(new Random(1));
        passes.schedule(List.of(
                new Passes.Pass("growing", (_, draft) -> draft.queries.add(draft.newVersion("q", "", plan, 0, 0)))));
        var draft = new Draft(base);

        passes.run(base, draft);

        assertThat(draft.differsFrom(base)).isFalse();
        assertThat(draft.faults.getFirst().asRefusal().status()).isEqualTo(422);
    }
}
