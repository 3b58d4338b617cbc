package dev.braid.sql;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.sql.algebra.Budget;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.algebra.Optimizer;
import dev.braid.sql.algebra.Rel;
import dev.braid.sql.bind.Amendments;
import dev.braid.sql.bind.Relation;
import dev.braid.sql.script.Statement;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Plans a script's queries as this release does, and as earlier ones did. */
final class QueryPlans {
    /** Only one of a query's plans is stored, so each kind has a budget of its own. */
    private final Budget unamendedBudget = new Budget();

    private final Optimizations amended = new Optimizations(), unamended = new Optimizations();

    /** @param staging makes the plan of an optimized relation */
    Planner.DeclaredQuery declare(Statement statement, Relation query, Function<Rel, QueryPlan> staging) {
        Rel rel = Amendments.apply(query.rel());
        List<QueryPlan> plans = amended.plans(rel, staging);
        if (!rel.equals(query.rel())) {
            List<QueryPlan> in05 = unamendedBudget.statement(() -> unamended.plans(query.rel(), staging));
            // A replacement, even by its own text, gets the amended plan unless that would cost it a table.
            if (!statement.replace() || !tableIds(in05.getFirst()).equals(tableIds(plans.getFirst())))
                plans = Lists.concat(plans, in05);
        }
        return new Planner.DeclaredQuery(
                statement.name(),
                statement.sql(),
                plans.getFirst(),
                plans.subList(1, plans.size()),
                statement.replace());
    }

    private static Set<String> tableIds(QueryPlan plan) {
        return Set.copyOf(Lists.map(StageTable.all(plan), StageTable::id));
    }

    private static final class Optimizations {
        private final Budget formerBudget = new Budget(), wholeTablesBudget = new Budget();

        /** As the optimizer has it today, as in 0.4, and as in 0.3. */
        List<QueryPlan> plans(Rel query, Function<Rel, QueryPlan> staging) {
            QueryPlan in04 = staging.apply(Optimizer.optimize(query));
            QueryPlan in03 = formerBudget.statement(
                    () -> Optimizer.optimizeAsFormerly(query) instanceof Rel rel ? staging.apply(rel) : in04);
            QueryPlan whole = wholeTablesBudget.statement(
                    () -> Optimizer.optimizeWithWholeTables(query) instanceof Rel rel ? staging.apply(rel) : in04);
            // A filter may spare a query the wait for some sites, but not by giving it a table of its own.
            QueryPlan plan = tableIds(in04).equals(tableIds(whole)) ? in04 : whole;
            return List.of(weighed(plan, query), weighed(in04, query), in03);
        }

        private static QueryPlan weighed(QueryPlan plan, Rel query) {
            boolean hidesText =
                    query.types().stream().skip(plan.output().size()).anyMatch(Type.VARCHAR::equals);
            return hidesText ? plan.weighingShownColumns() : plan;
        }
    }
}
