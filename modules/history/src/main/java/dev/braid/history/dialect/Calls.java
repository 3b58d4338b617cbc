package dev.braid.history.dialect;

import static java.util.stream.Collectors.joining;

import dev.braid.history.dialect.Signature.Role;
import dev.braid.history.dialect.Tree.*;
import dev.braid.history.job.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Translates calls: those that take any number or type of arguments here, and the others by the list. */
final class Calls {
    private static final Set<String> TAKE_DISTINCT = Set.of("count", "sum", "avg", "min", "max", "string_agg");

    /** Their values are those of some row, so they are true of the rows that are there. */
    private static final Set<String> EXTREMES = Set.of("min", "max");

    private final Expressions expressions;
    private final Windows windows;
    private int aggregates;
    private boolean isInAggregate;

    Calls(Expressions expressions, List<NamedWindow> named) {
        this.expressions = expressions;
        windows = new Windows(expressions, named);
    }

    int aggregates() {
        return aggregates;
    }

    boolean isInAggregate() {
        return isInAggregate;
    }

    Value of(Call call) {
        boolean isBare = call.equals(new Call(call.name(), call.arguments()));
        if (isBare && special(call.name(), call.arguments()) instanceof Value value) return value;
        return call.window() == null && Functions.isAggregate(call.name()) ? ofRows(() -> listed(call)) : listed(call);
    }

    /** {@code (array_agg(…))[place]}, the one use of an array's items. */
    Value itemOf(Expression array, Value place) {
        if (!(array instanceof Call call && call.name().equals("array_agg"))
                || call.arguments().size() != 1
                || call.isDistinct()
                || call.isWithinGroup()
                || call.window() != null)
            throw Refusal.of("subscripts", "write split_part, or (array_agg(x ORDER BY y))[1]");
        return ofRows(() -> {
            aggregates++;
            expressions.context.noteSum();
            Value item = Casts.known(expressions.of(call.arguments().getFirst()));
            return new Value(
                    item.type(),
                    "list_extract(list(" + item.sql() + tailOf(call) + ", positive("
                            + Casts.implicit(place, SqlType.INT4).sql() + "))");
        });
    }

    private Value ofRows(Supplier<Value> aggregate) {
        if (isInAggregate) throw Refusal.mistake("aggregates can't be nested");
        Scope scope = expressions.scope;
        int uses = scope.uses(), outerUses = scope.outerUses();
        isInAggregate = true;
        Value value = aggregate.get();
        isInAggregate = false;
        if (scope.uses() == uses && scope.outerUses() > outerUses)
            throw Refusal.of("an aggregate of an outer SELECT's columns alone", "compute it in a WITH clause");
        return value;
    }

    private Value listed(Call call) {
        var arguments = new ArrayList<>(expressions.ofAll(call.arguments()));
        if (call.isWithinGroup())
            arguments.add(expressions.of(call.order().getFirst().term()));
        Signature signature = Functions.choose(call.name(), arguments, false);
        Role role = signature.role();
        boolean hasClauses = call.isDistinct() || !call.order().isEmpty() || call.filter() != null;
        boolean isSound = switch (role) {
            case FUNCTION -> !hasClauses && call.window() == null;
            case WINDOW -> !hasClauses && call.window() != null;
            case WITHIN_GROUP -> call.isWithinGroup() && call.window() == null && !call.isDistinct();
            case AGGREGATE ->
                !call.isWithinGroup()
                        && (call.window() == null
                                || (!call.isDistinct() && call.order().isEmpty()));
        };
        if (!isSound)
            throw Refusal.mistake(
                    call.name() + " lacks its OVER or WITHIN GROUP, or has a clause that it doesn't take");
        if (call.isDistinct()
                && !call.name().equals("count")
                && (!TAKE_DISTINCT.contains(call.name())
                        || arguments.getFirst().type().hasSpellings()))
            throw Refusal.of("such a " + call.name() + "(DISTINCT …)", "write SELECT DISTINCT in a subquery");
        if (role != Role.FUNCTION) {
            aggregates++;
            if (role != Role.WINDOW && !EXTREMES.contains(call.name())) expressions.context.noteSum();
        }
        String head = call.isDistinct() && !EXTREMES.contains(call.name()) ? "(DISTINCT " : "(";
        // PostgreSQL sorts to find the distinct values, and people rely on that.
        boolean sorts = call.name().equals("string_agg")
                && call.isDistinct()
                && call.order().isEmpty();
        String tail =
                (sorts ? " ORDER BY " + Expressions.term(arguments.getFirst().sql()) : "") + tailOf(call);
        return signature.apply(
                arguments,
                inner -> head + inner + tail,
                call.isWithinGroup() && call.order().getFirst().isDescending());
    }

    /** What follows an aggregate's arguments. */
    private String tailOf(Call call) {
        String order = call.isWithinGroup() || call.order().isEmpty()
                ? ""
                : call.order().stream().map(expressions::order).collect(joining(", ", " ORDER BY ", ""));
        return order + ")"
                + (call.filter() == null ? "" : " FILTER (WHERE " + expressions.condition(call.filter()) + ")")
                + (call.window() == null ? "" : " OVER (" + windows.of(call.window()) + ")");
    }

    private @Nullable Value special(String name, List<Expression> written) {
        if (written.isEmpty()) return clock(name);
        Expression first = written.getFirst();
        return switch (name
                + (name.matches("coalesce|greatest|least|concat|concat_ws|grouping") ? "" : written.size())) {
            case "coalesce", "ifnull2" -> ofAll("coalesce", Casts.alike(expressions.ofAll(written)));
            case "greatest", "least" -> extreme(name, Casts.alike(expressions.ofAll(written)));
            case "nullif2" -> nullIf(expressions.of(first), expressions.of(written.getLast()));
            case "if3" -> expressions.of(new Case(List.of(first), List.of(written.get(1)), written.getLast()));
            case "concat", "concat_ws" -> {
                List<Value> values = expressions.ofAll(written);
                if (name.equals("concat_ws")) {
                    var _ = Casts.implicit(values.getFirst(), SqlType.TEXT);
                }
                yield ofAll(name, values.stream().map(Casts::shown).toList());
            }
            case "grouping" -> {
                aggregates++;
                yield Value.cast(ofAll(name, expressions.ofAll(written)).sql(), SqlType.INT4);
            }
            case "date1", "text1", "inet1", "cidr1" -> Casts.explicit(expressions.of(first), name, List.of());
            case "floor1" ->
                first instanceof Operator(String operator, List<Expression> operands)
                                && operator.equals("/")
                                && operands.getLast() instanceof Numeral(String step)
                                && step.matches("[1-9]\\d{0,8}")
                        ? flooredQuotient(expressions.of(operands.getFirst()), step)
                        : null;
            default -> null;
        };
    }

    private @Nullable Value clock(String name) {
        long millis = expressions.context.nowMillis();
        return switch (name) {
            case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp" ->
                Value.constant(SqlType.TIMESTAMPTZ, Long.toString(millis * 1000));
            case "localtimestamp" -> Value.constant(SqlType.of(ValueType.TIMESTAMP), Long.toString(millis * 1000));
            case "current_date", "today" ->
                Value.constant(SqlType.of(ValueType.DATE), Long.toString(Math.floorDiv(millis, 86_400_000)));
            default -> null;
        };
    }

    private static Value ofAll(String function, List<Value> arguments) {
        return new Value(
                arguments.getFirst().type(),
                arguments.stream().map(Value::sql).collect(joining(", ", function + "(", ")")));
    }

    /** Of equal values, the first is taken. */
    private static Value extreme(String name, List<Value> values) {
        Value best = values.getFirst();
        if (best.orderKey().equals(best.sql())) return ofAll(name, values);
        for (Value next : values.subList(1, values.size()))
            best = new Value(
                    best.type(),
                    "(CASE WHEN "
                            + Comparisons.of(name.equals("least") ? "<" : ">", next, best)
                                    .sql() + " THEN " + next.sql() + " ELSE coalesce(" + best.sql() + ", " + next.sql()
                            + ") END)");
        return best;
    }

    /** It has the type in which PostgreSQL's = takes the first. Integers and times have operators across their types. */
    private static Value nullIf(Value value, Value other) {
        SqlType common = Casts.comparable(List.of(value, other)).getFirst().type();
        Value kept;
        if (common.kind() == ValueType.NUMERIC) kept = Casts.numeric(value);
        else if (common.isAddress()) kept = Casts.exactly(value, SqlType.INET);
        else kept = value.type().isUnknown() || common.equals(SqlType.FLOAT8) ? Casts.exactly(value, common) : value;
        return new Value(
                kept.type(),
                "(CASE WHEN " + Comparisons.of("=", value, other).sql() + " THEN NULL ELSE " + kept.sql() + " END)");
    }

    /**
     * Dashboards bin every row's time so, and a numeric's division is slow. Its quotient has 16 digits at least, so that of a number with no
     * more is never rounded up to a whole one.
     */
    private static Value flooredQuotient(Value dividend, String step) {
        Value exact =
                Functions.call("floor", Functions.operate("/", List.of(dividend, Value.constant(SqlType.INT4, step))));
        int scale = dividend.type().scale();
        if (!dividend.type().isFixed() || scale > 6) return exact;
        return Value.cast(
                "CASE WHEN abs(" + dividend.sql() + ") < 1" + "0".repeat(16 - scale) + " THEN floored(CAST(floor("
                        + dividend.sql() + ") AS BIGINT), " + step + ") ELSE " + exact.sql() + " END",
                exact.type());
    }
}
