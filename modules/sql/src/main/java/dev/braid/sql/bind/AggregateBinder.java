package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.AggregateCall;
import dev.braid.operators.plan.AggregateCall.Kind;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Rel;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/** Groups a {@code SELECT}'s rows, and finds its keys and aggregates in the expressions that follow. */
final class AggregateBinder {
    static final List<String> APPROXIMATE = List.of("APPROX_QUANTILE", "APPROX_PERCENTILE");
    static final Map<String, Kind> KINDS = kinds();

    private final ExprBinder ungrouped;
    private final List<Expr> keys = new ArrayList<>();
    private final List<AggregateCall> calls = new ArrayList<>();
    private final Scope grouped;

    /** The {@code uses} are all the expressions that may hold aggregates. */
    AggregateBinder(Namespace names, Scope rows, List<SqlNode> groupBy, List<SqlNode> uses) {
        ungrouped = ExprBinder.plain(names, rows);
        for (SqlNode key : groupBy)
            if (!(key instanceof SqlNodeList none && none.isEmpty())) Lists.intern(keys, ungrouped.bind(key));
        for (SqlNode use : uses) for (SqlCall call : aggregatesIn(use)) Lists.intern(calls, bind(call));
        var visible = new ArrayList<Scope.Name>();
        for (Scope.Name name : rows.names())
            if (key(name.value()) instanceof Expr key) visible.add(new Scope.Name(name.table(), name.column(), key));
        grouped = new Scope(new Rel.Aggregate(rows.rel(), List.copyOf(keys), List.copyOf(calls)), visible);
    }

    private static Map<String, Kind> kinds() {
        var kinds = new TreeMap<String, Kind>();
        for (Kind kind : Kind.values()) kinds.put(kind.name(), kind);
        kinds.putAll(Map.of(
                "STDDEV",
                Kind.STDDEV_SAMP,
                "VARIANCE",
                Kind.VAR_SAMP,
                "BOOL_AND",
                Kind.MIN,
                "BOOL_OR",
                Kind.MAX,
                "MEDIAN",
                Kind.PERCENTILE_CONT,
                "QUANTILE_DISC",
                Kind.PERCENTILE_DISC,
                "QUANTILE_CONT",
                Kind.PERCENTILE_CONT));
        for (String name : APPROXIMATE) kinds.put(name, Kind.PERCENTILE_DISC);
        return Collections.unmodifiableMap(kinds);
    }

    Scope grouped() {
        return grouped;
    }

    List<AggregateCall> calls() {
        return List.copyOf(calls);
    }

    /** The grouped rows' column for a node that is a key or an aggregate. */
    @Nullable
    Expr column(SqlNode node) {
        if (isAggregate(node)) {
            AggregateCall call = bind((SqlCall) node);
            return new Expr.Ref(keys.size() + Objects.checkIndex(calls.indexOf(call), calls.size()), call.type());
        }
        if (!isPlain(node)) return null;
        Expr value = ungrouped.bind(node);
        return Exprs.isConstant(value) ? value : key(value);
    }

    private @Nullable Expr key(Expr value) {
        return keys.contains(value) ? new Expr.Ref(keys.indexOf(value), value.type()) : null;
    }

    private static boolean isPlain(SqlNode node) {
        return !isAggregate(node)
                && !SqlNodes.isQuery(node)
                && !SqlNodes.is(node, SqlKind.OVER)
                && SqlNodes.parts(node).stream().allMatch(AggregateBinder::isPlain);
    }

    static boolean isAggregate(SqlNode node) {
        return SqlNodes.is(node, SqlKind.FILTER)
                || (node instanceof SqlCall call && call.getOperator().isAggregator());
    }

    static List<SqlCall> aggregatesIn(SqlNode node) {
        if (isAggregate(node)) return List.of((SqlCall) node);
        if (SqlNodes.isQuery(node)) return List.of();
        var parts = new ArrayList<>(SqlNodes.parts(node));
        // The function before OVER is no aggregate of the groups, but its arguments may be.
        if (SqlNodes.is(node, SqlKind.OVER)) parts.addAll(SqlNodes.parts(parts.removeFirst()));
        return parts.stream().flatMap(part -> aggregatesIn(part).stream()).toList();
    }

    private AggregateCall bind(SqlCall call) {
        return bind(call, ungrouped);
    }

    static AggregateCall bind(SqlCall call, ExprBinder ungrouped) {
        if (SqlNodes.is(call, SqlKind.FILTER))
            return bind(call.operand(0), ungrouped).where(ungrouped.condition(call.operand(1)));
        String name = SqlNodes.name(call);
        Kind kind = KINDS.get(name);
        if (kind == null) throw SqlNodes.unsupported(call);
        List<SqlNode> operands =
                Lists.filter(SqlNodes.parts(call), operand -> !(operand instanceof SqlIdentifier id && id.isStar()));
        String fraction = name.equals("MEDIAN") ? "0.5" : null;
        if (name.startsWith("QUANTILE_") || APPROXIMATE.contains(name)) {
            fraction = fraction(operands.getLast());
            operands = operands.subList(0, 1);
        }
        List<Expr> args = Lists.map(operands, ungrouped::bind);
        if (args.size() > (kind == Kind.ARG_MIN || kind == Kind.ARG_MAX ? 2 : 1))
            throw SqlNodes.refuse(call, name + " takes one argument; to count pairs, GROUP BY them in a subquery");
        if (name.startsWith("BOOL_")) args = List.of(Typing.to(Type.BOOLEAN, args.getFirst(), call));
        boolean distinct = call.getFunctionQuantifier() != null
                && call.getFunctionQuantifier().getValue() == SqlSelectKeyword.DISTINCT
                && !List.of(Kind.MIN, Kind.MAX, Kind.ARG_MIN, Kind.ARG_MAX).contains(kind);
        if (APPROXIMATE.contains(name)) {
            if (distinct) throw SqlNodes.refuse(call, name + " takes no DISTINCT");
            Expr exact = Typing.number(args.getFirst(), call);
            args = List.of(Expr.call(Op.COARSEN, exact.type(), exact));
        }
        return new AggregateCall(kind, args, distinct, null, fraction, type(kind, args, call));
    }

    private static String fraction(SqlNode node) {
        BigDecimal value = node instanceof SqlNumericLiteral literal ? literal.getValueAs(BigDecimal.class) : null;
        if (value == null || value.signum() < 0 || value.compareTo(BigDecimal.ONE) > 0 || value.scale() > 9)
            throw SqlNodes.refuse(node, "a percentile needs a constant from 0 to 1, with at most 9 digits");
        return value.toPlainString();
    }

    private static Type type(Kind kind, List<Expr> args, SqlCall call) {
        return switch (kind) {
            case COUNT -> Type.BIGINT;
            case MIN, MAX, ARG_MIN, ARG_MAX -> args.getFirst().type();
            case SUM, PERCENTILE_DISC -> Typing.number(args.getFirst(), call).type();
            case AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP, PERCENTILE_CONT -> {
                Typing.number(args.getFirst(), call);
                yield Type.DOUBLE;
            }
        };
    }
}
