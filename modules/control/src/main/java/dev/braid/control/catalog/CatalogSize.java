package dev.braid.control.catalog;

import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.platform.AtomicFile;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** The limits on what a change may add. A catalog that is past one may still change in any way that doesn't make it larger. */
public final class CatalogSize {
    /** A shared plan repeats each member's filter for each of its aggregates, so it can be a hundred times their size. */
    public static final int MOST_JOB_BYTES = 4 << 20;

    private static final int MOST_VERSIONS = 2000;
    private static final long MOST_BYTES_BY_SCRIPTS = 12 << 20;
    private static final long MOST_BYTES_OF_JOBS = 12 << 20;

    /** Past the other two there is room to issue every version again, as a suspension does. */
    private static final long MOST_BYTES = 40 << 20;

    /** A vote holds a whole catalog, and a little more. */
    private static final long MOST_ENCODED_BYTES = AtomicFile.MAX_BYTES - (64 << 10);

    private CatalogSize() {}

    /** For what users' statements have added. */
    public static void checkScript(ClusterState before, Draft draft) {
        ClusterState after = draft.toState();
        if (draft.queries.size()
                        > Math.max(MOST_VERSIONS, before.catalog().queries().size())
                || bytesOfTexts(after) > Math.max(MOST_BYTES_BY_SCRIPTS, bytesOfTexts(before))) throw full();
    }

    public static boolean hasRoomForJob(Draft draft, QueryPlan plan) {
        return bytesOfJobs(draft.sharedJobs) + bytesOf(plan)
                <= Math.min(MOST_BYTES_OF_JOBS, MOST_BYTES - bytesOfTexts(draft.toState()));
    }

    /** For any change, the placer's own included. */
    public static void check(ClusterState before, ClusterState after) {
        if (after.nextQueryId() != before.nextQueryId() && bytesOf(after) > Math.max(MOST_BYTES, bytesOf(before)))
            throw full();
    }

    /** No node could store a larger one. */
    public static void check(EncodedCatalog encoded) {
        if (encoded.mostBytes() > MOST_ENCODED_BYTES) throw full();
    }

    public static long bytesOf(QueryPlan plan) {
        return plan.stages().stream().mapToLong(stage -> stage.program().length).sum();
    }

    private static long bytesOf(ClusterState state) {
        return bytesOfTexts(state) + bytesOfJobs(state.catalog().sharedJobs());
    }

    private static long bytesOfJobs(List<SharedJob> jobs) {
        return jobs.stream().mapToLong(job -> bytesOf(job.query().plan())).sum();
    }

    private static long bytesOfTexts(ClusterState state) {
        var queries = new ArrayList<>(state.catalog().queries());
        for (Handover handover : state.handovers()) if (handover.successor() != null) queries.add(handover.successor());
        var texts = new ArrayList<>(state.definitions().texts());
        state.scripts().forEach(script -> texts.add(script.sql()));
        var plans = new HashMap<String, QueryPlan>();
        for (Query query : queries) {
            texts.add(query.sql());
            plans.put(PlanIdentity.nameOf(query.plan()), query.plan());
        }
        return texts.stream()
                        .mapToLong(text -> text.getBytes(StandardCharsets.UTF_8).length)
                        .sum()
                + plans.values().stream().mapToLong(CatalogSize::bytesOf).sum();
    }

    private static Refusal full() {
        return new Refusal(
                422,
                "the catalog is full: its SQL and plans may have 12 MiB, and its queries 2,000 versions. Past versions go when their windows expire");
    }
}
