package dev.braid.replica.flow;

import dev.braid.operators.CompiledQuery;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.QueryPlan;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A plan that is compiled when a worker thread first needs it, so never on the loop. */
public final class QueryCode {
    private final QueryPlan plan;
    private final Function<QueryPlan, CompiledQuery> compiler;
    private @Nullable CompiledQuery compiled;
    private @Nullable List<LatestTable> tables;

    public QueryCode(QueryPlan plan, Function<QueryPlan, CompiledQuery> compiler) {
        this.plan = plan;
        this.compiler = compiler;
    }

    /** Call on the loop. */
    public List<LatestTable> tables() {
        if (tables == null) tables = LatestTable.of(plan);
        return tables;
    }

    public synchronized CompiledQuery get() {
        if (compiled == null) compiled = compiler.apply(plan);
        return compiled;
    }
}
