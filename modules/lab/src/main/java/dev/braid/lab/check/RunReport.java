package dev.braid.lab.check;

import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.record.Finding;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outcome of a run. Seconds count from the end of the warm-up. Findings that don't count against it are notes. */
public record RunReport(
        Verdict verdict,
        long seed,
        long firstMeasuredWindow,
        List<Finding> broken,
        List<Finding> notes,
        long comparedAnswers,
        long exportedBatches,
        SortedSet<String> seen,
        List<String> faults,
        int labLagMs,
        String mainQuery,
        Map<String, Delays> delays,
        Usage usage,
        @Nullable Replaced replaced,
        List<Phase> phases) {
    private static final int MOST_EXAMPLE_CHARACTERS = 300;

    public enum Verdict {
        HELD(0, "The promises held."),
        BROKEN(1, "A promise was broken."),
        INVALID(3, "Nothing was wrong or missing, but the lab itself fell behind, so the timing says nothing.");

        private final int exitStatus;
        private final String sentence;

        Verdict(int exitStatus, String sentence) {
            this.exitStatus = exitStatus;
            this.sentence = sentence;
        }

        public int exitStatus() {
            return exitStatus;
        }
    }

    public record Delays(
            double onTimePct,
            long p50Ms,
            long p99Ms,
            long maxMs,
            long worstSecond,
            @Nullable Long faultP99Ms,
            String worstConsole,
            long worstConsoleP99Ms,
            SortedMap<Long, Integer> worstMsBySecond) {}

    public record Usage(
            long rowsPerSecond,
            double receiptP50Ms,
            double receiptP99Ms,
            long meteredNodes,
            double cpuCores,
            long mostResidentMib,
            double wanMbit,
            Map<String, Double> mbitByRegions,
            SortedMap<Long, Long> rowsBySecond,
            SortedMap<Long, Long> cpuMillisBySecond,
            Map<String, List<Double>> liveHeapsMib) {}

    /** Replicas of regions' stages: all that left, and those that did for no fault of their region or node while a site was left out. */
    public record Replaced(int all, int inOtherRegions) {}

    public Delays mainDelays() {
        return Objects.requireNonNull(delays.get(mainQuery));
    }

    public long count(Promise promise) {
        return Stream.concat(broken.stream(), notes.stream())
                .filter(finding -> finding.promise() == promise)
                .mapToLong(Finding::count)
                .sum();
    }

    public void write(Path file) throws IOException {
        LabFiles.MAPPER.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
    }

    public void print(PrintStream out) {
        for (Finding note : notes)
            out.printf(
                    "Slow, which this run allows (%d times): %s%n",
                    note.count(), note.examples().getFirst());
        for (Finding finding : broken) {
            out.printf(
                    "BROKEN %d times: %s%n", finding.count(), finding.promise().wording());
            for (String example : finding.examples())
                out.println("    " + example.substring(0, Math.min(example.length(), MOST_EXAMPLE_CHARACTERS)));
        }
        Delays main = mainDelays();
        out.printf(
                "Checked   %,d answers against DuckDB and %,d exported batches: %d wrong, %d missing, %d repeated, %d lost, %d exports failed%n",
                comparedAnswers,
                exportedBatches,
                count(Promise.EXACT),
                count(Promise.NO_GAP),
                count(Promise.NO_REPEAT),
                count(Promise.SAVED),
                count(Promise.EXPORT));
        out.printf(
                "Delay     of %s: %.2f%% on time, p50 %d ms, p99 %d ms%s%n",
                mainQuery,
                main.onTimePct(),
                main.p50Ms(),
                main.p99Ms(),
                main.faultP99Ms() == null ? "" : ", p99 under faults " + main.faultP99Ms() + " ms");
        out.printf(
                "Worst     window: %d ms, at %d s; console: p99 %d ms, %s%n",
                main.maxMs(), main.worstSecond(), main.worstConsoleP99Ms(), main.worstConsole());
        out.printf(
                "Load      %,d rows/s, receipts p50 %.1f ms and p99 %.1f ms, the lab's lag at most %d ms, seed %d%n",
                usage.rowsPerSecond(), usage.receiptP50Ms(), usage.receiptP99Ms(), labLagMs, seed);
        out.printf(
                "Cost      %.2f cores for %d metered nodes, at most %d MiB a node%s%n",
                usage.cpuCores(),
                usage.meteredNodes(),
                usage.mostResidentMib(),
                usage.mbitByRegions().isEmpty() ? "" : ", %.1f Mbit/s between regions".formatted(usage.wanMbit()));
        if (replaced != null)
            out.printf(
                    "Replaced  %d replicas of regions' stages, %d of them while another region's site was left out%n",
                    replaced.all(), replaced.inOtherRegions());
        if (!phases.isEmpty()) printPhases(out);
        out.println(verdict.sentence);
    }

    private void printPhases(PrintStream out) {
        out.println(
                "Phase            Rows/s    Saved/s    p50    p99  Worst  On time  Receipts, ms   Cores    MiB  Mbit/s    Lag  Busiest host, slowest query's p99");
        for (Phase phase : phases)
            out.printf(
                    "%-12s %,10d %,10d %6d %6d %6d %7.2f%% %6.1f %6.1f %7.2f %6d %7.1f %6d  %s %.2f, %s %d%n",
                    phase.name(),
                    phase.rowsPerSecond(),
                    phase.savedRowsPerSecond(),
                    phase.p50Ms(),
                    phase.p99Ms(),
                    phase.maxMs(),
                    phase.onTimePct(),
                    phase.receiptP50Ms(),
                    phase.receiptP99Ms(),
                    phase.cpuCores(),
                    phase.mostResidentMib(),
                    phase.regionMbit(),
                    phase.labLagMs(),
                    phase.busiestHost(),
                    phase.busiestCores(),
                    phase.slowestQuery(),
                    phase.slowestP99Ms());
        for (Phase phase : phases)
            if (phase.overlay() != null)
                out.printf("%-12s %s%n", phase.name(), phase.overlay().describe());
    }
}
