package dev.braid.lab;

import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.run.Launcher;
import dev.braid.lab.run.NodeProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "serve",
        description = "Runs this host's nodes until it is stopped, with a record of their CPU, memory and traffic.")
final class ServeCommand implements Callable<Integer> {
    private static final int RECORD_EVERY_MILLIS = 5000;

    @Mixin
    private HostOptions host;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Gets a directory for each node.")
    private Path data;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Plan plan = Plan.read(host.directory);
        host.requirePart(plan.nodes().stream().map(Plan.Node::host).toList(), "nodes");
        var launcher = new Launcher(LabCommand.home(), host.directory);
        var setup = new NodeProcesses.Setup(
                launcher,
                data,
                host.out,
                _ -> List.of(),
                plan.scenario().cluster().javaOptions());
        String token = RunTokens.in(host.directory).read();
        Interrupt interrupt = Interrupt.catchSignals();
        try (var nodes = new NodeProcesses(plan, host.name, setup)) {
            nodes.start();
            while (!interrupt.requested()) {
                Thread.sleep(NodeProcesses.millisUntilQuiet(RECORD_EVERY_MILLIS));
                nodes.measureTraffic(token);
                new RunRecords(List.of(), List.of(), List.of(nodes.record(List.of(), new TreeMap<>()))).write(host.out);
            }
        }
        return 0;
    }
}
