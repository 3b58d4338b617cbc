package dev.braid.sql.bind;

import java.util.SortedMap;
import java.util.TreeMap;

/** The streams, views, tables and functions that a statement may use. Case doesn't matter. */
public record Namespace(
        SortedMap<String, Relation> relations, SortedMap<String, JavaFunction> functions, boolean ofEarlierRelease) {
    public Namespace() {
        this(false);
    }

    /** @param ofEarlierRelease whether the texts were written for 0.3, so that one whose meaning has changed must be refused */
    public Namespace(boolean ofEarlierRelease) {
        this(
                new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                ofEarlierRelease);
    }

    /** A copy that also has an item of a {@code WITH}. */
    public Namespace with(String name, Relation relation) {
        var more = new TreeMap<>(relations);
        more.put(name, relation);
        return with(more);
    }

    /** A copy with these relations in place of its own. */
    public Namespace with(SortedMap<String, Relation> more) {
        return new Namespace(more, functions, ofEarlierRelease);
    }
}
