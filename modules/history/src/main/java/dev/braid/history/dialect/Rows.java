package dev.braid.history.dialect;

import dev.braid.history.dialect.Scope.Column;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * A translated query.
 *
 * @param columns as a SELECT around it reads them. A constant without a type stays one, since a UNION may give it any.
 */
record Rows(String sql, String alias, List<Column> columns) {
    /** @param items as the query's own text has them */
    static Rows of(String sql, String alias, List<Column> items) {
        return new Rows(
                sql,
                alias,
                IntStream.range(0, items.size())
                        .mapToObj(i -> {
                            Column item = items.get(i);
                            return item.value().type().isUnknown()
                                    ? item
                                    : new Column(
                                            item.name(), new Value(item.value().type(), alias + "." + nameOf(item, i)));
                        })
                        .toList());
    }

    /** No column of a relation has such a name, so none is shadowed. */
    static String nameOf(Column item, int place) {
        return Value.identifier(item.name() + "#" + (place + 1));
    }

    static String selectList(List<Column> items) {
        var list = new StringJoiner(", ");
        for (int i = 0; i < items.size(); i++) list.add(items.get(i).value().sql() + " AS " + nameOf(items.get(i), i));
        return list.toString();
    }

    /** With text for the constants that have no type. */
    Rows known() {
        return of(
                sql,
                alias,
                columns.stream()
                        .map(column -> new Column(column.name(), Casts.known(column.value())))
                        .toList());
    }

    String asSource() {
        return "(" + sql + ") AS " + alias;
    }
}
