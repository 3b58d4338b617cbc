package dev.braid.control.lifecycle;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Query;
import dev.braid.catalog.TableUse;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Fault;
import dev.braid.control.catalog.Handover;
import dev.braid.control.health.ClusterView;
import dev.braid.control.messaging.Seconds;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Ends the handovers that an upgrade has left. Each is a renewal of its version, as if that had always had the new plan and tables. */
final class Replans {
    /** The holders of a checkpoint may be among the last nodes to start. */
    private static final long PATIENCE_NANOS = Seconds.nanos(120);

    private final Loop loop;
    private final ClusterView view;
    private final Map<String, Long> blockedSinceNanos = new HashMap<>();

    Replans(Loop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
    }

    /** The stored plan must not go on, so a query whose new one can't begin is stopped, unless that may pass with a fault. */
    void advance(ClusterState state, Draft draft) {
        for (Handover handover : state.handovers()) {
            if (!handover.isReplan()) continue;
            OptionalLong end = new HandoverJudge(view).agreedEnd(state, handover);
            if (end.isEmpty()
                    || !(draft.attempt(
                                    "replanning " + handover.name(), () -> end(state, draft, handover, end.getAsLong()))
                            instanceof Fault fault)) continue;
            if (awaitsSilentNode(state, handover)) blockedSinceNanos.remove(handover.name());
            long since = blockedSinceNanos.computeIfAbsent(handover.name(), _ -> loop.nanos());
            if (loop.nanos() - since < PATIENCE_NANOS) continue;
            var stop = new Handover.Stop("its plan could not be renewed at the upgrade: "
                    + fault.asRefusal().getMessage());
            draft.handovers.set(
                    draft.handovers.indexOf(handover),
                    new Handover(handover.name(), stop, handover.earliestEnd(), true, draft.version));
        }
    }

    /** Whether a node that has some of a query's tables or input is out of reach, and nobody has given up on its site. */
    private boolean awaitsSilentNode(ClusterState state, Handover handover) {
        return state.chain(handover.name()).stream()
                .flatMap(version -> Stream.concat(
                        version.tables().stream()
                                .flatMap(use -> use.checkpoints().stream())
                                .flatMap(checkpoint -> checkpoint.holders().stream()),
                        state.inputsOf(version).trios().stream().flatMap(trio -> trio.members().stream())))
                .filter(state.topology()::contains)
                .anyMatch(node -> view.report(node) == null
                        && !state.suspendedSites()
                                .contains(state.topology().node(node).site()));
    }

    private void end(ClusterState state, Draft draft, Handover handover, long end) {
        var asIf = new Draft(state);
        for (Handover each : state.handovers())
            if (each.purpose() instanceof Handover.Replan replan)
                asIf.changeVersion(replan.version().id(), version -> replanned(state, version, replan));
        ClusterState seen = asIf.asChanged(state);
        var renewal = new Handover.Replan(Objects.requireNonNull(seen.newest(handover.name())), List.of());
        QueryLife.step(draft, handover.name(), QueryLife.Event.AGREE, () -> {
            Handovers.release(draft, handover);
            new ChainCut(view, seen, draft, Handover.planned(handover.name(), renewal, handover.earliestEnd(), 0))
                    .at(end);
        });
        Handovers.check(state, draft);
    }

    private static Query replanned(ClusterState state, Query version, Handover.Replan replan) {
        QueryPlan plan = replan.version().plan();
        var uses = new ArrayList<>(replan.version().tables());
        for (int index = 0; index < uses.size(); index++) {
            if (replan.sources().get(index) < 0) continue;
            TableUse heir = uses.get(index),
                    source = version.tables().get(replan.sources().get(index));
            if (heir.table().equals(source.table()))
                uses.set(index, heir.with(source.baseline(), null, source.reserves()));
            else if (source.baseline() instanceof Baseline baseline && !baseline.isBeginning()) {
                List<String> sites = state.topology().sites().stream()
                        .filter(site -> heir.isFedBy(site, plan))
                        .map(Site::name)
                        .toList();
                uses.set(index, heir.with(baseline.lacking(sites), null, List.of()));
            }
        }
        return version.with(plan).withTables(List.copyOf(uses));
    }
}
