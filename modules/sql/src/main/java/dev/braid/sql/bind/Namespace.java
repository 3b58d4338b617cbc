package dev.braid.sql.bind;

import java.util.SortedMap;
import java.util.TreeMap;

/** The streams, views, tables and functions that a statement may use. Case doesn't matter. */
public record Namespace(SortedMap<String, Relation> relations, SortedMap<String, JavaFunction> functions) {
    public Namespace() {
        this(new TreeMap<>(String.CASE_INSENSITIVE_ORDER), new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
    }

    /** A copy that also has an item of a {@code WITH}. */
    Namespace with(String name, Relation relation) {
        var more = new TreeMap<>(relations);
        more.put(name, relation);
        return new Namespace(more, functions);
    }
}
