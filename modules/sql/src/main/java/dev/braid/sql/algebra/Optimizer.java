package dev.braid.sql.algebra;

import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.plan.Operator.JoinKind;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.Succession;
import dev.braid.sql.algebra.Rel.Calc;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves filters towards the streams and drops what nothing reads, in one pass from the result down. */
public final class Optimizer {
    private final AggregateRewrite aggregates = new AggregateRewrite(this);

    private final IdentityHashMap<Rel, Optimizer> ofTables = new IdentityHashMap<>();
    private final IdentityHashMap<Rel, TextFacts> facts = new IdentityHashMap<>();
    private final BelowTables belowTables;

    /** Which filters on a table's key go down to its input. */
    private enum BelowTables {
        NONE,
        ON_PLACES,
        /** No filter does, and a table keeps only the columns that are read from it. */
        USED_COLUMNS
    }

    private Optimizer(BelowTables belowTables) {
        this.belowTables = belowTables;
    }

    public static Rel optimize(Rel rel) {
        return new Optimizer(BelowTables.ON_PLACES).run(rel);
    }

    /** With every table computed over all of its sites, whichever the query wants. Null if there is no table. */
    public static @Nullable Rel optimizeWithWholeTables(Rel rel) {
        return hasTable(rel) ? new Optimizer(BelowTables.NONE).run(rel) : null;
    }

    /** For comparing, not for running: it lacks the columns that a table holds only to break ties. */
    public static Rel withUsedColumns(Rel rel) {
        return new Optimizer(BelowTables.USED_COLUMNS).run(rel);
    }

    private static boolean hasTable(Rel rel) {
        return rel instanceof Rel.Latest || rel.inputs().stream().anyMatch(Optimizer::hasTable);
    }

    private Rel run(Rel rel) {
        // The first pass finds every call on each grouping, and the second lets them share one aggregate.
        whole(rel, List.of());
        return whole(rel, List.of());
    }

    /** The given columns of the rows that pass the filters. The result's input is never itself a {@link Calc}. */
    Calc rewrite(Rel rel, List<Expr> conditions, List<Expr> columns) {
        List<Expr> filters = Exprs.conjuncts(conditions);
        return switch (rel) {
            case Rel.Scan scan ->
                scan(scan, Exprs.conjuncts(Lists.map(filters, filter -> plainly(scan, filter))), columns);
            case Rel.Values _ -> new Calc(rel, filters, columns);
            case Calc calc ->
                rewrite(
                        calc.input(),
                        Lists.concat(calc.filters(), Exprs.inline(filters, calc.columns())),
                        Exprs.inline(columns, calc.columns()));
            case Rel.Union union -> union(union, filters, columns);
            case Rel.Unnest unnest -> unnest(unnest, filters, columns);
            case Rel.Span span -> span(span, filters, columns);
            case Rel.Aggregate aggregate -> aggregates.rewrite(aggregate, filters, columns);
            case Rel.Join join -> new JoinRewrite(this, asInner(join, filters)).rewrite(filters, columns);
            case Rel.Latest latest ->
                belowTables == BelowTables.USED_COLUMNS
                        ? usedOf(latest, filters, columns)
                        : latest(latest, filters, columns);
            case Rel.TopN top -> topN(top, filters, columns);
            case Rel.Sequence sequence ->
                belowTables == BelowTables.USED_COLUMNS && sequence.succession() instanceof Succession.Carry carry
                        ? usedOf(sequence, carry, filters, columns)
                        : sequence(sequence, filters, columns);
        };
    }

    TextFacts factsOfSides(Rel.Join join) {
        return TextFacts.ofSides(join, facts);
    }

    /** A site or region is never null, so {@code IS DISTINCT FROM} names one as {@code <>} does. */
    private Expr plainly(Rel.Scan scan, Expr filter) {
        List<Expr> args = Exprs.args(filter);
        if (Exprs.is(filter, Op.NOT) || Exprs.is(filter, Op.AND) || Exprs.is(filter, Op.OR))
            return new Expr.Call(((Expr.Call) filter).op(), Lists.map(args, arg -> plainly(scan, arg)), filter.type());
        return Exprs.is(filter, Op.NOT_DISTINCT) && comparesPlace(scan, args, 0)
                ? new Expr.Call(Op.EQUAL, args, filter.type())
                : filter;
    }

    /** A filter that names the right side's sites or regions drops the left rows that have no match. */
    private Rel.Join asInner(Rel.Join join, List<Expr> filters) {
        if (join.kind() != JoinKind.LEFT
                || !join.givesRightColumns()
                || join.match().containment() != null) return join;
        boolean needsMatch = filters.stream()
                .anyMatch(filter ->
                        (Exprs.is(filter, Op.EQUAL) || Exprs.is(filter, Op.NOT_EQUAL) || Exprs.is(filter, Op.IN))
                                && comparesPlace(
                                        join, Exprs.args(filter), join.left().width()));
        return needsMatch
                ? new Rel.Join(JoinKind.INNER, join.left(), join.right(), join.match(), join.calls(), join.at())
                : join;
    }

    /** Whether the terms are one site or region, in a column from {@code first} on, and constants that aren't null. */
    private static boolean comparesPlace(Rel rel, List<Expr> terms, int first) {
        List<Expr> others =
                Lists.filter(terms, term -> !(term instanceof Expr.Literal literal && literal.text() != null));
        return others.size() == 1
                && (terms.size() == 2 || others.getFirst().equals(terms.getFirst()))
                && others.getFirst() instanceof Expr.Ref ref
                && ref.column() >= first
                && isPlace(rel, ref.column());
    }

    /** Only the {@code kept} columns of the rows that pass. */
    Calc narrowed(Rel rel, List<Expr> filters, List<Integer> kept) {
        List<Expr> all = rel.columnRefs();
        return rewrite(rel, filters, kept.isEmpty() ? List.of(Exprs.NOTHING) : Lists.map(kept, all::get));
    }

    /** Without the added columns that nothing reads, so a query's plan and tables stay the same when its stream grows. Any column of a query's results may come and go. */
    private Calc scan(Rel.Scan scan, List<Expr> filters, List<Expr> columns) {
        List<Field> fields = scan.schema().fields();
        List<Integer> used = Exprs.used(Lists.concat(filters, columns));
        int count = fields.size();
        while (fields.get(count - 1).added() && !used.contains(count - 1)) count--;
        List<Integer> own =
                Lists.filter(Lists.upTo(count), column -> !scan.readsResults() || column == 0 || used.contains(column));
        if (belowTables == BelowTables.USED_COLUMNS && scan.readsResults())
            own = own.stream()
                    .sorted(Comparator.comparing(
                            column -> column == 0 ? "" : fields.get(column).name()))
                    .toList();
        else if (own.size() == fields.size()) return new Calc(scan, filters, columns);
        List<Integer> kept = Lists.concat(own, Lists.upTo(scan.width()).subList(fields.size(), scan.width()));
        return new Calc(
                new Rel.Scan(scan.stream(), new Schema(Lists.map(own, fields::get))),
                Lists.map(filters, filter -> Exprs.narrow(filter, kept)),
                Lists.map(columns, column -> Exprs.narrow(column, kept)));
    }

    private Calc union(Rel.Union union, List<Expr> filters, List<Expr> columns) {
        return Calc.of(new Rel.Union(Lists.map(
                union.inputs(), input -> rewrite(input, filters, columns).orInput())));
    }

    private Calc unnest(Rel.Unnest unnest, List<Expr> filters, List<Expr> columns) {
        int width = unnest.input().width();
        List<Expr> below = Lists.filter(filters, filter -> Exprs.readsOnly(filter, column -> column < width));
        List<Expr> above = Lists.filter(filters, filter -> !below.contains(filter));
        var read = new TreeSet<>(Exprs.used(Lists.concat(above, columns)));
        read.add(unnest.column());
        List<Integer> kept = List.copyOf(read.headSet(width));
        List<Integer> given = Lists.concat(kept, List.of(width, width + 1));
        return new Calc(
                new Rel.Unnest(
                        narrowed(unnest.input(), below, kept).orInput(),
                        kept.indexOf(unnest.column()),
                        unnest.separator()),
                Lists.map(above, filter -> Exprs.narrow(filter, given)),
                Lists.map(columns, column -> Exprs.narrow(column, given)));
    }

    private Calc span(Rel.Span span, List<Expr> filters, List<Expr> columns) {
        List<Expr> above = Lists.filter(filters, filter -> !Exprs.isTimeless(filter));
        List<Integer> kept = Exprs.used(Lists.concat(above, columns));
        Calc input = narrowed(span.input(), Lists.filter(filters, Exprs::isTimeless), kept);
        return new Calc(
                new Rel.Span(input.orInput(), span.bounds(), span.at()),
                Lists.map(above, filter -> Exprs.narrow(filter, kept)),
                Lists.map(columns, column -> Exprs.narrow(column, kept)));
    }

    /**
     * A newest row that fails a filter stays hidden until a newer one comes, so it need not be kept. A table is known by the plan of its input,
     * so the query around it leaves that alone. Only filters on sites and regions go down, or the query would wait for sites that it excludes.
     */
    private Calc latest(Rel.Latest latest, List<Expr> filters, List<Expr> columns) {
        List<Expr> timeless = Lists.filter(filters, Exprs::isTimeless);
        List<Expr> onKeys = Lists.filter(
                timeless,
                filter -> Exprs.readsOnly(filter, latest.keys()::contains)
                        && switch (belowTables) {
                            case NONE, USED_COLUMNS -> false;
                            case ON_PLACES -> !Exprs.readsOnly(filter, column -> !isPlace(latest.input(), column));
                        });
        Optimizer own = ofTables.computeIfAbsent(latest.input(), _ -> new Optimizer(belowTables));
        List<Integer> keys = latest.keys().stream().sorted().toList();
        Expr wanted = Exprs.and(Lists.filter(timeless, filter -> !onKeys.contains(filter)));
        Expr deleted = wanted == null ? null : Exprs.not(Exprs.test(Op.IS_TRUE, wanted));
        return new Calc(
                new Rel.Latest(
                        own.whole(latest.input(), onKeys), keys, latest.timeColumn(), deleted, latest.lateLookUps()),
                Lists.filter(filters, filter -> !timeless.contains(filter)),
                columns);
    }

    private Calc usedOf(Rel.Latest latest, List<Expr> filters, List<Expr> columns) {
        // In the order of their use, so that the input's own order doesn't count.
        List<Integer> kept = Stream.of(
                        latest.keys(), List.of(latest.timeColumn()), Exprs.used(Lists.concat(filters, columns)))
                .flatMap(List::stream)
                .distinct()
                .toList();
        return new Calc(
                new Rel.Latest(
                        narrowed(latest.input(), List.of(), kept).orInput(),
                        Lists.map(latest.keys(), kept::indexOf),
                        kept.indexOf(latest.timeColumn()),
                        null),
                Lists.map(filters, filter -> Exprs.narrow(filter, kept)),
                Lists.map(columns, column -> Exprs.narrow(column, kept)));
    }

    /** An ASOF JOIN carries all of its right side's columns, and breaks ties by them as its table does. */
    private Calc usedOf(Rel.Sequence sequence, Succession.Carry carry, List<Expr> filters, List<Expr> columns) {
        int width = sequence.input().width(), toCopy = width - carry.from();
        List<Integer> used = Exprs.used(Lists.concat(filters, columns));
        List<Integer> carried = Lists.filter(
                Lists.upTo(carry.to()),
                column -> column >= carry.from() && (used.contains(column) || used.contains(column + toCopy)));
        List<Integer> kept = Lists.filter(
                Lists.upTo(width),
                column -> column < carry.from() || carried.contains(column) || used.contains(column));
        List<Integer> given = Lists.concat(kept, Lists.map(carried, column -> column + toCopy));
        return new Calc(
                new Rel.Sequence(
                        narrowed(sequence.input(), List.of(), kept).orInput(),
                        sequence.groups(),
                        Lists.filter(sequence.order(), key -> key.column() < carry.from()),
                        new Succession.Carry(carry.takes(), carry.from(), carry.from() + carried.size())),
                Lists.map(filters, filter -> Exprs.narrow(filter, given)),
                Lists.map(columns, column -> Exprs.narrow(column, given)));
    }

    /** Whether a column is a copy of some stream's site or region. */
    static boolean isPlace(Rel rel, int column) {
        Budget.spend(1);
        return switch (rel) {
            case Rel.Scan scan -> column >= scan.siteColumn();
            case Calc calc -> calc.columns().get(column) instanceof Expr.Ref ref && isPlace(calc.input(), ref.column());
            case Rel.Aggregate(Rel input, List<Expr> keys, var _, var _) ->
                column < keys.size() && keys.get(column) instanceof Expr.Ref ref && isPlace(input, ref.column());
            case Rel.Join join ->
                column < join.left().width()
                        ? isPlace(join.left(), column)
                        : join.givesRightColumns()
                                && isPlace(join.right(), column - join.left().width());
            case Rel.Values _, Rel.Span _, Rel.Latest _, Rel.TopN _, Rel.Sequence _, Rel.Unnest _, Rel.Union _ ->
                rel.inputs().stream().anyMatch(input -> column < input.width() && isPlace(input, column));
        };
    }

    private Calc topN(Rel.TopN top, List<Expr> filters, List<Expr> columns) {
        List<Expr> onGroups = Lists.filter(filters, filter -> Exprs.readsOnly(filter, top.groups()::contains));
        long limit = top.limit();
        if (top.ranking() != Ranking.NONE) {
            var rank = new Expr.Ref(top.input().width(), Type.BIGINT);
            for (Expr filter : filters) limit = Math.min(limit, highestPassing(rank, filter));
        }
        return new Calc(
                new Rel.TopN(
                        whole(top.input(), onGroups), top.groups(), top.order(), top.offset(), limit, top.ranking()),
                Lists.filter(filters, filter -> !onGroups.contains(filter)),
                columns);
    }

    private Calc sequence(Rel.Sequence sequence, List<Expr> filters, List<Expr> columns) {
        List<Expr> onGroups = Lists.filter(
                filters, filter -> Exprs.isTimeless(filter) && Exprs.readsOnly(filter, sequence.groups()::contains));
        var below = new ArrayList<>(onGroups);
        var above = new ArrayList<Expr>();
        int width = sequence.input().width();
        for (Expr filter : Lists.filter(filters, filter -> !onGroups.contains(filter)))
            if (sequence.succession() instanceof Succession.Carry carry
                    && Exprs.readsOnly(filter, column -> column < width))
                below.add(Exprs.test(Op.OR, Exprs.not(new Expr.Ref(carry.takes(), Type.BOOLEAN)), filter));
            else above.add(filter);
        var read = new TreeSet<>(Lists.concat(sequence.groups(), Exprs.used(Lists.concat(above, columns))));
        sequence.order().forEach(key -> read.add(key.column()));
        read.addAll(Lists.upTo(
                switch (sequence.succession()) {
                    // Every column breaks ties.
                    case Succession.Lag _ -> width;
                    case Succession.Carry carry -> carry.to();
                    case Succession.Sessions _ -> 0;
                }));
        List<Integer> kept = List.copyOf(read.headSet(width));
        var narrowed = new Rel.Sequence(
                narrowed(sequence.input(), below, kept).orInput(),
                Lists.map(sequence.groups(), kept::indexOf),
                Lists.map(
                        sequence.order(),
                        key -> new SortKey(kept.indexOf(key.column()), key.descending(), key.nullsFirst())),
                sequence.succession());
        List<Integer> given = Lists.concat(kept, Lists.upTo(sequence.width()).subList(width, sequence.width()));
        return new Calc(
                narrowed,
                Lists.map(above, filter -> Exprs.narrow(filter, given)),
                Lists.map(columns, column -> Exprs.narrow(column, given)));
    }

    /** Keeps every column, for those that break ties by all of them. */
    private Rel whole(Rel rel, List<Expr> filters) {
        return rewrite(rel, filters, rel.columnRefs()).orInput();
    }

    private static long highestPassing(Expr rank, Expr filter) {
        if (!(filter instanceof Expr.Call(Op op, List<Expr> args, var _)) || args.size() != 2 || !args.contains(rank))
            return Rel.TopN.NO_LIMIT;
        boolean rankFirst = args.getFirst().equals(rank);
        if (!(args.get(rankFirst ? 1 : 0) instanceof Expr.Literal(String text, Type type))
                || text == null
                || !type.equals(Type.BIGINT)) return Rel.TopN.NO_LIMIT;
        boolean bounds = op == Op.EQUAL
                || (rankFirst
                        ? op == Op.LESS || op == Op.LESS_OR_EQUAL
                        : op == Op.GREATER || op == Op.GREATER_OR_EQUAL);
        return bounds ? Math.max(1, Long.parseLong(text)) : Rel.TopN.NO_LIMIT;
    }
}
