import dev.braid.frame.*;
import dev.braid.operators.*;
import dev.braid.operators.plan.*;
import dev.braid.operators.vector.Limits;
import dev.braid.sql.SqlPlanner;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;

/**
 * Runs one region's stage of examples/loss-by-origin.sql on a full routing table, through quiet windows and bursts, and compares every
 * result with plain maps. Arguments: prefixes, peers, slices. It lifts the limits, so that builds with lower ones can be timed too.
 */
public class TableSpeed {
    static final Schema CHANGES = Schema.parse("ts TIMESTAMP NOT NULL, prefix CIDR NOT NULL, kind VARCHAR NOT NULL, origin_as BIGINT, as_path VARCHAR, peer VARCHAR");
    static final int LOAD_ROWS = 250_000;
    static final SplittableRandom random = new SplittableRandom(1);

    /** For each prefix, each peer's origin, or 0. */
    static final Map<Net, long[]> routes = new HashMap<>();

    static Net[] prefixes;
    static int peers;
    static QueryPlan plan;
    static CompiledQuery query;
    static int region;
    static StageRunner[] slices;
    static final Map<Integer, StageRunner> later = new HashMap<>();
    static final Map<Integer, SiteRunner> sites = new HashMap<>();
    static long window = Workload.FIRST_WINDOW;

    public static void main(String[] args) throws Exception {
        prefixes = draw(Integer.parseInt(args[0]));
        peers = Integer.parseInt(args[1]);
        String script = Files.readString(Path.of("examples/lanternet.sql")) + Files.readString(Path.of("examples/loss-by-origin.sql"));
        plan = ((Planner.DeclaredQuery) new SqlPlanner().plan(List.of(), script).getLast()).plan();
        query = Engine.compile(plan);
        while (plan.stages().get(region).scope() != Stage.Scope.REGION) region++;
        slices = new StageRunner[Integer.parseInt(args[2])];
        Arrays.setAll(slices, _ -> query.stageRunner(region, window));
        for (int from = 0; from < prefixes.length * peers; from += LOAD_ROWS) {
            var rows = new Rows(CHANGES);
            for (int i = from; i < Math.min(from + LOAD_ROWS, prefixes.length * peers); i++) change(rows, prefixes[i / peers], i % peers, 1 + i / peers % 70_000);
            run(rows, 1000);
        }
        for (int round = 0; round < 2; round++)
            for (int[] load : new int[][] {{0, 0}, {0, 80_000}, {500, 80_000}, {20_000, 80_000}, {300_000, 80_000}}) {
                var millis = new double[7];
                for (int i = 0; i < millis.length; i++) millis[i] = run(changes(load[0]), load[1]);
                Arrays.sort(millis);
                if (round > 0) System.out.printf("%,7d changes, %,6d measurements: median %6.1f ms, worst %6.1f%n", load[0], load[1], millis[3], millis[6]);
            }
        long started = now();
        FrozenState frozen = slices[0].freeze();
        double freezing = (now() - started) / 1e6;
        byte[] snapshot = frozen.encode(0, 1);
        System.out.printf("largest slice: %d MiB; the first freezes in %.0f ms, to %d MiB%n", Arrays.stream(slices).mapToLong(StageRunner::stateBytes).max().orElseThrow() >> 20, freezing, snapshot.length >> 20);
    }

    /** Lengths as in a real table: a fifth is IPv6, most are /24 or /48, and a few are very short. */
    static Net[] draw(int count) {
        var all = new LinkedHashSet<Net>();
        while (all.size() < count) {
            int shorter = random.nextInt(10) < 6 ? 0 : 1 + (int) Math.min(15, -Math.log(random.nextDouble()) * 2);
            all.add(random.nextInt(5) == 0
                    ? new Net((0x2400_0000L + random.nextLong(40_000) * 997) << 32 | random.nextLong(1 << 16) << 16, 0, Net.V6 + 48).truncate(48 - 4 * Math.min(shorter, 5) + (shorter > 4 ? 1 : 0))
                    : new Net(random.nextLong(1 << 16, 224 << 16) << 40, 0, 24).truncate(24 - shorter));
        }
        return all.toArray(Net[]::new);
    }

    static Rows changes(int count) {
        var rows = new Rows(CHANGES);
        var seen = new HashSet<Integer>();
        while (rows.size() < count) {
            int route = random.nextInt(prefixes.length * peers);
            if (seen.add(route)) change(rows, prefixes[route / peers], route % peers, random.nextInt(4) == 0 ? 0 : 1 + random.nextInt(70_000));
        }
        return rows;
    }

    static void change(Rows rows, Net prefix, int peer, long origin) {
        routes.computeIfAbsent(prefix, _ -> new long[peers])[peer] = origin;
        rows.longs(0).add((window - 1) * 1000 + random.nextInt(1000));
        rows.nets(1).add(prefix);
        rows.texts(2).add(origin == 0 ? "withdraw" : "announce");
        if (origin == 0) rows.longs(3).addNull();
        else rows.longs(3).add(origin);
        rows.texts(4).addNull();
        rows.texts(5).add("192.0.2." + peer);
    }

    /** The slowest slice's milliseconds. */
    static double run(Rows changes, int measurements) {
        var measured = new Rows(Workload.MEASUREMENTS);
        var expected = new HashMap<Long, long[]>();
        for (int i = 0; i < measurements; i++) {
            Net prefix = prefixes[(int) Math.pow(120_000, random.nextDouble()) % prefixes.length];
            Net target = new Net(prefix.high(), 0, prefix.isV6() ? Net.V6 + 128 : 32);
            boolean lost = random.nextInt(100) == 0;
            measured.longs(0).add(window * 1000);
            measured.nets(1).add(target);
            if (lost) measured.longs(2).addNull();
            else measured.longs(2).add(10_000);
            long[] totals = expected.computeIfAbsent(originOf(target), _ -> new long[2]);
            totals[0]++;
            totals[1] += lost ? 1 : 0;
        }
        var inputs = new ArrayList<List<byte[]>>();
        for (Stage.Edge edge : plan.stages().get(region).inputs()) {
            long its = window - edge.lagWindows();
            Rows rows = plan.stages().get(edge.from()).stream().equals("measurements") ? measured : changes;
            byte[] frame = sites.computeIfAbsent(edge.from(), stage -> query.siteRunner(stage, "europe", "ams")).run(its, List.of(Batch.of("p", its * 1000, its * 1000 + 1000, false, rows)));
            inputs.add(edge.sliced() ? query.slice(edge.from(), frame, slices.length) : Collections.nCopies(slices.length, frame));
        }
        var frames = new ArrayList<byte[]>();
        long slowest = 0;
        for (int s = 0; s < slices.length; s++) {
            int slice = s;
            long started = now();
            Limits.lifted(() -> {
                for (int edge = 0; edge < inputs.size(); edge++) slices[slice].accept(edge, inputs.get(edge).get(slice));
                frames.add(slices[slice].finish());
                slices[slice].advance();
                return frames;
            });
            slowest = Math.max(slowest, now() - started);
        }
        for (int stage = region + 1; stage < plan.stages().size(); stage++) {
            StageRunner runner = later.computeIfAbsent(stage, it -> query.stageRunner(it, window));
            frames.forEach(frame -> runner.accept(0, frame));
            frames.clear();
            frames.add(runner.finish());
            runner.advance();
        }
        check(query.resultRows(frames.getFirst()), expected);
        window++;
        return slowest / 1e6;
    }

    static long originOf(Net target) {
        for (int length = target.isV6() ? 48 : 24; length >= 0; length--) {
            long best = 0;
            long most = 0;
            long[] origins = routes.getOrDefault(target.truncate(length), new long[0]);
            for (long origin : origins) {
                long named = origin == 0 ? 0 : Arrays.stream(origins).filter(it -> it == origin).count();
                if (named > most || (named == most && origin < best)) best = origin;
                most = Math.max(most, named);
            }
            if (best != 0) return best;
        }
        return 0;
    }

    static void check(Rows result, Map<Long, long[]> totals) {
        List<List<Long>> expected = totals.entrySet().stream()
                .filter(it -> it.getKey() != 0 && it.getValue()[1] > 0)
                .map(it -> List.of(it.getKey(), it.getValue()[0], it.getValue()[1]))
                .sorted(Comparator.<List<Long>, Long>comparing(row -> -row.get(2)).thenComparing(List::getFirst))
                .limit(20)
                .toList();
        var got = new ArrayList<List<Long>>();
        for (int row = 0; row < result.size(); row++) got.add(List.of(result.longs(0).get(row), result.longs(1).get(row), result.longs(2).get(row)));
        if (!got.equals(expected)) throw new AssertionError("window " + window + " gave " + got + ", not " + expected);
    }

    static long now() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
