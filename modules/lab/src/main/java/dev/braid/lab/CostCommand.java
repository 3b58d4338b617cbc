package dev.braid.lab;

import dev.braid.lab.check.Check;
import dev.braid.lab.check.Ramp;
import dev.braid.lab.check.RunReport;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import dev.braid.lab.record.Promise;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.run.Directories;
import dev.braid.lab.run.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cost",
        description = "Raises the load on a small cluster until it falls behind, and prints rows per CPU-second.")
final class CostCommand implements Callable<Integer> {
    private static final int OVERLOAD_MILLIS = 4000;

    enum Format {
        JSON25(25, 2_400_000),
        SHARED25(25, 4_800_000),
        JSON1000(1000, 16_000_000),
        BINARY(1000, 24_000_000);

        private final int rowsPerBatch;
        private final double topRate;

        Format(int rowsPerBatch, double topRate) {
            this.rowsPerBatch = rowsPerBatch;
            this.topRate = topRate;
        }
    }

    @Parameters(paramLabel = "FORMAT", description = "Any of json25, shared25, json1000 and binary (default: all).")
    private List<Format> formats = new ArrayList<>();

    @Option(names = "--top-rate", paramLabel = "ROWS", description = "The rows a second of the last step.")
    private double topRate;

    @Mixin
    private RunOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path out = Directories.fresh(options.out);
        int status = 0;
        for (Format format : formats.isEmpty() ? List.of(Format.values()) : formats) {
            String name = format.name().toLowerCase(Locale.ROOT);
            status = Math.max(status, measure(name, scenario(format), Directories.fresh(out.resolve(name))));
        }
        return status;
    }

    private Scenario scenario(Format format) throws IOException {
        double rowsPerProbe = 4.0 * format.rowsPerBatch;
        long probes = Math.round((topRate > 0 ? topRate : format.topRate) / rowsPerProbe);
        var settings = new ArrayList<>(List.of(
                "probes.count=" + probes,
                "probes.rows_per_second=" + Math.round(probes * rowsPerProbe),
                "probes.binary=" + (format == Format.BINARY),
                "probes.shared=" + (format == Format.SHARED25)));
        settings.addAll(options.settings);
        return ScenarioFile.parse(LabFiles.resource("cost.yaml"), settings);
    }

    private int measure(String name, Scenario scenario, Path directory) throws IOException, InterruptedException {
        var newest = new AtomicLong();
        Consumer<String> say = System.out::println;
        Plan plan;
        RunRecords records;
        try (var run = new Run(
                scenario,
                options.placeIn(directory),
                say,
                event -> newest.set(event.path("window").asLong()))) {
            plan = run.plan;
            records = run.play(() -> {
                long now = System.currentTimeMillis();
                return now > run.clock.millisAt(0) && now - Clock.endOf(newest.get() + 1) > OVERLOAD_MILLIS;
            });
        }
        List<Ramp.Level> levels = new Check(plan, records).levels();
        levels.forEach(level -> System.out.println("  " + level));
        Ramp.Level top = levels.stream()
                .filter(Ramp.Level::held)
                .reduce((_, later) -> later)
                .orElse(null);
        var check = new Check(plan, records);
        RunReport report = check.run(top == null ? check.usualSpan() : top.seconds(), directory);
        report.write(directory.resolve("report.json"));
        if (report.verdict() != RunReport.Verdict.HELD) report.print(System.out);
        if (top == null || report.count(Promise.EXACT) > 0 || report.comparedAnswers() == 0) {
            System.out.println(name + ": no figure, since "
                    + (top == null ? "no step held" : "its answers were not shown to be right"));
            return 1;
        }
        int next = levels.indexOf(top) + 1;
        String shortfall = next == scenario.probes().ramp().steps()
                ? "raise --top-rate"
                : next < levels.size() && !levels.get(next).labKeptUp() ? "the lab fell behind first" : null;
        System.out.printf(
                "%s: %,d rows per CPU-second at %,d rows/s, %s; %d answers equal DuckDB's%n",
                name,
                top.rowsPerCpuSecond(),
                top.rowsPerSecond(),
                shortfall == null ? "the last step before saturation" : "not saturated (" + shortfall + ")",
                report.comparedAnswers());
        return report.verdict().exitStatus();
    }
}
