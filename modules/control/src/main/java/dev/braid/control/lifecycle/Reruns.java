package dev.braid.control.lifecycle;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.TableUse;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.table.Baselines;
import dev.braid.control.table.Rewinds;
import dev.braid.replica.MissingJars;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the windows in doubt after a failure: those that no console is known to have had, though one may have. They come from an exact
 * copy of the version that failed, or from nobody. See journal/mends.md.
 */
public final class Reruns {
    private static final Logger LOG = LoggerFactory.getLogger(Reruns.class);

    private final ClusterView view;
    private final ClusterState state;
    private final Draft draft;

    Reruns(ClusterView view, ClusterState state, Draft draft) {
        this.view = view;
        this.state = state;
        this.draft = draft;
    }

    /** Refuses a mend that would skip windows only for want of a jar, which can be put back. */
    public static void checkHasItsFunctions(ClusterView view, ClusterState state, Query old) {
        for (String function : MissingJars.neededToMend(old)) {
            List<NodeId> lacking = state.topology().nodes().stream()
                    .map(Node::id)
                    .filter(node -> view.details(node).warnings().contains(MissingJars.warning(node, old, function)))
                    .toList();
            if (!lacking.isEmpty() || MissingJars.isMissingHere(function))
                throw new Refusal(
                        409,
                        "consoles may have had windows " + old.endWindow() + " to " + (old.reach() - 1) + " of "
                                + old.name()
                                + ", and only its old text can give them again, which needs " + function
                                + "; restart " + (lacking.isEmpty() ? "the nodes" : lacking)
                                + " with its jar first, or force the replacement to skip those windows");
        }
    }

    /** Accounts for the windows from a stopped version's end up to {@code next}, where another version is to begin. */
    void bridge(Query stopped, long next, boolean worthTrying) {
        if (next <= stopped.endWindow()) return;
        if (worthTrying && canRunOn(stopped)) {
            addCopy(stopped, stopped.endWindow(), next);
            return;
        }
        LOG.warn(
                "{} skips windows {} to {}: a console may have had them from the text that failed, which can't give them again",
                stopped.name(),
                stopped.endWindow(),
                next - 1);
        draft.changeVersion(stopped.id(), version -> version.endingAt(next, version.stoppedBecause()));
    }

    void addCopy(Query version, long firstWindow, long endWindow) {
        draft.queries.add(version.copy(draft.takeQueryId(), firstWindow, endWindow));
        draft.keepInput(version.plan(), inputNeeded(version, firstWindow));
    }

    /** Whether its tables, sites and input are all still there. */
    private boolean canRunOn(Query stopped) {
        if (StopReasons.isStateLost(stopped.stoppedBecause()) || StopReasons.isShareLost(stopped.stoppedBecause()))
            return false;
        if (!stopped.trios().stream().allMatch(this::canBeRead)) return false;
        for (TableUse use : stopped.tables())
            if (use.baseline() instanceof Baseline baseline
                    && !new Rewinds(view, state).canBeFollowed(stopped.plan(), use, baseline)) return false;
        // A copy would read a stream that some site has gained since.
        if (QuerySites.missesAStream(state, stopped, stopped.trios())) return false;
        long kept = Math.max(
                state.catalog().inputKeptFrom(stopped.plan()),
                Lag.keptFrom(view, state.catalog(), stopped.plan(), stopped.trios()));
        return inputNeeded(stopped, stopped.endWindow()) >= kept;
    }

    /** An operator has said not to wait for a suspended site, but a sound one costs no wait. */
    private boolean canBeRead(String name) {
        if (!draft.isOpened(name)) return false;
        Trio trio = draft.topology.trio(name);
        return !draft.suspendedSites.contains(trio.site()) || Lag.sealsOnTime(view, trio);
    }

    private static long inputNeeded(Query version, long firstWindow) {
        return Math.min(QuerySites.historyFrom(version, firstWindow), Baselines.inputNeeded(version));
    }
}
