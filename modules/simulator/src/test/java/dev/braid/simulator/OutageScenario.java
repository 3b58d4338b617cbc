package dev.braid.simulator;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.check.ArrivalWatch;
import dev.braid.simulator.check.ResultCheck;
import dev.braid.simulator.client.Console;
import dev.braid.simulator.client.Deliveries;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.RememberingPlanner;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A cluster whose sites come and go. Site {@code sN} is in region N modulo 5, and the first tenth, or two, have consoles. */
class OutageScenario {
    private static final RememberingPlanner PLANNER = new RememberingPlanner();

    final Deliveries deliveries = new Deliveries();
    final List<Console> consoles = new ArrayList<>();
    final List<SimulatedSource> sources = new ArrayList<>();
    private final List<Query> expired = new ArrayList<>();
    World world;
    SimulatedCluster cluster;

    void start(long seed, int sites, String sql) {
        world = new World(seed);
        start(DrawnGeography.ofSize(4 * sites, world.forkRandom()), sql);
    }

    void start(Topology topology, String sql) {
        cluster = new SimulatedCluster(world, ClusterFile.of(topology, new byte[32], sql), PLANNER, 150);
        // One that goes with its replicas was taken back, so its windows are another's.
        cluster.onChange((before, after) -> before.queries().stream()
                .filter(old -> before.placement().ofQuery(old.id()).isEmpty()
                        && after.queries().stream().noneMatch(query -> query.id() == old.id()))
                .forEach(expired::add));
        world.machines().forEach(Machine::start);
        run(12);
        for (Site site : topology.sites()) {
            for (String stream : site.streams()) addSource(site, stream, SimulatedSource.Manner.HEDGING);
            for (Query query : cluster.catalog().queries())
                if (site.consoles())
                    consoles.add(new Console(cluster, site, 0, query.name(), query.firstWindow(), deliveries));
        }
        run(15);
    }

    SimulatedSource addSource(Site site, String stream, SimulatedSource.Manner manner) {
        var source = new SimulatedSource(
                cluster, site, Objects.requireNonNull(cluster.catalog().findStream(stream)), sources.size(), manner);
        source.start();
        sources.add(source);
        return source;
    }

    void run(double seconds) {
        world.runFor(Duration.ofMillis((long) (1000 * seconds)));
    }

    long now() {
        return Windows.of(world.millis());
    }

    void await(int seconds, BooleanSupplier condition) {
        if (!world.runUntil(condition, Duration.ofSeconds(seconds))) throw new AssertionError(consoles.toString());
    }

    static Predicate<Machine> at(String site) {
        return machine -> machine.name().startsWith(site + "-");
    }

    Runnable cut(String site) {
        return world.network().cut(at(site), at(site).negate());
    }

    Runnable switchOff(String site) {
        List<Machine> machines = world.machines().stream().filter(at(site)).toList();
        machines.forEach(Machine::losePower);
        return () -> machines.forEach(Machine::start);
    }

    /** How long it takes until the consoles elsewhere have windows without these sites, and none that they lack is past its deadline. */
    long millisUntilLiveWithout(String... sites) {
        long start = world.millis();
        await(
                60,
                () -> consoles.stream()
                        .filter(console -> !List.of(sites).contains(console.site.name()))
                        .allMatch(console -> !console.isLagging()
                                && deliveries.of(console.query).get(console.nextWindow() - 1)
                                        instanceof ResultWindow last
                                && last.leftOutSites().containsAll(List.of(sites))));
        return world.millis() - start;
    }

    void awaitAllSites(int seconds) {
        await(
                seconds,
                () -> consoles.stream().noneMatch(Console::isLagging)
                        && deliveries.queries().stream()
                                .allMatch(query -> deliveries
                                        .of(query)
                                        .lastEntry()
                                        .getValue()
                                        .leftOutSites()
                                        .isEmpty()));
    }

    /** The list gets the answer, if one comes. */
    List<Api.Response> send(String node, String call, String body) {
        var responses = new ArrayList<Api.Response>();
        String[] words = call.split(" ", 2);
        var request = new Api.Request(
                words[0], List.of(words[1].split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8));
        if (cluster.running(new NodeId(node)) instanceof SimulatedCluster.Running running)
            running.loop().schedule(0, () -> running.member().api().handle(request, responses::add));
        return responses;
    }

    Api.Response ask(String node, String call) {
        List<Api.Response> responses = send(node, call, "");
        await(30, () -> !responses.isEmpty());
        return responses.getFirst();
    }

    /** Holds every window against a run without faults over the sites that it counts. */
    void checkResults() {
        checkResults(new ArrivalWatch(cluster, sources));
    }

    void checkResults(ArrivalWatch arrivals) {
        consoles.forEach(Console::close);
        run(10);
        new ResultCheck(cluster, sources, deliveries, arrivals).run(expired);
    }
}
