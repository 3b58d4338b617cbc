package dev.braid.history.dialect;

import dev.braid.history.job.Unanswered;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The columns that an expression can name: those of its own FROM, and then those of the SELECTs around it. */
final class Scope {
    /** @param isHidden from a star */
    record Column(String name, Value value, boolean isHidden) {
        Column(String name, Value value) {
            this(name, value, false);
        }
    }

    /** @param alias the name that the question gives it */
    record Table(String alias, List<Column> columns) {}

    /** @param columns those that need no table before their names */
    record Source(String sql, List<Table> tables, List<Column> columns) {
        static final Source NONE = new Source("", List.of(), List.of());
    }

    final Source source;
    private final @Nullable Scope outer;
    private int uses;

    Scope(@Nullable Scope outer, Source source) {
        this.outer = outer;
        this.source = source;
    }

    /** How often its own columns have been named. */
    int uses() {
        return uses;
    }

    int outerUses() {
        return outer == null ? 0 : outer.uses + outer.outerUses();
    }

    /** A script's names keep their capitals and match in any case, so that is tried where PostgreSQL's rule finds none. */
    @Nullable
    Column find(@Nullable String table, String name) {
        List<Column> columns = table == null ? source.columns : ownColumnsOf(table);
        if (columns == null) return outer == null ? null : outer.find(table, name);
        Column column = only(columns, name, name::equals);
        if (column == null) {
            column = only(columns, name, name::equalsIgnoreCase);
            if (table == null && outer != null && outer.find(null, name) instanceof Column further) {
                if (column != null) throw ambiguous(name);
                return further;
            }
        }
        if (column != null) uses++;
        return column;
    }

    private static Unanswered ambiguous(String name) {
        return Refusal.mistake("the column " + name + " is ambiguous; write its table before it");
    }

    private static @Nullable Column only(List<Column> columns, String name, Predicate<String> matches) {
        var found = new ArrayList<>(columns);
        found.removeIf(column -> !matches.test(column.name));
        // A hidden column never takes a name from another.
        if (found.stream().anyMatch(column -> !column.isHidden)) found.removeIf(Column::isHidden);
        if (found.size() > 1) throw ambiguous(name);
        return found.isEmpty() ? null : found.getFirst();
    }

    boolean hasOwn(String name) {
        return source.columns.stream().anyMatch(column -> column.name.equalsIgnoreCase(name));
    }

    @Nullable
    List<Column> ownColumnsOf(String table) {
        for (Table each : source.tables) if (each.alias.equals(table)) return each.columns;
        return null;
    }
}
