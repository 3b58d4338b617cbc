package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Operator.Ranking;
import dev.braid.operators.plan.SortKey;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.algebra.Rel.Calc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlWindow;

/** {@code ROW_NUMBER}, {@code RANK} and {@code DENSE_RANK} over partitions of a {@code SELECT}'s rows. */
final class RankBinder {
    static final Map<String, Ranking> RANKINGS =
            Map.of("ROW_NUMBER", Ranking.ROW_NUMBER, "RANK", Ranking.RANK, "DENSE_RANK", Ranking.DENSE_RANK);

    /** The order's columns count within {@code sorted}. */
    private record Rank(Ranking ranking, List<Expr> groups, List<Expr> sorted, List<SortKey> order) {}

    private final List<Rank> ranks = new ArrayList<>();

    /** Stands for the rank until {@link #apply} gives it a column. */
    Expr placeholder(SqlCall over, ExprBinder exprs) {
        Ranking ranking = over.operand(0) instanceof SqlCall call ? RANKINGS.get(SqlNodes.name(call)) : null;
        if (ranking == null)
            throw SqlNodes.refuse(
                    over, "only ROW_NUMBER, RANK and DENSE_RANK take OVER; for a moving aggregate, use HOP or LAGGED");
        if (!(over.operand(1) instanceof SqlWindow window) || window.getRefName() != null)
            throw SqlNodes.refuse(over, "named windows are not supported; write PARTITION BY and ORDER BY here");
        List<Ordering> items = Lists.map(SqlNodes.parts(window.getOrderList()), Ordering::of);
        var rank = new Rank(
                ranking,
                Lists.map(SqlNodes.parts(window.getPartitionList()), exprs::bind),
                Lists.map(items, item -> exprs.bind(item.value())),
                Lists.map(Lists.upTo(items.size()), i -> items.get(i).by(i)));
        return new Expr.Ref(-1 - Lists.intern(ranks, rank), Type.BIGINT);
    }

    /** Ranks the rows, keeping of their columns only those that are read, since all that are kept break ties. */
    Calc apply(Calc select) {
        if (ranks.isEmpty()) return select;
        List<Integer> read =
                Lists.filter(Exprs.used(Lists.concat(select.filters(), select.columns())), column -> column >= 0);
        var columns = new ArrayList<>(Lists.map(read, select.input().columnRefs()::get));
        for (Rank rank : ranks) Lists.concat(rank.groups(), rank.sorted()).forEach(expr -> Lists.intern(columns, expr));
        if (columns.isEmpty()) columns.add(Exprs.NOTHING);
        Rel rel = Calc.project(select.input(), List.copyOf(columns));
        for (Rank rank : ranks) {
            List<SortKey> order = Lists.map(
                    rank.order(),
                    key -> new SortKey(
                            columns.indexOf(rank.sorted().get(key.column())), key.descending(), key.nullsFirst()));
            List<Integer> groups =
                    rank.groups().stream().map(columns::indexOf).distinct().toList();
            rel = new Rel.TopN(rel, groups, order, 0, Rel.TopN.NO_LIMIT, rank.ranking());
        }
        Function<Expr, Expr> ranked = expr -> Exprs.mapRefs(
                expr,
                ref -> new Expr.Ref(
                        ref.column() < 0 ? columns.size() - 1 - ref.column() : read.indexOf(ref.column()), ref.type()));
        return new Calc(rel, Lists.map(select.filters(), ranked), Lists.map(select.columns(), ranked));
    }
}
