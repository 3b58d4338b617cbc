package dev.braid.history.dialect;

import static java.util.stream.Collectors.joining;

import dev.braid.history.dialect.Scope.Column;
import dev.braid.history.dialect.Tree.*;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Translates the clauses of one SELECT. Places and aliases are written out, so the engine has no name to choose by. */
final class Selects {
    private static final Set<String> GROUPING_SETS = Set.of("rollup", "cube", "grouping sets");

    /** A selected column, with its stars expanded. Its value depends on whether the groups are known yet. */
    private record Output(String name, Supplier<Value> value) {}

    private final Context context;
    private final Scope scope;
    private final Select select;
    private final Expressions expressions;
    private final List<Output> outputs = new ArrayList<>();

    Selects(Context context, Scope scope, Select select) {
        this.context = context;
        this.scope = scope;
        this.select = select;
        expressions = new Expressions(context, scope, select.items(), select.windows());
    }

    Rows rows(List<Order> written) {
        select.items().forEach(this::expand);
        String where = clause(" WHERE ", select.where());
        String groups = groups();
        List<Column> items = outputs.stream()
                .map(output -> new Column(output.name, output.value.get()))
                .toList();
        if (select.isDistinct())
            items = items.stream()
                    .map(item -> new Column(item.name(), Casts.known(item.value())))
                    .toList();
        List<Order> order =
                written.size() == 1 && written.getFirst().term() instanceof Star(String table) && table == null
                        ? byAll(written.getFirst())
                        : written;
        var sorted = new ArrayList<Value>();
        for (Order each : order) sorted.add(outputOrExpression(each.term(), items));
        var sql = new StringBuilder("SELECT " + distinct(items, sorted) + Rows.selectList(items));
        if (!scope.source.sql().isEmpty()) sql.append(" FROM ").append(scope.source.sql());
        sql.append(where).append(groups).append(clause(" HAVING ", select.having()));
        sql.append(clause(" QUALIFY ", select.qualify()));
        for (int i = 0; i < order.size(); i++)
            sql.append(i == 0 ? " ORDER BY " : ", ").append(Expressions.order(sorted.get(i), order.get(i)));
        return Rows.of(sql.toString(), context.newAlias(), items);
    }

    private void expand(Item item) {
        if (!(item.expression() instanceof Star(String table))) {
            String name = Objects.requireNonNullElseGet(item.alias(), () -> nameOf(item.expression()));
            outputs.add(new Output(name, () -> expressions.of(item.expression())));
            return;
        }
        List<Column> columns = table == null ? scope.source.columns() : scope.ownColumnsOf(table);
        if (columns == null || columns.isEmpty()) throw Refusal.mistake("a star needs its table in FROM");
        context.noteStar(columns);
        for (Column column : columns)
            if (!column.isHidden()) outputs.add(new Output(column.name(), () -> expressions.ofGroup(column.value())));
    }

    /** A column keeps the capitals that its script gave it. */
    private String nameOf(Expression expression) {
        return expression instanceof Name(String table, String name) && scope.find(table, name) instanceof Column column
                ? column.name()
                : ColumnNames.of(expression);
    }

    private String clause(String keyword, @Nullable Expression condition) {
        return condition == null ? "" : keyword + expressions.condition(condition);
    }

    private List<Order> byAll(Order all) {
        var order = new ArrayList<Order>();
        for (int place = 1; place <= outputs.size(); place++)
            order.add(new Order(new Numeral(Integer.toString(place)), all.isDescending(), all.nullsFirst()));
        return order;
    }

    private String groups() {
        if (select.groups() == null) return "";
        var keys = new ArrayList<Value>();
        var terms = new ArrayList<String>();
        if (select.groups().equals(List.of(new Star(null))))
            for (Output output : outputs) {
                int aggregates = expressions.aggregates();
                Value value = output.value.get();
                if (expressions.aggregates() == aggregates && !value.isConstant()) terms.add(key(value, keys));
            }
        else for (Expression term : select.groups()) terms.add(group(term, keys, true));
        for (Value key : keys) if (key.type().hasSpellings() && !key.isConstant()) expressions.looseKeys.add(key.sql());
        // Such keys would not be null in the rows of the sets that lack them.
        if (hasSets(select)
                && keys.stream().anyMatch(key -> key.isConstant() || key.type().hasSpellings()))
            throw Refusal.of(
                    "grouping sets of constants, intervals, or numerics whose places differ",
                    "round them, or compute them in a subquery");
        return terms.isEmpty() ? "" : " GROUP BY " + String.join(", ", terms);
    }

    static boolean hasSets(Select select) {
        return select.groups() != null && select.groups().stream().anyMatch(Selects::isSets);
    }

    private static boolean isSets(Expression term) {
        return term instanceof Call call && GROUPING_SETS.contains(call.name());
    }

    private String group(Expression term, List<Value> keys, boolean isOutermost) {
        if (term instanceof Row(List<Expression> items)) {
            String list = items.stream().map(item -> group(item, keys, false)).collect(joining(", "));
            return isOutermost && !items.isEmpty() ? list : "(" + list + ")";
        }
        if (term instanceof Call call && isSets(call))
            return call.arguments().stream()
                    .map(item -> group(item, keys, false))
                    .collect(joining(", ", call.name() + " (", ")"));
        boolean isInput = term instanceof Name(String table, String name) && table == null && scope.hasOwn(name);
        return key(
                !isInput && outputAt(term) instanceof Output output ? output.value.get() : expressions.of(term), keys);
    }

    private static String key(Value value, List<Value> keys) {
        keys.add(value);
        return Expressions.term(Casts.known(value).equalityKey());
    }

    /** The selected column that a term names by its place or name. */
    private @Nullable Output outputAt(Expression term) {
        if (term instanceof Numeral(String text)
                && text.matches("[1-9]\\d{0,5}")
                && Integer.parseInt(text) <= outputs.size()) return outputs.get(Integer.parseInt(text) - 1);
        if (term instanceof Numeral || term instanceof Text || term instanceof Truth)
            throw Refusal.mistake("a constant in GROUP BY or ORDER BY must be the place of a selected column");
        if (!(term instanceof Name(String table, String name)) || table != null) return null;
        List<Output> named =
                outputs.stream().filter(output -> output.name.equals(name)).toList();
        if (named.stream().map(output -> output.value.get().sql()).distinct().count() > 1)
            throw Refusal.mistake("several selected columns are named " + name);
        return named.isEmpty() ? null : named.getFirst();
    }

    private Value outputOrExpression(Expression term, List<Column> items) {
        return Casts.known(
                outputAt(term) instanceof Output output
                        ? items.get(outputs.indexOf(output)).value()
                        : expressions.of(term));
    }

    private String distinct(List<Column> items, List<Value> sorted) {
        if (!select.isDistinct()) return "";
        boolean isOfAll = select.distinctOn().isEmpty();
        List<Value> keys = isOfAll
                ? items.stream().map(Column::value).toList()
                : select.distinctOn().stream()
                        .map(term -> outputOrExpression(term, items))
                        .toList();
        List<String> texts = keys.stream().map(Value::sql).distinct().toList();
        if (!sorted.stream()
                .map(Value::sql)
                .distinct()
                .limit(isOfAll ? sorted.size() : texts.size())
                .allMatch(texts::contains)) throw Refusal.mistake("ORDER BY must go by what DISTINCT compares");
        if (isOfAll && keys.stream().noneMatch(key -> key.type().hasSpellings())) return "DISTINCT ";
        return keys.stream()
                .map(key -> Expressions.term(key.equalityKey()))
                .collect(joining(", ", "DISTINCT ON (", ") "));
    }
}
