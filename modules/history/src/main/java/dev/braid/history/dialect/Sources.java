package dev.braid.history.dialect;

import dev.braid.history.dialect.Scope.Column;
import dev.braid.history.dialect.Scope.Source;
import dev.braid.history.dialect.Scope.Table;
import dev.braid.history.dialect.Tree.*;
import dev.braid.history.job.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a FROM. */
record Sources(Context context, @Nullable Scope outer) {
    /** @param lateral has the items that come before it too */
    Source of(From from, @Nullable Scope lateral) {
        context.countStep();
        return switch (from) {
            case Relation relation -> relation(relation);
            case Derived(Query query, boolean isLateral, Alias alias) -> {
                Rows rows = new Queries(context, isLateral ? lateral : outer)
                        .of(query)
                        .known();
                yield source((isLateral ? "LATERAL " : "") + rows.asSource(), rows.columns(), alias, "");
            }
            case Series series -> series(series, new Expressions(context, new Scope(lateral, Source.NONE)));
            case Join join -> join(join, lateral);
        };
    }

    private Source relation(Relation relation) {
        String alias = context.newAlias();
        if (relation.schema() == null && context.named(relation.name()) instanceof Context.Named clause)
            return source(
                    clause.sqlName() + " AS " + alias,
                    Rows.of("", alias, clause.rows().columns()).columns(),
                    relation.alias(),
                    relation.name());
        List<Column> columns = context.columnsOf(relation.name()).stream()
                .map(column -> new Column(
                        column.name(),
                        new Value(column.type(), alias + "." + Value.identifier(column.name())),
                        column.isHidden()))
                .toList();
        return source(
                "public." + Value.identifier(relation.name()) + " AS " + alias,
                columns,
                relation.alias(),
                relation.name());
    }

    private static Source source(String sql, List<Column> columns, Alias alias, String ownName) {
        if (alias.columns().size()
                > columns.stream().filter(column -> !column.isHidden()).count())
            throw Refusal.mistake(alias.name() + " has fewer columns than names for them");
        var renamed = new ArrayList<>(columns);
        for (int i = 0; i < alias.columns().size(); i++)
            renamed.set(i, new Column(alias.columns().get(i), columns.get(i).value()));
        return new Source(sql, List.of(new Table(Objects.requireNonNullElse(alias.name(), ownName), renamed)), renamed);
    }

    private Source series(Series series, Expressions expressions) {
        String function = series.function(), alias = context.newAlias();
        int count = series.arguments().size();
        Value rows;
        if (function.equals("unnest") && count == 1)
            rows = unnest(series.arguments().getFirst(), expressions);
        else if ((function.equals("range") || (function.equals("generate_series") && count > 1)) && count <= 3)
            rows = steps(function, expressions.ofAll(series.arguments()));
        else throw Refusal.of(function + " in FROM", "write generate_series, range or unnest");
        // A function's alias names its column too.
        String name = function.equals("range")
                ? function
                : Objects.requireNonNullElse(series.alias().name(), function);
        return source(
                "(SELECT " + Value.cast("item", rows.type()).sql() + " AS item FROM " + rows.sql()
                        + " AS items(item)) AS " + alias,
                List.of(new Column(name, new Value(rows.type(), alias + ".item"))),
                series.alias(),
                function);
    }

    private static Value unnest(Expression array, Expressions expressions) {
        List<Value> items = expressions.itemsOf(array, Value.NULL);
        if (items == null || items.isEmpty()) throw Refusal.of("unnest of no items", "write = ANY(…)");
        items = Casts.alike(items);
        return new Value(
                items.getFirst().type(),
                items.stream().map(Value::sql).collect(Collectors.joining(", ", "unnest([", "])")));
    }

    private static Value steps(String function, List<Value> arguments) {
        List<Value> ends = Casts.alike(arguments.subList(0, Math.min(2, arguments.size())));
        SqlType type = ends.getFirst().type();
        boolean isOfTimes = type.ladder().contains(ValueType.TIMESTAMPTZ) && arguments.size() == 3;
        if (!isOfTimes && !type.isInteger())
            throw Refusal.of(function + " of " + type, "give it integers, or two times and an interval");
        if (type.kind() == ValueType.DATE) type = SqlType.TIMESTAMPTZ;
        else if (!isOfTimes) {
            boolean isNarrow =
                    arguments.stream().noneMatch(value -> value.type().equals(SqlType.INT8));
            type = isNarrow && !function.equals("range") ? SqlType.INT4 : SqlType.INT8;
        }
        var sql = new ArrayList<String>();
        for (Value end : ends)
            sql.add((isOfTimes ? "utc(" : "(") + Casts.implicit(end, type).sql() + ")");
        if (arguments.size() == 3)
            sql.add(Casts.implicit(arguments.getLast(), isOfTimes ? SqlType.INTERVAL : type)
                    .sql());
        return new Value(type, function + "(" + String.join(", ", sql) + ")");
    }

    private Source join(Join join, @Nullable Scope lateral) {
        Source left = of(join.left(), lateral);
        Source right = of(join.right(), new Scope(lateral, left));
        List<Table> tables =
                Stream.concat(left.tables().stream(), right.tables().stream()).toList();
        for (Table table : right.tables())
            if (!table.alias().isEmpty()
                    && left.tables().stream().anyMatch(each -> each.alias().equals(table.alias())))
                throw Refusal.mistake("two tables are named " + table.alias() + "; give one an alias");
        var columns = new ArrayList<>(left.columns());
        columns.addAll(right.columns());
        var conditions = new ArrayList<Value>();
        if (join.on() != null)
            conditions.add(new Expressions(context, new Scope(outer, new Source("", tables, columns))).of(join.on()));
        if (join.isNatural()) context.noteStar(columns);
        for (String name : join.isNatural() ? sharedNames(left, right) : join.using()) {
            Column ours = usedColumn(left, name), theirs = usedColumn(right, name);
            columns.remove(ours);
            columns.remove(theirs);
            columns.add(conditions.size(), new Column(ours.name(), merged(join.kind(), ours.value(), theirs.value())));
            conditions.add(Comparisons.of("=", ours.value(), theirs.value()));
        }
        String on = conditions.isEmpty()
                ? "true"
                : Comparisons.join("AND", conditions).sql();
        return new Source(
                left.sql() + " " + join.kind() + " JOIN "
                        + (join.right() instanceof Join ? "(" + right.sql() + ")" : right.sql())
                        + (join.kind().equals("CROSS") ? "" : " ON " + on),
                tables,
                columns);
    }

    private static List<String> sharedNames(Source left, Source right) {
        return left.columns().stream()
                .filter(column -> !column.isHidden())
                .map(Column::name)
                .filter(name -> right.columns().stream()
                        .anyMatch(column -> !column.isHidden() && column.name().equalsIgnoreCase(name)))
                .toList();
    }

    private static Column usedColumn(Source side, String name) {
        if (new Scope(null, side).find(null, name) instanceof Column column) return column;
        throw Refusal.mistake("there is no column " + name + " on both sides of the join");
    }

    private static Value merged(String kind, Value left, Value right) {
        List<Value> both = Casts.alike(List.of(left, right));
        SqlType type = both.getFirst().type();
        return switch (kind) {
            case "FULL" ->
                new Value(
                        type,
                        "coalesce(" + both.getFirst().sql() + ", "
                                + both.getLast().sql() + ")");
            case "RIGHT" -> both.getLast();
            // Of two equal values, PostgreSQL takes one that needs no cast.
            case "INNER" -> left.type().kind() == type.kind() ? both.getFirst() : both.getLast();
            default -> both.getFirst();
        };
    }
}
