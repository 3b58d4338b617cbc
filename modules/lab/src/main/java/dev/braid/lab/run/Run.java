package dev.braid.lab.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.check.OverlayFigures;
import dev.braid.lab.load.Load;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlanBuilder;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.record.WatchRecord;
import dev.braid.lab.watch.Watch;
import dev.braid.platform.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A whole scenario on this machine: the emulator, the nodes, the sources, the consoles and the steps. */
public final class Run implements AutoCloseable {
    private static final int LEAD_SECONDS = 3;

    /** The nodes come from one checkout, which may be another than the lab's own, and may be kept to some processors. */
    public record Place(
            Path directory,
            Path labHome,
            Path nodeHome,
            @Nullable String cpus) {}

    public final Plan plan;
    public final RunTokens tokens;
    public final Clock clock;
    public final NodeProcesses nodes;
    public final Faults faults;
    public final Watch watch;

    private final Place place;
    private final @Nullable EmulatorProcess emulator;
    private final Load load;
    private final Thread director;

    /** Returns once the cluster is ready and the input is about to start. */
    public Run(Scenario scenario, Place place, Consumer<String> say, Consumer<JsonNode> onWindow)
            throws IOException, InterruptedException {
        this.place = place;
        boolean emulated = scenario.network().emulated();
        int nodeCount = PlanBuilder.of(scenario, Hosts.thisMachine(), 0, emulated)
                .nodes()
                .size();
        plan = PlanBuilder.of(
                scenario, Hosts.thisMachine(), FreePorts.firstOf(PlanBuilder.PORTS_PER_NODE * nodeCount), emulated);
        var processors =
                Processors.divide(place.cpus(), nodeCount, scenario.cluster().coresPerNode());
        var launcher = new Launcher(place.nodeHome(), place.directory());
        tokens = ClusterFiles.write(plan, launcher);
        Path directory = launcher.directory();
        nodes = new NodeProcesses(
                plan,
                Hosts.LOOPBACK,
                new NodeProcesses.Setup(
                        launcher,
                        directory.resolve("data"),
                        directory.resolve("logs"),
                        node -> wrapper(scenario, processors.of(plan.nodes().indexOf(node))),
                        scenario.cluster().javaOptions()));
        try {
            emulator = emulated ? new EmulatorProcess(new Launcher(place.labHome(), directory), nodes.reaper) : null;
            say.accept("Starting " + nodeCount + " nodes at " + plan.sites().size() + " sites, in " + directory);
            nodes.start();
            nodes.awaitReady();
        } catch (IOException | InterruptedException | RuntimeException e) {
            nodes.close();
            throw e;
        }
        if (OverlayFigures.areLimitedBy(scenario)) nodes.watchOverlay(tokens.read());
        if (!scenario.expect().mayLeaveOut().isEmpty()) nodes.watchPlacement(tokens.read());
        Clock times = Clock.of(scenario, System.currentTimeMillis() / 1000 + LEAD_SECONDS);
        clock = times;
        Consumer<String> sayTimed =
                text -> say.accept("%6.1f s  %s".formatted(times.secondsAt(System.currentTimeMillis()), text));
        faults = new Faults(plan, nodes, emulator, sayTimed);
        load = new Load(plan, Hosts.LOOPBACK, clock, tokens);
        watch = new Watch(plan, Hosts.LOOPBACK, clock, tokens, onWindow);
        var steps = new Director(clock, launcher, nodes, faults, sayTimed);
        director = Thread.ofPlatform().daemon().start(() -> steps.run(scenario.steps()));
    }

    /**
     * Nodes yield to the lab, whose lag would spoil the run. A timed run has the machine to itself, so they can yield enough
     * that hundreds of their threads don't starve the emulator's one.
     */
    private static List<String> wrapper(Scenario scenario, @Nullable String cpus) {
        var wrapper = new ArrayList<>(List.of("nice", "-n", scenario.expect().timed() ? "15" : "5"));
        if (cpus != null) wrapper.addAll(List.of("taskset", "-c", cpus));
        return wrapper;
    }

    /** Plays until the input ends, or until told to stop, then heals everything and writes the records. */
    public RunRecords play(BooleanSupplier shouldStop) throws IOException, InterruptedException {
        while (System.currentTimeMillis() < load.endMillis()) {
            if (shouldStop.getAsBoolean()) load.endSoon();
            Thread.sleep(100);
        }
        director.interrupt();
        director.join();
        List<ClusterRecord.Fault> log = faults.end();
        LoadRecord sent = load.finish();
        WatchRecord got = watch.finish(sent.endMillis());
        ClusterRecord cluster = nodes.record(log, emulator == null ? new TreeMap<>() : emulator.traffic());
        var records = new RunRecords(List.of(sent), List.of(got), List.of(cluster));
        records.write(place.directory());
        nodes.saveMetrics(tokens.read());
        return records;
    }

    @Override
    public void close() throws IOException {
        director.interrupt();
        load.close();
        watch.close();
        nodes.close();
        nodes.deleteDisks();
    }
}
