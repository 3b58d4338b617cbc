package dev.braid.upgrade;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Switchover;
import dev.braid.control.lifecycle.Handovers;
import dev.braid.control.lifecycle.QueryLife;
import dev.braid.control.table.TableChoice;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.wire.Digest;
import dev.braid.wire.Formats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * Plans every running query again. No node knows alone how far the consoles have come, so where the plan or a table differs it holds the
 * query, and leaves a {@link Handover.Replan} for the placer to end.
 */
final class Replanning {
    private static final Comparator<Table> OLDEST_FIRST = Comparator.comparingLong(Table::inputFromWindow)
            .thenComparingLong(Table::firstWindow)
            .thenComparing(table -> !table.hasShares());

    /** How the note on a query ends that asks nothing of the operator. */
    static final String ROUTINE = " goes on with a new version";

    private static final int WINDOWS_AFTER_A_SWITCH = 40;

    private record Next(Query version, QueryPlan plan, boolean isAsStored, List<TableHeirs.Heir> tables) {}

    private final Planner planner;
    private final Outliner outliner;
    private final Draft draft;
    private final ClusterState stored;
    private final Consumer<String> notes;
    private final Map<String, Next> queries = new LinkedHashMap<>();
    private final Map<String, String> stops = new LinkedHashMap<>();

    Replanning(Planner planner, Draft draft, Consumer<String> notes) {
        this.planner = planner;
        this.draft = draft;
        this.notes = notes;
        outliner = new Outliner(planner);
        stored = draft.toState();
    }

    void run() {
        // Nobody was told that these took effect, and their plans are an earlier release's.
        draft.handovers.removeIf(Handover::goesOn);
        draft.scripts.clear();
        for (Query mixed : TableNames.withMixedShares(stored.catalog()))
            stops.put(
                    mixed.name(),
                    StopReasons.stateLost(
                            "an earlier release stored its table and another under one name, so their rows may be mixed"));
        stored.existingQueries().forEach(this::bindReads);
        List<Query> running = stored.existingQueries().stream()
                .filter(query -> QueryLife.of(draft, query.name()) == QueryLife.RUNNING)
                .toList();
        for (Query query : running) if (!query.isRegionalFeed() && !stops.containsKey(query.name())) plan(query);
        for (Query query : running) if (query.isRegionalFeed() && !stops.containsKey(query.name())) planFeed(query);
        for (Query query : running)
            if (stops.get(query.name()) instanceof String reason) stop(query, reason);
            else handOver(Objects.requireNonNull(queries.get(query.name())));
    }

    /** Stopped readers too, whose mends and backups need it. */
    private void bindReads(Query query) {
        Digest key = Definitions.key(query);
        Definitions definitions = stored.definitions();
        if (query.plan().queriesRead().isEmpty() || definitions.reads().containsKey(key)) return;
        int place = definitions.bindings().getOrDefault(key, definitions.all().size());
        List<String> earlier =
                definitions.texts(definitions.reached(outliner.of(query.sql()).mentions(), place, outliner));
        StoredReads.find(stored, query, results -> (Planner.DeclaredQuery)
                        planner.reading(results).plan(earlier, query.sql()).getFirst())
                .ifPresent(reads -> draft.definitions = draft.definitions.reading(key, reads));
    }

    private void plan(Query query) {
        SortedMap<String, Planner.Results> reads =
                draft.definitions.reads().getOrDefault(Definitions.key(query), Collections.emptySortedMap());
        if (reads.isEmpty() && !query.plan().queriesRead().isEmpty()) {
            notes.accept(query.name()
                    + " keeps its stored plan, since nothing says which columns of its inputs it was planned on");
            add(query, query.plan(), true);
            return;
        }
        switch (StoredText.plan(
                planner.reading(reads.isEmpty() ? stored.results() : reads), outliner, stored.definitions(), query)) {
            case StoredText.Wrong(String reason) -> stops.put(query.name(), reason);
            case StoredText.Planned(QueryPlan plan, int place, boolean isAsStored) -> {
                draft.definitions = draft.definitions
                        .binding(Definitions.key(query), place)
                        .binding(Definitions.key(query.sql(), plan), place)
                        .reading(Definitions.key(query.sql(), plan), reads);
                if (TableChoice.problemWithTables(query.name(), plan) instanceof String problem)
                    stops.put(query.name(), problem);
                else add(query, plan, isAsStored);
            }
        }
    }

    /** One with another text than its query's is about to follow that, or to end. */
    private void planFeed(Query feed) {
        String name = Query.parentName(feed.name());
        if (stops.get(name) instanceof String reason) stops.put(feed.name(), reason);
        else if (queries.get(name) instanceof Next parent
                && parent.version().sql().equals(feed.sql()))
            add(feed, parent.plan().within(feed.name().substring(name.length() + 1)), parent.isAsStored());
        else add(feed, feed.plan(), true);
    }

    private void add(Query query, QueryPlan plan, boolean isAsStored) {
        Optional<List<TableHeirs.Heir>> tables = TableHeirs.of(stored, query, plan);
        if (tables.isPresent()) queries.put(query.name(), new Next(query, plan, isAsStored, tables.get()));
        else if (!isAsStored && canGoOnAsStored(query)) {
            notes.accept(query.name()
                    + " keeps its stored plan, since that alone can read its table, whose input has expired");
            add(query, query.plan(), true);
        } else
            throw new Obstacle(
                    "a LATEST table of the query " + query.name()
                            + " lacks rows that this release keeps, and its input has expired. Drop the query with the earlier release, and after the upgrade create it and send the table's rows again");
    }

    /** 0.3 put a reader's filter below its table. Such a plan is right, and no release had a fault in plans without these parts. */
    private static boolean canGoOnAsStored(Query query) {
        return query.tables().stream().allMatch(use -> use.table().hasShares() && !TableNames.isOutdated(use.table()))
                && query.plan().stages().stream()
                        .flatMap(stage -> Program.decode(stage.program()).operators().stream())
                        .noneMatch(Operator.Sequence.class::isInstance);
    }

    private void stop(Query query, String reason) {
        notes.accept(query.name() + " is stopped: " + reason);
        Handover stop =
                Handover.urgent(stored.chain(query.name()).getFirst(), new Handover.Stop(reason), draft.version);
        Handovers.begin(stored, draft, stop);
    }

    private void handOver(Next next) {
        Query version = next.version();
        var uses = new ArrayList<TableUse>();
        var sources = new ArrayList<Integer>();
        boolean keepsItsTables = true;
        for (TableHeirs.Heir heir : next.tables()) {
            TableHeirs.Heir oldest = oldestLike(heir);
            uses.add(TableUse.of(heir.read(), oldest.table()));
            sources.add(oldest.table().equals(heir.table()) ? heir.source() : -1);
            keepsItsTables &=
                    version.tables().stream().anyMatch(use -> use.table().equals(oldest.table()));
            if (oldest.lacksRows())
                notes.accept(
                        "A table of " + version.name()
                                + " may lack rows that an earlier release left out, and its input has expired, so the windows will be partial");
        }
        Handover calledOff = stored.findHandover(version.name());
        if (next.isAsStored() && keepsItsTables && calledOff == null) return;
        notes.accept(version.name()
                + ROUTINE
                + (calledOff == null ? "" : ", and the change that was under way is called off"));
        // A node that is a version ahead may have ended that change, so its hold stays.
        long hold = Math.min(storedPlansEnd(version), calledOff == null ? Query.OPEN : calledOff.earliestEnd());
        Query heir = version.with(TableChoice.withBaselines(next.plan(), uses)).withTables(List.copyOf(uses));
        Handovers.begin(
                stored,
                draft,
                Handover.planned(version.name(), new Handover.Replan(heir, List.copyOf(sources)), hold, draft.version));
    }

    /** After a full stop that is at once. After a switch the new version prepares in the background, so that no window waits for it. */
    private long storedPlansEnd(Query version) {
        Switchover switchover = stored.switchover();
        if (switchover.protocol() != Formats.PROTOCOL) return version.firstWindow();
        return Math.max(version.firstWindow(), version.plan().windowAt(switchover.atMillis()) + WINDOWS_AFTER_A_SWITCH);
    }

    /** A definition has one table. Of those that began together, a whole one is better. Long windows and keyed tables stay as they are. */
    private TableHeirs.Heir oldestLike(TableHeirs.Heir heir) {
        if (heir.read().isOfPanes() || heir.table().isKeyed()) return heir;
        return queries.values().stream()
                .flatMap(next -> next.tables().stream())
                .filter(other -> other.table().id().equals(heir.table().id()))
                .min(Comparator.comparing(TableHeirs.Heir::table, OLDEST_FIRST)
                        .thenComparing(TableHeirs.Heir::lacksRows))
                .orElseThrow();
    }
}
