package dev.braid.history;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Query;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.history.ask.Asker;
import dev.braid.history.ask.Questions;
import dev.braid.history.ask.Tables;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Unanswered;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.rows.LiveLogs;
import dev.braid.history.sites.LiveCluster;
import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Heap;
import dev.braid.platform.NodeClock;
import dev.braid.platform.Warning;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import dev.braid.results.Results;
import dev.braid.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Three sites of one node each, with real files and engines. The first two have consoles and a trio. A test controls the query
 * {@code pings} and the stream {@code s}.
 */
final class TestCluster implements AutoCloseable {
    /** 2027-01-01T22:00:00Z. */
    static final long START = 1_798_840_800;

    static final String COLUMNS = "prefix CIDR, n BIGINT";
    static final long MONTH = 30 * 86_400;

    private static final Topology TOPOLOGY =
            new Topology(List.of(site("a", "a", "b", "c"), site("b", "b", "c", "a"), site("c")));

    volatile long next = START;
    volatile long readableFrom = START;
    volatile long clockAhead;
    volatile String endedBecause;
    volatile LongUnaryOperator savedBefore = _ -> Long.MAX_VALUE;
    volatile long ownClocksAhead;

    volatile boolean awaitsArrivals;
    volatile Runnable beforeCallToLogs = () -> {};
    volatile Supplier<String> tablePage = () -> "{}";

    /** Requests for missing files arrive once this is complete. */
    volatile CompletableFuture<Void> refills = CompletableFuture.completedFuture(null);

    /** If set, a window has just this batch. */
    volatile LongFunction<Batch> batches;

    /** Of the nodes that can't reach the catalog's members. */
    volatile String standingApart = "";

    final Map<String, Catalog> oldCatalogs = new ConcurrentHashMap<>();

    volatile LongFunction<String> rows = window ->
            "[{\"prefix\":\"10.0.%d.0/24\",\"n\":%d},{\"prefix\":null,\"n\":0}]".formatted(window % 7, window);
    Caps caps = new Caps(256 << 20, 2, Duration.ofSeconds(60), Duration.ofSeconds(60));

    /** Gives a window its notes. */
    volatile UnaryOperator<ResultWindow> notes = window -> window;

    long clusterId = 1;
    final Map<String, TestLog> logs = new ConcurrentHashMap<>();

    private final Path directory;
    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final Map<String, History> nodes = new ConcurrentHashMap<>();
    private final Map<NodeId, Messenger.Handler> handlers = new ConcurrentHashMap<>();
    volatile Catalog catalog;
    private List<StreamDefinition> streams = List.of();

    TestCluster(Path directory, Query... versions) {
        this.directory = directory;
        versions(versions);
    }

    private static Site site(String name, String... trio) {
        boolean ingests = trio.length > 0;
        return new Site(
                name,
                "region-" + name,
                null,
                ingests ? List.of("s") : List.of(),
                ingests,
                List.of(new Node(new NodeId(name), name, name + ":1", name + ":2")),
                ingests
                        ? List.of(new Trio(
                                name, name, Stream.of(trio).map(NodeId::new).toList()))
                        : List.of());
    }

    void stream(StreamDefinition stream) {
        streams = List.of(stream);
        versions(catalog.queries().toArray(Query[]::new));
    }

    void moveSeat(String trio, String... members) {
        catalog =
                Catalog.first(TOPOLOGY.with(site(trio, members)).with(site("d")), streams, List.of(), List.of(), START);
        nodes.values().forEach(node -> node.catalog(clusterId, catalog));
    }

    void remove(String trio) {
        List<TrioInput> inputs = catalog.inputs().stream()
                .map(input -> input.withRemoved(input.trio().equals(trio)))
                .toList();
        catalog = new Catalog(
                2, TOPOLOGY, List.of(), streams, List.of(), inputs, List.of(), catalog.keepWindows(), START);
    }

    void amend(List<KeyedTable> tables, long keptFromWindow) {
        catalog = new Catalog(
                2,
                TOPOLOGY,
                List.of(),
                streams,
                catalog.queries(),
                catalog.inputs(),
                List.of(),
                catalog.keepWindows(),
                START,
                List.of(),
                List.of(),
                tables,
                false,
                keptFromWindow,
                List.of());
    }

    TestLog logOf(String node, String trio) {
        if (!catalog.topology().trio(trio).members().contains(new NodeId(node))) return null;
        return logs.computeIfAbsent(node + trio, _ -> new TestLog(this, trio));
    }

    static Query version(long id, String columns, long firstWindow, long retention) {
        return version(id, columns, firstWindow, new QueryOptions(QueryOptions.RegionalFeeds.OFF, 0, 0, retention));
    }

    static Query version(long id, String columns, long firstWindow, QueryOptions options) {
        var plan = new QueryPlan(1, Schema.parse(columns), List.of(), options);
        return new Query(
                id, "pings", "", plan, firstWindow, Query.OPEN, null, Query.OPEN, firstWindow, List.of(), List.of());
    }

    void versions(Query... versions) {
        catalog = Catalog.first(TOPOLOGY, streams, List.of(versions), List.of(), START);
    }

    History start(String name) {
        var self = new NodeId(name);
        var live = new LiveResults(
                loop,
                self,
                new Feed(),
                () -> oldCatalogs.getOrDefault(name, catalog),
                () -> true,
                new NodeClock(() -> (next + clockAhead + ownClocksAhead) * 1000, System::nanoTime));
        var history = new History(
                directory.resolve(name),
                live,
                new LiveLogs(
                        task -> {
                            beforeCallToLogs.run();
                            loop.execute(task);
                        },
                        self,
                        () -> standingApart.isEmpty() || name.equals(standingApart) ? name.hashCode() : 0,
                        () -> catalog,
                        trio -> logOf(name, trio),
                        _ -> true,
                        _ -> name.equals(standingApart),
                        (_, _, reply) -> reply.accept(awaitsArrivals),
                        live.clock(),
                        () -> {}),
                new LiveCluster(
                        loop,
                        reply -> reply.accept(!oldCatalogs.containsKey(name)),
                        (_, reply) -> reply.accept((next + clockAhead) * 1000),
                        reply -> reply.accept((next + clockAhead) * 1000)),
                new Tables(
                        _ -> CompletableFuture.completedFuture(tablePage.get().getBytes(StandardCharsets.UTF_8))),
                new Link(self),
                caps,
                new Heap(384 << 20),
                Duration.ofMillis(20));
        history.catalog(clusterId, catalog);
        nodes.put(name, history);
        return history;
    }

    /** For a test that answers in the place of a node. */
    PeerRequests impersonate(String name) {
        return new PeerRequests(loop, new Link(new NodeId(name)));
    }

    void stop(String name) {
        nodes.remove(name).close();
        logs.keySet().removeIf(key -> key.startsWith(name));
        handlers.remove(new NodeId(name));
    }

    /** Each row's values, between bars. */
    List<String> ask(String node, String sql) {
        return ask(node, sql, Asker.STAFF);
    }

    Answer answer(String node, String sql, Asker asker) {
        try {
            return nodes.get(node)
                    .questions()
                    .ask(sql, Questions.Wanted.ROWS, asker)
                    .answer
                    .join();
        } catch (CompletionException e) {
            throw (Unanswered) e.getCause();
        }
    }

    List<String> ask(String node, String sql, Asker asker) {
        Answer answer = answer(node, sql, asker);
        var in = new WireReader(answer.values());
        var lines = new ArrayList<String>();
        while (lines.size() < answer.rowCount())
            lines.add(String.join(
                    "|",
                    answer.columns().stream().map(_ -> Answer.readValue(in)).toList()));
        return lines;
    }

    static void await(Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadline > 0) throw new AssertionError("it never happened");
            Thread.sleep(20);
        }
    }

    @Override
    public void close() {
        nodes.values().forEach(History::close);
        loop.close();
    }

    private final class Feed implements Results, ResultSeries {
        @Override
        public ResultSeries feed(String query) {
            return this;
        }

        @Override
        public boolean ready() {
            return true;
        }

        @Override
        public long safeBeforeWindow() {
            return 0;
        }

        @Override
        public List<Warning> warnings() {
            return List.of();
        }

        @Override
        public long oldestKept() {
            return readableFrom;
        }

        @Override
        public long nextWindow() {
            return next;
        }

        @Override
        public String endedBecause() {
            return endedBecause;
        }

        @Override
        public void retain(LongUnaryOperator given) {
            savedBefore = given;
        }

        @Override
        public void read(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
            if (from < readableFrom) gone.run();
            else
                reply.accept(LongStream.range(from, Math.min(from + 64, next))
                        .mapToObj(window -> new ResultWindow(
                                window, 0, List.of(), rows.apply(window).getBytes(StandardCharsets.UTF_8)))
                        .map(notes)
                        .toList());
        }

        @Override
        public List<String> waitingFor() {
            return List.of();
        }

        @Override
        public void watch(Runnable listener) {}
    }

    private final class Link implements Messenger {
        private final NodeId self;

        Link(NodeId self) {
            this.self = self;
        }

        @Override
        public void listen(Channel channel, Handler handler) {
            handlers.put(self, handler);
        }

        @Override
        public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
            var head = new WireReader(message);
            head.i64();
            boolean asksForAFile = head.bool() && head.u8() == PeerRequests.Kind.PIECE.ordinal();
            Runnable delivery = () -> handlers.getOrDefault(to, (_, _) -> {}).receive(self, message);
            if (asksForAFile) refills.thenRun(delivery);
            else delivery.run();
            return true;
        }

        @Override
        public long roundTripNanos(NodeId peer) {
            return 0;
        }
    }
}
