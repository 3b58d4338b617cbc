package dev.braid.history.dialect;

import static java.util.stream.Collectors.joining;

import dev.braid.history.dialect.Scope.Column;
import dev.braid.history.dialect.Tree.*;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates what stands around a SELECT: WITH, set operations, VALUES and LIMIT. */
record Queries(Context context, @Nullable Scope outer) {
    Rows of(Query query) {
        Context inner = context;
        var with = new StringJoiner(", ", "WITH RECURSIVE ", " ").setEmptyValue("");
        var later = new ArrayDeque<>(query.with());
        while (later.poll() instanceof With clause) {
            if (later.stream()
                    .anyMatch(next -> next.name().equals(clause.name())
                            || (clause.mayRecur() && Outline.reads(clause, next.name()))))
                throw Refusal.of(
                        "a WITH clause that names a later one",
                        "put " + clause.name() + " after that, under a name of its own");
            var named = new Queries(inner, outer).named(clause);
            with.add(named.sqlName() + " AS (" + named.rows().sql() + ")");
            inner = inner.with(clause.name(), named);
        }
        Rows rows = new Queries(inner, outer).ordered(query.body(), query.order());
        boolean recurs = query.with().stream().anyMatch(Outline::recurs);
        return new Rows(
                (recurs ? with.toString() : with.toString().replaceFirst("^WITH RECURSIVE", "WITH"))
                        + rows.sql()
                        + count(" LIMIT ", query.limit())
                        + count(" OFFSET ", query.offset()),
                rows.alias(),
                rows.columns());
    }

    private String count(String keyword, @Nullable Expression written) {
        if (written == null) return "";
        Value count = new Expressions(context, new Scope(null, Scope.Source.NONE)).of(written);
        if (!count.type().isUnknown() && !count.type().ladder().equals(SqlType.INT8.ladder()))
            throw Refusal.mistake(keyword.strip() + " takes a number");
        count = Casts.exactly(count, SqlType.INT8);
        return count.isNull() ? "" : keyword + (count.isConstant() ? count.plain() : count.sql());
    }

    private Context.Named named(With clause) {
        String sqlName = context.newAlias();
        Rows rows = Outline.recurs(clause)
                ? recursive(clause, sqlName)
                : of(clause.query()).known();
        List<Column> columns = renamed(rows, clause);
        String sql = clause.columns().isEmpty() || Outline.recurs(clause) ? rows.sql() : selectFrom(rows, columns);
        return new Context.Named(sqlName, Rows.of(sql, rows.alias(), columns));
    }

    private static List<Column> renamed(Rows rows, With clause) {
        if (clause.columns().size() > rows.columns().size())
            throw Refusal.mistake(clause.name() + " has fewer columns than names for them");
        var columns = new ArrayList<>(rows.columns());
        for (int i = 0; i < clause.columns().size(); i++)
            columns.set(i, new Column(clause.columns().get(i), columns.get(i).value()));
        return columns;
    }

    private Rows recursive(With clause, String sqlName) {
        if (!clause.query().isBare()
                || !(clause.query().body() instanceof SetOperation union
                        && union.operator().equals("UNION")))
            throw Refusal.mistake(clause.name() + " reads itself, so it must be a UNION with no ORDER BY or LIMIT");
        Rows first = of(union.left()).known();
        List<Column> columns = renamed(first, clause);
        Rows more = new Queries(
                        context.with(clause.name(), new Context.Named(sqlName, Rows.of("", first.alias(), columns))),
                        outer)
                .of(union.right());
        List<List<Column>> sides = alike(List.of(columns, more.columns()));
        for (int i = 0; i < columns.size(); i++) {
            SqlType type = columns.get(i).value().type();
            if (!sides.getFirst().get(i).value().type().equals(type) || (type.hasSpellings() && !union.isAll()))
                throw Refusal.of(
                        "a recursive column whose type or places change",
                        "cast " + columns.get(i).name() + " to one type in both halves");
        }
        return Rows.of(
                selectFrom(first, columns)
                        + (union.isAll() ? " UNION ALL " : " UNION ")
                        + selectFrom(more, sides.getLast()),
                context.newAlias(),
                columns);
    }

    private Rows ordered(Body body, List<Order> order) {
        Rows rows;
        switch (body) {
            case Select select -> {
                int outerUses = usesOf(outer);
                Scope.Source source = select.from() == null
                        ? Scope.Source.NONE
                        : new Sources(context, outer).of(select.from(), outer);
                rows = new Selects(context, new Scope(outer, source), select).rows(order);
                // The engine fails on these.
                if (Selects.hasSets(select) && usesOf(outer) > outerUses)
                    throw Refusal.of("grouping sets in a subquery that names an outer column", "write UNION ALL");
                return rows;
            }
            case Values values -> rows = values(values);
            case SetOperation operation -> rows = combined(operation);
        }
        return order.isEmpty() ? rows : all(rows, false, order);
    }

    private static int usesOf(@Nullable Scope scope) {
        return scope == null ? 0 : scope.uses() + scope.outerUses();
    }

    private Rows all(Rows rows, boolean isDistinct, List<Order> order) {
        var source = new Scope.Source(rows.asSource(), List.of(), rows.columns());
        var select = new Select(
                isDistinct,
                List.of(),
                List.of(new Item(new Star(null), null)),
                null,
                null,
                null,
                null,
                List.of(),
                null);
        return new Selects(context, new Scope(outer, source), select).rows(order);
    }

    private Rows values(Values values) {
        var expressions = new Expressions(context, new Scope(outer, Scope.Source.NONE));
        List<List<Column>> rows = alike(values.rows().stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(i -> new Column("column" + (i + 1), expressions.of(row.get(i))))
                        .toList())
                .toList());
        List<Column> first = rows.getFirst();
        return Rows.of(
                rows.stream()
                                .map(row -> row.stream()
                                        .map(item -> item.value().sql())
                                        .collect(joining(", ", "(", ")")))
                                .collect(joining(", ", "SELECT * FROM (VALUES ", ") AS listed"))
                        + IntStream.range(0, first.size())
                                .mapToObj(i -> Rows.nameOf(first.get(i), i))
                                .collect(joining(", ", "(", ")")),
                context.newAlias(),
                first);
    }

    private Rows combined(SetOperation operation) {
        Rows left = of(operation.left()), right = of(operation.right());
        List<List<Column>> sides = alike(List.of(left.columns(), right.columns()));
        boolean isUnion = operation.operator().equals("UNION");
        boolean isLoose = sides.getFirst().stream()
                .anyMatch(column -> column.value().type().hasSpellings());
        if (isLoose && !isUnion)
            throw Refusal.of(
                    operation.operator() + " of intervals, or of numerics whose places differ",
                    "round them, or write EXISTS");
        Rows rows = Rows.of(
                selectFrom(left, sides.getFirst()) + " " + operation.operator()
                        + (operation.isAll() || isLoose ? " ALL " : " ") + selectFrom(right, sides.getLast()),
                context.newAlias(),
                sides.getFirst());
        return isLoose && !operation.isAll() ? all(rows, true, List.of()) : rows;
    }

    private static String selectFrom(Rows rows, List<Column> items) {
        return "SELECT " + Rows.selectList(items) + " FROM " + rows.asSource();
    }

    /** Rows with one type in each column. */
    private static List<List<Column>> alike(List<List<Column>> rows) {
        List<List<Column>> alike =
                rows.stream().<List<Column>>map(ArrayList::new).toList();
        if (rows.stream().map(List::size).distinct().count() > 1)
            throw Refusal.mistake("rows that go together must have the same number of columns");
        for (int i = 0; i < rows.getFirst().size(); i++) {
            int place = i;
            List<Value> values =
                    Casts.alike(rows.stream().map(row -> row.get(place).value()).toList());
            for (int row = 0; row < rows.size(); row++)
                alike.get(row).set(i, new Column(rows.get(row).get(i).name(), values.get(row)));
        }
        return alike;
    }
}
