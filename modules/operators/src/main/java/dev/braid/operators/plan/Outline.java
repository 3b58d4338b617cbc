package dev.braid.operators.plan;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a statement declares and may use, as far as its words show.
 *
 * @param mentions in lower case. It has every name that the statement uses, and perhaps some columns' names. {@code ALTER
 *     STREAM} uses its stream.
 */
public record Outline(Kind kind, String name, Set<String> mentions) {
    public enum Kind {
        STREAM,
        QUERY,
        /** A table with a primary key. */
        TABLE,
        /** An INSERT or a DELETE, which names its table. */
        CHANGE,
        DROP,
        /** A view, fixed table or function. */
        OTHER
    }

    /** The places of a script's changes, and of the statements before them that they may build on. */
    public static BitSet neededByChanges(List<Outline> script) {
        var places = new BitSet();
        var names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (int place = script.size() - 1; place >= 0; place--) {
            Outline statement = script.get(place);
            if (statement.kind == Kind.QUERY || (statement.kind != Kind.CHANGE && !names.contains(statement.name)))
                continue;
            places.set(place);
            names.add(statement.name);
            names.addAll(statement.mentions);
        }
        return places;
    }
}
