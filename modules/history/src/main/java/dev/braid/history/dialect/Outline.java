package dev.braid.history.dialect;

import dev.braid.history.dialect.Tree.*;
import dev.braid.history.job.Unanswered;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds where a question names relations, and what it asks of one column there, before any columns are known. */
final class Outline {
    /** @param conditions a row that fails one has no effect on the answer */
    record Reading(Relation relation, List<Expression> conditions) {}

    private static final Value TRUE = Value.constant(SqlType.BOOL, "true");

    private final List<Reading> readings = new ArrayList<>();

    private Outline() {}

    static List<Reading> of(Query query) {
        var outline = new Outline();
        outline.visit(query, Set.of());
        return outline.readings;
    }

    static boolean recurs(With clause) {
        return clause.mayRecur() && reads(clause, clause.name());
    }

    static boolean reads(With clause, String name) {
        return of(clause.query()).stream()
                .map(Reading::relation)
                .anyMatch(
                        relation -> relation.schema() == null && relation.name().equals(name));
    }

    /** A SELECT with just those of the conditions that need only the column. Others are taken to hold. */
    static String sqlOf(Reading reading, Dialect.Column column, long nowMillis) {
        Relation relation = reading.relation;
        var context = new Context(Map.of(relation.name(), List.of(column)), nowMillis);
        Scope.Source source = new Sources(context, null)
                .of(
                        new Relation(
                                null,
                                relation.name(),
                                new Alias(relation.alias().name(), List.of())),
                        null);
        var all = new Operator("and", relation.alias().columns().isEmpty() ? reading.conditions : List.of());
        return "SELECT 1 FROM " + source.sql() + " WHERE "
                + weakened(all, context, source).sql();
    }

    private static Value weakened(Expression condition, Context context, Scope.Source source) {
        if (condition instanceof Operator(String name, List<Expression> operands) && name.matches("and|or"))
            return operands.isEmpty()
                    ? TRUE
                    : Comparisons.join(
                            name,
                            operands.stream()
                                    .map(each -> weakened(each, context, source))
                                    .toList());
        try {
            // No subquery is tried, since it would know no other relation.
            return condition instanceof Operator
                            && of(new Query(new Values(List.of(List.of(condition)))))
                                    .isEmpty()
                    ? Value.condition(new Expressions(context, new Scope(null, source)).condition(condition))
                    : TRUE;
        } catch (Unanswered _) {
            return TRUE;
        }
    }

    /** @param local the names that WITH clauses have given */
    private void visit(@Nullable Object node, Set<String> local) {
        switch (node) {
            case Query query -> {
                var known = new HashSet<>(local);
                for (With clause : query.with()) {
                    if (clause.mayRecur()) known.add(clause.name());
                    visit(clause.query(), Set.copyOf(known));
                    known.add(clause.name());
                }
                visitParts(query, query.with(), known);
            }
            case Select select -> {
                if (select.from() != null)
                    visitSource(select.from(), select.where() == null ? List.of() : List.of(select.where()), local);
                visitParts(select, select.from(), local);
            }
            case List<?> list -> list.forEach(item -> visit(item, local));
            case Record record -> visitParts(record, null, local);
            case null, default -> {}
        }
    }

    private void visitSource(From source, List<Expression> conditions, Set<String> local) {
        switch (source) {
            case Relation relation -> {
                if (relation.schema() != null && !relation.schema().equals("public"))
                    throw Dialect.unknown(relation.schema() + "." + relation.name());
                if (relation.schema() != null || !local.contains(relation.name()))
                    readings.add(new Reading(relation, conditions));
            }
            case Join join -> {
                boolean isInner = join.kind().equals("INNER") || join.kind().equals("CROSS");
                visitSource(join.left(), isInner || join.kind().equals("LEFT") ? conditions : List.of(), local);
                visitSource(join.right(), isInner ? conditions : List.of(), local);
                visit(join.on(), local);
            }
            case Derived _, Series _ -> visit(source, local);
        }
    }

    @SuppressWarnings("ReferenceEquality") // One part is meant, and not those that equal it.
    private void visitParts(Record node, @Nullable Object except, Set<String> local) {
        for (RecordComponent part : Objects.requireNonNull(node.getClass().getRecordComponents()))
            try {
                Object value = part.getAccessor().invoke(node);
                if (value != except) visit(value, local);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(e.getMessage(), e);
            }
    }
}
