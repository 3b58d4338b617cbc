package dev.braid.lab.demo;

import dev.braid.lab.Interrupt;
import dev.braid.lab.LabCommand;
import dev.braid.lab.check.Check;
import dev.braid.lab.check.RunReport;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.run.Directories;
import dev.braid.lab.run.Run;
import dev.braid.platform.Tool;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Runs a small five-continent cluster with probes, shows its anomalies, and checks them.")
public final class DemoCommand implements Tool {
    private static final int MOST_SECONDS = 3600;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Stops after this long (default and most: ${DEFAULT-VALUE}).")
    private int seconds = MOST_SECONDS;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds < 1 || seconds > MOST_SECONDS) throw new IOException("--seconds must be from 1 to " + MOST_SECONDS);
        Scenario scenario = ScenarioFile.parse(LabFiles.resource("demo.yaml"), List.of("duration=" + seconds));
        Path directory = Directories.fresh(null);
        var place = new Run.Place(directory, LabCommand.home(), LabCommand.home(), null);
        Consumer<String> say = System.out::println;
        var ticker = new Headlines(System.out);
        Plan plan;
        RunRecords records;
        try (var run = new Run(scenario, place, say, ticker);
                var panel = new FaultPanel(run.plan, run.nodes::isRunning, run.faults)) {
            Interrupt interrupt = Interrupt.catchSignals();
            plan = run.plan;
            welcome(run, panel);
            var changes = new AnalystChanges(run, say);
            records = run.play(() -> {
                changes.lookIfDue();
                return interrupt.requested();
            });
        }
        System.out.println("\nChecking what the consoles got against DuckDB.");
        var check = new Check(plan, records);
        RunReport report = check.run(check.lastSpans(), directory);
        report.print(System.out);
        if (report.verdict() == RunReport.Verdict.HELD) Directories.delete(directory);
        else System.out.println("The logs and records are in " + directory);
        return report.verdict().exitStatus();
    }

    private static void welcome(Run run, FaultPanel panel) {
        String console = run.plan.nodes().getFirst().url();
        System.out.printf(
                """

                The console is at %1$s. Sign in with this token:

                    %2$s

                or open this link, which also lets its network view cut cables and kill nodes:

                    %1$s/#token=%2$s&lab=%3$s&lab_token=%4$s

                Ctrl-C stops the demo and checks its answers. The worst anomaly of each second:

                """,
                console, run.tokens.admin(), URLEncoder.encode(panel.url(), StandardCharsets.UTF_8), panel.token());
    }
}
