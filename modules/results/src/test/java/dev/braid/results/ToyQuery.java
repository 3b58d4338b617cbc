package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.operators.Compactor;
import dev.braid.operators.CompiledQuery;
import dev.braid.operators.FrozenState;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A query with the shape of a real one, whose every result depends on each input of its history, so that any window
 * that is skipped, repeated or misplaced changes it. Frames hold one number a key, with 0 for a key that is absent.
 */
final class ToyQuery implements CompiledQuery {
    static final int REGION_STAGE = 2;
    static final int FINAL_STAGE = 3;

    private static final int KEYS = 8;
    private static final Schema OUTPUT = Schema.of(new Field("total", Type.BIGINT, false));

    /** What a test can turn, for the queries of one node. */
    static final class Knobs {
        int frameBytes = 300;
        int extraSiteBytes;
        int extraFinalBytes;
        int extraResultRows;
        boolean noRoomToRender;

        int stateBytes = 2000;
        int brokenSalt = -1;
        int limitedSalt = -1;
        final long[] heapBytesBySalt = new long[2];
        long siteRunners;
        long siteRuns;
        long combined;
        long freshStarts;
        long restores;
    }

    private final int history;
    private final int salt;
    private final Knobs knobs;

    ToyQuery(QueryPlan plan, Knobs knobs) {
        history = plan.stages().get(REGION_STAGE).historyWindows();
        salt = plan.stages().getFirst().program()[0];
        this.knobs = knobs;
    }

    static QueryPlan plan(int history, int salt) {
        byte[] program = {(byte) salt};
        Stage.Reach all = Stage.Reach.EVERYWHERE;
        var fromSites = List.of(new Stage.Edge(0, true, true, 0), new Stage.Edge(1, false, false, 1));
        var fromRegions = List.of(new Stage.Edge(REGION_STAGE, false, false, 0));
        return new QueryPlan(
                1,
                OUTPUT,
                List.of(
                        new Stage(Stage.Scope.SITE, "pings", all, List.of(), 0, false, program),
                        new Stage(Stage.Scope.SITE, "routes", all, List.of(), 0, false, program),
                        new Stage(Stage.Scope.REGION, null, all, fromSites, history, true, program),
                        new Stage(Stage.Scope.FINAL, null, all, fromRegions, 0, false, program)));
    }

    /** The result of a window, worked out directly. */
    static String expected(Topology topology, Query query, long window) {
        var toy = new ToyQuery(query.plan(), new Knobs());
        long total = 0;
        for (String region : Zones.of(topology, query, REGION_STAGE)) {
            for (long past = Math.max(query.inputFromWindow(), window - toy.history); past <= window; past++) {
                long routes = 0;
                long pings = 0;
                for (String trio : query.trios()) {
                    Site site = topology.site(topology.trio(trio).site());
                    for (int key = 0; key < KEYS; key++) {
                        if (site.region().equals(region)) pings += toy.reading(0, site.name(), past, key);
                        if (site.streams().contains("routes") && past > query.inputFromWindow())
                            routes += toy.reading(1, site.name(), past - 1, key);
                    }
                }
                total += (past % 1000 + 1) * (pings + KEYS * routes);
            }
        }
        return "[{\"total\":" + total + "}]";
    }

    private long reading(int stage, String site, long window, int key) {
        return new SplittableRandom(Objects.hash(salt, stage, site, window, key)).nextInt(1, 1 << 20);
    }

    @Override
    public SiteRunner siteRunner(int stage, String region, String site) {
        knobs.siteRunners++;
        return new SiteRunner() {
            @Override
            public byte[] run(long window, List<Batch> batches) {
                knobs.siteRuns++;
                long[] values = new long[KEYS];
                Arrays.setAll(values, key -> reading(stage, site, window, key));
                return encode(values, knobs.frameBytes + knobs.extraSiteBytes);
            }

            @Override
            public List<Supplier<byte[]>> encoders(long window, List<Batch> batches, List<KeyRange> ranges) {
                return slice(stage, run(window, batches), ranges).stream()
                        .<Supplier<byte[]>>map(part -> () -> part)
                        .toList();
            }
        };
    }

    @Override
    public StageRunner stageRunner(int stage, long firstWindow) {
        if (stage == REGION_STAGE) knobs.freshStarts++;
        return new Runner(stage, firstWindow);
    }

    @Override
    public StageRunner restore(int stage, List<byte[]> snapshots, LongConsumer meter) {
        knobs.restores++;
        var runner = new Runner(stage, new WireReader(snapshots.getFirst()).varint());
        for (int i = 0; i < snapshots.size(); i++) {
            boolean first = i == 0;
            var in = new WireReader(snapshots.get(i));
            if (in.varint() != runner.window) throw new AssertionError("snapshots of different windows");
            for (long[] values : in.list(item -> decode(item.bytes()))) {
                long[] sum = first ? new long[KEYS] : runner.past.removeFirst();
                Arrays.setAll(sum, key -> sum[key] + values[key]);
                runner.past.add(sum);
            }
        }
        return runner;
    }

    @Override
    public boolean dividesState(int stage) {
        return true;
    }

    @Override
    public byte[] shareOfTable(int stage, int operator, byte[] rows, int slice, int slices) {
        throw new AssertionError("it has no tables");
    }

    @Override
    public Compactor compactor(TableBranch table) {
        throw new AssertionError("it has no tables");
    }

    @Override
    public List<byte[]> slice(int stage, byte[] frame, List<KeyRange> ranges) {
        // A part says how large the whole was, so that its own parts are padded as the whole's would be.
        long noted =
                frame.length >= Long.BYTES * (KEYS + 1) ? ByteBuffer.wrap(frame).getLong(Long.BYTES * KEYS) : 0;
        int wholeBytes = noted > 0 ? (int) noted : frame.length;
        return ranges.stream()
                .map(range -> {
                    if (range.equals(KeyRange.ALL)) return frame;
                    int bytes = Math.max(Long.BYTES * (KEYS + 1), wholeBytes / range.slices());
                    byte[] part = encode(share(decode(frame), range.slice(), range.slices()), bytes);
                    return ByteBuffer.wrap(part)
                            .putLong(Long.BYTES * KEYS, wholeBytes)
                            .array();
                })
                .toList();
    }

    @Override
    public byte[] combine(int stage, List<byte[]> frames) {
        knobs.combined++;
        long[] sums = new long[KEYS];
        Arrays.setAll(
                sums,
                key -> frames.stream().mapToLong(frame -> decode(frame)[key]).sum());
        return encode(sums, frames.stream().mapToInt(frame -> frame.length).sum());
    }

    @Override
    public Rows resultRows(byte[] frame) {
        if (knobs.noRoomToRender) throw new OutOfMemoryError();

        var rows = new Rows(OUTPUT);
        rows.longs(0).add(LongStream.of(decode(frame)).sum());
        for (int i = 0; i < knobs.extraResultRows; i++) rows.longs(0).add(Long.MAX_VALUE);
        return rows;
    }

    private static long[] share(long[] values, int slice, int slices) {
        return IntStream.range(0, KEYS)
                .mapToLong(key -> key * slices / KEYS == slice ? values[key] : 0)
                .toArray();
    }

    private static byte[] encode(long[] values, int bytes) {
        var out = new WireWriter();
        for (long value : values) out.i64(value);
        return Arrays.copyOf(out.toBytes(), Math.max(out.size(), bytes));
    }

    private static long[] decode(byte[] frame) {
        var in = new WireReader(frame);
        return LongStream.generate(in::i64).limit(KEYS).toArray();
    }

    private final class Runner implements StageRunner {
        final ArrayDeque<long[]> past = new ArrayDeque<>();
        private final int stage;
        private final Map<Long, List<byte[]>> halfReplayed = new HashMap<>();
        private long window;
        private long[] sums = new long[KEYS];
        private long routes;
        private boolean touched;
        private LongConsumer meter = _ -> {};

        Runner(int stage, long window) {
            this.stage = stage;
            this.window = window;
        }

        @Override
        public void acceptLate(int input, byte[] rows) {
            throw new AssertionError("it has no tables");
        }

        @Override
        public long window() {
            return window;
        }

        @Override
        public void startTable(int operator, long first) {
            throw new AssertionError("it has no tables");
        }

        @Override
        public byte[] table(int operator) {
            throw new AssertionError("it has no tables");
        }

        @Override
        public void seed(int operator, byte[] rows) {
            throw new AssertionError("it has no tables");
        }

        @Override
        public void accept(int input, byte[] frame) {
            touched = true;
            long[] values = decode(frame);
            if (input == 1) routes += LongStream.of(values).sum();
            else Arrays.setAll(sums, key -> sums[key] + values[key]);
        }

        @Override
        public Map<Integer, Integer> pastWindows() {
            return stage == REGION_STAGE && history != Stage.UNBOUNDED ? Map.of(0, history, 1, history) : Map.of();
        }

        /** Its state mixes the inputs, so a window is taken in once both have given it. */
        @Override
        public void replay(int input, long replayed, List<byte[]> frames) {
            List<byte[]> others = halfReplayed.put(replayed, frames);
            if (others == null) return;
            if (replayed != window) throw new AssertionError("replayed " + replayed + ", not " + window);
            frames.forEach(frame -> accept(input, frame));
            others.forEach(frame -> accept(1 - input, frame));
            advance();
        }

        @Override
        public byte[] finish() {
            touched = true;
            if (stage == FINAL_STAGE) return encode(sums, knobs.extraFinalBytes);
            if (salt < knobs.heapBytesBySalt.length) meter.accept(knobs.heapBytesBySalt[salt]);
            if (knobs.limitedSalt == salt) throw new QueryLimitException("too many groups");
            long[] totals = weighted();
            for (long[] earlier : past) Arrays.setAll(totals, key -> totals[key] + earlier[key]);

            if (knobs.brokenSalt == salt) totals[0]++;
            return encode(totals, 0);
        }

        @Override
        public void advance() {
            long[] kept = weighted();
            if (history == Stage.UNBOUNDED && !past.isEmpty()) {
                long[] earlier = past.removeFirst();
                Arrays.setAll(kept, key -> kept[key] + earlier[key]);
            }
            past.add(kept);
            if (past.size() > history) past.removeFirst();
            sums = new long[KEYS];
            routes = 0;
            touched = false;
            window++;
        }

        @Override
        public FrozenState freeze() {
            if (touched) throw new AssertionError("a snapshot in the middle of a window");
            long frozenWindow = window;
            List<long[]> frozen = List.copyOf(past);
            return (slice, slices, _, rope) -> {
                var out = new WireWriter()
                        .varint(frozenWindow)
                        .list(frozen, (item, values) -> item.bytes(encode(share(values, slice, slices), 0)));
                rope.add(Arrays.copyOf(out.toBytes(), Math.max(out.size(), (int) stateBytes() / slices)));
            };
        }

        @Override
        public void meter(LongConsumer given) {
            meter = given;
        }

        private long[] weighted() {
            return LongStream.of(sums)
                    .map(sum -> sum == 0 ? 0 : (window % 1000 + 1) * (sum + routes))
                    .toArray();
        }

        @Override
        public long stateBytes() {
            return stage == REGION_STAGE ? knobs.stateBytes : 0;
        }
    }
}
