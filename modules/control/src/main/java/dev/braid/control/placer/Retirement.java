package dev.braid.control.placer;

import dev.braid.catalog.LeftOutSpan;
import dev.braid.catalog.PastAbsence;
import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.TextColumnKind;
import dev.braid.catalog.Timeline;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.HandoverJudge;
import dev.braid.control.lifecycle.Readers;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.table.Baselines;
import dev.braid.operators.plan.ResultInput;
import dev.braid.platform.Loop;
import dev.braid.replica.Failure;
import dev.braid.results.Results;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Takes the replicas of versions that have ended away, and later the versions themselves. */
final class Retirement {
    /** Console nodes sync every ten seconds, but those with full disks never do. */
    private static final long LONGEST_SYNC_NANOS = Seconds.nanos(30);

    /** A baseline moves on once a minute, unless its query is held up. */
    private static final long LONGEST_PARKING_WINDOWS = 300;

    private final Loop loop;
    private final ClusterView view;
    private final Map<Long, Long> endedNanos = new HashMap<>();

    Retirement(Loop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
    }

    void advance(ClusterState state, Draft draft) {
        List<Query> running = state.running();
        endedNanos.keySet().removeIf(id -> running.stream().noneMatch(query -> query.id() == id));
        forgetAbsences(state, draft);
        for (Query query : state.catalog().queries()) {
            if (state.findHandover(query.name()) != null) continue;
            if (query.isOpen()) {
                foldOldEpochs(state, draft, query);
            } else if (!running.contains(query)) {
                if (agesFrom(query) < loop.clock().keptFrom(view.present(query.plan()), draft.keepWindows)
                        && !awaitsMend(state, query)
                        && !awaitsReaders(state, query)
                        && !awaitsHistory(state, query)
                        && !new HandoverJudge(view).mayRunOnUntold(state, query)
                        && state.catalog().keptCheckpoints().stream()
                                .noneMatch(kept -> kept.partition().query() == query.id()))
                    forget(state, draft, query.id());
            } else if (query.holdWindow() != Query.OPEN) {
                endWhereItBrokeOff(state, draft, query);
            } else if (isDelivered(state, query) && hasLeftItsTables(state, query)) {
                long given = nextWindow(state, query);
                if (given < query.endWindow() && isDropped(state, query) && isFarFromItsEnd(state, query))
                    draft.changeVersion(query.id(), version -> version.holdingAt(given));
                else removeReplicas(state, draft, query);
            }
        }
        draft.followEpochs();
    }

    /** Once the consoles have all of an epoch's windows, nothing computes them again. */
    private void foldOldEpochs(ClusterState state, Draft draft, Query open) {
        if (open.timeline().changes().size() < 2 || state.chain(open.name()).size() > 1) return;
        for (Query version = open; version.timeline().changes().size() > 1; ) {
            Timeline folded = version.timeline().folded();
            long end = folded.computedFrom();
            if (end > version.firstWindow() && !haveConsoles(state, version.spanning(version.firstWindow(), end)))
                return;
            for (LeftOutSpan span : LeftOutSpan.of(version))
                if (span.endWindow() <= end)
                    PastAbsence.add(draft.pastAbsences, span, version.lineage().firstVersion());
            draft.changeVersion(version.id(), query -> query.with(folded));
            version = version.with(folded);
        }
    }

    private void forgetAbsences(ClusterState state, Draft draft) {
        long keepWindows = state.catalog().queries().stream()
                .mapToLong(query -> query.plan().options().retentionWindows())
                .reduce(draft.keepWindows, Math::max);
        long keptFrom = Math.min(draft.safeBeforeWindow, loop.clock().keptFrom(Windows.of(view.millis()), keepWindows));
        // A reader's windows name a site for as long as they look back on its absence.
        long lookBack = state.catalog().queries().stream()
                .flatMap(query -> ResultInput.all(query.plan()).stream())
                .mapToLong(ResultInput::oldest)
                .sum();
        draft.pastAbsences.removeIf(absence -> absence.span().endWindow() <= keptFrom - lookBack);
    }

    private static boolean awaitsReaders(ClusterState state, Query ended) {
        return ended.endWindow() > state.catalog().resultsNeededFrom(ended.name());
    }

    /** Its windows go with it. After a long stop it can be past the cluster's retention before any history has had them. */
    private boolean awaitsHistory(ClusterState state, Query ended) {
        if (!(state.newest(ended.name()) instanceof Query newest)
                || newest.plan().options().retentionWindows() == 0
                || isDropped(state, ended)) return false;
        List<Node> gateways = gateways(state);
        return standings(state, ended).findAny().isPresent()
                || (!gateways.isEmpty() && gateways.stream().allMatch(node -> view.report(node.id()) == null));
    }

    private void forget(ClusterState state, Draft draft, long id) {
        Query ended = draft.queries.stream()
                .filter(query -> query.id() == id)
                .findFirst()
                .orElse(null);
        if (ended == null) return;
        keepReadersAbsences(state, draft, ended);
        draft.queries.remove(ended);
        List<Query> later = draft.queries.stream()
                .filter(query -> query.id() > id
                        && query.lineage().firstVersion() == ended.lineage().firstVersion())
                .toList();
        if (later.isEmpty()) return;
        long keptFrom = ended.endWindow() - later.getLast().plan().options().retentionWindows();
        draft.changeVersion(
                later.getFirst().id(),
                heir -> TextColumnKind.bequeath(ended, LeftOutSpan.bequeath(ended, heir, keptFrom), keptFrom));
    }

    /** A reader's kept results may outlive both the version that gave them and those that it read. */
    private static void keepReadersAbsences(ClusterState state, Draft draft, Query ended) {
        for (Query reader : state.catalog().queries()) {
            if (reader.plan().queriesRead().isEmpty()) continue;
            for (LeftOutSpan span : state.inputsOf(reader).absencesThrough(ended))
                PastAbsence.add(draft.pastAbsences, span, reader.lineage().firstVersion());
        }
    }

    private static long agesFrom(Query ended) {
        return Math.max(ended.endWindow(), ended.lineage().createdWindow());
    }

    /** A stopped query stays, with its text and its tables, until it is replaced or dropped. */
    private static boolean awaitsMend(ClusterState state, Query query) {
        return query.stoppedBecause() != null && query.equals(state.newest(query.name()));
    }

    /** A mend's tables will need as many slices. */
    private static void removeReplicas(ClusterState state, Draft draft, Query ended) {
        draft.removeReplicas(ended.id());
        if (ended.stoppedBecause() == null) return;
        UnaryOperator<TableUse> sized = use -> use.inSlices(Zones.of(state.topology(), ended, use.stage()).stream()
                .mapToInt(zone -> state.catalog()
                        .placement()
                        .ranges(ended.id(), use.stage(), zone)
                        .size())
                .max()
                .orElse(0));
        draft.changeVersion(
                ended.id(),
                version ->
                        version.withTables(version.tables().stream().map(sized).toList()));
    }

    private boolean hasLeftItsTables(ClusterState state, Query query) {
        if (query.hasUnboundedHistory()
                && view.present(query.plan()) < query.endWindow() + LONGEST_PARKING_WINDOWS
                && new Baselines(view, state).awaitLastCheckpointsOf(query)) return false;
        return !hasTablesToMend(state, query) || new Baselines(view, state).areSettled(query);
    }

    static boolean hasTablesToMend(ClusterState state, Query query) {
        return query.hasUnboundedHistory()
                && awaitsMend(state, query)
                && !StopReasons.isStateLost(query.stoppedBecause());
    }

    /** Whether a version will give no more windows, though it may not have reached its end. */
    boolean isBrokenOff(ClusterState state, Query query) {
        if (query.stoppedBecause() != null) return true;
        return isDropped(state, query) && (query.pausedBecause() != null || isFarFromItsEnd(state, query));
    }

    private boolean isFarFromItsEnd(ClusterState state, Query query) {
        return readsSuspendedSite(state, query)
                || Readers.endedInputOf(state, query) != null
                || state.inputsOf(query).below().stream()
                        .anyMatch(input -> input.isOpen() && readsSuspendedSite(state, input))
                || hasFailed(state, query)
                || Lag.replaysHistory(view, state, query);
    }

    /** Nothing stops a version that has been dropped, so the catalog doesn't tell. */
    private boolean hasFailed(ClusterState state, Query query) {
        return standings(state, query).anyMatch(standing -> standing.failure() != null)
                || state.topology().nodes().stream()
                        .map(node -> view.report(node.id()))
                        .filter(Objects::nonNull)
                        .flatMap(report -> report.replicas().stream())
                        .anyMatch(replica -> replica.partition().query() == query.id()
                                && replica.failure() instanceof Failure failure
                                && failure.kind() == Failure.Kind.BROKEN);
    }

    private static boolean readsSuspendedSite(ClusterState state, Query query) {
        return query.epochs().stream()
                .flatMap(epoch -> state.triosOf(epoch).stream())
                .anyMatch(trio -> state.suspendedSites().contains(trio.site()));
    }

    /**
     * Its consoles would wait for the suspended site's nodes to say that they lack the rest. A silent node may have given some, so no other rows take their
     * place. It is held first, since that site may return and give more while the reports are on their way.
     */
    private void endWhereItBrokeOff(ClusterState state, Draft draft, Query held) {
        if (!standings(state, held).allMatch(Results.Standing::held)) return;
        draft.changeVersion(
                held.id(),
                version ->
                        version.doubtedBefore(held.reach()).endingAt(nextWindow(state, held), held.stoppedBecause()));
        draft.removeReplicas(held.id());
    }

    /** The first window that no console node has given. */
    private long nextWindow(ClusterState state, Query query) {
        return standings(state, query)
                .mapToLong(standing -> Math.min(standing.nextWindow(), query.endWindow()))
                .max()
                .orElse(query.endWindow());
    }

    /** Whether it ended by a drop, or the versions that followed it did. */
    private static boolean isDropped(ClusterState state, Query query) {
        return !query.isOpen()
                && query.stoppedBecause() == null
                && state.catalog().queries().stream()
                        .filter(later -> follows(later, query))
                        .allMatch(later -> isDropped(state, later));
    }

    private static boolean follows(Query later, Query earlier) {
        return later.id() > earlier.id()
                && later.firstWindow() == earlier.endWindow()
                && later.name().equals(earlier.name());
    }

    /** Whether the gateways need its replicas no more. One that is away fetches the rest from the others. */
    private boolean isDelivered(ClusterState state, Query query) {
        if (isBrokenOff(state, query)) {
            long waited = loop.nanos() - endedNanos.computeIfAbsent(query.id(), _ -> loop.nanos());
            return waited > LONGEST_SYNC_NANOS || (waited > Seconds.nanos(5) && areGivenWindowsSafe(state, query));
        }
        // Versions go in order, so that those which run have no gap between them.
        return state.running().stream().noneMatch(earlier -> follows(query, earlier)) && haveConsoles(state, query);
    }

    private boolean haveConsoles(ClusterState state, Query query) {
        int gateways = 0;
        int safe = 0;
        for (Node node : gateways(state)) {
            gateways++;
            NodeReport report = view.report(node.id());
            if (report == null && (view.isUp(node.id()) || view.health(node.id()) == Health.UNKNOWN)) return false;
            if (report == null) continue;
            Results.Standing standing = report.standing(query.id());
            if (standing == null || standing.nextWindow() < query.endWindow()) return false;
            if (standing.safeBeforeWindow() >= query.endWindow() || query.endWindow() == query.firstWindow()) safe++;
        }
        long sinceEnd = view.present(query.plan()) - agesFrom(query);
        if (gateways == 0) return sinceEnd > 0;
        // Its replicas hold back every log, so they don't wait for a second copy of results that are past their time.
        return safe >= (sinceEnd > state.catalog().keepWindows() ? 1 : Math.min(2, gateways));
    }

    private boolean areGivenWindowsSafe(ClusterState state, Query query) {
        List<Results.Standing> standings = standings(state, query).toList();
        long given =
                standings.stream().mapToLong(Results.Standing::nextWindow).max().orElse(0);
        return standings.stream()
                        .filter(standing -> standing.safeBeforeWindow() >= given)
                        .count()
                >= Math.min(2, standings.size());
    }

    private Stream<Results.Standing> standings(ClusterState state, Query query) {
        return gateways(state).stream()
                .map(node -> view.report(node.id()) instanceof NodeReport report ? report.standing(query.id()) : null)
                .filter(Objects::nonNull);
    }

    private static List<Node> gateways(ClusterState state) {
        return state.topology().sites().stream()
                .filter(Site::consoles)
                .flatMap(site -> site.nodes().stream())
                .toList();
    }
}
