package dev.braid.lab.plan;

import java.util.ArrayList;
import java.util.List;

/**
 * A probe or a feed of routing changes. Times are milliseconds after the input's start. Batch 0 is empty and ends at
 * {@code joinsAt}; each later one covers the next {@code batchMs}.
 */
public record PlannedSource(
        int index,
        String name,
        Plan.Site site,
        int trio,
        boolean feed,
        Manner manner,
        int batchMs,
        long joinsAt,
        Life life) {
    public static final String MEASUREMENTS = "measurements";
    public static final String ROUTE_CHANGES = "route_changes";
    private static final long NEVER = Long.MAX_VALUE / 2;

    private static final int MOST_DROP_OUT_MILLIS = 12_000;

    /** How a source sends: as the Java client does, hedging at a fixed interval, or to one node at a time. */
    public enum Manner {
        ADAPTIVE,
        BLIND,
        NAIVE
    }

    /** A source that dies stops without saying so. A silent one keeps measuring, and sends its backlog afterwards. */
    public record Life(long stopsAt, boolean dies, long silentFrom, long silentUntil) {
        static final Life STEADY = new Life(NEVER, false, NEVER, NEVER);
    }

    public static List<PlannedSource> allOf(Plan plan) {
        var sources = new ArrayList<PlannedSource>();
        for (Plan.Site site : plan.sites()) {
            for (int i = 0; i < site.probes(); i++) sources.add(probe(plan.scenario(), site, i, sources.size()));
            int batchMs = plan.scenario().probes().batchMs();
            Manner feedManner = plan.scenario().probes().blindPct() >= 100 ? Manner.BLIND : Manner.ADAPTIVE;
            if (site.feed())
                sources.add(new PlannedSource(
                        sources.size(), site.name() + "-feed", site, 0, true, feedManner, batchMs, 0, Life.STEADY));
        }
        return sources;
    }

    private static PlannedSource probe(Scenario scenario, Plan.Site site, int number, int index) {
        Scenario.Probes probes = scenario.probes();
        long dice = StatelessRandom.roll(scenario.seed(), index);
        double place = (number + 0.5) / site.probes();
        long joinsAt = joinOnRamp(scenario, place);
        Life life = Life.STEADY;
        double taken = 0;
        for (Scenario.Group group : probes.groups()) {
            if (!site.nodes().getFirst().isIn(group.within())) continue;
            boolean member = place >= taken && place < taken + group.pct() / 100;
            taken += group.pct() / 100;
            if (!member) continue;
            long at = Math.round(1000 * (scenario.warmUp() + group.at()));
            switch (group.does()) {
                case JOIN -> joinsAt = at;
                case LEAVE -> life = new Life(at, false, NEVER, NEVER);
                case DIE -> life = new Life(at, true, NEVER, NEVER);
                case FALL_SILENT -> life = new Life(NEVER, false, at, at + Math.round(1000 * group.lasting()));
            }
        }
        Manner manner = StatelessRandom.hits(StatelessRandom.roll(dice, 0), probes.naivePct())
                ? Manner.NAIVE
                : StatelessRandom.hits(StatelessRandom.roll(dice, 4), probes.blindPct())
                        ? Manner.BLIND
                        : Manner.ADAPTIVE;
        // Only every third probe takes part, since a site that misses half of its sources waits as for an outage.
        if (probes.groups().isEmpty() && number % 3 == 2) {
            Life lasting = life;
            Scenario.Churn churn = probes.churn();
            long fate = StatelessRandom.roll(dice, 1);
            long at = 1000L * scenario.warmUp()
                    + StatelessRandom.below(StatelessRandom.roll(dice, 2), 1000 * scenario.duration());
            long back = at + 1000 + StatelessRandom.below(StatelessRandom.roll(dice, 3), MOST_DROP_OUT_MILLIS - 1000);
            if (StatelessRandom.hits(fate, 3 * churn.diePct())) life = new Life(at, true, NEVER, NEVER);
            else if (StatelessRandom.hits(fate, 3 * (churn.diePct() + churn.dropOutPct())))
                life = new Life(NEVER, false, at, back);
            else if (StatelessRandom.hits(fate, 3 * (churn.diePct() + churn.dropOutPct() + churn.joinPct())))
                joinsAt = Math.max(joinsAt, at - at % probes.batchMs());
            // One that declares nothing would hold results for its whole lease, which no deadline allows.
            if (manner != Manner.ADAPTIVE) life = lasting;
        }
        joinsAt += StatelessRandom.below(dice, Math.min(probes.spreadMs(), probes.batchMs()));
        return new PlannedSource(
                index,
                site.name() + "-probe-" + number,
                site,
                number % site.trios(),
                false,
                manner,
                probes.batchMs(),
                joinsAt,
                life);
    }

    private static long joinOnRamp(Scenario scenario, double place) {
        Scenario.Ramp ramp = scenario.probes().ramp();
        int joinOver = scenario.probes().joinOver();
        if (ramp.byRows() || ramp.steps() == 1) return 1000L * (long) (place * joinOver);
        int step = 0;
        while (place > ramp.share(step)) step++;
        if (step > 0) return 1000L * (scenario.warmUp() + (long) step * ramp.every());
        // Cold nodes can't take what warm ones can, so the first step's probes come over the whole warm-up.
        return 1000L * (long) (place / ramp.share(0) * (joinOver > 0 ? joinOver : scenario.warmUp()));
    }

    public List<Plan.Node> ingestNodes() {
        return site.ingestNodes(trio);
    }

    public String stream() {
        return feed ? ROUTE_CHANGES : MEASUREMENTS;
    }

    public long from(int batch) {
        return until(batch) - batchMs;
    }

    public long until(int batch) {
        return joinsAt + (long) batch * batchMs;
    }

    /** The batch that covers a time; below 0 before the first. */
    public int batchAt(long time) {
        return (int) Math.floorDiv(time - joinsAt, batchMs) + 1;
    }
}
