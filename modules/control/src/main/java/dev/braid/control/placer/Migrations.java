package dev.braid.control.placer;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Incidents;
import dev.braid.control.health.Lag;
import dev.braid.control.lifecycle.Stops;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.CheckpointHolders;
import dev.braid.platform.Loop;
import dev.braid.replica.Replicas;
import dev.braid.wire.Digest;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sees moves through: a joiner serves once it has caught up and given the same digest as a twin. */
final class Migrations {
    private static final Logger LOG = LoggerFactory.getLogger(Migrations.class);

    /** After this long at the front with no window in common with a twin, there will be none to compare. */
    private static final long UNMATCHED_NANOS = Seconds.nanos(10);

    /** Long enough for a joiner to start, and for it and its twins to report their digests. */
    private static final long HELD_UP_MILLIS = 3000;

    private static final long FRESH_NANOS = Seconds.nanos(2);
    private static final long GIVE_UP_MILLIS = 300_000;

    private final Loop loop;
    private final ClusterView view;
    private final NodeFitness fitness;
    private final CatchUpTracker catchUps;
    private final Incidents incidents;
    private final Sizing sizing;
    private final Reconciler reconciler;

    private final Map<ReplicaId, Long> caughtUpSince = new HashMap<>();

    Migrations(
            Loop loop,
            ClusterView view,
            NodeFitness fitness,
            CatchUpTracker catchUps,
            Incidents incidents,
            Sizing sizing,
            Reconciler reconciler) {
        this.incidents = incidents;
        this.sizing = sizing;
        this.reconciler = reconciler;
        this.loop = loop;
        this.view = view;
        this.fitness = fitness;
        this.catchUps = catchUps;
    }

    void advance(ClusterState state, Draft draft) {
        caughtUpSince
                .keySet()
                .removeIf(copy ->
                        state.moves().stream().noneMatch(move -> move.joiners().contains(copy)));

        for (Move move : state.moves()) {
            if (!draft.moves.contains(move)) continue;
            boolean awaitsJoiners = !sizing.hasLostItsDonors(move, state);
            if (awaitsJoiners && isPointless(move, state)) {
                LOG.info("Giving up the move of {} to {}", state.describe(move.partition()), nodes(move.joiners()));
                draft.cancel(move);
                reconciler.ended(move, false);
                continue;
            }
            if (awaitsJoiners && !areReady(move, state, draft)) {
                if (isRace(move, state)) settleRace(move, state, draft);
                continue;
            }
            if (!mayRetireLeavers(move, state)) continue;
            LOG.info(
                    "{} now runs on {}, in place of {}",
                    state.describe(move.partition()),
                    nodes(move.joiners()),
                    nodes(move.leavers()));
            draft.finish(move);
            reconciler.ended(move, true);
        }
    }

    /** A table whose baseline is lost has no other copy than its replicas, until they have given it a new one. */
    private boolean mayRetireLeavers(Move move, ClusterState state) {
        boolean onlyAdds = move.leavers().isEmpty() && move.cause() != Move.Cause.RESLICE;
        return onlyAdds || canStartAfresh(state, move.partition());
    }

    private boolean canStartAfresh(ClusterState state, Partition partition) {
        return new CheckpointHolders(view, state).canStartAfresh(partition);
    }

    static List<NodeId> nodes(List<ReplicaId> copies) {
        return copies.stream().map(ReplicaId::node).toList();
    }

    /** The report of a leaver whose node is sound again, if it is fresh. */
    private Replicas.@Nullable Report reportIfBack(ReplicaId leaver) {
        return fitness.isUsable(leaver.node()) && view.reportAgeNanos(leaver.node()) < FRESH_NANOS
                ? view.report(leaver)
                : null;
    }

    private boolean isLevelAgain(ReplicaId leaver) {
        Replicas.Report report = reportIfBack(leaver);
        return report != null && report.caughtUp();
    }

    /** Whether a node has returned while its replacement catches up, so that two do it where a twin needs only one. */
    private boolean isRace(Move move, ClusterState state) {
        if (move.cause() != Move.Cause.REPAIR
                || move.leavers().size() != 1
                || move.joiners().size() != 1) return false;
        Replicas.Report returned = reportIfBack(move.leavers().getFirst());
        return returned != null
                && returned.nextWindow() > 0
                && state.replicasOf(move.partition()).stream()
                        .filter(Replica::serving)
                        .map(twin -> view.report(ReplicaId.of(twin)))
                        .anyMatch(report -> report != null && report.caughtUp());
    }

    /** A narrow cable has room for one catch-up. The joiner stays only if it is clearly ahead, and must still prove itself. */
    private void settleRace(Move move, ClusterState state, Draft draft) {
        ReplicaId leaver = move.leavers().getFirst();
        Replicas.Report returned = Objects.requireNonNull(view.report(leaver));
        Replicas.Report joiner = view.report(move.joiners().getFirst());
        boolean keepJoiner = joiner != null
                && joiner.nextWindow() >= returned.nextWindow() + CatchUpTracker.CLEAR_WINDOWS
                && canStartAfresh(state, move.partition());
        LOG.info(
                "{} is back, and only {} goes on catching up with {}",
                leaver.node(),
                nodes(keepJoiner ? move.joiners() : move.leavers()),
                state.describe(move.partition()));
        draft.cancel(move);
        if (!keepJoiner) return;
        draft.replicas.remove(leaver.serving(true));
        draft.begin(new Move(move.joiners(), List.of(), move.cause(), move.reason(), move.sinceMillis()));
    }

    private boolean isPointless(Move move, ClusterState state) {
        if (!areEnough(
                move,
                state,
                joiner -> !fitness.isLost(joiner.node())
                        && (!state.draining().contains(joiner.node()) || fitness.isLastResort(joiner.node()))))
            return true;
        if (move.cause() == Move.Cause.REPAIR)
            return !move.leavers().isEmpty() && move.leavers().stream().allMatch(this::isLevelAgain);
        return !Collections.disjoint(move.joiners(), sizing.outgrown())
                || (incidents.isStorm() && !isSplit(move, state))
                || (view.millis() - move.sinceMillis() > GIVE_UP_MILLIS
                        && move.joiners().stream().noneMatch(catchUps::isGaining));
    }

    private static boolean isSplit(Move move, ClusterState state) {
        Partition slice = move.partition();
        return state.catalog().placement().ofZone(slice.query(), slice.stage(), slice.zone()).stream()
                .anyMatch(replica -> replica.serving() && move.splits(replica.partition()));
    }

    /** A joiner that is still behind loses its donors when the move ends, and leaves its twin alone. Only an urgent split is worth that. */
    private boolean areReady(Move move, ClusterState state, Draft draft) {
        List<ReplicaId> ready = move.joiners().stream()
                .filter(joiner -> mayServe(joiner, move, state, draft))
                .toList();
        if (!areEnough(move, state, ready::contains)) return false;
        boolean losesNothing = !Backlogs.wouldBeDropped(view, state, move)
                && move.joiners().stream()
                        .allMatch(joiner -> ready.contains(joiner) || !fitness.isUsable(joiner.node()));
        return losesNothing || sizing.isUrgent(move);
    }

    /** A split has many joiners, and a dead node among them must not undo it, so one for each slice is enough. */
    private static boolean areEnough(Move move, ClusterState state, Predicate<ReplicaId> good) {
        List<ReplicaId> enough = move.joiners().stream().filter(good).toList();
        return isSplit(move, state)
                ? slicesOf(enough) == slicesOf(move.joiners())
                : enough.size() == move.joiners().size();
    }

    private static long slicesOf(List<ReplicaId> copies) {
        return copies.stream().map(ReplicaId::partition).distinct().count();
    }

    private boolean mayServe(ReplicaId joiner, Move move, ClusterState state, Draft draft) {
        List<ReplicaId> twins = state.replicasOf(joiner.partition()).stream()
                .filter(replica -> replica.serving() && !fitness.isLost(replica.node()))
                .map(ReplicaId::of)
                .toList();
        // With no twin left, consumers may as well wait on the joiner. But a dead twin's disk may hold state that the
        // kept input can't rebuild, and it would delete that on learning that it has been replaced.
        boolean repairs = move.cause() == Move.Cause.REPAIR;
        boolean rebuilds = repairs && canStartAfresh(state, joiner.partition());
        if (rebuilds && twins.stream().allMatch(twin -> fitness.isCutOff(twin.node()))) return true;
        if (hasNotBegun(state, joiner.partition())) return true;
        // Twins that are paused for memory give no frames, and no hint of where to start. Only consumers can say that.
        if (move.cause() != Move.Cause.RESLICE
                && !twins.isEmpty()
                && sizing.crowdedOut().keySet().containsAll(twins)) return true;
        Replicas.Report report = view.report(joiner);
        // Twins that lack input give no more frames to compare, and no snapshot.
        boolean heldUp = repairs
                && view.millis() - move.sinceMillis() >= HELD_UP_MILLIS
                && twins.stream().anyMatch(this::awaitsInput)
                && twins.stream().noneMatch(twin -> view.report(twin) != null && !awaitsInput(twin));
        if (report == null || !report.caughtUp()) {
            caughtUpSince.remove(joiner);
            // Its history may be beyond a cut too. Like a replica that has restarted, it gives nothing until it has
            // that.
            return rebuilds
                    && heldUp
                    && report != null
                    && !catchUps.isGaining(joiner)
                    && move.leavers().stream().allMatch(leaver -> fitness.isLost(leaver.node()));
        }
        // New slices cut the keys differently, so no twin has their frames. The two of each slice vouch for each other.
        if (move.cause() == Move.Cause.RESLICE)
            twins = move.joiners().stream()
                    .filter(other -> other.partition().equals(joiner.partition())
                            && !other.equals(joiner)
                            && !fitness.isLost(other.node()))
                    .toList();
        long variant = report.partition().variant();
        for (var digest : view.digests(joiner, variant).descendingMap().entrySet())
            for (ReplicaId twin : twins) {
                Digest theirs = view.digests(twin, variant).get(digest.getKey());
                if (theirs == null) continue;
                if (theirs.equals(digest.getValue())) return true;
                Stops.note(
                        state,
                        draft,
                        joiner.partition().query(),
                        joiner.node() + " and " + twin.node() + " gave different frames for window " + digest.getKey()
                                + " of " + state.describe(joiner.partition()));
                return false;
            }
        long since = caughtUpSince.computeIfAbsent(joiner, _ -> loop.nanos());
        return (twins.isEmpty() || heldUp || loop.nanos() - since >= UNMATCHED_NANOS)
                && twins.stream().noneMatch(twin -> isAhead(twin, report));
    }

    /** One that has given nothing may itself be a replacement, whose history is beyond a cut. */
    private boolean awaitsInput(ReplicaId twin) {
        return view.report(twin) instanceof Replicas.Report report
                && (report.caughtUp() || (report.digests().isEmpty() && !catchUps.isGaining(twin)))
                && view.windowsBehind(twin, report.nextWindow()) > Lag.ON_TIME_WINDOWS;
    }

    /** A version that starts well ahead has read nothing yet, so there is nothing to catch up with. */
    private boolean hasNotBegun(ClusterState state, Partition partition) {
        Query query = state.findQuery(partition.query());
        return query != null && query.inputFromWindow() > view.present(query.plan());
    }

    private boolean isAhead(ReplicaId twin, Replicas.Report joiner) {
        Replicas.Report report = view.report(twin);
        return report != null && report.nextWindow() > joiner.nextWindow() + 1;
    }
}
