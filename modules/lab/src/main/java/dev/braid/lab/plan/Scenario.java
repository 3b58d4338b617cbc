package dev.braid.lab.plan;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a run does. Times are seconds after the warm-up. The defaults are in the resource {@code defaults.yaml}. */
public record Scenario(
        String about,
        long seed,
        int warmUp,
        int duration,
        int drain,
        Cluster cluster,
        Network network,
        Probes probes,
        Data data,
        Routes routes,
        Consoles consoles,
        Queries queries,
        List<Step> steps,
        Map<String, Phase> phases,
        Expect expect) {

    public Scenario {
        phases = Objects.requireNonNullElse(phases, Map.of());
    }

    /** Spare nodes, and the nodes of spare sites, are left out of the cluster file until a step adds them. */
    public record Cluster(
            int sites,
            List<String> cities,
            int nodesPerSite,
            int coresPerNode,
            int probesPerTrio,
            List<String> spareNodes,
            List<String> spareSites,
            int readyWithin,
            String javaOptions,
            Map<String, Object> settings) {}

    /** One-way delays grow with distance from the least to the most. */
    public record Network(
            boolean emulated, double leastDelayMs, double mostDelayMs, double jitterMs, List<Condition> conditions) {}

    public record Probes(
            int count,
            double rowsPerSecond,
            double siteSkew,
            int batchMs,
            int spreadMs,
            int joinOver,
            boolean binary,
            int binaryPct,
            boolean shared,
            int hedgeMs,
            int failoverMs,
            double naivePct,
            double blindPct,
            double resendPct,
            long exportRows,
            List<Integer> exportAt,
            Churn churn,
            List<Group> groups,
            List<Surge> surges,
            Ramp ramp) {}

    /** Every probe measures {@code factor} times as much for a while. */
    public record Surge(double at, double lasting, double factor) {}

    /** The shares of the probes that die, drop out for a while or join, each at a random time after the warm-up. */
    public record Churn(double diePct, double dropOutPct, double joinPct) {}

    /** A share of some sites' probes that does something at a time. */
    public record Group(String within, double pct, Habit does, double at, double lasting) {}

    public enum Habit {
        JOIN,
        LEAVE,
        DIE,
        FALL_SILENT
    }

    /** Each step has {@code factor} times the load of the one before: as more probes, or as more rows from each. */
    public record Ramp(int steps, int every, double factor, boolean byRows) {
        /** A step's share of the full load. */
        public double share(int step) {
            return StrictMath.pow(factor, step + 1 - steps);
        }
    }

    public record Data(int prefixes, double zipf, int ipv6Pct, double lossPct, double oddPct, double anomalyPct) {}

    public record Routes(int feeds, double rowsPerSecond, double burstRowsPerSecond, int burstEvery) {}

    public record Consoles(int count, int sites, int queriesEach, boolean shared) {}

    public record Queries(
            List<String> lanternet,
            int generated,
            List<RunTimeQuery> runTime,
            Map<String, String> scripts,
            String leaveOutAfter,
            List<String> waiting) {}

    /**
     * A query that steps create, and perhaps replace and drop. Its versions are copies of generated queries. Consoles
     * follow it from the time {@code at}, asking for the windows from {@code from} up to {@code until}.
     */
    public record RunTimeQuery(String name, List<String> versions, double at, int from, int until) {}

    /**
     * Some seconds that get figures of their own, and limits on those, by their names in the report. Delays are the main
     * query's unless it names another, and it is compared {@code against} the first phase unless it names another. Its traffic
     * is all that flows between regions, or that of one {@code cable}, such as {@code asia>europe}.
     */
    public record Phase(
            long from,
            long until,
            @Nullable String query,
            @Nullable String against,
            @Nullable String cable,
            Map<String, Double> atMost,
            Map<String, Double> atLeast) {
        public Phase {
            atMost = Objects.requireNonNullElse(atMost, Map.of());
            atLeast = Objects.requireNonNullElse(atLeast, Map.of());
        }
    }

    /** Unless a run is {@code timed}, nothing that a slow machine could cause counts against it. */
    public record Expect(
            boolean timed,
            double onTimePct,
            List<List<Integer>> onTimeExcept,
            int toleranceMs,
            double heapGrowthPct,
            int checkedWindows,
            List<String> mayLeaveOut,
            List<String> seen) {}
}
