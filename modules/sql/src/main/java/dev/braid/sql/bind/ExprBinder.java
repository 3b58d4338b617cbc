package dev.braid.sql.bind;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.sql.algebra.Exprs;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.script.StreamSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.jspecify.annotations.Nullable;

/** Gives a scalar expression the engine's operators and types. */
final class ExprBinder {
    private static final Map<SqlKind, Op> COMPARISONS = Map.of(
            SqlKind.EQUALS, Op.EQUAL,
            SqlKind.NOT_EQUALS, Op.NOT_EQUAL,
            SqlKind.LESS_THAN, Op.LESS,
            SqlKind.LESS_THAN_OR_EQUAL, Op.LESS_OR_EQUAL,
            SqlKind.GREATER_THAN, Op.GREATER,
            SqlKind.GREATER_THAN_OR_EQUAL, Op.GREATER_OR_EQUAL,
            SqlKind.IS_NOT_DISTINCT_FROM, Op.NOT_DISTINCT);

    private final Namespace names;
    private final Scope scope;
    private final Function<SqlNode, @Nullable Expr> special;

    /** Wherever {@code special} gives an expression, that stands for the node. */
    ExprBinder(Namespace names, Scope scope, Function<SqlNode, @Nullable Expr> special) {
        this.names = names;
        this.scope = scope;
        this.special = special;
    }

    /** For places where there may be no subquery, aggregate or rank. */
    static ExprBinder plain(Namespace names, Scope scope) {
        return new ExprBinder(names, scope, _ -> null);
    }

    Expr condition(SqlNode node) {
        return Typing.to(Type.BOOLEAN, bind(node), node);
    }

    Expr bind(SqlNode node) {
        if (special.apply(node) instanceof Expr known) return known;
        if (node instanceof SqlIdentifier id) return scope.resolve(id);
        if (node instanceof SqlLiteral literal) return Literals.bind(literal);
        if (SqlNodes.isQuery(node) || SqlNodes.is(node, SqlKind.EXISTS))
            throw SqlNodes.refuse(node, "a subquery can't stand here; move it to WHERE or to the SELECT list");
        if (node instanceof SqlCall call) return scope.simplest(Exprs.limited(call(call)));
        throw SqlNodes.unsupported(node);
    }

    private Expr time(SqlNode node) {
        return Typing.to(Type.TIMESTAMP, bind(node), node);
    }

    private static SqlIntervalQualifier unit(SqlCall call) {
        if (call.operand(0) instanceof SqlIntervalQualifier unit) return unit;
        throw SqlNodes.refuse(call, "write TIMESTAMPDIFF(unit, from, to)");
    }

    private List<Expr> operands(SqlNode call) {
        return Lists.map(SqlNodes.parts(call), this::bind);
    }

    private Expr call(SqlCall call) {
        if (COMPARISONS.get(call.getKind()) instanceof Op op) return compare(op, operands(call), call);
        return switch (call.getKind()) {
            case AS -> bind(call.operand(0));
            case AND -> new Expr.Call(Op.AND, Lists.map(SqlNodes.conjuncts(call), this::condition), Type.BOOLEAN);
            case OR -> new Expr.Call(Op.OR, Lists.map(SqlNodes.parts(call), this::condition), Type.BOOLEAN);
            case NOT -> Exprs.not(condition(call.operand(0)));
            case IS_NULL, IS_NOT_NULL ->
                negatedIf(call.getKind() == SqlKind.IS_NOT_NULL, Exprs.test(Op.IS_NULL, bind(call.operand(0))));
            case IS_TRUE, IS_NOT_TRUE, IS_FALSE, IS_NOT_FALSE -> truth(call);
            case IS_DISTINCT_FROM -> Exprs.not(compare(Op.NOT_DISTINCT, operands(call), call));
            case IN, NOT_IN -> in(call);
            case BETWEEN -> between(call);
            case LIKE -> like(call);
            case CASE -> choice((SqlCase) call);
            case NULLIF -> nullIf(operands(call), call);
            case CAST, SAFE_CAST -> cast(call);
            case PLUS_PREFIX -> Typing.number(bind(call.operand(0)), call);
            case MINUS_PREFIX -> Arithmetic.negate(bind(call.operand(0)), call);
            case PLUS, MINUS, TIMES, DIVIDE, MOD -> Arithmetic.binary(call, operands(call));
            case EXTRACT -> Times.extract(time(call.operand(1)), call.operand(0));
            case TIMESTAMP_DIFF -> Times.between(unit(call), time(call.operand(1)), time(call.operand(2)));
            case ITEM ->
                TextArray.of(call.operand(0), this).element(Typing.to(Type.BIGINT, bind(call.operand(1)), call));
            case TRIM -> trim(call);
            case POSITION ->
                Functions.call(new Functions.Signature(Op.POSITION, "ss", Type.BIGINT), operands(call), call);
            case OVER -> throw SqlNodes.refuse(call, "OVER may stand only in the SELECT list, QUALIFY and ORDER BY");
            default -> function(call);
        };
    }

    private Expr function(SqlCall call) {
        String name = SqlNodes.name(call).equals("||") ? "CONCAT" : SqlNodes.name(call);
        if (name.equals("FLOOR") && call.getOperandList().getLast() instanceof SqlIntervalQualifier unit)
            return Times.floor(time(call.operand(0)), unit);
        if (call.getFunctionQuantifier() != null)
            throw SqlNodes.refuse(call, "only an aggregate takes DISTINCT or ALL");
        // A stored function keeps its name when a release adds one like it.
        if (names.functions().get(name) instanceof JavaFunction java) return Functions.call(java, operands(call), call);
        if (Functions.BY_NAME.get(name) instanceof Functions.Signature builtIn)
            return Functions.call(builtIn, operands(call), call);
        if (name.equals(Times.DATE_TRUNC) && call.operandCount() == 2)
            return Times.truncate(bind(call.operand(0)), time(call.operand(1)), call);
        if (name.equals(TextArray.CARDINALITY))
            return TextArray.of(call.operand(0), this).cardinality();
        if (name.equals(TextArray.FUNCTION)) throw SqlNodes.refuse(call, TextArray.USES);
        if (name.equals(JoinBinder.LONGEST_MATCH))
            throw SqlNodes.refuse(call, name + " must stand in a join's ON, alone or joined to the rest by AND");
        Functions.checkDeterministic(name, call);
        throw SqlNodes.unsupported(call);
    }

    static Expr compare(Op op, List<Expr> operands, SqlNode where) {
        return new Expr.Call(op, Typing.comparable(operands, where), Type.BOOLEAN);
    }

    private static Expr negatedIf(boolean negated, Expr condition) {
        return negated ? Exprs.not(condition) : condition;
    }

    private Expr truth(SqlCall call) {
        SqlKind kind = call.getKind();
        Expr value = negatedIf(kind == SqlKind.IS_FALSE || kind == SqlKind.IS_NOT_FALSE, condition(call.operand(0)));
        return negatedIf(kind == SqlKind.IS_NOT_TRUE || kind == SqlKind.IS_NOT_FALSE, Exprs.test(Op.IS_TRUE, value));
    }

    private Expr in(SqlCall call) {
        if (!(call.operand(1) instanceof SqlNodeList candidates))
            throw SqlNodes.refuse(call, "IN with a subquery must stand in WHERE, alone or joined to the rest by AND");
        List<Expr> operands = Lists.concat(List.of(bind(call.operand(0))), operands(candidates));
        return negatedIf(call.getKind() == SqlKind.NOT_IN, compare(Op.IN, operands, call));
    }

    private Expr between(SqlCall call) {
        var between = (SqlBetweenOperator) call.getOperator();
        if (between.flag == SqlBetweenOperator.Flag.SYMMETRIC) throw SqlNodes.unsupported(call);
        List<Expr> operands = Typing.comparable(operands(call), call);
        Expr value = operands.getFirst();
        return negatedIf(
                between.isNegated(),
                Exprs.test(
                        Op.AND,
                        Exprs.test(Op.GREATER_OR_EQUAL, value, operands.get(1)),
                        Exprs.test(Op.LESS_OR_EQUAL, value, operands.get(2))));
    }

    private Expr like(SqlCall call) {
        var like = (SqlLikeOperator) call.getOperator();
        if (!like.isCaseSensitive()) throw SqlNodes.unsupported(call);
        return negatedIf(
                like.isNegated(),
                Functions.call(new Functions.Signature(Op.LIKE, "ss|s", Type.BOOLEAN), operands(call), call));
    }

    private Expr choice(SqlCase call) {
        List<SqlNode> conditions = SqlNodes.parts(call.getWhenOperands());
        List<Expr> values = Lists.concat(
                operands(call.getThenOperands()), List.of(bind(Objects.requireNonNull(call.getElseOperand()))));
        Type type = Typing.common(values, call);
        var args = new ArrayList<Expr>();
        for (int i = 0; i < values.size(); i++) {
            if (i < conditions.size()) args.add(condition(conditions.get(i)));
            args.add(Typing.to(type, values.get(i), call));
        }
        return new Expr.Call(Op.CASE, List.copyOf(args), type);
    }

    private static Expr nullIf(List<Expr> operands, SqlCall call) {
        Type type = operands.getFirst().type();
        return Expr.call(
                Op.CASE, type, compare(Op.EQUAL, operands, call), new Expr.Literal(null, type), operands.getFirst());
    }

    private Expr trim(SqlCall call) {
        Op op = switch (call.<SqlLiteral>operand(0).getValueAs(SqlTrimFunction.Flag.class)) {
            case BOTH -> Op.TRIM;
            case LEADING -> Op.TRIM_LEADING;
            case TRAILING -> Op.TRIM_TRAILING;
        };
        Expr text = Typing.to(Type.VARCHAR, bind(call.operand(2)), call);
        return Expr.call(op, Type.VARCHAR, text, Typing.to(Type.VARCHAR, bind(call.operand(1)), call));
    }

    private Expr cast(SqlCall call) {
        if (SqlNodes.parts(call).size() > 2) throw SqlNodes.refuse(call, "CAST takes no FORMAT");
        return Typing.cast(type(call.operand(1)), bind(call.operand(0)), call);
    }

    private static Type type(SqlDataTypeSpec spec) {
        String name = spec.getTypeName().names.getLast().toUpperCase(Locale.ROOT);
        if (Typing.NAMED.get(name) instanceof Type named) return named;
        if (spec.getTypeNameSpec() instanceof SqlBasicTypeNameSpec basic) {
            boolean plain = basic.getPrecision() < 0;
            if (name.equals("DECIMAL") && !plain)
                return StreamSyntax.decimal(basic.getPrecision(), Math.max(0, basic.getScale()), SqlNodes.at(spec));
            if (name.equals("TIMESTAMP") && (plain || basic.getPrecision() == 3)) return Type.TIMESTAMP;
            if (name.equals("INTEGER")) return Type.BIGINT;
            for (Type type : List.of(Type.BOOLEAN, Type.BIGINT, Type.DOUBLE, Type.VARCHAR))
                if (plain && name.equals(type.toString())) return type;
        }
        throw SqlNodes.refuse(
                spec, "the types are BOOLEAN, BIGINT, DOUBLE, DECIMAL(p, s), TIMESTAMP, VARCHAR, INET and CIDR");
    }
}
