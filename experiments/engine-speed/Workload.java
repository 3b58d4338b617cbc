import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Skewed measurements and routing changes. Every window is drawn afresh. */
final class Workload {
    static final long FIRST_WINDOW = 1_799_145_600L;
    static final int REGIONS = 5;
    static final int PROBES = 4_000;
    static final long LOST = Long.MIN_VALUE;
    static final Schema MEASUREMENTS = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT");
    static final Schema ROUTE_CHANGES = Schema.parse("ts TIMESTAMP, prefix CIDR, kind VARCHAR, origin_as BIGINT, as_path VARCHAR");

    /** One window's measurements, its changed prefixes, and both as each site's batches. */
    record Window(int[] probes, int[] ranks, long[] rtts, List<Net> changes, List<List<Batch>> measured, List<Batch> routed) {}

    final Net[] prefixes;
    final int sites;
    private final int rows;
    private final int batchRows;
    private final int changes;
    private final double[] cumulative;
    private final SplittableRandom random;

    /**
     * @param data "peers": 50,000 scattered IPv4 prefixes with a skew of 1.1, as the Flink and Jet jobs were timed on;
     *     "lanternet": 120,000 in clusters of 16, a quarter IPv6, with a skew of 1; "wide": 2 million like those
     * @param scale multiplies the prefixes, the rows and the changes
     */
    Workload(String data, int scale, int sites, int batchRows, long seed) {
        boolean peers = data.equals("peers");
        this.sites = sites;
        this.batchRows = batchRows;
        random = new SplittableRandom(seed);
        rows = 400_000 * scale;
        changes = (peers ? 200 : 500) * scale;
        prefixes = new Net[(peers ? 50_000 : data.equals("wide") ? 2_000_000 : 120_000) * scale];
        int cluster = peers ? 1 : 16;
        int[] blocks = random.ints(11 * 65536 / cluster, 224 * 65536 / cluster).distinct().limit(prefixes.length / cluster).toArray();
        for (int block = 0; block < blocks.length; block++) {
            boolean v6 = !peers && random.nextInt(4) == 0;
            long base = v6 ? 2L << 60 | (random.nextLong() >>> 24) << 20 : (long) blocks[block] * cluster << 40;
            for (long i = 0; i < cluster; i++)
                prefixes[block * cluster + (int) i] = v6 ? new Net(base | i << 16, 0, Net.V6 + 48) : new Net(base | i << 40, 0, 24);
        }
        cumulative = new double[prefixes.length];
        Arrays.setAll(cumulative, rank -> Math.pow(rank + 1, peers ? -1.1 : -1));
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    int regionOf(int probe) {
        return probe % sites % REGIONS;
    }

    Window draw(int index) {
        var window = new Window(new int[rows], new int[rows], new long[rows], new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        long start = (FIRST_WINDOW + index) * 1000;
        for (int site = 0; site < sites; site++) window.measured().add(new ArrayList<>());
        var batch = new Rows(MEASUREMENTS);
        for (int row = 0; row < rows; row++) {
            int probe = row / batchRows % PROBES;
            int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
            int rank = found < 0 ? -found - 1 : found;
            long rtt = roundTrip(rank, regionOf(probe), index);
            window.probes()[row] = probe;
            window.ranks()[row] = rank;
            window.rtts()[row] = rtt;
            Net prefix = prefixes[rank];
            long host = random.nextInt(1, 255);
            batch.longs(0).add(start + random.nextInt(1000));
            batch.nets(1).add(prefix.isV6() ? new Net(prefix.high(), host, Net.V6 + 128) : new Net(prefix.high() | host << 32, 0, 32));
            if (rtt == LOST) batch.longs(2).addNull();
            else batch.longs(2).add(rtt);
            if (batch.size() < batchRows) continue;
            window.measured().get(probe % sites).add(Batch.of("probe-" + probe, start, start + 1000, false, batch));
            batch.truncate(0);
        }
        window.routed().add(drawChanges(start, window.changes()));
        return window;
    }

    /** 1% are lost, 0.02% are out of range, and at any time one prefix in 500 is three times slower. */
    private long roundTrip(int rank, int region, int window) {
        int draw = random.nextInt(10_000);
        if (draw < 100) return LOST;
        if (draw < 102) return draw == 100 ? 0 : 10_000_001;
        long usual = 5_000 + (rank * 7_919L + region * 50_021) % 250_000;
        return (usual + random.nextLong(usual / 5)) * ((rank + window / 4 * 37) % 500 == 0 ? 3 : 1);
    }

    /** Seven in ten are a measured prefix, and the others are up to 8 bits shorter. */
    private Batch drawChanges(long start, List<Net> changed) {
        var batch = new Rows(ROUTE_CHANGES);
        for (int i = 0; i < changes; i++) {
            Net prefix = prefixes[random.nextInt(prefixes.length)];
            changed.add(prefix.truncate(prefix.length() - (random.nextInt(10) < 7 ? 0 : random.nextInt(1, 9))));
            batch.longs(0).add(start + i * 1000L / changes);
            batch.nets(1).add(changed.getLast());
            batch.texts(2).add("announce");
            batch.longs(3).add(originOf(changed.getLast()));
            batch.texts(4).addNull();
        }
        return Batch.of("collector", start, start + 1000, false, batch);
    }

    static long originOf(Net prefix) {
        return Math.floorMod(prefix.high() * 31 + prefix.shape(), 997);
    }
}
