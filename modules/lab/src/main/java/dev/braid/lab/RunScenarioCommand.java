package dev.braid.lab;

import dev.braid.lab.check.Check;
import dev.braid.lab.check.RunReport;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.run.Directories;
import dev.braid.lab.run.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description = "Runs a scenario on this machine. Exits with 1 if a promise broke, and 3 if the lab fell behind.")
final class RunScenarioCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO.yaml")
    private Path file;

    @Mixin
    private RunOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = ScenarioFile.read(file, options.settings);
        Path directory = Directories.fresh(options.out);
        Consumer<String> say = System.out::println;
        Plan plan;
        RunRecords records;
        try (Writer windows = Files.newBufferedWriter(directory.resolve("windows.jsonl"));
                var run = new Run(scenario, options.placeIn(directory), say, event -> append(windows, event + "\n"))) {
            plan = run.plan;
            records = run.play(Interrupt.catchSignals()::requested);
        }
        var check = new Check(plan, records);
        RunReport report = check.run(check.usualSpan(), directory);
        report.write(directory.resolve("report.json"));
        report.print(System.out);
        return report.verdict().exitStatus();
    }

    private static void append(Writer file, String line) {
        try {
            file.write(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
