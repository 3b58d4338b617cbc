package dev.braid.sql;

import dev.braid.operators.plan.Outline;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.SqlException;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.TimeBounds;
import dev.braid.sql.bind.Relation;
import dev.braid.sql.script.Misreadings;
import dev.braid.sql.script.Outlines;
import dev.braid.sql.script.Script;
import dev.braid.sql.script.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Plans SQL scripts. Calcite is loaded when the first {@code SELECT} is met. */
public final class SqlPlanner implements Planner {
    private final Map<String, Results> queries;

    public SqlPlanner() {
        this(Map.of());
    }

    private SqlPlanner(Map<String, Results> queries) {
        this.queries = queries;
    }

    @Override
    public Planner reading(Map<String, Results> existing) {
        return new SqlPlanner(Map.copyOf(existing));
    }

    @Override
    public List<Outline> outline(String script) {
        return Outlines.of(script);
    }

    @Override
    public List<Declaration> plan(List<String> earlier, String script) {
        return planStartingAt(earlier, script, TimeBounds.ANY_START, _ -> true);
    }

    @Override
    public List<Declaration> planStartingAt(
            List<String> earlier, String script, long startMillis, Predicate<DeclaredQuery> exists) {
        List<Statement> statements = Script.parse(script);
        Misreadings.check(script);
        return plan(new Declarations(queries, false, startMillis, exists), earlier, statements);
    }

    @Override
    public List<DeclaredChange> planChanges(List<String> earlier, String script) {
        List<Statement> all = Script.parse(script);
        Misreadings.check(script);
        List<Statement> needed = Outline.neededByChanges(outline(script)).stream()
                .mapToObj(all::get)
                .toList();
        return plan(new Declarations(queries, false), earlier, needed).stream()
                .filter(DeclaredChange.class::isInstance)
                .map(DeclaredChange.class::cast)
                .toList();
    }

    @Override
    public List<Declaration> planStored(List<String> earlier, String script) {
        return plan(new Declarations(queries, true), earlier, Script.parse(script));
    }

    @Override
    public boolean meansTheSame(List<String> earlier, String query, Map<String, Results> others) {
        return meaning(earlier, query, queries).equals(meaning(earlier, query, others));
    }

    private static Relation meaning(List<String> earlier, String query, Map<String, Results> inputs) {
        var declarations = new Declarations(inputs, false);
        plan(declarations, earlier, List.of());
        return declarations.meaningOf(
                (Statement.Query) Script.parse(query).getFirst().body());
    }

    private static List<Declaration> plan(Declarations declarations, List<String> earlier, List<Statement> statements) {
        var unusable = new LinkedHashMap<String, String>();
        for (String text : earlier)
            for (Statement statement : Script.parse(text))
                try {
                    declarations.restore(statement);
                    unusable.remove(statement.name());
                } catch (SqlException e) {
                    // A function whose class this node lacks, or a view past a newer limit, stops only what uses it.
                    declarations.hide(statement);
                    unusable.put(statement.name(), reason(e, statement, unusable));
                }
        return Lists.map(statements, statement -> {
            try {
                Declaration declared = declarations.add(statement);
                if (statement.replace()) unusable.remove(statement.name());
                return declared;
            } catch (SqlException e) {
                throw e.withReason(reason(e, statement, unusable));
            }
        });
    }

    /** With why a stored definition that the statement names is missing. */
    private static String reason(SqlException refusal, Statement statement, Map<String, String> unusable) {
        String reason = String.valueOf(refusal.getMessage()).replaceFirst("^.*?: ", "");
        for (Map.Entry<String, String> stored : unusable.entrySet())
            if (!stored.getKey().equals(statement.name())
                    && Pattern.compile("(?i)\\b" + stored.getKey() + "\\b")
                            .matcher(reason)
                            .find())
                return "the stored " + stored.getKey() + " can't be used until it is replaced: " + stored.getValue();
        return reason;
    }
}
