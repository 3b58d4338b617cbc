package dev.braid.lab.check;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.record.ScheduleLag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The steps of a rising load, each measured over its last two thirds. */
public final class Ramp {
    private Ramp() {}

    /** A level held if every window met the deadline, and the lab kept up. */
    public record Level(Span seconds, long rowsPerSecond, double cores, int worstDelayMs, int labLagMs) {
        public boolean held() {
            return worstDelayMs <= Clock.DEADLINE_MILLIS && labKeptUp();
        }

        public boolean labKeptUp() {
            return labLagMs <= Check.MOST_LAG_MILLIS;
        }

        public long rowsPerCpuSecond() {
            return Math.round(rowsPerSecond / cores);
        }

        @Override
        public String toString() {
            return "%,11d rows/s  %5.2f cores  %,10d rows per CPU-second  worst window %,6d ms  lab's lag %d ms"
                    .formatted(rowsPerSecond, cores, rowsPerCpuSecond(), worstDelayMs, labLagMs);
        }
    }

    static List<Level> levels(RunFacts evidence, RunReport.Delays delays, RunReport.Usage usage) {
        int every = evidence.scenario.probes().ramp().every();
        var levels = new ArrayList<Level>();
        for (long until = every; until <= usage.rowsBySecond().size(); until += every) {
            long from = until - 2L * every / 3;
            long length = until - from;
            var worst = delays.worstMsBySecond().subMap(from, until).values();
            levels.add(new Level(
                    new Span(from, until),
                    ResourceUse.total(usage.rowsBySecond().subMap(from, until).values()) / length,
                    ResourceUse.total(usage.cpuMillisBySecond()
                                    .subMap(from, until)
                                    .values())
                            / 1000.0
                            / length,
                    worst.size() < length ? Integer.MAX_VALUE : Collections.max(worst),
                    ScheduleLag.worst(
                            evidence.lag,
                            evidence.clock.millisAt((double) from),
                            evidence.clock.millisAt((double) until) - 1)));
        }
        return levels;
    }
}
