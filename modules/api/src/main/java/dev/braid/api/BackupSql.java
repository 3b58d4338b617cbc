package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.KeyedTable;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Definitions;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.lifecycle.RelationNames;
import dev.braid.control.table.TableCreation;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.SqlException;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a cluster lacks of a backup's SQL, with each query planned on the definitions that it was running on. Slow. */
final class BackupSql {
    /** A query, and the place among the backup's definitions at which it was planned. */
    record Planned(Planner.DeclaredQuery query, int place) {}

    private record Guess(Planned planned, boolean isSure) {}

    /** The most meanings that are tried for a query whose backup doesn't say which it had. */
    private static final int MOST_GUESSES = 16;

    final Definitions saved;

    /** How many definitions both begin with. The needed ones go after these, and before the cluster's others. */
    final int shared;

    /** The places of the other definitions that the cluster needs. */
    final BitSet needed = new BitSet();

    final List<String> newNames = new ArrayList<>();

    /** Streams that the cluster lacks, or has with fewer columns or older options. */
    final List<StreamDefinition> streams = new ArrayList<>();

    /** The statements that bring the streams that it has up to the backup's. */
    final List<Definitions.Definition> alterations = new ArrayList<>();

    /** All the backup's tables with a primary key. */
    final List<TableDefinition> savedTables = new ArrayList<>();

    /** The tables with a primary key that the cluster lacks. */
    final List<TableDefinition> tables = new ArrayList<>();

    final List<Planned> queries = new ArrayList<>();

    /** Names that mean something else in the cluster, and stay so. */
    final List<String> kept = new ArrayList<>();

    final List<String> problems = new ArrayList<>();

    private final JsonNode backup;
    private final ClusterState state;
    private final Map<String, Planner.Results> results;
    private Planner planner;
    private final Outliner outliner;
    private final Set<String> clashing = new HashSet<>();

    BackupSql(JsonNode backup, ClusterState state, Planner planner, Outliner outliner) {
        this.backup = backup;
        this.state = state;
        this.planner = planner;
        results = new HashMap<>(state.results());
        this.outliner = outliner;
        saved = new Definitions(
                ApiJson.texts(backup, "definitions").stream()
                        .map(this::definition)
                        .toList(),
                Collections.emptySortedMap());
        for (int place = 0; place < saved.all().size(); place++)
            if (isStanding(place) && isStream(place)) compareStream(place);
            else if (isStanding(place) && isTable(place)) compareTable(place);
        for (int place = 0; place < saved.all().size(); place++)
            if (isStanding(place) && !isStream(place) && !isTable(place)) compareName(place);
        compareQueries(ApiJson.items(backup, "queries"));
        shared = sharedStart();
        needed.clear(0, shared);
    }

    /** Where a place among the backup's definitions is among the cluster's, once the needed ones have been added. */
    int placeInCluster(int place) {
        return Math.min(place, shared) + needed.get(0, place).cardinality();
    }

    /** It ends before any name that the backup declares again, since the cluster's text must come after the backup's. */
    private int sharedStart() {
        List<Definitions.Definition> ours = state.definitions().all();
        int count = 0;
        while (count < Math.min(ours.size(), saved.all().size())
                && ours.get(count).equals(saved.all().get(count))
                && isStanding(count)) count++;
        return count;
    }

    private boolean isStanding(int place) {
        return saved.find(saved.all().get(place).name(), saved.all().size()) == place;
    }

    static String fingerprint(Digest key) {
        return "%016x".formatted(key.high());
    }

    private Definitions.Definition definition(String sql) {
        List<Outline> outlines = planner.outline(sql);
        if (outlines.size() != 1
                || Set.of(Outline.Kind.QUERY, Outline.Kind.CHANGE, Outline.Kind.DROP)
                        .contains(outlines.getFirst().kind()))
            throw new Refusal(400, "each of a backup's `definitions` must be one stream, view, table or function");
        return new Definitions.Definition(outlines.getFirst().name(), sql);
    }

    private boolean isStream(int place) {
        return outliner.of(saved.all().get(place).sql()).kind() == Outline.Kind.STREAM;
    }

    private boolean isTable(int place) {
        return outliner.of(saved.all().get(place).sql()).kind() == Outline.Kind.TABLE;
    }

    private void compareTable(int place) {
        var theirs = ((Planner.DeclaredTable)
                        planSaved(List.of(), saved.all().get(place).sql()).getFirst())
                .table();
        savedTables.add(theirs);
        if (standing(theirs.name()) >= 0) {
            if (!(state.catalog().findTable(theirs.name()) instanceof KeyedTable ours
                    && ours.definition().hasShapeOf(theirs)))
                leaveOut("table", theirs.name(), "the cluster has that name with other columns or options");
        } else if (clashOf("table", theirs.name()) instanceof String clash) leaveOut("table", theirs.name(), clash);
        else if (state.catalog().keyedTables().size() + tables.size() >= TableCreation.MOST_TABLES)
            leaveOut("table", theirs.name(), "a cluster has " + TableCreation.MOST_TABLES + " such tables at most");
        else {
            needed.set(place);
            tables.add(theirs);
            newNames.add(theirs.name());
        }
    }

    private void compareStream(int place) {
        String name = saved.all().get(place).name();
        BitSet texts = saved.reached(List.of(name), place + 1, outliner);
        List<StreamDefinition> theirs = lifeOf(saved.texts(texts));
        if (clashOf("stream", name) instanceof String clash) leaveOut("stream", name, clash);
        else if (standing(name) < 0) {
            needed.or(texts);
            streams.add(theirs.getLast());
            newNames.add(name);
        } else if (state.catalog().findStream(name) == null) leaveOut("stream", name, "something else has that name");
        else alterStream(name, theirs);
    }

    private void alterStream(String name, List<StreamDefinition> theirs) {
        Definitions own = state.definitions();
        var texts =
                new ArrayList<>(own.texts(own.reached(List.of(name), own.all().size(), outliner)));
        var restore = new StreamRestore(lifeOf(texts), theirs);
        if (!restore.columnsAgree()) {
            leaveOut("stream", name, "the cluster has that name with other columns");
            return;
        }
        List<String> statements = restore.statements();
        texts.addAll(statements);
        StreamDefinition altered = streamOf(texts);
        if (!restore.isRestored(altered)) kept.add(name);
        if (statements.isEmpty()) return;
        for (String sql : statements) alterations.add(new Definitions.Definition(name, sql));
        streams.add(altered);
        newNames.add(name);
    }

    /** Two that an earlier release let share a name, and that are both in the backup, may go on doing so. */
    private @Nullable String clashOf(String kind, String name) {
        if (!(RelationNames.rivalOf(new RelationNames.Named(kind, name), state) instanceof RelationNames.Named rival))
            return null;
        boolean isSaved = rival.kind().equals("query")
                ? backup.path("queries").findValuesAsText("name").contains(rival.name())
                : kind.equals("query") && isSavedRelation(rival.name());
        return isSaved ? null : "the " + rival.kind() + " " + rival.name() + " has that name";
    }

    private boolean isSavedRelation(String name) {
        int place = saved.find(name, saved.all().size());
        return place >= 0 && (isStream(place) || isTable(place));
    }

    private void leaveOut(String kind, String name, String reason) {
        clashing.add(name);
        problems.add("The " + kind + " " + name + " was not restored, since " + reason);
    }

    /** A stream as it was after each of the texts that made it. */
    private List<StreamDefinition> lifeOf(List<String> texts) {
        return IntStream.rangeClosed(1, texts.size())
                .mapToObj(count -> streamOf(texts.subList(0, count)))
                .toList();
    }

    private StreamDefinition streamOf(List<String> texts) {
        List<String> earlier = List.copyOf(texts.subList(0, texts.size() - 1));
        return ((Planner.DeclaredStream) planSaved(earlier, texts.getLast()).getFirst()).stream();
    }

    /** An earlier release may have taken a text that a new script can't have. */
    private List<Planner.Declaration> planSaved(List<String> earlier, String sql) {
        try {
            return planner.plan(earlier, sql);
        } catch (SqlException _) {
            return planner.planStored(earlier, sql);
        }
    }

    private void compareName(int place) {
        Definitions.Definition definition = saved.all().get(place);
        int standing = standing(definition.name());
        if (standing >= 0) {
            if (!state.definitions().all().get(standing).equals(definition)) kept.add(definition.name());
        } else if (need(definition.name(), saved.reached(List.of(definition.name()), place + 1, outliner)))
            newNames.add(definition.name());
    }

    private int standing(String name) {
        return state.definitions().find(name, state.definitions().all().size());
    }

    private boolean need(String name, BitSet places) {
        for (Definitions.Definition definition : saved.at(places))
            if (clashing.contains(definition.name())) {
                problems.add(name + " was not restored, since it reads " + definition.name());
                return false;
            }
        needed.or(places);
        return true;
    }

    /** A query that reads others plans only once those have, so the ones that fail get further turns. */
    private void compareQueries(List<JsonNode> all) {
        var mistakes = new ArrayList<String>();
        var failed = new ArrayList<JsonNode>();
        for (JsonNode query : all)
            try {
                planner = planner.reading(resultsSeenBy(query));
                compareQuery(query);
            } catch (SqlException mistake) {
                failed.add(query);
                mistakes.add(ApiJson.text(query, "name") + " was not restored: " + mistake.getMessage());
            }
        if (failed.size() < all.size()) compareQueries(failed);
        else problems.addAll(mistakes);
    }

    static void putRead(ObjectNode read, String query, Planner.Results results) {
        ArrayNode columns = read.put("query", query)
                .put("lateness_s", results.latenessWindows())
                .putArray("columns");
        for (Field field : results.columns().fields())
            columns.addObject()
                    .put("name", field.name())
                    .put("type", field.type().toString());
    }

    /** The queries that exist by now, each as this one was planned on it, if the backup says. */
    private Map<String, Planner.Results> resultsSeenBy(JsonNode query) {
        var seen = new HashMap<>(results);
        for (JsonNode read : query.path("reads")) {
            var columns = new ArrayList<Field>();
            for (JsonNode column : ApiJson.items(read, "columns"))
                columns.add(new Field(ApiJson.text(column, "name"), typeOf(column), true));
            long lateness = Math.max(0, read.path("lateness_s").asLong());
            seen.replace(ApiJson.text(read, "query"), new Planner.Results(new Schema(List.copyOf(columns)), lateness));
        }
        return seen;
    }

    private static Type typeOf(JsonNode column) {
        try {
            return Type.parse(ApiJson.text(column, "type"));
        } catch (IllegalArgumentException _) {
            throw new Refusal(400, "the backup gives the column " + ApiJson.text(column, "name") + " an unknown type");
        }
    }

    private void compareQuery(JsonNode query) {
        String name = ApiJson.text(query, "name");
        String sql = ApiJson.text(query, "sql");
        String plan = query.path("plan").asText();
        for (var existing : state.existingQueries())
            if (existing.name().equals(name)) {
                if (!existing.sql().equals(sql)
                        || (!plan.isEmpty() && !plan.equals(fingerprint(Definitions.key(existing))))) kept.add(name);
                return;
            }
        if (clashOf("query", name) instanceof String clash) {
            problems.add(name + " was not restored, since " + clash);
            return;
        }
        List<Outline> outlines = planner.outline(sql);
        if (outlines.size() != 1
                || outlines.getFirst().kind() != Outline.Kind.QUERY
                || !outlines.getFirst().name().equals(name))
            throw new Refusal(400, "the backup's SQL for " + name + " is not that query");
        Collection<String> names = outlines.getFirst().mentions();
        int place = Math.clamp(query.path("planned_on").asInt(), 0, saved.all().size());
        Guess guess = query.has("planned_on")
                ? new Guess(planAsBefore(sql, names, place, plan), true)
                : guess(sql, names, plan);
        Planned planned = guess.planned();
        if (!need(name, saved.reached(names, planned.place(), outliner))) return;
        queries.add(planned);
        results.put(name, Planner.Results.of(planned.query().plan()));
        if (!plan.isEmpty() && !hasFingerprint(planned, plan))
            problems.add(name
                    + " may give other rows than it did, since this release plans it differently; see the changelog");
        else if (!guess.isSure())
            problems.add(name
                    + " may give other rows than it did: something that it reads was changed, and the backup doesn't"
                    + " say whether before or after it was made. It now reads the newest that fits");
    }

    /** A query of 0.3 that a restore has brought back keeps its meaning in later backups too. */
    private Planned planAsBefore(String sql, Collection<String> names, int place, String fingerprint) {
        try {
            Planned planned = plan(sql, names, place, this::planSaved);
            if (hasFingerprint(planned, fingerprint)) return planned;
            Planned former = plan(sql, names, place, planner::planStored);
            if (hasFingerprint(former, fingerprint)) return former;
        } catch (SqlException _) {
            // With no meaning that fits, it is treated as a new script's query.
        }
        return plan(sql, names, place, planner::plan);
    }

    /** For a query made by 0.3 or earlier: the meaning with its fingerprint, or else the newest that plans. */
    private Guess guess(String sql, Collection<String> names, String fingerprint) {
        var tried = new HashSet<BitSet>();
        var meanings = new LinkedHashMap<Digest, Planned>();
        SqlException first = null;
        boolean newestPlans = true;
        for (int place = saved.all().size(); place >= 0; place--) {
            if (!tried.add(saved.reached(names, place, outliner))) continue;
            if (tried.size() > MOST_GUESSES && meanings.size() > 1) break;
            try {
                Planned planned = plan(sql, names, place, planner::planStored);
                if (hasFingerprint(planned, fingerprint)) return new Guess(planned, true);
                meanings.putIfAbsent(Definitions.key(sql, planned.query().plan()), planned);
            } catch (SqlException mistake) {
                if (first == null) first = mistake;
                // This release may refuse what the query was running on.
                newestPlans &= !meanings.isEmpty();
            }
        }
        if (meanings.isEmpty()) throw Objects.requireNonNull(first);
        return new Guess(meanings.firstEntry().getValue(), newestPlans && meanings.size() == 1);
    }

    private static boolean hasFingerprint(Planned planned, String fingerprint) {
        Planner.DeclaredQuery query = planned.query();
        return fingerprint(Definitions.key(query.sql(), query.plan())).equals(fingerprint);
    }

    private Planned plan(
            String sql,
            Collection<String> names,
            int place,
            BiFunction<List<String>, String, List<Planner.Declaration>> planning) {
        List<String> earlier = saved.texts(saved.reached(names, place, outliner));
        return new Planned((Planner.DeclaredQuery) planning.apply(earlier, sql).getFirst(), place);
    }
}
