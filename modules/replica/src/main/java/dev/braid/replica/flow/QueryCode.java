package dev.braid.replica.flow;

import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.function.FunctionCaller;
import dev.braid.operators.plan.LatePaths;
import dev.braid.operators.plan.PlaceFilters;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.TableBranch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What all the work of one version on this node shares. Its plan is compiled when a worker thread first needs it. */
public final class QueryCode {
    /** The order in which queries give way: by priority, and then the newest, since the others did fit without it. */
    public static final Comparator<QueryCode> LEAST_IMPORTANT_FIRST = Comparator.comparing(
                    (QueryCode code) -> code.query.priority())
            .thenComparingLong(code -> -code.query
                    .plan()
                    .dueMillis(Math.max(
                            code.query.inputFromWindow(), code.query.lineage().createdWindow())))
            .thenComparingLong(code -> -code.query.id());

    private final Function<QueryPlan, CompiledQuery> compiler;
    private final FunctionCaller functions = new FunctionCaller();
    private final Map<TableBranch, QueryCode> wholeTables = new HashMap<>();
    private volatile Query query;
    private @Nullable CompiledQuery compiled;
    private @Nullable LatePaths latePaths;
    private @Nullable List<TableBranch> tables;

    public QueryCode(Query query, Function<QueryPlan, CompiledQuery> compiler) {
        this.query = query;
        this.compiler = compiler;
    }

    /** As the newest catalog has it. Any thread may ask. */
    public Query query() {
        return query;
    }

    /** The code of another version. */
    public QueryCode of(Query other) {
        return new QueryCode(other, compiler);
    }

    public void follow(Query newer) {
        query = newer;
    }

    public boolean isProtected() {
        return query.priority() == Priority.PROTECTED;
    }

    public FunctionCaller functions() {
        return functions;
    }

    /** Call on the loop. */
    public List<TableBranch> tables() {
        if (tables == null) tables = TableBranch.of(query.plan());
        return tables;
    }

    /** Call on the loop. */
    public LatePaths latePaths() {
        if (latePaths == null) latePaths = new LatePaths(query.plan());
        return latePaths;
    }

    /** Those of its tables that the trios keep. Call on the loop. */
    public List<TableBranch> sharedTables() {
        return tables().stream().filter(latest -> tableOf(latest).hasShares()).toList();
    }

    /** What computes a table's changes at every site, though this version may read only some. Call on the loop. */
    public QueryCode ofWholeTable(TableBranch latest) {
        return wholeTables.computeIfAbsent(latest, _ -> {
            QueryPlan plan = query.plan();
            QueryPlan lifted = PlaceFilters.liftedFrom(plan, TableBranch.at(plan, latest.stage(), latest.operator()));
            TableUse use = query.tableAt(latest.stage(), latest.operator());
            boolean isWhole =
                    !lifted.equals(plan) && use.table().id().equals(use.in(plan).id());
            return isWhole ? of(Query.standingFor(query.name(), lifted).with(query.priority())) : this;
        });
    }

    public Table tableOf(TableBranch latest) {
        return useOf(latest).table();
    }

    public TableUse useOf(TableBranch latest) {
        return query.tableAt(latest.stage(), latest.operator());
    }

    public synchronized CompiledQuery get() {
        if (compiled == null) compiled = compiler.apply(query.plan());
        return compiled;
    }
}
