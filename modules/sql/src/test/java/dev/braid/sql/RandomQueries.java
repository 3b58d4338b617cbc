package dev.braid.sql;

import dev.braid.sql.RandomExprs.Kind;
import dev.braid.sql.RandomExprs.Term;
import dev.braid.sql.algebra.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Random queries. DuckDB's form is an ordinary query for one given window, in which a span of windows is the union of
 * its input at each of them: the meaning of the SQL, with none of the planner's rewrites.
 */
final class RandomQueries {
    /** Its columns are c0, c1 and so on. If {@code timed}, c0 is the stream's ts. */
    record Table(String braid, LongFunction<String> duck, List<Kind> kinds, boolean timed) {
        List<Term> columns(String alias) {
            return Lists.map(Lists.upTo(kinds.size()), i -> new Term(kinds.get(i), alias + ".c" + i));
        }
    }

    /** A FROM clause. */
    private record From(String braid, LongFunction<String> duck, List<Term> columns, boolean timed) {}

    private final RandomGenerator random;
    private final RandomExprs exprs;
    private final List<String> views = new ArrayList<>();
    private final List<Table> made = new ArrayList<>();
    private int aliases;

    RandomQueries(long seed) {
        random = new SplittableRandom(seed);
        exprs = new RandomExprs(random);
    }

    /** A whole script, and DuckDB's query with the same order. */
    Table script() {
        int depth = 1 + random.nextInt(3);
        Table last = random.nextInt(3) == 0 ? grouped(from(depth - 1), true) : table(depth);
        boolean ordered = last.braid().matches(".* LIMIT [0-9]+( OFFSET 2)?");
        return new Table(
                String.join("", views) + "CREATE QUERY q AS " + last.braid(),
                ordered
                        ? last.duck()
                        : window -> "SELECT * FROM (" + last.duck().apply(window) + ") ORDER BY ALL",
                last.kinds(),
                false);
    }

    /**
     * A script that groups the first stream by these columns, so that it has much in common with others of the same
     * arguments. It has a filter and aggregates of its own.
     *
     * @param form 0 for this second, 1 for a window, and 2 for this second beside a baseline
     */
    Table sibling(List<Integer> keyColumns, int form) {
        Table rows = stream(false);
        views.add("CREATE VIEW base AS " + rows.braid() + ";\n");
        var now = new From("base t", window -> "(" + rows.duck().apply(window) + ") t", rows.columns("t"), true);
        List<Term> keys = Lists.map(keyColumns, now.columns()::get);
        var items = new ArrayList<>(keys);
        for (int i = 1 + random.nextInt(3); i > 0; i--) items.add(exprs.aggregate(now.columns(), false));
        Term rest = where(now);
        if (!keys.isEmpty())
            rest = RandomExprs.fill(Kind.BOOL, "%s GROUP BY " + String.join(", ", Lists.map(keys, Term::braid)), rest);
        Table table = select(form == 1 ? windowed(rows, "base", "t") : now, items, rest, false);
        if (form == 2) table = beside(table, select(lagged(rows), items, rest, false), keys.size());
        Table last = limited(table);
        return new Table(
                String.join("", views) + "CREATE QUERY q AS " + last.braid(), last.duck(), last.kinds(), false);
    }

    /** A comma before a join, USING, WITH in any case, and a selected name that hides the input's in ORDER BY. */
    Table namesAndCommas() {
        Table few = limited(stream(random.nextBoolean()));
        From right = single(0);
        From pair = joined(single(0), right);
        List<Term> all = Lists.concat(few.columns("few"), pair.columns());
        var from = new From(
                exprs.pick(List.of("few", "FEW", "Few")) + ", " + pair.braid(),
                window -> "(%s) few CROSS JOIN (%s)"
                        .formatted(few.duck().apply(window), pair.duck().apply(window)),
                all,
                false);
        List<Term> items = List.of(
                few.columns("few").get(3),
                pair.columns().get(3),
                right.columns().get(3));
        Table rows = select(from, items, where(from), false);
        Table keys = stream(true);
        String outer = "SELECT -c1 AS c1, c0, c2, c3 FROM (%s) a"
                + exprs.pick(List.of(" JOIN ", " LEFT JOIN ", " RIGHT JOIN "))
                + "(SELECT DISTINCT c3 AS c0, c3 + 1 AS c3 FROM (%s) k) b USING (c0) ORDER BY c1 + 0" + direction()
                + ", 1, 2, 3, 4";
        return new Table(
                String.join("", views) + "CREATE QUERY q AS WITH Few AS (" + few.braid() + ") "
                        + outer.formatted(rows.braid(), keys.braid()),
                window -> outer.formatted(rows.duck().apply(window), keys.duck().apply(window)),
                List.of(Kind.INT, Kind.INT, Kind.INT, Kind.INT),
                false);
    }

    private From lagged(Table rows) {
        int size = 2 + random.nextInt(2);
        return new From(
                "LAGGED(TABLE base, DESCRIPTOR(c0), " + seconds(size) + ") t",
                window -> "(" + each(rows, window - size, window) + ") t",
                rows.columns("t"),
                false);
    }

    private static Table beside(Table now, Table before, int keys) {
        String on = " ON TRUE" + String.join("", Lists.map(Lists.upTo(keys), k -> " AND a.c%d = b.c%<d".formatted(k)));
        var both = new From(
                "(%s) a LEFT JOIN (%s) b".formatted(now.braid(), before.braid()) + on,
                window -> "(%s) a LEFT JOIN (%s) b"
                                .formatted(
                                        now.duck().apply(window), before.duck().apply(window))
                        + on,
                Lists.concat(now.columns("a"), before.columns("b")),
                false);
        return select(both, both.columns(), new Term(Kind.BOOL, ""), false);
    }

    private Table table(int depth) {
        if (!made.isEmpty() && random.nextInt(4) == 0) return exprs.pick(made);
        Table table = depth <= 0
                ? stream(random.nextInt(4) == 0)
                : switch (random.nextInt(10)) {
                    case 0, 1, 2 -> grouped(from(depth - 1), false);
                    case 3 -> limited(table(depth - 1));
                    case 4 -> ranked(from(depth - 1));
                    case 5 -> union(from(depth - 1), from(depth - 1));
                    case 6 -> subquery(from(depth - 1), single(depth - 1));
                    default -> selected(from(depth - 1));
                };
        String name = "v" + views.size();
        views.add("CREATE VIEW " + name + " AS " + table.braid() + ";\n");
        made.add(new Table("SELECT * FROM " + name, table.duck(), table.kinds(), table.timed()));
        return random.nextBoolean() ? table : made.getLast();
    }

    private Table stream(boolean routes) {
        List<String> names =
                List.of((routes ? "ts prefix tag n site region" : "ts target tag n site region d x ok").split(" "));
        List<Kind> kinds = List.of(
                Kind.TIME, Kind.NET, Kind.TEXT, Kind.INT, Kind.PLACE, Kind.PLACE, Kind.DEC, Kind.REAL, Kind.BOOL);
        String select = "SELECT " + list(Lists.map(names, name -> new Term(Kind.INT, name)), Term::braid) + " FROM "
                + (routes ? "r" : "m");
        return new Table(
                select, window -> select + " WHERE ts // 1000 = " + window, kinds.subList(0, names.size()), true);
    }

    private From from(int depth) {
        return random.nextInt(3) == 0 ? joined(single(depth), single(depth)) : single(depth);
    }

    private From single(int depth) {
        Table table = table(depth);
        String alias = "t" + aliases++;
        if (!table.timed() || random.nextInt(5) < 3)
            return new From(
                    "(" + table.braid() + ") " + alias,
                    window -> "(" + table.duck().apply(window) + ") " + alias,
                    table.columns(alias),
                    table.timed());
        String name = "v" + views.size();
        views.add("CREATE VIEW " + name + " AS " + table.braid() + ";\n");
        return random.nextInt(5) == 0 ? latest(table, name, alias) : windowed(table, name, alias);
    }

    private From windowed(Table table, String view, String alias) {
        int size = 1 + random.nextInt(3);
        int kind = random.nextInt(4);
        int delay = kind < 2 ? 1 + random.nextInt(2) : 0;
        int slide = kind == 2 ? size : kind == 3 ? 1 + random.nextInt(4) / 3 : 1;
        String call = (kind < 2
                        ? "LAGGED(%s, %2$s, %3$s)"
                        : kind == 2 ? "TUMBLE(%s, %2$s)" : "TABLE(HOP(%s, %4$s, %2$s))")
                .formatted("TABLE " + view + ", DESCRIPTOR(c0)", seconds(size), seconds(delay), seconds(slide));
        LongFunction<String> duck = window -> {
            long start = window + 1 - delay - size;
            return "(SELECT *, %d AS window_start, %d AS window_end FROM (%s) WHERE %d %% %d = 0) %s"
                    .formatted(
                            start * 1000, (start + size) * 1000, each(table, start, start + size), start, slide, alias);
        };
        List<Term> bounds = List.of(new Term(Kind.TIME, alias + ".window_end"));
        return new From(call + " " + alias, duck, Lists.concat(table.columns(alias), bounds), false);
    }

    private From latest(Table table, String view, String alias) {
        String key = "c" + random.nextInt(table.kinds().size());
        return new From(
                "LATEST(TABLE %s, DESCRIPTOR(c0), DESCRIPTOR(%s)) %s".formatted(view, key, alias),
                window -> "(SELECT * FROM (%s) QUALIFY row_number() OVER (PARTITION BY %s ORDER BY c0 DESC, %s) = 1) %s"
                        .formatted(
                                each(table, TestData.FIRST - 1, window),
                                key,
                                all(table.kinds().size()),
                                alias),
                table.columns(alias),
                false);
    }

    private static String each(Table table, long from, long until) {
        return LongStream.range(from, Math.max(until, from + 1))
                .mapToObj(window -> "SELECT * FROM (" + table.duck().apply(window) + ") WHERE " + (window < until))
                .collect(Collectors.joining(" UNION ALL "));
    }

    private static String seconds(int count) {
        return "INTERVAL '" + count + "' SECOND";
    }

    private From joined(From left, From right) {
        String kind =
                exprs.pick(List.of(" JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN "));
        Term on = match(left, right);
        return new From(
                left.braid() + kind + right.braid() + " ON " + on.braid(),
                window -> left.duck().apply(window) + kind + right.duck().apply(window) + " ON " + on.duck(),
                Lists.concat(left.columns(), right.columns()),
                left.timed() && (kind.equals(" JOIN ") || kind.equals(" LEFT JOIN ")));
    }

    private Term match(From left, From right) {
        var parts = new ArrayList<Term>();
        for (int tries = 0; tries < 40 && parts.size() < 1 + tries % 2; tries++) {
            Term a = exprs.pick(left.columns());
            Term b = exprs.pick(right.columns());
            if (a.kind() != b.kind() || a.kind() == Kind.TIME) continue;
            // Sites and regions are both places, but stand at different positions in the streams.
            if (a.kind() == Kind.PLACE
                    && tries < 30
                    && !a.braid().endsWith(b.braid().substring(b.braid().indexOf('.')))) continue;
            String pattern = a.kind() == Kind.NET && random.nextBoolean()
                    ? "%2$s CONTAINS %1$s ~ starts_with(%1$s, %2$s)"
                    : exprs.pick(List.of("%s = %s", "%2$s = %1$s", "%s = %s", "(%s IS NOT DISTINCT FROM %s)"));
            parts.add(RandomExprs.fill(Kind.BOOL, pattern, a, b));
        }
        if (parts.isEmpty() || random.nextInt(3) == 0)
            parts.add(exprs.of(Kind.BOOL, Lists.concat(left.columns(), right.columns()), 1));
        return new Term(
                Kind.BOOL,
                String.join(" AND ", Lists.map(parts, Term::braid)),
                String.join(" AND ", Lists.map(parts, Term::duck)));
    }

    private Table selected(From from) {
        return select(from, someColumns(from), where(from), from.timed());
    }

    private List<Term> someColumns(From from) {
        var items = new ArrayList<>(List.of(from.columns().getFirst()));
        for (Term column : from.columns().subList(1, from.columns().size()))
            if (random.nextInt(from.columns().size()) < 5) items.add(column);
        items.add(exprs.of(exprs.pick(List.of(Kind.values()).subList(0, 6)), from.columns(), 2));
        return items;
    }

    private Term where(From from) {
        return random.nextBoolean()
                ? new Term(Kind.BOOL, "")
                : RandomExprs.fill(Kind.BOOL, " WHERE %s", exprs.of(Kind.BOOL, from.columns(), random.nextInt(3)));
    }

    private Table grouped(From from, boolean last) {
        var keys = new ArrayList<Term>();
        for (int i = random.nextInt(4); i > 0; i--) Lists.intern(keys, exprs.pick(from.columns()));
        if (random.nextInt(4) == 0) keys.add(RandomExprs.fill(Kind.BOOL, "(%s IS NULL)", exprs.pick(from.columns())));
        var items = new ArrayList<>(keys);
        for (int i = random.nextInt(keys.isEmpty() ? 1 : 0, 4); i > 0; i--)
            items.add(exprs.aggregate(from.columns(), last));
        List<Term> exact = Lists.filter(items, item -> item.kind() != Kind.INEXACT);
        Term rest = where(from);
        if (!keys.isEmpty())
            rest = RandomExprs.fill(Kind.BOOL, "%s GROUP BY " + String.join(", ", Lists.map(keys, Term::braid)), rest);
        if (!exact.isEmpty() && random.nextInt(4) == 0)
            rest = RandomExprs.fill(Kind.BOOL, "%s HAVING %s", rest, exprs.of(Kind.BOOL, exact, 0));
        return select(from, items, rest, false);
    }

    private Table limited(Table table) {
        String order = " ORDER BY c" + random.nextInt(table.kinds().size()) + direction();
        String limit = " LIMIT " + random.nextInt(12) + (random.nextInt(4) == 0 ? " OFFSET 2" : "");
        return new Table(
                "SELECT * FROM (" + table.braid() + ")" + order + limit,
                window -> "SELECT * FROM (" + table.duck().apply(window) + ")" + order + ", "
                        + all(table.kinds().size()) + limit,
                table.kinds(),
                table.timed());
    }

    private String direction() {
        return exprs.pick(List.of("", " DESC", " DESC NULLS FIRST", " NULLS FIRST"));
    }

    private Table ranked(From from) {
        String function = exprs.pick(List.of("ROW_NUMBER", "RANK", "DENSE_RANK"));
        String over = function + "() OVER ("
                + (random.nextInt(4) == 0
                        ? ""
                        : "PARTITION BY " + exprs.pick(from.columns()).braid()) + " ORDER BY "
                + exprs.pick(from.columns()).braid() + direction();
        List<Term> kept =
                from.columns().subList(0, 1 + random.nextInt(from.columns().size()));
        String ties = function.equals("ROW_NUMBER") ? ", " + String.join(", ", Lists.map(kept, Term::duck)) : "";
        var rank = new Term(Kind.INT, over + ")", over + ties + ")");
        Term qualify = RandomExprs.fill(
                Kind.BOOL, exprs.pick(List.of(" QUALIFY %s <= 2", " QUALIFY 3 > %s", " QUALIFY %s = 2", "")), rank);
        return select(from, Lists.concat(kept, List.of(rank)), qualify, from.timed());
    }

    private Table union(From first, From second) {
        Table a = selected(first);
        List<Term> items = Lists.map(
                a.kinds(),
                kind -> second.columns().stream()
                        .filter(column -> column.kind() == kind)
                        .reduce((earlier, later) -> kind == Kind.PLACE ? later : earlier)
                        .orElseGet(() -> exprs.of(kind, second.columns(), 0)));
        Table b = select(second, items, where(second), false);
        String word = random.nextInt(4) == 0 ? " UNION " : " UNION ALL ";
        return new Table(
                a.braid() + word + b.braid(),
                window -> a.duck().apply(window) + word + b.duck().apply(window),
                a.kinds(),
                first.timed() && second.timed());
    }

    private Table subquery(From outer, From inner) {
        Term rest = RandomExprs.fill(
                Kind.BOOL,
                " FROM " + inner.braid().replace("%", "%%") + " WHERE %s) ~  FROM INNER_ROWS WHERE %s)",
                match(outer, inner));
        Term test = exprs.pick(outer.columns());
        Term candidate = exprs.of(test.kind(), inner.columns(), 0);
        Term total = exprs.aggregate(inner.columns(), false);
        List<Term> items = someColumns(outer);
        Term where = new Term(Kind.BOOL, "");
        switch (random.nextInt(5)) {
            case 0 -> where = RandomExprs.fill(Kind.BOOL, " WHERE EXISTS (SELECT *%s", rest);
            case 1 -> where = RandomExprs.fill(Kind.BOOL, " WHERE NOT EXISTS (SELECT 1%s", rest);
            case 2 -> {
                String in = " WHERE %s " + (random.nextBoolean() ? "IN" : "NOT IN") + " (SELECT %s FROM ";
                where = RandomExprs.fill(
                        Kind.BOOL, in + "%s)", test, candidate, new Term(Kind.BOOL, inner.braid(), "INNER_ROWS"));
            }
            default ->
                items = Lists.concat(items, List.of(RandomExprs.fill(total.kind(), "(SELECT %s%s", total, rest)));
        }
        Table table = select(outer, items, where, outer.timed());
        String marker = "INNER_ROWS";
        return new Table(
                table.braid(),
                window ->
                        table.duck().apply(window).replace(marker, inner.duck().apply(window)),
                table.kinds(),
                table.timed());
    }

    private static Table select(From from, List<Term> items, Term rest, boolean timed) {
        return new Table(
                "SELECT " + list(items, Term::braid) + " FROM " + from.braid() + rest.braid(),
                window -> "SELECT " + list(items, Term::duck) + " FROM "
                        + from.duck().apply(window) + rest.duck(),
                Lists.map(items, Term::kind),
                timed);
    }

    private static String list(List<Term> items, Function<Term, String> form) {
        return String.join(", ", Lists.map(Lists.upTo(items.size()), i -> form.apply(items.get(i)) + " AS c" + i));
    }

    private static String all(int columns) {
        return String.join(", ", Lists.map(Lists.upTo(columns), i -> "c" + i));
    }
}
