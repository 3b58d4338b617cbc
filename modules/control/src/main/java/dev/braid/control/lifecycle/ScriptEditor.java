package dev.braid.control.lifecycle;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.CatalogSize;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.PlanIdentity;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Lag;
import dev.braid.control.health.NodeReport;
import dev.braid.control.placement.Families;
import dev.braid.control.table.KeptResults;
import dev.braid.control.table.TableChoice;
import dev.braid.control.table.TableCreation;
import dev.braid.frame.StreamDefinition;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Puts planned statements into a draft: it defines what they declare, and creates, replaces or mends their queries. */
public final class ScriptEditor {
    private static final int MOST_QUERIES = 500;

    private final ClusterView view;
    private final ClusterState state;

    public ScriptEditor(ClusterView view, ClusterState state) {
        this.view = view;
        this.state = state;
    }

    /** @param from the first window of the queries that it creates, if that isn't the present */
    public void declare(Draft draft, PlannedScript script, OptionalLong from) {
        edit(draft, script.basis(), script.outliner(), () -> {
            for (int index = 0; index < script.declarations().size(); index++) {
                Planner.Declaration declaration = script.declarations().get(index);
                RelationNames.checkIsFree(draft, declaration);
                switch (declaration) {
                    case Planner.DeclaredQuery query ->
                        declareQuery(draft, query, draft.definitions.all().size(), from);
                    case Planner.DeclaredTable table ->
                        TableCreation.declare(draft, table, script.outliner(), Windows.of(view.millis()), view);
                    case Planner.DeclaredStream _, Planner.DeclaredName _ ->
                        draft.define(declaration, script.outliner());
                    case Planner.Dropped dropped ->
                        Drops.drop(draft, dropped.name(), textsAt(draft, script, index), script.outliner());
                    // The node that took the script makes these afterwards.
                    case Planner.DeclaredChange _ -> {}
                }
            }
        });
    }

    /** Declares something that was planned on the basis, drops the definitions that nothing needs now, and checks the limits. */
    public void edit(Draft draft, Definitions basis, Outliner outliner, Runnable declare) {
        if (!draft.definitions.all().equals(basis.all()))
            throw new Refusal(409, "the views and streams changed meanwhile; try again");
        List<Query> before = List.copyOf(draft.queries);
        int underWay = draft.handovers.size();
        declare.run();
        draft.streams.replaceAll(stream -> withPast(stream, draft));
        draft.definitions = draft.definitions.keptFor(mayBeBackedUp(draft), outliner);
        if (draft.queries.stream()
                        .filter(query -> query.isOpen() && !query.isRegionalFeed())
                        .count()
                > MOST_QUERIES)
            throw new Refusal(422, "a cluster runs " + MOST_QUERIES + " queries at most; drop one first");
        long firstNewId = before.stream().mapToLong(Query::id).max().orElse(0) + 1;
        checkCost(
                draft.queries.stream().filter(query -> query.id() >= firstNewId).toList());
        CatalogSize.checkScript(state, draft);
        Handovers.rehearse(view, state, draft, draft.handovers.subList(underWay, draft.handovers.size()));
    }

    /** Notes from when a stream's history must be whole. Half of the log's time is slack for nodes to hear of a first retention. */
    private StreamDefinition withPast(StreamDefinition stream, Draft draft) {
        long retention = stream.retentionWindows();
        long present = Windows.of(view.millis());
        StreamDefinition old = state.catalog().findStream(stream.name());
        if (retention == 0) return stream;
        if (old == null || old.retentionWindows() == 0)
            return stream.withRetention(
                    retention, Math.max(present - draft.keepWindows / 2, draft.expiredBeforeWindow));
        if (old.retentionWindows() == retention) return stream.withRetention(retention, old.keptFromWindow());
        return stream.withRetention(retention, Math.max(old.keptFromWindow(), present - old.retentionWindows()));
    }

    public static void checkSources(Draft draft, Planner.DeclaredQuery declared) {
        Query query = Query.of(Query.NEXT_ID, declared.name(), declared.sql(), declared.plan(), 0, draft.topology);
        for (int index = 0; index < query.plan().stages().size(); index++) {
            Stage stage = query.plan().stages().get(index);
            if (stage.scope() != Stage.Scope.SITE
                    || !Zones.of(draft.topology, query, index).isEmpty()) continue;
            boolean ingested = draft.topology.sites().stream()
                    .anyMatch(site -> site.feeds(Objects.requireNonNull(stage.stream()), Query.NEXT_ID));
            throw new Refusal(
                    422,
                    query.name() + " reads " + stage.stream() + " from no site: "
                            + (ingested
                                    ? "check its conditions on site and region; the regions are "
                                            + draft.topology.regions()
                                    : "none ingests it. Declare it in a script of its own, add it to a site's `streams`, and run `braid site add`"));
        }
        if (RegionalFeeds.problemWith(declared) instanceof String problem) throw new Refusal(422, problem);
        if (TableChoice.problemWithTables(declared.name(), declared.plan()) instanceof String problem)
            throw new Refusal(422, problem);
        if (draft.triosFor(query.plan()).isEmpty()
                && !Zones.trios(draft.topology, query.plan()).isEmpty())
            throw new Refusal(422, "every site that " + query.name() + " reads is suspended");
    }

    /** The newest version of each query that exists, and those that may be about to take its place. */
    private static List<Query> mayBeBackedUp(Draft draft) {
        var queries = new ArrayList<>(draft.toState().existingQueries());
        for (Handover handover : draft.handovers) if (handover.successor() != null) queries.add(handover.successor());
        queries.removeIf(Query::isRegionalFeed);
        return queries;
    }

    /** The queries as one of a script's statements sees them: the earlier statements have replaced theirs, and the later ones have not. */
    private static List<Query> textsAt(Draft draft, PlannedScript script, int statement) {
        var texts = new ArrayList<>(mayBeBackedUp(draft));
        for (int index = 0; index < script.declarations().size(); index++) {
            if (!(script.declarations().get(index) instanceof Planner.DeclaredQuery declared)) continue;
            boolean isReplaced = index < statement;
            if (QueryLife.of(draft, declared.name()) == QueryLife.REPLACING)
                texts.removeIf(
                        text -> text.name().equals(declared.name()) && draft.queries.contains(text) == isReplaced);
        }
        return texts;
    }

    /** The query was planned on the draft's definitions before this place. */
    public void declareQuery(Draft draft, Planner.DeclaredQuery declared, int place, OptionalLong from) {
        declareQuery(draft, declared, from);
        draft.definitions = draft.definitions.binding(declared, place);
    }

    private void declareQuery(Draft draft, Planner.DeclaredQuery declared, OptionalLong from) {
        String name = declared.name();
        checkSources(draft, declared);
        Query old = state.newest(name);
        boolean exists = old != null && (old.isOpen() || old.stoppedBecause() != null);
        // A script that is sent again finds its change made or under way.
        Query coming = state.findHandover(name) instanceof Handover handover
                        && !(handover.purpose() instanceof Handover.Recount)
                ? handover.successor()
                : old;
        if (coming != null && coming.isOpen() && isSame(coming, declared)) return;
        if (exists && !declared.replace())
            throw new Refusal(409, "the query " + name + " exists; write CREATE OR REPLACE to change it");
        if (exists && from.isPresent())
            throw new Refusal(
                    409,
                    "the windows of " + name
                            + " have been read, so it can't start in the past; drop it first, or use a new name");
        if (old != null && exists && keepsHistory(old.plan()) && !keepsHistory(declared.plan()))
            throw new Refusal(
                    409,
                    name + " has a retention and the new text has none, which would delete its history;"
                            + " give it one, however short");
        QueryPlan plan = declared.plan();

        new Readers(view, state).check(draft, name, plan);
        if (old != null && old.isOpen()) {
            new Replacements(view).replace(state, draft, old, declared.sql(), plan);
        } else
            QueryLife.step(
                    draft,
                    name,
                    QueryLife.Event.DECLARE,
                    () -> start(draft, declared, plan, exists ? old : null, from));
    }

    private static boolean keepsHistory(QueryPlan plan) {
        return plan.options().retentionWindows() > 0;
    }

    /** @param stopped the version that it mends, if any */
    private void start(
            Draft draft, Planner.DeclaredQuery declared, QueryPlan plan, @Nullable Query stopped, OptionalLong from) {
        String name = declared.name();
        long oldest = Math.max(
                state.oldestInput(Windows.of(view.millis()), plan.latenessWindows()),
                Lag.keptFrom(view, state.catalog(), plan, draft.triosFor(plan)));
        long waitsFrom =
                plan.latenessWindows() == 0 ? 0 : Math.min(state.arrivalsFromWindow(), Windows.of(view.millis()));
        if (from.isPresent() && from.getAsLong() < waitsFrom)
            throw new Refusal(
                    422,
                    name + " has an allowed lateness, so it can't start before window " + waitsFrom
                            + ": the release that saved the earlier rows did not note when late ones came. One-off SQL counts them all");
        oldest = Math.max(oldest, waitsFrom);
        long results = KeptResults.from(view, state, draft, plan);
        oldest = Math.max(oldest, results);
        // With an allowed lateness it begins that far back, so that it gives windows at once.
        long first = from.orElse(Math.min(Math.max(view.present(plan), oldest), Windows.of(view.millis())));
        long inHistory = state.catalog().oldestHistory(Windows.of(view.millis()), plan);
        if (from.isPresent() && first < Math.min(oldest, inHistory))
            throw new Refusal(
                    422,
                    "the oldest window that " + name + " can start from is " + Math.min(oldest, inHistory)
                            + (plan.readsKeyedTable()
                                    ? ", since a table with a primary key has no longer past"
                                    : oldest == results ? ", since the results that it reads begin there" : ""));
        boolean startsInHistory = from.isPresent() && first < oldest;
        if (stopped != null && stopped.endWindow() < stopped.lineage().createdWindow())
            oldest = Math.min(oldest, inHistory);
        // A mended query goes on where it stopped, and one that was dropped must not seem to.
        if (stopped != null && stopped.endWindow() >= oldest) {
            first = stopped.reach();
            new Reruns(view, state, draft).bridge(stopped, first, true);
        } else if (from.isEmpty()) first = clearOfEarlierVersions(name, plan, first);
        var tables = new TableChoice(view, state, draft, stopped);
        long wish = first;
        if (from.isEmpty()) first = tables.earliestStart(plan, draft.triosFor(plan), wish);
        if (stopped != null && stopped.reach() == wish && wish < first)
            throw new Refusal(
                    409,
                    name + " must go on at window " + wish + ", and this text can begin only at " + first
                            + ", since it looks back on a LATEST table further than that is kept; mend it with a text that looks back less and then replace that, or drop it first");
        long inputFrom = stopped == null ? first : ReplayedPast.inputFrom(view, state, stopped, plan, first);
        TableChoice.Start start =
                tables.to(plan, draft.triosFor(plan), first, inputFrom).orRefuse();

        Query created = draft.newVersion(name, declared.sql(), start.plan(), first, start.inputFromWindow());
        if (from.isPresent() && first < view.present(plan))
            created = created.with(created.lineage().createdIn(view.present(plan)));
        if (startsInHistory) checkTablesHaveAPast(created.withTables(start.tables()));
        else if (stopped == null
                && first < draft.safeBeforeWindow
                && !start.tables().isEmpty()) checkInputStays(created);
        start.add(draft, stopped == null ? created : draft.succeeding(stopped, created));
    }

    /** Shares are kept only as of the log's windows, so older ones are built again from the table's beginning. */
    private void checkTablesHaveAPast(Query query) {
        long historyFrom = state.catalog().historyWholeFrom(Windows.of(view.millis()), query.plan());
        if (query.tables().stream()
                .anyMatch(use -> use.table().hasShares() && use.table().firstWindow() < historyFrom))
            throw new Refusal(
                    422,
                    query.name()
                            + " can't start in raw history, since it reads a LATEST table that began before that, and whose rows of the time are no longer known");
    }

    /**
     * A version that was dropped before it began is in nobody's way. Nor is one that allowed less lateness, since waiting for its end could
     * take a day: the new one gives those windows again, as if it had been started in the past.
     */
    private long clearOfEarlierVersions(String name, QueryPlan plan, long window) {
        long first = window;
        for (Query version : state.catalog().queries()) {
            if (!version.name().equals(name) || version.firstWindow() > Math.max(first, view.present(version.plan())))
                continue;
            if (version.plan().latenessWindows() >= plan.latenessWindows()
                    || version.reach() <= first + Handovers.LEAD_WINDOWS) first = Math.max(first, version.reach() + 1);
        }
        return first;
    }

    /** A site that doesn't hear of the query would let its first windows expire, and its tables could never be filled. */
    private void checkInputStays(Query query) {

        for (String name : Zones.trios(state.topology(), query.plan())) {
            Trio trio = state.topology().trio(name);
            if (state.catalog().isOpened(name)
                    && trio.members().stream().filter(view::isUp).count() < 2)
                throw new Refusal(
                        503,
                        trio.site() + " can't be told to keep its old input, so " + query.name()
                                + " can't start before window "
                                + state.catalog().safeBeforeWindow()
                                + " until that site is back");
        }
    }

    /** Whether a version has this statement's text and plan. */
    public static boolean isSame(Query query, Planner.DeclaredQuery declared) {
        return query.sql().equals(declared.sql())
                && PlanIdentity.isSame(unbounded(query.plan()), unbounded(declared.plan()));
    }

    /** A stage that has taken over a checkpointed table has a longer history than was planned. */
    private static QueryPlan unbounded(QueryPlan plan) {
        return new QueryPlan(
                plan.encodingVersion(),
                plan.output(),
                plan.stages().stream().map(Stage::withUnboundedHistory).toList(),
                plan.options());
    }

    /** One query always gets its chance, since nodes pause what turns out to cost too much. */
    private void checkCost(List<Query> added) {
        if (added.size() < 2) return;
        ToDoubleFunction<Site> cost = Families.costInSiteStages(added);
        for (Trio trio : state.topology().trios()) {
            Site site = state.topology().site(trio.site());
            long stages = Math.round(cost.applyAsDouble(site));
            int room = trio.members().stream()
                    .map(view::report)
                    .filter(Objects::nonNull)
                    .mapToInt(NodeReport::roomForSiteStages)
                    .max()
                    .orElse(Integer.MAX_VALUE);
            if (stages > room)
                throw new Refusal(
                        422,
                        "these " + added.size() + " queries would cost " + site.name() + " as much as " + stages
                                + " unshared ones, and its nodes have the time for about " + room
                                + " more; create fewer at once, drop some, or add nodes");
        }
    }
}
