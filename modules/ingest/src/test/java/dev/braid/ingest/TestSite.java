package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.LateRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.frame.Type;
import dev.braid.ingest.SealedLog.SealedWindow;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.transport.OverlayRelay;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.platform.Warning;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One site's ingest nodes in the virtual world, which notes every window that any of them hands to a site stage. */
final class TestSite {
    static final String SITE = "ams", STREAM = "pings";
    static final Schema SCHEMA = Schema.of(new Field("ts", Type.BIGINT, false));
    static final long FIRST_WINDOW = Windows.of(World.START_MILLIS);

    /** The allowed lateness with which members also read every window. */
    static final int LATENESS = 6;

    /**
     * A window's content, and when it was first read.
     *
     * @param arrivals the windows that each late batch has rows of
     */
    record Sealed(SortedSet<Digest> batches, Map<Digest, List<Long>> arrivals, int missing, long atMillis) {}

    final World world;
    final Wires wires;
    final Races races;
    final List<NodeId> ids = new ArrayList<>();
    final List<Probe> probes = new ArrayList<>();
    final Map<String, TreeMap<Long, Sealed>> sealed = new TreeMap<>(), delayed = new TreeMap<>();

    List<Trio> trios = new ArrayList<>();
    List<StreamDefinition> streams = List.of(StreamDefinition.withDefaultGraces(STREAM, SCHEMA));
    /** Null if the trios have always had their buckets. */
    Buckets buckets;

    /** How many shards each trio has then always had. */
    int shards = Integer.getInteger("ingest.shards", 1);

    long firstWindow = FIRST_WINDOW;
    long keepWindows = Catalog.DEFAULT_KEEP_WINDOWS;
    long safeBeforeWindow = Long.MAX_VALUE;
    /** What the placer has noted of every trio. */
    long knownSealedBefore;

    boolean opened = true;
    /** Whether most of the catalog's members can be asked. */
    boolean confirmsCatalog = true;

    /** The nodes that have yet to be added to the catalog. */
    final Set<NodeId> unlisted = new HashSet<>();

    boolean spansMachines;
    long version = 1;

    /** Whether every member reads every window, and compares its batches with the others'. */
    boolean follows = true;

    boolean exportsArrivals;

    OptionalLong retentionBytes = OptionalLong.empty();
    /** Which node has been sent which batch. */
    final Set<Map.Entry<Integer, Digest>> handovers = new HashSet<>();
    /** The windows that an operator has had sealed without two lost disks. */
    final Set<Long> markedAsLost = new HashSet<>();
    /** The machines on whose disks {@link Faults} has flipped bits. */
    final Set<Machine> damaged = new HashSet<>();
    /** Whether a request that meets a cut is lost for good, as when a firewall has forgotten its connection. */
    boolean requestsVanish;

    /** What the batches that a test sends by itself declare, or 0. */
    int declaredMillis;

    int declaredSpanMillis = 250;

    /** How long each node's requests wait for its parsers. */
    final long[] parseMillis;

    /** Each node's heap, from its next start on. */
    final long[] heapBytes;

    private final Map<Integer, ArrayDeque<Long>> unparsed = new HashMap<>();
    private final Map<String, Long> counts = new HashMap<>();
    private boolean hasStarted;
    private final Map<Integer, Loop> loops = new HashMap<>();
    private final Set<Integer> cutFromClients = new HashSet<>();
    private final Map<Integer, TrioIngest> running = new HashMap<>();
    private final Map<Integer, Set<String>> reading = new HashMap<>();

    TestSite(long seed) {
        this(seed, 3);
    }

    /** The first three nodes form a trio, unless {@link #trios} is changed before the start. */
    TestSite(long seed, int nodes) {
        world = new World(seed);
        world.traced = Boolean.getBoolean("ingest.trace");
        wires = new Wires(world);
        races = new Races(this, seed);
        parseMillis = new long[nodes];
        heapBytes = new long[nodes];
        Arrays.fill(heapBytes, Shard.HEAP_BYTES);
        for (int i = 0; i < nodes; i++) {
            int index = i;
            ids.add(new NodeId("ams-" + i));
            Machine machine = world.add("ams-" + i, "10.0.0." + i + ":7001", platform -> {
                running.put(
                        index,
                        new TrioIngest(
                                counting(platform),
                                ids.get(index),
                                new OverlayRelay(platform.loop(), wires.messenger(ids.get(index)))::forLoop,
                                retentionBytes));
                var queue = new ArrayDeque<Long>();
                unparsed.put(index, queue);
                loops.put(index, platform.loop());
                ingest(index).readBy(() -> queue.isEmpty() ? platform.loop().nanos() : queue.peek());
                ingest(index).confirmCatalogBy(reply -> reply.accept(confirmsCatalog));
                reading.put(index, new HashSet<>());
                tell(index);
            });
            machine.heapBytes = () -> heapBytes[index];
        }
        trios.add(trio(SITE, 0, 1, 2));
    }

    Trio trio(String name, int... members) {
        return new Trio(name, SITE, Arrays.stream(members).mapToObj(ids::get).toList());
    }

    Trio trioOf(String source) {
        String name = Shard.trioOf(buckets().finalOwner(buckets().bucketOf(source)));
        return trios.stream()
                .filter(trio -> trio.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    Buckets buckets() {
        if (buckets != null) return buckets;
        Buckets dealt = Buckets.dealtTo(trios.stream().map(Trio::name).toList());
        if (shards == 1) return dealt;
        List<Shard> added = trios.stream()
                .flatMap(trio -> IntStream.rangeClosed(2, shards)
                        .mapToObj(number ->
                                new Shard(trio.name(), number, firstWindow - 2, hasStarted ? 0 : Shard.UNUSED)))
                .toList();
        List<String> owners = IntStream.range(0, dealt.count())
                .mapToObj(bucket -> Shard.nameOf(dealt.founderOf(bucket), 1 + bucket / trios.size() % shards))
                .toList();
        return new Buckets(dealt.founders(), owners, List.of(), 1, added);
    }

    /** Whatever {@code ingest.shards} says, for a test of one shard's limits or costs, or one that lays out its own. */
    TestSite unsharded() {
        shards = 1;
        return this;
    }

    TestSite start() {
        world.machines().forEach(Machine::start);
        if (shards == 1) return run(300);
        // A shard gets buckets only after its first seal.
        run(290).world
                .runUntil(
                        () -> ingest(0).trios().stream().allMatch(trio -> trio.ableShards() == shards),
                        Duration.ofSeconds(30));
        hasStarted = true;
        publish();
        return run(5).runToPhase(300);
    }

    TestSite run(long millis) {
        world.runFor(Duration.ofMillis(millis));
        return this;
    }

    /** Runs until so many milliseconds into a second. */
    TestSite runToPhase(long millis) {
        return run(Math.floorMod(millis - world.millis(), 1000));
    }

    Machine machine(int node) {
        return world.machine(ids.get(node).name());
    }

    TrioIngest ingest(int node) {
        return running.get(node);
    }

    long window() {
        return Windows.of(world.millis());
    }

    /** Hands the present catalog to one node. */
    void tell(int node) {
        var nodes = ids.stream()
                .filter(id -> !unlisted.contains(id))
                .map(id -> new Node(id, SITE, id + ":1", id + ":2"))
                .toList();
        var names = streams.stream().map(StreamDefinition::name).toList();
        var topology = new Topology(List.of(
                new Site(SITE, "europe", null, names, false, nodes, List.copyOf(trios)).withBuckets(buckets())));
        var feeds = trios.stream()
                .filter(_ -> opened)
                .map(trio -> new TrioInput(trio.name(), firstWindow, Long.MAX_VALUE, knownSealedBefore))
                .toList();
        ingest(node)
                .catalog(new Catalog(
                        version,
                        topology,
                        List.of(),
                        streams,
                        List.of(),
                        feeds,
                        List.of(),
                        keepWindows,
                        safeBeforeWindow,
                        List.of(),
                        List.of(),
                        List.of(),
                        spansMachines,
                        0,
                        List.of()));
        for (Trio trio : trios) {
            SealedLog log = ingest(node).sealedLog(trio.name());
            if (follows && log != null && reading.get(node).add(trio.name())) {
                follow(sealed.computeIfAbsent(trio.name(), _ -> new TreeMap<>()), log);
                follow(delayed.computeIfAbsent(trio.name(), _ -> new TreeMap<>()), log.delayedBy(LATENESS));
            }
        }
    }

    void handOver(int node) {
        Machine machine = machine(node);
        machine.run(() -> ingest(node).handOver(logs -> machine.releases.handOver(Set.copyOf(logs))));
    }

    void publish() {
        version++;
        for (int node = 0; node < ids.size(); node++) {
            int index = node;
            machine(node).run(() -> tell(index));
        }
    }

    Optional<Batch> findParsed(int node, String stream, Digest fingerprint) {
        return await(found -> ingest(node).findParsed(SITE, stream, fingerprint, found));
    }

    int release(int node) {
        return this.<Integer>await(reply -> ingest(node).release(SITE, reply));
    }

    List<NodeId> stopWaiting(int node) {
        return await(ingest(node)::stopWaitingForDeadMembers);
    }

    List<String> acceptLoss(int node) {
        return await(reply -> ingest(node)
                .acceptLoss(ingest(node).trios().stream().map(TrioState::trio).toList(), reply));
    }

    /** The operator's word at one of two members that have started on empty disks. */
    void goOnFromOneDisk(int emptyNode) {
        if (run(1000).warnings(emptyNode).stream().noneMatch("ingest-history-in-doubt"::equals) && follows) {
            Long lastSealed = windows().floorKey(window());
            LongStream.rangeClosed(lastSealed == null ? firstWindow : lastSealed + 1, window())
                    .forEach(markedAsLost::add);
        }
        assertThat(stopWaiting(emptyNode)).hasSize(1);
    }

    /** Member 0 loses its disk, and member 1 does as soon as 0 has merged the live windows. Member 2 is started with 0. */
    void loseASecondDiskDuringTheRefill() {
        machine(0).kill();
        machine(0).disk().wipe();
        world.machines().forEach(Machine::start);
        assertThat(world.runUntil(() -> ingest(0).trios().getFirst().ready(), Duration.ofSeconds(5)))
                .isTrue();
        assertThat(ingest(0).trios().getFirst().whole()).isFalse();
        machine(1).kill();
        machine(1).disk().wipe();
        machine(1).start();
        run(10_000);
    }

    Ingest.Readers admittingNobodyUntil(int node, long millis) {
        Loop loop = loops.get(node);
        long sinceNanos = loop.nanos();
        return new Ingest.Readers() {
            @Override
            public long oldestUntakenNanos() {
                return loop.nanos();
            }

            @Override
            public OptionalLong oldestUnadmittedNanos() {
                return world.millis() < millis ? OptionalLong.of(sinceNanos) : OptionalLong.empty();
            }
        };
    }

    void isolate(int node) {
        for (NodeId other : ids) {
            wires.cut(ids.get(node), other);
            wires.cut(other, ids.get(node));
        }
    }

    void cutFromClients(int node) {
        cutFromClients.add(node);
    }

    void heal() {
        wires.heal();
        cutFromClients.clear();
    }

    /** Starts probes that are spread over the nodes. */
    List<Probe> addProbes(int count, boolean naive) {
        var added = new ArrayList<Probe>();
        for (int i = 0; i < count; i++) added.add(addProbe(probes.size() % ids.size(), naive));
        return added;
    }

    Probe addProbe(int home, boolean naive) {
        var probe = new Probe(this, "probe-" + probes.size(), home, naive);
        probes.add(probe);
        return probe;
    }

    static Batch batch(String source, long from, long until, boolean last, int rows) {
        var content = new Rows(SCHEMA);
        for (int i = 0; i < rows; i++) content.longs(0).add(from + i * 7919L % Math.max(1, until - from));
        return Batch.of(source, from, until, last, content);
    }

    /** Sends a batch once. A dead node refuses the connection, and a frozen or unreachable one says nothing. */
    void send(int node, String stream, Batch batch, Consumer<SaveOutcome> reply) {
        send(node, stream, batch, declaredMillis, reply);
    }

    void send(int node, String stream, Batch batch, int failoverMillis, Consumer<SaveOutcome> reply) {
        send(node, stream, batch, new Declaration(failoverMillis, declaredSpanMillis), reply);
    }

    void send(int node, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        handovers.add(Map.entry(node, batch.digest()));
        cross(node, () -> {
            if (!machine(node).isUp()) reply.accept(new SaveOutcome.Unavailable("connection refused"));
            else
                machine(node)
                        .run(() -> parse(
                                node,
                                () -> ingest(node)
                                        .save(
                                                SITE,
                                                stream,
                                                batch,
                                                declaration,
                                                outcome -> cross(node, () -> reply.accept(outcome)))));
        });
    }

    /** Sends a heads-up once. It waits for no parser. */
    void sendHeadsUp(int node, String source, long until, int failoverMillis) {
        var headsUp = new HeadsUp(new SourceId(STREAM, source), until, failoverMillis);
        cross(node, () -> {
            if (machine(node).isUp()) machine(node).run(() -> ingest(node).headsUp(SITE, headsUp));
        });
    }

    SaveOutcome save(int node, Batch batch) {
        return await(reply -> send(node, STREAM, batch, reply));
    }

    ExportOutcome open(int node, long first, long last) {
        return await(reply ->
                machine(node).run(() -> ingest(node).export(SITE, STREAM, first, last, exportsArrivals, reply)));
    }

    /** Asks until the node vouches for the range, and reads it all. One that meets a random fault's damage fails, and mends it. */
    List<ExportOutcome.SavedBatch> export(int node, long first, long last) {
        return export(node, first, last, damaged.contains(machine(node)) ? 3 : 0);
    }

    private List<ExportOutcome.SavedBatch> export(int node, long first, long last, int retries) {
        ExportOutcome outcome = open(node, first, last);
        for (int tries = 0; outcome instanceof ExportOutcome.NotYet && tries < 100; tries++)
            outcome = run(200).open(node, first, last);
        assertThat(outcome).isInstanceOf(ExportOutcome.Pages.class);
        var pages = (ExportOutcome.Pages) outcome;
        var all = new ArrayList<ExportOutcome.SavedBatch>();
        while (true) {
            List<ExportOutcome.SavedBatch> page = await(reply -> machine(node)
                    .run(() -> pages.next(reply, reason -> {
                        if (retries == 0 || !reason.contains("damage"))
                            throw new AssertionError("the export failed: " + reason);
                        reply.accept(null);
                    })));
            if (page == null) return export(node, first, last, retries - 1);
            if (page.isEmpty()) return all;
            all.addAll(page);
        }
    }

    /** How many batches one try at an export gave, unless it was refused or failed. */
    OptionalInt tryExport(int node, long first, long last) {
        if (!(open(node, first, last) instanceof ExportOutcome.Pages pages)) return OptionalInt.empty();
        for (int count = 0; ; ) {
            int size = await(reply ->
                    machine(node).run(() -> pages.next(page -> reply.accept(page.size()), _ -> reply.accept(-1))));
            if (size < 0) return OptionalInt.empty();
            if (size == 0) return OptionalInt.of(count);
            count += size;
        }
    }

    <T> T await(Consumer<Consumer<T>> request) {
        var replies = new ArrayList<T>();
        request.accept(replies::add);
        assertThat(world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(30)))
                .as("a reply came")
                .isTrue();
        return replies.getFirst();
    }

    TreeMap<Long, Sealed> windows() {
        return sealed.get(SITE);
    }

    /** The longest time from a window's end to its seal, over the windows from this one until the last that is due. */
    long worstDelayMillis(long first) {
        long worst = 0;
        for (long window = first; window < window() - 1; window++) {
            Sealed seal = windows().get(window);
            worst = Math.max(worst, (seal == null ? world.millis() : seal.atMillis) - Windows.endMillis(window));
        }
        return worst;
    }

    long membersAwaitingALease() {
        return running.values().stream()
                .filter(node -> node.trios().getFirst().awaitsALease())
                .count();
    }

    /** A counter's sum over all nodes and their runs. */
    long counted(String metric) {
        return counts.getOrDefault(metric, 0L);
    }

    long heldBytes(int node, HeapUse use) {
        return loops.get(node).heap().heldBytes(use);
    }

    private Platform counting(Platform platform) {
        var metrics = new Metrics() {
            @Override
            public Counter counter(String name, String help, String... labels) {
                return amount -> counts.merge(name, amount, Long::sum);
            }

            @Override
            public void gauge(String name, String help, DoubleSupplier value, String... labels) {}

            @Override
            public Timing timing(String name, String help, String... labels) {
                return _ -> {};
            }
        };
        return new Platform(platform.loop(), platform.network(), platform.disk(), metrics, platform.host());
    }

    List<String> warnings(int node) {
        return ingest(node).warnings().stream().map(Warning::code).toList();
    }

    /** Stands for the gateway's queue, which ingest can see. */
    private void parse(int node, Runnable save) {
        ArrayDeque<Long> queue = unparsed.get(node);
        Loop loop = loops.get(node);
        if (parseMillis[node] == 0 && queue.isEmpty()) save.run();
        else {
            Long since = loop.nanos();
            queue.add(since);
            loop.schedule(parseMillis[node] * 1_000_000, () -> {
                save.run();
                ingest(node).whenTaken(() -> queue.remove(since));
            });
        }
    }

    /** TCP sends a lost segment again after 200 and 600 ms. After that the request is left to its source's timeout. */
    private void cross(int node, Runnable arrive) {
        Runnable lastTry = () -> {
            if (!cutFromClients.contains(node)) arrive.run();
        };
        if (!cutFromClients.contains(node)) world.afterNanos(100_000, arrive);
        else if (!requestsVanish)
            world.after(
                    Duration.ofMillis(200),
                    () -> world.after(Duration.ofMillis(cutFromClients.contains(node) ? 400 : 0), lastTry));
    }

    private void follow(TreeMap<Long, Sealed> windows, SealedLog log) {
        long[] next = {log.oldestKept()};
        log.watch(() -> {
            for (; next[0] < log.sealedBefore(); next[0]++)
                log.readWithArrivals(next[0], STREAM, read -> note(windows, read), () -> {});
        });
    }

    private void note(TreeMap<Long, Sealed> windows, SealedWindow read) {
        var digests = new TreeSet<Digest>();
        for (Batch batch : read.batches())
            if (!digests.add(batch.digest())) throw new AssertionError("a batch is in a window twice");
        var arrivals = new HashMap<Digest, List<Long>>();
        for (LateRows late : read.arrivals())
            if (arrivals.put(late.batch().digest(), late.windows()) != null)
                throw new AssertionError("a batch arrives in a window twice");
        Sealed first = windows.computeIfAbsent(
                read.window(), _ -> new Sealed(digests, arrivals, read.missingSources(), world.millis()));
        if (!first.equals(new Sealed(digests, arrivals, read.missingSources(), first.atMillis)))
            throw new AssertionError("two members read window " + (read.window() - FIRST_WINDOW) + " differently");
    }
}
