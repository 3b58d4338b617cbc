package dev.braid.lab;

import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlanBuilder;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.ScenarioFile;
import dev.braid.lab.run.ClusterFiles;
import dev.braid.lab.run.Directories;
import dev.braid.lab.run.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "plan", description = "Lays a scenario out on many machines, in a directory that each must be given.")
final class PlanCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO.yaml")
    private Path file;

    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "FILE",
            description = "Lines of NAME REGION node|load|watch.")
    private Path hosts;

    @Option(names = "--out", required = true, paramLabel = "DIR")
    private Path out;

    @Option(names = "--port", description = "The first port on each host (default: ${DEFAULT-VALUE}).")
    private int firstPort = 7000;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Changes the scenario, as in probes.count=100.")
    private List<String> settings = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = ScenarioFile.read(file, settings);
        if (!scenario.steps().isEmpty())
            throw new IOException("on many machines, faults and commands come from outside: add --set 'steps=[]'");
        Plan plan = PlanBuilder.of(scenario, Hosts.read(hosts), firstPort, false);
        ClusterFiles.write(plan, new Launcher(LabCommand.home(), Directories.fresh(out)));
        Files.write(
                out.resolve("nodes.txt"),
                plan.nodes().stream()
                        .map(node -> node.host() + " " + node.name() + " " + node.region() + " " + node.url())
                        .toList());
        System.out.printf(
                "%d nodes on %d hosts, %d sources on %d, and %d consoles on %d. The input lasts %d s.%n",
                plan.nodes().size(),
                plan.nodes().stream().map(Plan.Node::host).distinct().count(),
                PlannedSource.allOf(plan).size(),
                plan.loadShares().size(),
                scenario.consoles().count(),
                plan.watchShares().size(),
                scenario.warmUp() + scenario.duration());
        System.out.println("Nodes by region: "
                + plan.nodes().stream()
                        .collect(Collectors.groupingBy(Plan.Node::region, TreeMap::new, Collectors.counting())));
        return 0;
    }
}
