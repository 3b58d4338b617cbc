package dev.braid.sql;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.ResultInput;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.RelLineage;
import dev.braid.sql.bind.Namespace;
import dev.braid.sql.bind.Relation;
import dev.braid.sql.script.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The queries whose results a statement may read, and the rules for those that do. */
final class ReadableQueries {
    private final Map<String, Planner.Results> queries;

    ReadableQueries(Map<String, Planner.Results> existing) {
        queries = new TreeMap<>(existing);
    }

    void add(Planner.DeclaredQuery query) {
        queries.put(query.name(), Planner.Results.of(query.plan()));
    }

    /** A stream, view or table hides a query of its name, so no text that planned before queries could be read changes its meaning. */
    Namespace addedTo(Namespace names, Predicate<String> isDefined) {
        var relations = new TreeMap<>(names.relations());
        queries.forEach((name, results) -> {
            if (!isDefined.test(name)) relations.putIfAbsent(name, relation(name, results.columns()));
        });
        return names.with(relations);
    }

    /** Its columns, and the window's time unless it has a column of that name. */
    private static Relation relation(String name, Schema columns) {
        var scan = new Rel.Scan(ResultInput.streamOf(name), ResultInput.schemaOf(columns));
        var refs = new ArrayList<>(scan.columnRefs().subList(1, 1 + columns.size()));
        var names = new ArrayList<>(Lists.map(columns.fields(), Field::name));
        if (names.stream().noneMatch(ResultInput.TIME::equalsIgnoreCase)) {
            refs.add(scan.columnRefs().getFirst());
            names.add(ResultInput.TIME);
        }
        return new Relation(Rel.Calc.project(scan, List.copyOf(refs)), List.copyOf(names));
    }

    /** A view is bound again for each statement that uses it, and a query's columns may have changed by then. */
    static void checkView(Rel view, Statement statement) {
        if (!readBy(view).isEmpty())
            throw statement
                    .at()
                    .refuse("a view can't read the query " + readBy(view).getFirst()
                            + "; write it as an item of WITH, or as a query");
    }

    SortedMap<String, Planner.Results> seenBy(Rel query) {
        var seen = new TreeMap<>(queries);
        seen.keySet().retainAll(readBy(query));
        return seen;
    }

    /** A reader allows as much lateness as its inputs do, since its windows can't come sooner. */
    QueryOptions optionsOf(Rel query, QueryOptions asked, Statement statement) {
        List<String> inputs = readBy(query);
        if (inputs.isEmpty()) return asked;
        if (inputs.contains(statement.name()))
            throw statement.at().refuse(statement.name() + " would read its own results");
        if (asked.regionalFeeds() != QueryOptions.RegionalFeeds.OFF)
            throw statement
                    .at()
                    .refuse(statement.name() + " can't have regional feeds, since the results of " + inputs.getFirst()
                            + " belong to no region");
        checkWindows(query, statement);
        long lateness = inputs.stream()
                .mapToLong(input -> Objects.requireNonNull(queries.get(input)).latenessWindows())
                .reduce(asked.latenessWindows(), Math::max);
        return new QueryOptions(
                asked.regionalFeeds(),
                asked.leaveOutAfterMillis(),
                lateness,
                asked.retentionWindows(),
                asked.tenantColumn());
    }

    /** A window takes its marks from all the results that it looks back on, and panes outlast those. */
    private static void checkWindows(Rel rel, Statement statement) {
        boolean isLong = (rel instanceof Rel.Span span && span.isLong())
                || (rel instanceof Rel.Aggregate aggregate && aggregate.isLong());
        if (isLong && !readBy(rel).isEmpty())
            throw statement
                    .at()
                    .refuse(
                            "a window over the results of " + readBy(rel).getFirst()
                                    + " may reach back an hour at most; put that query's text in a view, and the window over the view");
        rel.inputs().forEach(input -> checkWindows(input, statement));
    }

    private static List<String> readBy(Rel rel) {
        return RelLineage.streams(rel).stream()
                .map(ResultInput::queryOf)
                .filter(Objects::nonNull)
                .toList();
    }
}
