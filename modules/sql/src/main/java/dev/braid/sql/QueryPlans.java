package dev.braid.sql;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.sql.algebra.Budget;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Optimizer;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.bind.Relation;
import dev.braid.sql.bind.TableInputs;
import dev.braid.sql.script.Statement;
import java.util.Set;
import java.util.function.Function;

/** Optimizes and stages a script's queries. */
final class QueryPlans {
    /** Only one of a query's plans is stored, so the second has a budget of its own. */
    private final Budget wholeTablesBudget = new Budget();

    /** @param staging makes the plan of an optimized relation */
    Planner.DeclaredQuery declare(Statement statement, Relation query, Function<Rel, QueryPlan> staging) {
        Rel rel = TableInputs.passingLateRows(query.rel());
        QueryPlan filtered = staging.apply(Optimizer.optimize(rel));
        QueryPlan whole = wholeTablesBudget.statement(() ->
                Optimizer.optimizeWithWholeTables(rel) instanceof Rel optimized ? staging.apply(optimized) : filtered);
        // A filter may spare a query the wait for some sites, but not by giving it a table of its own.
        QueryPlan plan = tableIds(filtered).equals(tableIds(whole)) ? filtered : whole;
        boolean hidesText = rel.types().stream().skip(plan.output().size()).anyMatch(Type.VARCHAR::equals);
        return new Planner.DeclaredQuery(
                statement.name(), statement.sql(), hidesText ? plan.weighingShownColumns() : plan, statement.replace());
    }

    private static Set<String> tableIds(QueryPlan plan) {
        return Set.copyOf(Lists.map(StageTable.all(plan), StageTable::id));
    }
}
