package dev.braid.history.dialect;

import dev.braid.history.dialect.Tree.*;
import dev.braid.history.job.ValueType;
import dev.braid.history.values.ArrayText;
import dev.braid.history.values.Texts;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the expressions of one SELECT. */
final class Expressions {
    final Context context;
    final Scope scope;

    /** The keys of groups whose rows may spell them differently. Any one of those stands for its group. */
    final Set<String> looseKeys = new HashSet<>();

    private final List<Item> aliased;
    private final Set<Item> expanding = new HashSet<>();
    private final Calls calls;

    Expressions(Context context, Scope scope) {
        this(context, scope, List.of(), List.of());
    }

    Expressions(Context context, Scope scope, List<Item> aliased, List<NamedWindow> windows) {
        this.context = context;
        this.scope = scope;
        this.aliased = aliased;
        calls = new Calls(this, windows);
    }

    /** How many aggregates and window functions it has translated. */
    int aggregates() {
        return calls.aggregates();
    }

    List<Value> ofAll(List<Expression> expressions) {
        return expressions.stream().map(this::of).toList();
    }

    String condition(Expression expression) {
        return Comparisons.truth(of(expression));
    }

    Value of(Expression expression) {
        context.countStep();
        return ofGroup(
                switch (expression) {
                    case Text(String text) -> Value.constant(SqlType.UNKNOWN, text);
                    case Numeral(String text) -> number(text);
                    case Truth(boolean value) -> Value.constant(SqlType.BOOL, Boolean.toString(value));
                    case Parameter(int number) -> context.parameter(number);
                    case Name name -> column(name);
                    case Operator operator -> operator(operator);
                    case Call call -> calls.of(call);
                    case Cast cast
                    when !cast.isArray() -> Casts.explicit(of(cast.operand()), cast.type(), cast.sizes());
                    case Case choice -> choice(choice);
                    case InList list -> inList(list);
                    case Quantified(Expression operand, String operator, boolean isAll, Subquery(Query query)) ->
                        inSubquery(operand, operator, isAll, query);
                    case Quantified quantified -> inArray(quantified);
                    case Subquery(Query query) -> {
                        Rows rows = oneColumn(query);
                        yield new Value(rows.columns().getFirst().value().type(), "(" + rows.sql() + ")");
                    }
                    case Exists(Query query) ->
                        Value.condition("EXISTS ("
                                + new Queries(context, scope).of(query).sql() + ")");
                    case Array _, Cast _ ->
                        throw Refusal.of("arrays as values", "write one only in ANY, ALL or unnest");
                    case Row _, Star _ -> throw Refusal.of("rows as values", "write their columns one by one");
                });
    }

    Value ofGroup(Value value) {
        return looseKeys.contains(value.sql()) && !calls.isInAggregate()
                ? new Value(value.type(), "any_value(" + value.sql() + ")")
                : value;
    }

    private static Value number(String text) {
        String plain = Texts.read(ValueType.NUMERIC, text);
        int bits = text.matches("-?\\d+") ? new BigInteger(plain).bitLength() : Long.SIZE;
        if (bits >= Long.SIZE) return Value.numeric(plain);
        return Value.constant(bits < Integer.SIZE ? SqlType.INT4 : SqlType.INT8, plain);
    }

    /** Where PostgreSQL finds no column, a selected item may be meant. */
    private Value column(Name name) {
        if (scope.find(name.table(), name.name()) instanceof Scope.Column column) {
            context.noteUse(column);
            return column.value();
        }
        List<Item> items = aliased.stream()
                .filter(item -> name.table() == null && name.name().equals(item.alias()))
                .toList();
        if (items.size() != 1 || !expanding.add(items.getFirst()))
            throw Refusal.mistake(
                    "there is no column " + (name.table() == null ? "" : name.table() + ".") + name.name());
        Value value = of(items.getFirst().expression());
        expanding.remove(items.getFirst());
        return value;
    }

    private Value operator(Operator operator) {
        String name = operator.name();
        List<Expression> written = operator.operands();
        if (ExpressionParser.COMPARISONS.contains(name)
                && written.getFirst() instanceof Row(List<Expression> left)
                && written.getLast() instanceof Row(List<Expression> right))
            return Comparisons.ofRows(name, ofAll(left), ofAll(right));
        if (name.equals("[]")) return calls.itemOf(written.getFirst(), of(written.getLast()));
        List<Value> operands = ofAll(written);
        Value first = operands.getFirst();
        return switch (name) {
            case "and" -> Comparisons.join("AND", operands);
            case "or" -> Comparisons.join("OR", operands);
            case "not" -> Comparisons.not(first);
            case "is null" -> Value.condition(first.sql() + " IS NULL");
            case "is unknown" -> Value.condition(Comparisons.truth(first) + " IS NULL");
            case "is true" -> Value.condition("coalesce(" + Comparisons.truth(first) + ", false)");
            case "is false" -> Value.condition("NOT coalesce(" + Comparisons.truth(first) + ", true)");
            case "is distinct from" -> Comparisons.of("IS DISTINCT FROM", first, operands.getLast());
            default -> apply(name, operands);
        };
    }

    private static Value apply(String operator, List<Value> operands) {
        return ExpressionParser.COMPARISONS.contains(operator)
                ? Comparisons.of(operator, operands.getFirst(), operands.getLast())
                : Functions.operate(operator, operands);
    }

    private Value choice(Case choice) {
        List<Value> results = Casts.alike(ofAll(Stream.concat(choice.results().stream(), Stream.of(choice.otherwise()))
                .toList()));
        var sql = new StringBuilder("(CASE");
        for (int i = 0; i < choice.conditions().size(); i++)
            sql.append(" WHEN ")
                    .append(condition(choice.conditions().get(i)))
                    .append(" THEN ")
                    .append(results.get(i).sql());
        return new Value(
                results.getLast().type(), sql + " ELSE " + results.getLast().sql() + " END)");
    }

    /** The items that name no column get one type. Each other is compared by itself. */
    private Value inList(InList list) {
        if (list.operand() instanceof Row)
            return Comparisons.join(
                    "OR",
                    list.items().stream()
                            .map(item -> of(new Operator("=", list.operand(), item)))
                            .toList());
        Value operand = of(list.operand());
        var fixed = new ArrayList<Value>();
        var tests = new ArrayList<Value>();
        for (Expression item : list.items()) {
            int uses = scope.uses();
            Value value = of(item);
            if (scope.uses() == uses) fixed.add(value);
            else tests.add(Comparisons.of("=", operand, value));
        }
        if (!fixed.isEmpty()) tests.addFirst(Comparisons.in(operand, fixed));
        return Comparisons.join("OR", tests);
    }

    private Value inSubquery(Expression written, String operator, boolean isAll, Query query) {
        if (!ExpressionParser.COMPARISONS.contains(operator) || written instanceof Row)
            throw Refusal.of("such a comparison with a subquery", "write EXISTS");
        Rows rows = oneColumn(query);
        List<Value> both =
                Casts.comparable(List.of(of(written), rows.columns().getFirst().value()));
        List<String> keys = both.stream()
                .map(value -> operator.equals("=") || operator.equals("<>") ? value.equalityKey() : value.orderKey())
                .toList();
        return Value.condition(keys.getFirst() + " " + operator + (isAll ? " ALL" : " ANY") + " (SELECT "
                + keys.getLast() + " FROM " + rows.asSource() + ")");
    }

    private Rows oneColumn(Query query) {
        Rows rows = new Queries(context, scope).of(query).known();
        if (rows.columns().size() != 1) throw Refusal.mistake("a subquery must give one column here");
        return rows;
    }

    private Value inArray(Quantified test) {
        Value operand = of(test.operand());
        List<Value> items = itemsOf(test.set(), operand);
        // The operand stays, since an aggregate in it decides how many rows there are.
        if (items == null || items.isEmpty())
            return Value.condition("CASE WHEN " + operand.sql()
                    + " IS NULL THEN %1$s ELSE %1$s END"
                            .formatted(items == null ? "CAST(NULL AS BOOLEAN)" : test.isAll()));
        if (test.operator().equals(test.isAll() ? "<>" : "=")) {
            Value found = Comparisons.in(operand, items);
            return test.isAll() ? Comparisons.not(found) : found;
        }
        return Comparisons.join(
                test.isAll() ? "AND" : "OR",
                items.stream()
                        .map(item -> apply(test.operator(), List.of(operand, item)))
                        .toList());
    }

    /** Those of an array that is written out, or null if it is NULL. A parameter gets the type of its items. */
    @Nullable
    List<Value> itemsOf(Expression array, Value beside) {
        switch (array) {
            case Array(List<Expression> items) -> {
                List<Value> values = ofAll(items);
                return values.stream().allMatch(value -> value.type().isUnknown()) ? values : Casts.alike(values);
            }
            case Text(String text) -> {
                return text == null
                        ? null
                        : ArrayText.items(text).stream()
                                .map(item -> Value.constant(SqlType.UNKNOWN, item.orElse(null)))
                                .toList();
            }
            case Parameter _ -> {
                return List.of(Casts.exactly(of(array), Casts.known(beside).type()));
            }
            case Cast(Expression operand, String type, List<Integer> sizes, boolean isArray)
            when isArray -> {
                List<Value> items = operand instanceof Array(List<Expression> written)
                        ? ofAll(written)
                        : itemsOf(operand, Casts.explicit(Value.NULL, type, sizes));
                return items == null
                        ? null
                        : items.stream()
                                .map(item -> Casts.explicit(item, type, sizes))
                                .toList();
            }
            default -> throw Refusal.of("arrays that are computed", "write ARRAY[…], or a subquery");
        }
    }

    String order(Order order) {
        return order(Casts.known(of(order.term())), order);
    }

    static String order(Value value, Order order) {
        return term(value.orderKey())
                + (order.isDescending() ? " DESC" : " ASC")
                + (order.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
    }

    /** The engine takes no bare text in ORDER BY or GROUP BY. */
    static String term(String sql) {
        return sql.startsWith("'") ? Value.cast(sql, SqlType.TEXT).sql() : sql;
    }
}
