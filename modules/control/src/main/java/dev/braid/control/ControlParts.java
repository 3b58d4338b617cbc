package dev.braid.control;

import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Switchover;
import dev.braid.control.consensus.CatalogAcceptor;
import dev.braid.control.consensus.CatalogDistributor;
import dev.braid.control.consensus.Dismissal;
import dev.braid.control.consensus.QuorumRead;
import dev.braid.control.consensus.Rivals;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Reporter;
import dev.braid.control.lifecycle.ScriptEditor;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.placer.Placer;
import dev.braid.ingest.Ingest;
import dev.braid.operators.plan.Planner;
import dev.braid.overlay.Routes;
import dev.braid.platform.Loop;
import dev.braid.platform.Releases;
import dev.braid.platform.Warning;
import dev.braid.replica.Replicas;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.function.Supplier;

/**
 * The parts of a node that requests are served from.
 *
 * @param warnings control's own, on this node
 */
public record ControlParts(
        Loop loop,
        ControlChannel channel,
        CatalogStore store,
        CatalogDistributor distributor,
        CatalogAcceptor acceptor,
        QuorumRead quorumRead,
        ClusterView view,
        Reporter reporter,
        Placer placer,
        Planner planner,
        Routes routes,
        Ingest ingest,
        Replicas replicas,
        Results results,
        Dismissal dismissal,
        Rivals rivals,
        Releases releases,
        Supplier<List<Warning>> warnings) {
    public ClusterState state() {
        return store.state();
    }

    public ScriptEditor scriptEditor() {
        return new ScriptEditor(view, state());
    }

    /** Whether the nodes are about to switch to another protocol. If they haven't some seconds later, they can't. */
    public boolean isSwitching() {
        Switchover next = state().switchover();
        return next.protocol() > releases.formats().protocol() && view.millis() < next.atMillis() + 10_000;
    }

    public long window() {
        return Windows.of(view.millis());
    }
}
