package dev.braid.operators.expr;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Boxes;
import dev.braid.operators.vector.Vector;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Chooses a kernel for each call, adds the casts that it needs, and folds constants. */
final class ExprCompiler {
    final List<Vector> slots = new ArrayList<>();
    final List<Evaluator.Binding> bindings = new ArrayList<>();
    final List<Evaluator.Step> steps = new ArrayList<>();

    private final Map<String, Integer> known = new HashMap<>();
    private final RunContext scope;

    ExprCompiler(RunContext scope) {
        this.scope = scope;
    }

    int slotOf(Expr expr) {
        if (expr instanceof Expr.Call(Op op, List<Expr> tested, Type _)
                && op == Op.IS_TRUE
                && hasTruthKernel(tested.getFirst())) return truthOf(tested.getFirst());
        int[] args = switch (expr) {
            case Expr.Ref _, Expr.Literal _ -> new int[0];
            case Expr.Call call
            when call.op() == Op.CASE ->
                IntStream.range(0, call.args().size())
                        .map(i -> i % 2 == 0 && i + 1 < call.args().size()
                                ? truthOf(call.args().get(i))
                                : slotOf(call.args().get(i)))
                        .toArray();
            case Expr.Call call -> slotsOf(call.args());
            case Expr.UserCall call -> slotsOf(call.args());
        };
        String name = name(expr, args);
        Integer slot = known.get(name);
        if (slot == null) {
            slot = compile(expr, args);
            known.put(name, slot);
        }
        return slot;
    }

    /** A slot whose values are 1 just where a condition is true. Telling false from null would take three times the passes. */
    private int truthOf(Expr condition) {
        if (!hasTruthKernel(condition)) return slotOf(condition);
        var call = (Expr.Call) condition;
        boolean connects = call.op() == Op.AND || call.op() == Op.OR;
        int[] args = connects ? call.args().stream().mapToInt(this::truthOf).toArray() : slotsOf(call.args());
        String name = "true " + name(call, args);
        Integer slot = known.get(name);
        if (slot == null) {
            slot = connects
                    ? step(new Truth(call.op()), Type.BOOLEAN, args)
                    : compare(new Truth(call.op()), args[0], args[1]);
            known.put(name, slot);
        }
        return slot;
    }

    private static boolean hasTruthKernel(Expr condition) {
        return condition instanceof Expr.Call call && Truth.OPS.contains(call.op());
    }

    private int[] slotsOf(List<Expr> exprs) {
        var found = new int[exprs.size()];
        for (int i = 0; i < found.length; i++) found[i] = slotOf(exprs.get(i));
        return found;
    }

    /** The same for equal expressions, whose arguments have the same slots. */
    private static String name(Expr expr, int[] args) {
        var name = new StringBuilder(expr.type().toString()).append(Arrays.toString(args));
        switch (expr) {
            case Expr.Ref ref -> name.append('$').append(ref.column());
            case Expr.Literal literal ->
                name.append(literal.text() == null ? '-' : '=').append(literal.text());
            case Expr.Call call -> name.append(call.op().name());
            case Expr.UserCall call ->
                name.append('@').append(call.className()).append('#').append(call.method());
        }
        return name.toString();
    }

    private int compile(Expr expr, int[] args) {
        return switch (expr) {
            case Expr.Ref ref -> {
                bindings.add(new Evaluator.Binding(ref.column(), slots.size()));
                yield add(Vector.of(ref.type()));
            }
            case Expr.Literal literal -> add(Vector.constant(literal.type(), ExprAnalysis.valueOf(literal)));
            case Expr.Call call -> cast(call(call.op(), args, call.type()), call.type());
            case Expr.UserCall call -> {
                var method = new UserMethod(call);
                for (int i = 0; i < args.length; i++) args[i] = cast(args[i], method.parameterType(i));
                yield step(method, call.type(), args);
            }
        };
    }

    private int call(Op op, int[] args, Type type) {
        return switch (op) {
            case AND, OR, NOT, IS_NULL, IS_TRUE -> step(new Logic(op), Type.BOOLEAN, args);
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT ->
                compare(new Comparison(op), args[0], args[1]);
            case IN -> {
                var tests = new int[args.length - 1];
                for (int i = 0; i < tests.length; i++)
                    tests[i] = compare(new Comparison(Op.EQUAL), args[0], args[i + 1]);
                yield step(new Logic(Op.OR), Type.BOOLEAN, tests);
            }
            case CASE -> {
                for (int i = 0; i < args.length; i++)
                    if (i % 2 == 1 || i == args.length - 1) args[i] = cast(args[i], type);
                yield step(new Choice(op), type, args);
            }
            case COALESCE, GREATEST, LEAST -> step(new Choice(op), type, castAll(args, type));
            case CAST -> args[0];
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MOD -> arithmetic(op, args, type);
            case NEGATE -> arithmetic(Op.SUBTRACT, new int[] {zero(typeOf(args[0])), args[0]}, type);
            case ABS, SIGN, FLOOR, CEIL, ROUND, TRUNCATE -> step(new Decimals(op), type, args);
            case BIT_AND, BIT_OR, BIT_XOR -> step(new LongMath(op), Type.BIGINT, castAll(args, Type.BIGINT));
            case SQRT, CBRT, EXP, LN, LOG2, LOG10, POWER, SIN, COS, TAN, ASIN, ACOS, ATAN, ATAN2 ->
                step(new DoubleMath(op), Type.DOUBLE, castAll(args, Type.DOUBLE));
            case CONCAT -> step(new Texts(op), type, castAll(args, Type.VARCHAR));
            case CHAR_LENGTH,
                    UPPER,
                    LOWER,
                    SUBSTRING,
                    POSITION,
                    REPLACE,
                    TRIM,
                    TRIM_LEADING,
                    TRIM_TRAILING,
                    SPLIT_PART,
                    STARTS_WITH,
                    ENDS_WITH,
                    LIKE -> step(new Texts(op), type, args);
            case REGEXP_MATCHES, REGEXP_EXTRACT, REGEXP_REPLACE -> step(new Regexes(op), type, args);
            case COARSEN -> step(new Coarsening(), type, args);
            case MILLIS_INTO_MONTHS -> step(new Months(), Type.BIGINT, args);
            case PREFIX -> step(new Nets(op), Type.CIDR, args);
            case CONTAINS -> step(new Nets(op), Type.BOOLEAN, castAll(args, Type.CIDR));
            case FAMILY, PREFIX_LENGTH -> step(new Nets(op), Type.BIGINT, args);
            case WINDOW_START ->
                step(
                        (_, out, count) -> Arrays.fill(out.values(), 0, count, Windows.startMillis(scope.window())),
                        Type.TIMESTAMP);
        };
    }

    private int compare(Kernel comparison, int left, int right) {
        if (typeOf(left).kind() == Type.Kind.DOUBLE || typeOf(right).kind() == Type.Kind.DOUBLE)
            return step(comparison, Type.BOOLEAN, cast(left, Type.DOUBLE), cast(right, Type.DOUBLE));
        if (typeOf(left).kind() == Type.Kind.VARCHAR) left = cast(left, typeOf(right));
        else if (typeOf(right).kind() == Type.Kind.VARCHAR) right = cast(right, typeOf(left));
        return step(comparison, Type.BOOLEAN, rescaled(left, typeOf(right)), rescaled(right, typeOf(left)));
    }

    private int arithmetic(Op op, int[] args, Type type) {
        Type left = typeOf(args[0]);
        Type right = typeOf(args[1]);
        if (type.kind() == Type.Kind.DOUBLE || left.kind() == Type.Kind.DOUBLE || right.kind() == Type.Kind.DOUBLE)
            return step(new DoubleMath(op), Type.DOUBLE, castAll(args, Type.DOUBLE));
        boolean unscaled;
        if (op == Op.MULTIPLY) unscaled = left.scale() + right.scale() == type.scale();
        else if (op == Op.DIVIDE) unscaled = type.kind() != Type.Kind.DECIMAL && left.scale() == right.scale();
        else {
            args = new int[] {rescaled(args[0], type), rescaled(args[1], type)};
            unscaled =
                    typeOf(args[0]).scale() == type.scale() && typeOf(args[1]).scale() == type.scale();
        }
        return step(unscaled ? new LongMath(op) : new Decimals(op), type, args);
    }

    /** A constant with a greater scale if it fits, which spares every row a slower path. */
    private int rescaled(int slot, Type type) {
        if (!slots.get(slot).isConstant() || typeOf(slot).scale() >= type.scale()) return slot;
        int wider = cast(slot, type);
        return slots.get(wider).isNull(0) ? slot : wider;
    }

    private int zero(Type type) {
        return slotOf(new Expr.Literal("0", type));
    }

    private int[] castAll(int[] args, Type type) {
        for (int i = 0; i < args.length; i++) args[i] = cast(args[i], type);
        return args;
    }

    private int cast(int slot, Type type) {
        Type from = typeOf(slot);
        return from.kind() == type.kind() && from.scale() == type.scale() ? slot : step(new Casts(), type, slot);
    }

    private int step(Kernel kernel, Type type, int... sources) {
        var args = new Vector[sources.length];
        // Compiling must not wait for a user's function.
        boolean constant = sources.length > 0 && !(kernel instanceof UserMethod);
        for (int i = 0; i < args.length; i++) {
            args[i] = slots.get(sources[i]);
            constant &= args[i].isConstant();
        }
        Vector out = Vector.of(type);
        if (constant) {
            Evaluator.run(kernel, args, out, 1);
            return add(Vector.constant(type, Boxes.get(out, 0)));
        }
        steps.add(new Evaluator.Step(kernel, sources, args, slots.size()));
        return add(out);
    }

    private Type typeOf(int slot) {
        return slots.get(slot).type();
    }

    private int add(Vector vector) {
        slots.add(vector);
        return slots.size() - 1;
    }
}
