import dev.braid.frame.*;
import dev.braid.operators.*;
import dev.braid.operators.plan.*;
import dev.braid.operators.share.*;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One copy of every stage of a script's queries, on one thread: what the frames weigh, and what the later stages cost. See the README. */
public final class FrameCost {
    static final long FIRST = 1_799_145_600L;
    static final Schema MEASURED = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT");
    static final int ROWS = Integer.getInteger("rows", 1_200_000), SITES = Integer.getInteger("sites", 2), REGIONS = Integer.getInteger("regions", 2);
    static final int PREFIXES = Integer.getInteger("prefixes", 2_000_000), SLICES = Integer.getInteger("slices", 2);
    static final int WINDOWS = Integer.getInteger("windows", 90), TIMED = Integer.getInteger("timed", 30), DRAWN = Integer.getInteger("drawn", 35);

    static long mix(long z) {
        z *= 0x9e3779b97f4a7c15L;
        z = (z ^ z >>> 30) * 0xbf58476d1ce4e5b9L;
        z = (z ^ z >>> 27) * 0x94d049bb133111ebL;
        return z ^ z >>> 31;
    }

    /** As the lab draws them: Zipf's law over the prefixes, a quarter of which are IPv6. */
    static List<Batch> draw(long window, int site) {
        var random = new SplittableRandom(Long.getLong("seed", 0) + window * 1000 + site);
        var batches = new ArrayList<Batch>();
        var rows = new Rows(MEASURED);
        for (int batch = 0; batch < ROWS / SITES / 125; batch++) {
            long from = window * 1000 + batch % 4 * 250;
            for (int row = 0; row < 125; row++) {
                int rank = (int) Math.min(PREFIXES - 1, Math.pow(PREFIXES + 1, random.nextDouble()) - 1);
                long traits = mix(rank + 1), number = (rank * 0x5bd1e9L + 7) & ((1 << 23) - 1), host = random.nextInt(1, 129);
                rows.longs(0).add(from + random.nextInt(250));
                rows.nets(1).add((traits >>> 8) % 100 >= 25
                        ? new Net(((number + (16 << 16)) << 8 | host) << 32, 0, 32)
                        : new Net((0x2a00 + (number >> 16)) << 48 | (number >> 4 & 0xfff) << 32 | (number & 15) << 16 | random.nextInt(4), host, Net.V6 + 128));
                long usual = 8000 + (mix(traits + site % REGIONS) >>> 8) % 240_000, rtt = usual + usual * random.nextInt(256) / 4096;
                if ((mix(traits + window / 8) >>> 8) % 200 == 0) rtt += usual * 3;
                if (random.nextInt(1000) < 3) rows.longs(2).addNull();
                else rows.longs(2).add(rtt);
            }
            batches.add(Batch.of("probe-" + site + "-" + batch / 4, from, from + 250, false, rows));
            rows.truncate(0);
        }
        return batches;
    }

    record Part(int region, List<byte[]> byRange) {}

    static final class Job {
        final String name;
        final QueryPlan plan;
        final CompiledQuery query;
        final Map<List<Integer>, StageRunner> runners = new HashMap<>();
        final Map<List<Long>, Part> fromSites = new HashMap<>();
        final long[] nanos, bytes, wideBytes;
        final List<List<Long>> waits = new ArrayList<>();
        final WireWriter results = new WireWriter();
        List<List<Part>> previous = List.of();

        Job(String name, QueryPlan plan) {
            this.name = name;
            this.plan = plan;
            query = Engine.compile(plan);
            nanos = new long[plan.stages().size()];
            bytes = nanos.clone();
            wideBytes = nanos.clone();
            for (Stage _ : plan.stages()) waits.add(new ArrayList<>());
        }

        int slices(int stage) {
            return plan.stages().get(stage).splittable() ? SLICES : 1;
        }

        KeyRange range(int consumer, Stage.Edge edge, int slice) {
            return edge.sliced() ? new KeyRange(slice, slices(consumer)) : KeyRange.ALL;
        }

        List<KeyRange> wanted(int stage) {
            var ranges = new TreeSet<KeyRange>();
            for (int consumer = 0; consumer < nanos.length; consumer++)
                for (Stage.Edge edge : plan.stages().get(consumer).inputs())
                    for (int slice = 0; edge.from() == stage && slice < slices(consumer); slice++) ranges.add(range(consumer, edge, slice));
            return ranges.isEmpty() ? List.of(KeyRange.ALL) : List.copyOf(ranges);
        }

        /** A shared job's members have final stages of their own, which cost next to nothing and are left out. */
        void run(int index, List<List<List<Batch>>> drawn, boolean isTimed) {
            var made = new ArrayList<List<Part>>();
            for (int s = 0; s < nanos.length - 1; s++) {
                Stage stage = plan.stages().get(s);
                var parts = new ArrayList<Part>();
                if (stage.scope() == Stage.Scope.SITE) for (int site = 0; site < SITES; site++) parts.add(atSite(s, site, index % DRAWN, drawn));
                else
                    for (int region = 0; region < (stage.scope() == Stage.Scope.REGION ? REGIONS : 1); region++)
                        for (int slice = 0; slice < slices(s); slice++) parts.add(later(s, region, slice, index, made, isTimed));
                made.add(parts);
                for (Part part : parts) for (byte[] frame : part.byRange) bytes[s] += isTimed ? frame.length : 0;
            }
            previous = made;
            for (Stage.Edge edge : plan.stages().getLast().inputs()) for (Part part : made.get(edge.from())) results.raw(part.byRange.getFirst());
        }

        /** A site's frames say nothing of their window, so a few serve for all. */
        Part atSite(int stage, int site, long window, List<List<List<Batch>>> drawn) {
            return fromSites.computeIfAbsent(List.of((long) stage, (long) site, window), _ -> {
                List<Batch> batches = "measurements".equals(plan.stages().get(stage).stream()) ? drawn.get((int) window).get(site) : List.of();
                SiteRunner runner = query.siteRunner(stage, "region-" + site % REGIONS, "site-" + site);
                return new Part(site % REGIONS, runner.encoders(FIRST + window, batches, wanted(stage)).stream().map(Supplier::get).toList());
            });
        }

        Part later(int s, int region, int slice, int index, List<List<Part>> made, boolean isTimed) {
            StageRunner runner = runners.computeIfAbsent(List.of(s, region, slice), _ -> query.stageRunner(s, FIRST));
            List<Stage.Edge> edges = plan.stages().get(s).inputs();
            runner.divide(Stream.concat(Stream.of(KeyRange.ALL), wanted(s).stream()).distinct().toList());
            long started = now(), lastInput = started;
            for (int input = 0; input < edges.size(); input++) {
                Stage.Edge edge = edges.get(input);
                List<List<Part>> window = edge.lagWindows() == 0 ? made : previous;
                for (Part part : window.isEmpty() ? List.<Part>of() : window.get(edge.from())) {
                    if (edge.sameRegion() && part.region != region) continue;
                    byte[] frame = part.byRange.get(wanted(edge.from()).indexOf(range(s, edge, slice)));
                    if (isTimed && part.region != region) wideBytes[s] += frame.length;
                    if (frame.length > 1000) lastInput = now();
                    runner.accept(input, frame);
                }
                runner.complete(input);
            }
            List<byte[]> frames = finish(runner, s);
            long finished = now();
            runner.advance();
            if (isTimed) {
                nanos[s] += now() - started;
                waits.get(s).add(finished - lastInput);
            }
            return new Part(region, frames);
        }

        List<byte[]> finish(StageRunner runner, int stage) {
            return wanted(stage).stream().map(runner.finishParts()::get).toList();
        }
    }

    static long now() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static List<Job> jobs(String file) throws Exception {
        String script = Files.readString(Path.of("examples/lanternet.sql")) + Files.readString(Path.of(file));
        var families = new LinkedHashMap<Object, List<Planner.DeclaredQuery>>();
        for (Planner.Declaration it : new SqlPlanner().plan(List.of(), script))
            if (it instanceof Planner.DeclaredQuery query)
                families.computeIfAbsent(Objects.requireNonNullElse((Object) new Candidate(query.plan(), 0).family(), query), _ -> new ArrayList<>()).add(query);
        var jobs = new ArrayList<Job>();
        for (var family : families.values()) {
            List<Candidate> members = family.stream().map(query -> new Candidate(query.plan(), 0)).toList();
            jobs.add(new Job(family.getFirst().name() + " x" + family.size(), family.size() == 1 ? family.getFirst().plan() : SharedPlan.of(members, Long.MAX_VALUE)));
        }
        jobs.removeIf(job -> !job.name.matches(System.getProperty("only", ".*")));
        return jobs;
    }

    public static void main(String[] args) throws Exception {
        List<Job> jobs = jobs(args[0]);
        if (Boolean.getBoolean("explain")) for (Job job : jobs) System.out.println(job.name + "\n" + PlanText.describe(job.plan));
        var drawn = new ArrayList<List<List<Batch>>>();
        for (int window = 0; window < DRAWN; window++) {
            drawn.add(new ArrayList<>());
            for (int site = 0; site < SITES; site++) drawn.getLast().add(draw(FIRST + window, site));
        }
        for (int index = 0; index < WINDOWS; index++) for (Job job : jobs) job.run(index, drawn, index >= WINDOWS - TIMED);
        double nanos = 0, siteBytes = 0, wideBytes = 0;
        var results = new WireWriter();
        for (Job job : jobs) {
            for (int s = 0; s < job.nanos.length - 1; s++) {
                Stage.Scope scope = job.plan.stages().get(s).scope();
                List<Long> waits = job.waits.get(s).stream().sorted().toList();
                if (job.bytes[s] > 50_000L * TIMED || job.nanos[s] > 3L * ROWS * TIMED)
                    System.out.printf("%-20s %d %-6s %6.1f ns a row, %5.1f ms after the last input, sends %,9d B%n", job.name, s, scope,
                            job.nanos[s] / (double) ROWS / TIMED, waits.isEmpty() ? 0 : waits.get(waits.size() / 2) / 1e6, job.bytes[s] / TIMED);
                nanos += job.nanos[s];
                wideBytes += job.wideBytes[s];
                if (scope == Stage.Scope.SITE) siteBytes += job.bytes[s];
            }
            results.raw(job.results.toBytes());
        }
        System.out.printf("later stages %.1f ns a row; from sites %,.0f B; between regions %,.0f B; last frames %s%n",
                nanos / ROWS / TIMED, siteBytes / TIMED, wideBytes / TIMED, Digest.of(results.toBytes()));
    }
}
