package dev.braid.replica.flow;

import dev.braid.catalog.Query;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.Program;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import java.util.Arrays;

/** The windows that a version of a query spans, at its results and at each stage before them. */
public final class Horizons {
    /** A version that begins this far in the past checkpoints its tables before its first window. */
    public static final long LONG_OVERDUE_WINDOWS = 10;

    private Horizons() {}

    /** The first window that nobody may compute or hand out: the version's end, or the hold while that is undecided. */
    public static long limit(Query query) {
        return Math.min(query.endWindow(), query.holdWindow());
    }

    /**
     * The same for a stage's frames. One that results read only a window late must stop a window earlier, or a replica that
     * has missed the news could still finish the window at the limit.
     */
    public static long limit(Query query, int stage) {
        return atStage(query, stage, limit(query));
    }

    public static long atStage(Query query, int stage, long limit) {
        return limit == Query.OPEN ? limit : limit - leastLag(query.plan(), stage);
    }

    /** The first result that needs a stage's frame of this window, or {@link Query#OPEN} if results may do without it. */
    public static long firstResultNeeding(QueryPlan plan, int stage, long window) {
        boolean hasOptionalInputs = plan.stages().stream()
                .flatMap(each -> Program.decode(each.program()).operators().stream())
                .anyMatch(operator -> operator instanceof Operator.Join join && join.keepsAllUpTo() > 0);
        boolean mayBeSkipped = hasOptionalInputs && stage < plan.stages().size() - 1;
        return mayBeSkipped ? Query.OPEN : window + leastLag(plan, stage);
    }

    private static long leastLag(QueryPlan plan, int stage) {
        long[] lags = new long[plan.stages().size()];
        Arrays.fill(lags, 0, lags.length - 1, Integer.MAX_VALUE);
        for (int consumer = lags.length - 1; consumer > stage; consumer--)
            for (Stage.Edge edge : plan.stages().get(consumer).inputs())
                lags[edge.from()] = Math.min(lags[edge.from()], lags[consumer] + edge.lagWindows());
        return lags[stage];
    }

    /** How many earlier windows of input a result depends on. A stage with unbounded history counts for none. */
    public static long lookBack(QueryPlan plan) {
        long most = 0;
        for (int stage = 0; stage < plan.stages().size(); stage++) most = Math.max(most, lead(plan, stage, 0));
        return most;
    }

    /** The first window of a stage that any consumer reads. */
    public static long firstNeeded(Query query, int stage) {
        return Math.max(query.inputFromWindow(), query.firstWindow() - lead(query.plan(), stage, Stage.UNBOUNDED));
    }

    /** How far before a result's window a stage's frames are read. */
    private static long lead(QueryPlan plan, int stage, long unbounded) {
        long[] leads = new long[plan.stages().size()];
        for (int consumer = leads.length - 1; consumer > stage; consumer--) {
            Stage spec = plan.stages().get(consumer);
            long history = spec.historyWindows() == Stage.UNBOUNDED ? unbounded : spec.historyWindows();
            for (Stage.Edge edge : spec.inputs())
                leads[edge.from()] = Math.max(leads[edge.from()], leads[consumer] + history + edge.lagWindows());
        }
        return leads[stage];
    }
}
