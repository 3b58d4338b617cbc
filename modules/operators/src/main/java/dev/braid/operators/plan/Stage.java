package dev.braid.operators.plan;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a query that runs in one place, once a window. Its output is the same bytes however its inputs are ordered
 * or sliced.
 *
 * @param stream what a site stage reads, and null for the others
 * @param inputs empty exactly for a site stage
 * @param historyWindows a runner that starts empty at window S is right from S plus this; 0 for a site stage, and
 *     {@link #UNBOUNDED} if only a snapshot or a replay from the query's first window will do
 * @param splittable whether it may run as several slices, each taking its share of every sliced input
 * @param program the encoded operators
 */
public record Stage(
        Scope scope,
        @Nullable String stream,
        Reach reach,
        List<Edge> inputs,
        int historyWindows,
        boolean splittable,
        byte[] program) {
    public static final int UNBOUNDED = Integer.MAX_VALUE;

    /** The table with a primary key whose changes a site stage reads, if it does. */
    public @Nullable String keyedTable() {
        return TableDefinition.tableOf(stream);
    }

    /** The query whose results a site stage reads, if it does. */
    public @Nullable String queryRead() {
        return ResultInput.queryOf(stream);
    }

    /** Whether it runs a user's Java code. */
    public boolean callsFunctions() {
        return new String(program, StandardCharsets.UTF_8).contains('"' + Expr.UserCall.class.getSimpleName() + '"');
    }

    /** Whether new slices could take over from those that run, by replaying its history. */
    public boolean canBeResliced() {
        return splittable && historyWindows != UNBOUNDED;
    }

    /** How many partitions a stage has, before slicing. */
    public enum Scope {
        /** One for each trio in reach that ingests the stream, or one in all for a query's results. */
        SITE,
        /** One for each region in reach. */
        REGION,
        GLOBAL,
        /** The last stage, which is cheap, never sliced, and gives the result rows. */
        FINAL
    }

    public Stage with(Reach changed) {
        return new Stage(scope, stream, changed, inputs, historyWindows, splittable, program);
    }

    public Stage withUnboundedHistory() {
        return new Stage(scope, stream, reach, inputs, UNBOUNDED, splittable, program);
    }

    /** The regions and sites whose rows can matter: those listed, or all if the list is null, less the exceptions. */
    public record Reach(
            @Nullable List<String> regions,
            @Nullable List<String> sites,
            List<String> exceptRegions,
            List<String> exceptSites) {
        public static final Reach EVERYWHERE = new Reach(null, null);

        public Reach(@Nullable List<String> regions, @Nullable List<String> sites) {
            this(regions, sites, List.of(), List.of());
        }

        public boolean includes(String region, String site) {
            return (regions == null || regions.contains(region))
                    && (sites == null || sites.contains(site))
                    && !exceptRegions.contains(region)
                    && !exceptSites.contains(site);
        }

        Reach within(String region) {
            return new Reach(
                    regions == null || regions.contains(region) ? List.of(region) : List.of(),
                    sites,
                    exceptRegions,
                    exceptSites);
        }
    }

    /**
     * An input.
     *
     * @param from the index of an earlier stage
     * @param sameRegion whether a partition reads only the producers in its own region, or all of them
     * @param sliced whether a slice reads its share of each frame, or the whole
     * @param lagWindows window W reads the producers' frames of W minus this
     */
    public record Edge(int from, boolean sameRegion, boolean sliced, int lagWindows) {}
}
