import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.operators.Engine;
import dev.braid.operators.OpenWindow;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.share.Candidate;
import dev.braid.operators.share.SharedPlan;
import dev.braid.operators.vector.Limits;
import dev.braid.sql.SqlPlanner;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** The CPU time of one site's stages on one thread, from batches' bytes to frames. The README has its options. */
public class SiteSpeed implements Runnable {
    static final long FIRST = 1_799_145_600L;
    static final int WINDOWS = 4;
    static final long SEED = Long.getLong("seed", 1);
    static final boolean IS_WIDE = Boolean.getBoolean("wide");
    static final boolean IS_ALONE = Boolean.getBoolean("alone") || !hasSharedScan();

    final List<List<Batch>> windows = new ArrayList<>();
    final List<SiteRunner> stages;
    final Shared shared;
    final List<byte[]> frames = new ArrayList<>();
    final List<long[]> nanos = new ArrayList<>();
    final int rows;

    public SiteSpeed(String queries, int rows) throws Exception {
        this.rows = rows;
        for (int w = 0; w < WINDOWS; w++) windows.add(Data.draw(FIRST + w, rows));
        stages = stages(Files.readString(Path.of("examples/lanternet.sql"))
                + (IS_WIDE ? Data.MORE_COLUMNS : "")
                + (queries.endsWith(".sql") ? Files.readString(Path.of(queries)) : Queries.draw(Integer.parseInt(queries) - 3)));
        shared = IS_ALONE ? null : new Shared(stages);
    }

    /** Each build has a class loader of its own, and they take turns, so that all see the same machine. */
    public static void main(String[] args) throws Exception {
        var builds = new LinkedHashMap<String, Runnable>();
        for (String build : Arrays.copyOfRange(args, 3, args.length)) {
            var path = new ArrayList<URL>();
            for (String entry : (build + ":" + System.getProperty("java.class.path")).split(":"))
                if (!entry.endsWith("/*")) path.add(Path.of(entry).toUri().toURL());
                else try (var jars = Files.list(Path.of(entry).getParent())) {
                    for (Path jar : jars.toList()) path.add(jar.toUri().toURL());
                }
            var loader = new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
            Thread.currentThread().setContextClassLoader(loader);
            builds.put(build + ": ", (Runnable) loader.loadClass("SiteSpeed").getConstructors()[0].newInstance(args[0], Integer.parseInt(args[1])));
        }
        if (builds.isEmpty()) builds.put("", new SiteSpeed(args[0], Integer.parseInt(args[1])));
        for (int round = 0; round < Integer.parseInt(args[2]); round++) builds.values().forEach(Runnable::run);
        builds.forEach((name, build) -> System.out.println(name + build));
    }

    /** One window, with no limits, as for protected queries. */
    @Override
    public void run() {
        int turn = nanos.size() % WINDOWS;
        nanos.add(Limits.lifted(() -> time(FIRST + turn, windows.get(turn))));
    }

    long[] time(long window, List<Batch> batches) {
        frames.clear();
        long start = now(), scanned = start, sorted = start;
        if (shared == null) for (SiteRunner stage : stages) frames.add(stage.run(window, batches));
        else {
            shared.scan(window, batches);
            scanned = now();
            shared.sort();
            sorted = now();
            shared.finish(window, batches, frames);
        }
        long end = now();
        return new long[] {end - start, scanned - start, sorted - scanned, end - sorted};
    }

    @Override
    public String toString() {
        int last = (nanos.size() - 1) % WINDOWS;
        for (int s = 0; s < stages.size() && shared != null; s++) {
            SiteRunner stage = stages.get(s);
            if (!Arrays.equals(frames.get(s), Limits.lifted(() -> stage.run(FIRST + last, windows.get(last)))))
                throw new AssertionError("sharing has changed the frame of stage " + s);
        }
        return "%,d rows, %d stages: %.1f ns a row%s, %,d B, hash %08x".formatted(
                rows, stages.size(), median(0),
                shared == null ? "" : " (scan %.1f, sort %.1f, read and encode %.1f)".formatted(median(1), median(2), median(3)),
                frames.stream().mapToLong(frame -> frame.length).sum(), frames.stream().map(Arrays::hashCode).toList().hashCode());
    }

    static boolean hasSharedScan() {
        return Arrays.stream(Engine.class.getMethods()).anyMatch(method -> method.getName().equals("sharedScans"));
    }

    /** A class of its own, so that the rest also runs on releases that had no shared scan. */
    static final class Shared {
        final List<SiteRunner> stages;
        final OpenWindow scan;

        Shared(List<SiteRunner> stages) {
            this.stages = stages;
            scan = Engine.sharedScans(stages.stream().filter(SiteRunner::canShare).toList()).get();
        }

        void scan(long window, List<Batch> batches) {
            int pieces = Integer.getInteger("pieces", 1);
            for (int p = 0; p < pieces; p++)
                scan.scan(window, batches.subList(batches.size() * p / pieces, batches.size() * (p + 1) / pieces));
        }

        void sort() {
            scan.sort();
        }

        void finish(long window, List<Batch> batches, List<byte[]> frames) {
            for (SiteRunner stage : stages) {
                List<KeyRange> all = List.of(KeyRange.ALL);
                List<Supplier<byte[]>> encoders = stage.canShare() ? stage.peek(scan, window, all) : stage.encoders(window, batches, all);
                frames.add(encoders.getFirst().get());
            }
            scan.clear();
        }
    }

    /** With the families that a cluster would form. */
    static List<SiteRunner> stages(String script) throws Exception {
        var families = new LinkedHashMap<Object, List<Candidate>>();
        var plans = new LinkedHashMap<Object, QueryPlan>();
        for (Planner.Declaration it : plan(script))
            if (it instanceof Planner.DeclaredQuery query) {
                var candidate = new Candidate(query.plan(), 0);
                Object family = Objects.requireNonNullElse(candidate.family(), query.name());
                families.computeIfAbsent(family, _ -> new ArrayList<>()).add(candidate);
                plans.put(family, query.plan());
            }
        var stages = new ArrayList<SiteRunner>();
        families.forEach((family, members) -> {
            QueryPlan plan = members.size() == 1 ? plans.get(family) : SharedPlan.of(members, Long.MAX_VALUE);
            var compiled = Engine.compile(plan);
            for (int s = 0; s < plan.stages().size(); s++)
                if ("measurements".equals(plan.stages().get(s).stream())) stages.add(compiled.siteRunner(s, "europe", "ams"));
        });
        return stages;
    }

    /** A script has at most 200 statements. */
    static List<Planner.Declaration> plan(String script) throws Exception {
        String[] parts = script.split("(?=CREATE QUERY d[0-9]*00 )");
        String definitions = script.substring(0, script.indexOf("CREATE QUERY region_health"))
                + (IS_WIDE ? Data.MORE_COLUMNS + Queries.WIDE : "");
        var planned = new ArrayList<Planner.Declaration>();
        for (int p = 0; p < parts.length; p++) planned.addAll(new SqlPlanner().plan(List.of(), (p == 0 ? "" : definitions) + parts[p]));
        return planned;
    }

    static long now() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Of the later half. */
    double median(int part) {
        long[] late = nanos.stream().skip(nanos.size() / 2).mapToLong(round -> round[part]).sorted().toArray();
        return (double) late[late.length / 2] / rows;
    }

    /** The lab's: 2 million prefixes, Zipf 1, a quarter IPv6, and 500 rows a second from each probe in staggered batches of 250 ms. */
    static final class Data {
        static final String COLUMNS = "ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT";
        static final String MORE_COLUMNS = """
                ALTER STREAM measurements ADD COLUMN hops BIGINT;
                ALTER STREAM measurements ADD COLUMN jitter DOUBLE;
                ALTER STREAM measurements ADD COLUMN protocol VARCHAR;
                ALTER STREAM measurements ADD COLUMN asn BIGINT;
                """;
        static final String[] PROTOCOLS = {"icmp", "udp", "tcp", "quic", "dns", "http"};

        static List<Batch> draw(long window, int rows) {
            var random = new SplittableRandom(window * 1000 + SEED - 1);
            var batches = new ArrayList<Batch>();
            var batch = new Rows(Schema.parse(COLUMNS + (IS_WIDE ? ", hops BIGINT, jitter DOUBLE, protocol VARCHAR, asn BIGINT" : "")));
            for (int turn = 0; turn < 5; turn++)
                for (int probe = 0; probe < rows / 500; probe++) {
                    long from = window * 1000 - 1 - probe * 7919L % 249 + turn * 250;
                    for (int row = 0; row < 125; row++) {
                        batch.longs(0).add(from + random.nextInt(250));
                        if (IS_WIDE) addWide(batch, random);
                        else add(batch, window, random);
                    }
                    batches.add(Batch.of("probe-0-" + probe, from, from + 250, false, batch));
                    batch.truncate(0);
                }
            return batches;
        }

        static void add(Rows batch, long window, SplittableRandom random) {
            int rank = zipf(2_000_000, random);
            long traits = mix(rank + 1), number = (rank * 0x5bd1e9L + 7) & ((1 << 23) - 1), host = random.nextInt(1, 129);
            batch.nets(1).add((traits >>> 8) % 100 >= 25
                    ? new Net(((number + (16 << 16)) << 8 | host) << 32, 0, 32)
                    : new Net((0x2a00 + (number >> 16)) << 48 | (number >> 4 & 0xfff) << 32 | (number & 15) << 16 | random.nextInt(4), host, Net.V6 + 128));
            long usual = 8000 + (mix(traits) >>> 8) % 240_000, rtt = usual + usual * random.nextInt(256) / 4096;
            if ((mix(traits + window / 8) >>> 8) % 200 == 0) rtt += usual * 3;
            int luck = random.nextInt(1000);
            if (luck < 3) batch.longs(2).addNull();
            else batch.longs(2).add(luck < 5 ? new long[] {-7, 0, 1, 1, 999, 10_000_001, 10_000_001, 4_000_000_000L}[random.nextInt(8)] : rtt);
        }

        /** Unlike the lab's: scattered addresses, half of them IPv6, round trips that don't follow them, and many nulls. */
        static void addWide(Rows batch, SplittableRandom random) {
            long traits = mix(zipf(500_000, random) + SEED);
            batch.nets(1).add(traits % 2 == 0
                    ? new Net(traits >>> 40 << 40 | (long) random.nextInt(256) << 32, 0, 32)
                    : new Net(1L << 61 | traits >>> 19 << 16, random.nextLong(), Net.V6 + 128));
            if (random.nextInt(12) == 0) batch.longs(2).addNull();
            else batch.longs(2).add((long) Math.exp(11 + random.nextGaussian()));
            batch.longs(3).add(random.nextInt(1, 31));
            batch.longs(4).add(Double.doubleToLongBits(random.nextExponential() * 10));
            batch.texts(5).add(PROTOCOLS[zipf(PROTOCOLS.length, random)]);
            batch.longs(6).add((traits >>> 8) % 70_000);
        }

        static int zipf(int ranks, SplittableRandom random) {
            return (int) Math.min(ranks - 1, Math.pow(ranks + 1, random.nextDouble()) - 1);
        }

        static long mix(long z) {
            z *= 0x9e3779b97f4a7c15L;
            z = (z ^ z >>> 30) * 0xbf58476d1ce4e5b9L;
            z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
            return z ^ z >>> 31;
        }
    }

    /** Keys, filters, aggregates and windows of the kinds that fifty-drawn.sql has, each filter with a constant of its own. */
    static final class Queries {
        static final String WIDE = "CREATE VIEW wide AS SELECT *, PREFIX(target, 24, 48) AS prefix FROM measurements;\n";
        static final SplittableRandom RANDOM = new SplittableRandom(SEED);

        static String draw(int count) {
            var sql = new StringBuilder();
            if (IS_WIDE) sql.append(WIDE);
            String view = IS_WIDE ? "wide" : "pings";
            for (int q = 0; q < count; q++) {
                String keys = pick(List.of("prefix", "region, prefix", "PREFIX(prefix, 16, 32)", "rtt_us / 10000", "site", "region", "source", "site, FAMILY(prefix)"),
                        "asn", "protocol", "protocol, hops");
                String from = pick(List.of(view, view, "LAGGED(TABLE " + view + ", DESCRIPTOR(ts), INTERVAL '5' SECOND)",
                        "HOP(TABLE " + view + ", DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)"));
                String filter = filter() + (IS_WIDE && RANDOM.nextBoolean() ? " AND (" + filter() + ")" : "");
                sql.append("CREATE QUERY d%d AS SELECT %s, %s AS score, %s AS other FROM %s WHERE %s GROUP BY %s ORDER BY score DESC LIMIT 20;%n"
                        .formatted(q, keys, call(), call(), from, filter, keys));
            }
            return sql.toString();
        }

        static String filter() {
            int rtt = RANDOM.nextInt(20, 250) * 1000;
            return pick(List.of("TRUE", "rtt_us IS NULL", "FAMILY(prefix) = 4", "FAMILY(prefix) = 6", "rtt_us > " + rtt, "rtt_us BETWEEN " + rtt + " AND 300000",
                    "(rtt_us < " + rtt + " OR rtt_us IS NULL)", "region = '" + pick(List.of("europe", "asia", "africa", "oceania", "america")) + "'"),
                    "hops > " + RANDOM.nextInt(30), "jitter > " + RANDOM.nextInt(300) / 10.0, "protocol = '" + pick(List.of(Data.PROTOCOLS)) + "'", "asn < " + RANDOM.nextInt(70_000));
        }

        static String call() {
            return pick(List.of("COUNT(*)", "COUNT(*) - COUNT(rtt_us)", "SUM(rtt_us)", "AVG(rtt_us)", "MIN(rtt_us)", "MAX(rtt_us)", "STDDEV(rtt_us)", "COUNT(DISTINCT site)",
                    "MEDIAN(rtt_us / 10000)", "COUNT(*) FILTER (WHERE rtt_us > " + RANDOM.nextInt(20, 250) * 1000 + ")"), "AVG(jitter)", "MAX(hops)", "MAX(jitter)");
        }

        static String pick(List<String> choices, String... ifWide) {
            int choice = RANDOM.nextInt(choices.size() + (IS_WIDE ? ifWide.length : 0));
            return choice < choices.size() ? choices.get(choice) : ifWide[choice - choices.size()];
        }
    }
}
