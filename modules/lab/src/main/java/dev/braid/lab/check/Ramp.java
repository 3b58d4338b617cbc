package dev.braid.lab.check;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.record.ScheduleLag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The steps of a rising load, each measured over its last two thirds. */
public final class Ramp {
    static final int NEVER = Integer.MAX_VALUE;

    private Ramp() {}

    /**
     * A level held if every window met the deadline, and the lab kept up.
     *
     * @param rowsPerSecond what was offered, which is what was done only if the level held
     * @param cores NaN if the meter missed a second
     * @param worstDelayMs {@link #NEVER} if a window didn't come
     */
    public record Level(Period seconds, long rowsPerSecond, double cores, int worstDelayMs, int labLagMs) {
        public boolean held() {
            return worstDelayMs <= Clock.DEADLINE_MILLIS && labKeptUp();
        }

        public boolean labKeptUp() {
            return labLagMs <= Check.MOST_LAG_MILLIS && cores > 0;
        }

        public long rowsPerCpuSecond() {
            return Math.round(rowsPerSecond / cores);
        }

        @Override
        public String toString() {
            String outcome = held()
                    ? "%5.2f cores  %,10d rows per CPU-second".formatted(cores, rowsPerCpuSecond())
                    : labKeptUp() ? "the nodes fell behind" : "the lab fell behind";
            String worst = worstDelayMs == NEVER ? "never came" : "%,d ms".formatted(worstDelayMs);
            return "%,11d rows/s  %-43s  worst window %s, lab's lag %,d ms"
                    .formatted(rowsPerSecond, outcome, worst, labLagMs);
        }
    }

    static List<Level> levels(RunFacts evidence, RunReport.Delays delays, RunReport.Usage usage) {
        int every = evidence.scenario.probes().ramp().every();
        var levels = new ArrayList<Level>();
        for (long until = every; until <= usage.rowsBySecond().size(); until += every) {
            long from = until - 2L * every / 3;
            long length = until - from;
            var worst = delays.worstMsBySecond().subMap(from, until).values();
            var cpuMillis = usage.cpuMillisBySecond().subMap(from, until).values();
            levels.add(new Level(
                    new Period(from, until),
                    ResourceUse.total(usage.rowsBySecond().subMap(from, until).values()) / length,
                    cpuMillis.size() < length ? Double.NaN : ResourceUse.total(cpuMillis) / 1000.0 / length,
                    worst.size() < length ? NEVER : Collections.max(worst),
                    ScheduleLag.worst(
                            evidence.lag,
                            evidence.clock.millisAt((double) from),
                            evidence.clock.millisAt((double) until) - 1)));
        }
        return levels;
    }
}
