package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.PlanIdentity;
import dev.braid.control.health.ClusterView;
import dev.braid.control.table.TableChoice;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.replica.flow.Horizons;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions that follow when a handover cuts a query's chain at a window. Only a replacement or a drop takes windows
 * from a text. Otherwise each version past the cut is issued again, with its own text, windows and input, since readers
 * take the order of ids for that of windows.
 */
final class Successors {
    private static final Logger LOG = LoggerFactory.getLogger(Successors.class);

    /**
     * @param model has its text and plan
     * @param follows has its priority
     */
    private record Next(
            Query model,
            Query follows,
            long firstWindow,
            long endWindow,
            List<String> silentSites,
            TableChoice.Outcome tables) {
        Next until(long end) {
            return new Next(model, follows, firstWindow, end, silentSites, tables);
        }
    }

    private final Draft draft;
    private final Handover handover;
    private final long cut;
    private final ClusterView view;
    private final ClusterState state;
    private final List<Query> chain;

    private final List<Next> versions = new ArrayList<>();

    Successors(ClusterView view, ClusterState state, Draft draft, Handover handover, long cut) {
        this.view = view;
        this.state = state;
        this.draft = draft;
        this.handover = handover;
        this.cut = cut;
        chain = state.chain(handover.name());

        List<Query> past = chain.stream()
                .filter(version -> version.endWindow() > Math.max(cut, version.firstWindow()))
                .toList();
        switch (handover.purpose()) {
            case Handover.Renew _, Handover.Replan _ -> past.forEach(this::renew);
            case Handover.Replace(Query text) -> {
                if (parent() instanceof Query parent) begin(text, parent, parent.inputFromWindow(), Query.OPEN);
                else begin(text, chain.getLast(), Query.OPEN);
            }
            case Handover.Stop _ -> takeOverFromFailure(past);
            case Handover.Recount _, Handover.Drop _ -> {}
        }
    }

    /** A later text that is waiting also gives the windows from the failure to its own first one. If its tables can't, nobody does. */
    private void takeOverFromFailure(List<Query> past) {
        Query failed = lastKept();
        List<Query> waiting =
                past.stream().dropWhile(version -> isSameText(version, failed)).toList();
        if (!waiting.isEmpty() && cut < waiting.getFirst().firstWindow())
            begin(
                    waiting.getFirst(),
                    failed,
                    ReplayedPast.inputFrom(
                            view, state, failed, waiting.getFirst().plan(), cut),
                    waiting.getFirst().firstWindow());
        waiting.forEach(this::renew);
    }

    /** The last version that stays. It may be left empty, so that its readers learn what became of it. */
    Query lastKept() {
        long before = handover.stoppedBecause() == null ? cut : handover.earliestEnd() + 1;
        return chain.reversed().stream()
                .filter(version -> version.firstWindow() < before)
                .findFirst()
                .orElse(chain.getFirst());
    }

    boolean areNone() {
        return versions.isEmpty();
    }

    /** Whether some version would no longer count a trio that it does. */
    boolean leavesATrioOut() {
        return chain.stream()
                .flatMap(version -> version.epochs().stream())
                .anyMatch(old -> versions.stream()
                        .filter(next -> next.firstWindow() < old.endWindow() && old.firstWindow() < next.endWindow())
                        .anyMatch(next -> !triosOf(next).containsAll(old.trios())));
    }

    /** Whether the window at the cut would count a trio that it now does without. */
    boolean takesATrioBack() {
        return !versions.isEmpty() && !versions.getFirst().model().trios().containsAll(triosOf(versions.getFirst()));
    }

    private List<String> triosOf(Next next) {
        return draft.triosFor(next.model().plan(), next.silentSites());
    }

    /** Why some table would lose rows, or null if none would. */
    @Nullable
    String obstacle() {
        for (Next next : versions) if (next.tables() instanceof TableChoice.Obstacle obstacle) return obstacle.reason();
        return null;
    }

    /** Adds them to the draft, or refuses with an obstacle. */
    void add() {
        for (Next next : versions) {
            TableChoice.Start start = next.tables().orRefuse();
            start.add(
                    draft,
                    draft.succeeding(next.follows(), versionOf(next, start)).endingAt(next.endWindow(), null));

            List<String> lacking = draft.queries.getLast().sitesLackingInTables();
            if (!lacking.isEmpty())
                LOG.warn(
                        "The tables of {} lack what {} saved while left out, since that input has expired or the checkpoints from before are lost",
                        handover.name(),
                        lacking);
        }
    }

    private Query versionOf(Next next, TableChoice.Start start) {
        Query model = next.model();
        long inputFrom = start.inputFromWindow();
        if (draft.triosFor(start.plan()).isEmpty())
            return overSuspendedSites(model, start.plan(), next.firstWindow(), inputFrom);
        List<String> silent =
                draft.triosFor(start.plan(), next.silentSites()).isEmpty() ? List.of() : next.silentSites();
        return draft.newVersion(model.name(), model.sql(), start.plan(), next.firstWindow(), inputFrom, silent);
    }

    /** A version that reads suspended sites alone can't do without them all, so it counts those that it did. */
    private Query overSuspendedSites(Query model, QueryPlan plan, long firstWindow, long inputFromWindow) {
        List<Trio> read = Zones.trios(draft.topology, plan).stream()
                .filter(draft::isOpened)
                .map(draft.topology::trio)
                .toList();
        var leftOut = new TreeSet<>(read.stream().map(Trio::site).toList());
        if (model.leftOutSites().containsAll(leftOut)) leftOut.clear();
        leftOut.retainAll(model.leftOutSites());
        return new Query(
                draft.takeQueryId(),
                model.name(),
                model.sql(),
                plan,
                firstWindow,
                Query.OPEN,
                null,
                Query.OPEN,
                inputFromWindow,
                read.stream()
                        .filter(trio -> !leftOut.contains(trio.site()))
                        .map(Trio::name)
                        .toList(),
                List.copyOf(leftOut));
    }

    /** For a regional feed, its query as the draft has it. */
    private @Nullable Query parent() {
        String name = Query.parentName(handover.name());
        if (name.equals(handover.name())) return null;
        for (Query query : draft.queries) if (query.isOpen() && query.name().equals(name)) return query;
        return null;
    }

    /** A text that starts at the cut, with its query's past. */
    private void begin(Query text, Query follows, long endWindow) {
        long computedFrom = new TableChoice(view, state, draft, follows).computedFrom(text.plan(), cut);
        begin(text, follows, ReplayedPast.inputFrom(view, state, follows, text.plan(), computedFrom), endWindow);
    }

    private void begin(Query text, Query follows, long inputFromWindow, long endWindow) {
        var silent = new ArrayList<>(Handover.silentSitesOf(text));
        keepOut(silent, text, Math.max(inputFromWindow, cut - Horizons.lookBack(text.plan())));
        versions.add(
                new Next(text, follows, cut, endWindow, silent, tables(text, follows, silent, cut, inputFromWindow)));
    }

    private void renew(Query version) {
        var silent = new ArrayList<>(Handover.silentSitesOf(version));
        if (handover.successor() instanceof Query renewed) {
            if (renewed.id() == version.id()) silent.clear();
            if (differOnlyInSites(renewed, version)) silent.addAll(handover.silentSites());
        }
        long first = Math.max(cut, version.firstWindow());
        keepOut(silent, version, QuerySites.historyFrom(version, first));
        var next = new Next(
                version,
                version,
                first,
                version.endWindow(),
                silent,
                tables(version, version, silent, first, version.inputFromWindow()));
        if (!versions.isEmpty()
                && versions.getLast() instanceof Next last
                && last.model().id() != version.id()
                && differOnlyInSites(last.model(), version)
                && triosOf(last).equals(triosOf(next))) {
            versions.set(versions.size() - 1, last.until(version.endWindow()));
            return;
        }
        versions.add(next);
    }

    /** Adds the sites that were resumed but can't count yet, unless no other would be left. */
    private void keepOut(List<String> silent, Query version, long historyFrom) {
        var absent = new ArrayList<>(silent);
        absent.addAll(QuerySites.notBack(view, state, version, historyFrom));
        if (!draft.triosFor(version.plan(), absent).isEmpty())
            silent.addAll(absent.subList(silent.size(), absent.size()));
    }

    private TableChoice.Outcome tables(
            Query version, Query follows, List<String> silentSites, long firstWindow, long inputFromWindow) {
        return new TableChoice(view, state, draft, follows, version)
                .to(
                        version.plan(),
                        draft.triosFor(version.plan(), silentSites),
                        firstWindow,
                        Math.min(firstWindow, inputFromWindow));
    }

    /** The oldest of the running versions up to this one that differ from it only in their sites. */
    static Query firstWithItsText(ClusterState state, Query version) {
        Query first = version;
        for (Query earlier : state.chain(version.name()).reversed())
            if (earlier.endWindow() == first.firstWindow() && differOnlyInSites(earlier, first)) first = earlier;
        return first;
    }

    /** A version that goes on from a baseline reads from there, whatever the others do. */
    static boolean differOnlyInSites(Query one, Query other) {
        return isSameText(one, other)
                && (one.inputFromWindow() == other.inputFromWindow() || one.hasUnboundedHistory());
    }

    private static boolean isSameText(Query one, Query other) {
        return one.sql().equals(other.sql()) && PlanIdentity.isSame(one.plan(), other.plan());
    }
}
