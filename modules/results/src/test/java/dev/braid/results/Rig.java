package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Quarantine;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.Timeline;
import dev.braid.catalog.TrioInput;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.overlay.Overlay;
import dev.braid.platform.Heap;
import dev.braid.platform.Platform;
import dev.braid.replica.ReplicaHost;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Replicas and result keepers on the real overlay, in a virtual world of three regions with two sites each. The first
 * site of each region has consoles. The test plays the catalog.
 */
final class Rig {
    static final long FIRST = Windows.of(World.START_MILLIS) + 2;
    static final long OCEAN_MILLIS = 150;
    static final List<String> REGIONS = List.of("a", "b", "c");

    /** What runs on a node. */
    record Program(Overlay overlay, ReplicaHost replicas, ResultKeeper results, Heap heap) {}

    final World world;
    final Topology topology;
    final List<Query> queries = new ArrayList<>();
    final List<Replica> replicas = new ArrayList<>();
    final List<Quarantine> quarantines = new ArrayList<>();
    final List<Console> consoles = new ArrayList<>();
    final Map<String, ToyQuery.Knobs> knobs = new TreeMap<>();

    /** Nodes that hear of no new catalog. */
    final Set<String> deaf = new TreeSet<>();

    /** Trios that the catalog says have begun again. */
    final Set<String> refounded = new TreeSet<>();

    /** Lets a test watch what console nodes ask for. */
    UnaryOperator<FrameStreams> resultStreams = streams -> streams;

    /** Lets a test move the replicas' clock within a task. */
    UnaryOperator<Platform> replicasPlatform = platform -> platform;

    long keepWindows = Catalog.DEFAULT_KEEP_WINDOWS;
    long heapBytes = 384L << 20;
    long sealsHeldAt = Long.MAX_VALUE;
    long oldestInput;
    long sealsLateByWindows;

    private final SplittableRandom random;
    private final Map<String, Program> programs = new TreeMap<>();
    private final Map<String, Catalog> known = new TreeMap<>();
    private final Map<String, String> expected = new HashMap<>();
    private long version;

    /** What each node that starts from now on passes on for others. */
    long relayBytesPerSecond = Long.MAX_VALUE;

    Rig(long seed) {
        this(seed, 0);
    }

    /** The further sites are in region a, and have names from {@code aA} on. With 15, its stages read their trios in groups. */
    Rig(long seed, int furtherSites) {
        world = new World(seed);
        random = world.forkRandom();
        var sites = new ArrayList<Site>();
        for (String region : REGIONS) {
            sites.add(site(region + "1", region, List.of("pings"), true));
            sites.add(site(region + "2", region, List.of("pings", "routes"), false));
        }
        for (int i = 0; i < furtherSites; i++)
            sites.add(site("a" + (char) ('A' + i), "a", List.of("pings", "routes"), false));
        topology = new Topology(sites);
        for (Node node : topology.nodes()) {
            knobs.put(node.id().name(), new ToyQuery.Knobs());
            world.add(node.id().name(), node.peer(), platform -> boot(platform, node.id())).heapBytes = () -> heapBytes;
        }
        world.network().change(path -> {
            String from = path.from.name();
            String to = path.to.name();
            if (from.charAt(0) != to.charAt(0)) path.delayNanos = OCEAN_MILLIS * 1_000_000;
            else if (from.charAt(1) != to.charAt(1)) path.delayNanos = 10_000_000;
        });
    }

    /** Starts every node with one query, named {@code q}. */
    Rig start(int history) {
        create("q", ToyQuery.plan(history, 0), FIRST);
        world.machines().forEach(Machine::start);
        return this;
    }

    Query create(String name, QueryPlan plan, long firstWindow) {
        Query query = Query.of(queries.size() + 1, name, "", plan, firstWindow, topology);
        for (String region : REGIONS)
            for (int i = 1; i <= 3; i += 2) consoles.add(new Console(this, region + "1-" + i, name, firstWindow));
        add(query);
        return query;
    }

    /** Region replicas go on the first node of each site, and final ones on the second. */
    void add(Query query) {
        queries.add(query);
        for (String region : Zones.of(topology, query, ToyQuery.REGION_STAGE))
            for (String site : List.of("1", "2"))
                place(new Partition(query.id(), ToyQuery.REGION_STAGE, region, 0, 1), region + site + "-1", true);
        for (String region : REGIONS)
            for (String site : List.of("1", "2"))
                place(new Partition(query.id(), ToyQuery.FINAL_STAGE, "", 0, 1), region + site + "-2", true);
        publish();
    }

    void place(Partition partition, String node, boolean serving) {
        replicas.removeIf(
                old -> old.partition().equals(partition) && old.node().name().equals(node));
        replicas.add(new Replica(partition, new NodeId(node), serving));
    }

    /** Ends a version as the placer does: a hold, the word of the console nodes that answer, and then the cut. */
    long end(Query query, long hold, Predicate<String> answers) {
        change(query.holdingAt(hold));
        publish();
        List<String> asked = consoleNodes().stream().filter(answers).toList();
        assertThat(world.runUntil(
                        () -> asked.stream()
                                .allMatch(node -> on(node).results().standings().stream()
                                        .anyMatch(standing -> standing.query() == query.id() && standing.held())),
                        Duration.ofSeconds(5)))
                .isTrue();
        long end = hold;
        for (String node : asked) end = Math.max(end, standing(node, query).nextWindow());
        change(query.endingAt(end, null));
        return end;
    }

    /** Changes a version's sites as the placer does, and returns the first window of the new epoch. */
    long recount(long id, long hold, Predicate<String> answers, BiFunction<Timeline, Timeline.Change, Timeline> edit) {
        Query query = queries.get((int) id - 1);
        long first = end(query, hold, answers);
        Timeline before =
                query.timeline().equals(Timeline.NONE) ? Timeline.beginningWithout(List.of()) : query.timeline();
        change(query.with(edit.apply(before, new Timeline.Change(first, version + 1, world.millis()))));
        publish();
        return first;
    }

    /** The same query from another window on, without some sites. */
    Query without(Query query, long first, String... sites) {
        List<String> leftOut = List.of(sites);
        List<String> trios = Zones.trios(topology, query.plan()).stream()
                .filter(trio -> !leftOut.contains(trio))
                .toList();
        long id = queries.size() + 1;
        long open = Query.OPEN;
        return new Query(
                id, query.name(), "", query.plan(), first, open, null, open, query.inputFromWindow(), trios, leftOut);
    }

    /** Tells each node within half a second, so that they disagree for a while. */
    void publish() {
        List<TrioInput> feeds = topology.trios().stream()
                .map(trio -> new TrioInput(trio.name(), 0, Query.OPEN))
                .map(input -> refounded.contains(input.trio()) ? input.foundedBy(List.of(1L)) : input)
                .toList();
        var catalog = new Catalog(
                ++version,
                topology,
                List.of(),
                List.of(),
                List.copyOf(queries),
                feeds,
                List.copyOf(replicas),
                keepWindows,
                0,
                List.of(),
                List.of(),
                List.of(),
                false,
                0,
                List.of(),
                List.copyOf(quarantines));
        for (Machine machine : world.machines()) {
            if (deaf.contains(machine.name())) continue;
            if (!machine.isUp()) known.put(machine.name(), catalog);
            world.afterNanos(random.nextLong(500_000_000), () -> {
                if (known.getOrDefault(machine.name(), catalog).version() > catalog.version()) return;
                known.put(machine.name(), catalog);
                machine.run(() -> tell(machine.name()));
            });
        }
    }

    Program on(String node) {
        return programs.get(node);
    }

    Replicas.Report report(String node, Partition partition) {
        return on(node).replicas().reports().stream()
                .filter(report -> report.partition().placed().equals(partition))
                .findFirst()
                .orElse(null);
    }

    Results.Standing standing(String node, Query query) {
        return on(node).results().standings().stream()
                .filter(standing -> standing.query() == query.id())
                .findFirst()
                .orElseThrow();
    }

    List<String> consoleNodes() {
        return programs.keySet().stream().filter(node -> node.charAt(1) == '1').toList();
    }

    /** Starts a console of {@code q} at a running node. */
    Console read(String node, long from) {
        var console = new Console(this, node, "q", from);
        world.machine(node).run(() -> console.connect(on(node).results().feed("q")));
        return console;
    }

    /** Reads a site stage as a consumer would that knows of no limit. */
    void subscribe(String node, Partition partition, long from, LongConsumer served) {
        subscribe(node, partition, topology.trio(partition.zone()).members(), from, served);
    }

    /** Calls a stand-in and asks it for the present window, whatever the replicas are doing. */
    void callStandIn(String node, String standIn, Partition partition) {
        var called = new NodeId(standIn);
        byte[] call = new ReplicaMessage.StandIn(
                        partition,
                        replicas.stream()
                                .filter(replica -> replica.partition().equals(partition))
                                .map(Replica::node)
                                .toList())
                .encode();
        on(node).overlay().send(called, Messenger.Channel.REPLICA, Messenger.Priority.CONTROL, call);
        subscribe(node, partition, List.of(called), now(), _ -> {});
    }

    private void subscribe(String node, Partition partition, List<NodeId> senders, long from, LongConsumer served) {
        var sink = new FrameStreams.Sink() {
            @Override
            public void frame(long window, byte[] frame) {
                served.accept(window);
            }

            @Override
            public void mismatch(long window, NodeId one, NodeId other) {
                throw new AssertionError("a mismatch in " + window);
            }

            @Override
            public void gone(long window) {
                throw new AssertionError(window + " is gone");
            }
        };
        on(node).overlay()
                .subscribe(StreamName.whole(partition).key(), from, senders, sink)
                .allowBefore(from + 10);
    }

    long now() {
        return Windows.of(world.millis());
    }

    void run(double seconds) {
        world.runFor(Duration.ofMillis((long) (seconds * 1000)));
    }

    Runnable isolate(String prefix) {
        return world.network().cut(in(prefix), in(prefix).negate());
    }

    static Predicate<Machine> in(String prefix) {
        return machine -> machine.name().startsWith(prefix);
    }

    void wipe(String node) {
        world.machine(node).kill();
        world.machine(node).disk().wipe();
    }

    /** Every console has every window up to the one that should just have come. */
    void assertCurrent() {
        for (Console console : consoles) {
            assertThat(console.refused)
                    .as("%s refused %d", console.node, console.next - FIRST)
                    .isFalse();
            assertThat(console.toldEnded)
                    .as("%s told that the query ended", console.node)
                    .isFalse();
            assertThat(console.next - FIRST)
                    .as("next window of %s at %s", console.query, console.node)
                    .isGreaterThanOrEqualTo(now() - 1 - FIRST);
        }
    }

    long worstDelayFrom(long window) {
        assertCurrent();
        return consoles.stream()
                .mapToLong(console -> console.worstDelayFrom(window))
                .max()
                .orElseThrow();
    }

    void check(Console console, ResultWindow result) {
        long window = result.window();
        Query query = queries.stream()
                .filter(each -> each.name().equals(console.query))
                .filter(each -> each.firstWindow() <= window && window < each.endWindow())
                .findFirst()
                .orElseThrow()
                .epochAt(window);
        assertThat(new String(result.rowsJson(), StandardCharsets.UTF_8))
                .as("window %d at %s", window - FIRST, console.node)
                .isEqualTo(expected.computeIfAbsent(
                        query.id() + "/" + window, _ -> ToyQuery.expected(topology, query, window)));
        assertThat(result.leftOutSites()).isEqualTo(query.leftOutSites());
        assertThat(result.missingSources()).isEqualTo(query.trios().size() * ClockworkIngest.missingSources(window));
        // Two versions must never both answer for a window.
        assertThat(expected.computeIfAbsent(console.query + "@" + window, _ -> "" + query.id()))
                .isEqualTo("" + query.id());
    }

    private void change(Query query) {
        queries.set((int) query.id() - 1, query);
    }

    private void boot(Platform platform, NodeId self) {
        var overlay = new Overlay(platform, self, topology, List.of(new byte[32]), relayBytesPerSecond);
        var ingest = new ClockworkIngest(
                world, platform.loop(), () -> oldestInput, () -> Math.min(sealsHeldAt, now() - sealsLateByWindows));
        Function<QueryPlan, CompiledQuery> compiler = plan -> new ToyQuery(plan, knobs.get(self.name()));
        programs.put(
                self.name(),
                new Program(
                        overlay,
                        new ReplicaHost(replicasPlatform.apply(platform), self, overlay, overlay, ingest, compiler),
                        new ResultKeeper(
                                platform, self, overlay, resultStreams.apply(overlay), (_, _, _) -> true, compiler),
                        platform.loop().heap()));
        tell(self.name());
    }

    private void tell(String node) {
        on(node).overlay().shun(known.get(node).shunnedBy(new NodeId(node)));
        on(node).replicas().catalog(known.get(node));
        on(node).results().catalog(known.get(node));
        for (Console console : consoles)
            if (console.node.equals(node)) console.connect(on(node).results().feed(console.query));
    }

    private static Site site(String name, String region, List<String> streams, boolean consoles) {
        List<Node> nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(i -> new Node(new NodeId(name + "-" + i), name, name + ":" + i, name + ":8" + i))
                .toList();
        var trio = new Trio(name, name, nodes.stream().map(Node::id).toList());
        return new Site(name, region, null, streams, consoles, nodes, List.of(trio));
    }
}
