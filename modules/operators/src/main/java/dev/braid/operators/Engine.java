package dev.braid.operators;

import dev.braid.operators.codec.Coding;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.run.InterpretedQuery;
import dev.braid.operators.run.SiteRun;
import dev.braid.wire.Formats;
import java.util.List;
import java.util.function.Supplier;

/** Where plans become runnable. */
public final class Engine {
    private Engine() {}

    public static CompiledQuery compile(QueryPlan plan) {
        return compile(plan, Coding.DENSE);
    }

    /**
     * For a run in one process, with no replicas. It has the same results, but spends no work on making the frames
     * between stages small or canonical, and has no limit on what consoles would have to be sent.
     */
    public static CompiledQuery compileUnreplicated(QueryPlan plan) {
        return compile(plan, Coding.QUICK);
    }

    /**
     * Plans scans that do the work which these runners' stages have in common once. They read one stream at one site, and {@linkplain
     * SiteRunner#canShare can share}. It uses only their plans, so any runner of such a stage may peek at them.
     */
    public static Supplier<OpenWindow> sharedScans(List<SiteRunner> runners) {
        return SiteRun.sharedScans(runners)::get;
    }

    private static CompiledQuery compile(QueryPlan plan, Coding coding) {
        if (plan.encodingVersion() != Formats.ENCODING)
            throw new QueryLimitException("this release can't run plans of encoding " + plan.encodingVersion());
        return new InterpretedQuery(plan, coding);
    }
}
