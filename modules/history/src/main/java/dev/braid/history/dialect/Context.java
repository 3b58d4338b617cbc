package dev.braid.history.dialect;

import dev.braid.history.job.Answer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a part of a question can read, and what is found out about the whole as it is translated. */
final class Context {
    /** Operands that are repeated are translated again, so a short text can ask for any number. */
    private static final int MOST_STEPS = 300_000;

    /** The same for all parts. */
    static final class Findings {
        final List<Answer.Column> parameters = new ArrayList<>();
        final Set<String> starred = new HashSet<>();
        boolean hasParameters;
        boolean sums;
        boolean allowsForCuts;
        private int aliases;
        private int steps;
    }

    /** A WITH clause. */
    record Named(String sqlName, Rows rows) {}

    final Findings findings;
    private final Map<String, List<Dialect.Column>> relations;
    private final long nowMillis;
    private final Map<String, Named> named;

    Context(Map<String, List<Dialect.Column>> relations, long nowMillis) {
        this(relations, nowMillis, Map.of(), new Findings());
    }

    private Context(
            Map<String, List<Dialect.Column>> relations, long nowMillis, Map<String, Named> named, Findings findings) {
        this.relations = relations;
        this.nowMillis = nowMillis;
        this.named = named;
        this.findings = findings;
    }

    Context with(String name, Named clause) {
        var more = new HashMap<>(named);
        more.put(name, clause);
        return new Context(relations, nowMillis, more, findings);
    }

    @Nullable
    Named named(String name) {
        return named.get(name);
    }

    List<Dialect.Column> columnsOf(String relation) {
        if (relations.get(relation) instanceof List<Dialect.Column> columns) return columns;
        throw Dialect.unknown(relation);
    }

    long nowMillis() {
        return nowMillis;
    }

    /** One that nothing else in the translation has. */
    String newAlias() {
        return Value.identifier("#" + ++findings.aliases);
    }

    void countStep() {
        if (++findings.steps > MOST_STEPS) throw Dialect.tooDeep();
    }

    /** It stands as a NULL, so the translation serves only to describe the question. */
    Value parameter(int number) {
        findings.hasParameters = true;
        return new Value(
                SqlType.UNKNOWN,
                Value.NULL.sql(),
                true,
                null,
                type -> findings.parameters.add(new Answer.Column(Integer.toString(number), type.kind())));
    }

    void noteSum() {
        findings.sums = true;
    }

    void noteUse(Scope.Column column) {
        findings.allowsForCuts |= column.isHidden() && column.name().equals(Dialect.MORE_ROWS);
    }

    /** Columns that the question takes without naming them. */
    void noteStar(List<Scope.Column> columns) {
        for (Scope.Column column : columns) {
            String sql = column.value().sql();
            if (sql.startsWith("\"#")) findings.starred.add(sql.substring(1, sql.indexOf('"', 1)));
        }
    }
}
