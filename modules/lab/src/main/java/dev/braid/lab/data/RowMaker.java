package dev.braid.lab.data;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.plan.StatelessRandom;
import java.util.Arrays;

/** Makes any batch of any source, as a pure function of the seed and the start. Threads may share one. */
public final class RowMaker {
    private static final int NET_BITS = 23;
    private static final int EPISODE_MILLIS = 8000;
    private static final int BURST_MILLIS = 2000;
    private static final long[] ODD_ROUND_TRIPS = {-7, 0, 1, 1, 999, 10_000_001, 10_000_001, 4_000_000_000L};
    private static final long LONGEST_KEPT = 10_000_000;

    /** How many bits shorter than a measurement's prefix a routing change is. The negative one covers nothing. */
    private static final int[] SHORTER_BY = {0, 0, 0, 0, 1, 2, 8, -2};

    private final Scenario scenario;
    private final long startMillis;
    private final long seed;
    private final Zipf popularity;
    private final Zipf instability;
    private final double[] probeRates;

    public RowMaker(Scenario scenario, Clock clock) {
        this.scenario = scenario;
        startMillis = clock.startMillis();
        seed = StatelessRandom.roll(scenario.seed(), -2);
        popularity = new Zipf(scenario.data().prefixes(), scenario.data().zipf());
        instability = new Zipf(scenario.data().prefixes(), 0.4);
        Scenario.Probes probes = scenario.probes();
        probeRates = new double[probes.ramp().byRows() ? probes.ramp().steps() : 1];
        Arrays.setAll(
                probeRates,
                step -> probes.rowsPerSecond()
                        / probes.count()
                        * (probes.ramp().byRows() ? probes.ramp().share(step) : 1));
    }

    public int rowCount(PlannedSource source, int batch) {
        if (batch == 0) return 0;
        double perBatch = rowsPerSecond(source, batch) * source.batchMs() / 1000;
        double turn = batch + source.index() % 16 / 16.0;
        return (int) ((long) ((turn + 1) * perBatch) - (long) (turn * perBatch));
    }

    public void make(PlannedSource source, int batch, MadeRows rows) {
        rows.resize(rowCount(source, batch));
        long dice = StatelessRandom.roll(StatelessRandom.roll(seed, source.index()), batch);
        long from = source.from(batch);
        long region = source.site().region().hashCode();
        for (int row = 0; row < rows.size; row++) {
            long roll = StatelessRandom.roll(dice, row);
            long time = from + StatelessRandom.below(roll, source.batchMs());
            rows.times[row] = startMillis + time;
            if (source.feed()) change(roll, rows, row);
            else measure(roll, time, region, rows, row);
        }
    }

    private double rowsPerSecond(PlannedSource source, int batch) {
        if (!source.feed()) {
            long step = (source.from(batch) / 1000 - scenario.warmUp())
                    / Math.max(1, scenario.probes().ramp().every());
            double rate = probeRates[Math.clamp(step, 0, probeRates.length - 1)];
            double second = (double) source.from(batch) / 1000 - scenario.warmUp();
            for (Scenario.Surge surge : scenario.probes().surges())
                if (second >= surge.at() && second < surge.at() + surge.lasting()) rate *= surge.factor();
            return rate;
        }
        Scenario.Routes routes = scenario.routes();
        long period = 1000L * routes.burstEvery();
        boolean burst = period > 0 && source.from(batch) % period >= period - BURST_MILLIS;
        return (burst ? routes.burstRowsPerSecond() : routes.rowsPerSecond()) / routes.feeds();
    }

    private void measure(long roll, long time, long region, MadeRows rows, int row) {
        Scenario.Data data = scenario.data();
        int rank = popularity.rank(roll);
        long traits = StatelessRandom.roll(~seed, rank);
        long luck = StatelessRandom.roll(roll, 0);
        int host = 1 + (int) (luck & 0x7f);
        long net = net(rank, traits);
        rows.addresses[row] = MadeRows.isV4(net) ? net | host : net | ((luck >> 7) & 3);
        rows.details[row] = MadeRows.isV4(net) ? 0 : host;

        long path = StatelessRandom.roll(traits, region);
        long usual = 8000L + StatelessRandom.below(path, 240_000);
        long rtt = usual + usual * ((luck >> 9) & 0xff) / 4096;
        double lossPct = data.lossPct();
        long episode = StatelessRandom.roll(path, (time + (path & 0xffff)) / EPISODE_MILLIS);
        if (StatelessRandom.hits(episode, data.anomalyPct())) {
            if ((episode & 1) == 0) rtt += usual * ((episode >> 1) & 15) / 2;
            else lossPct = 5 + 3 * ((episode >> 1) & 15);
        }
        if (StatelessRandom.hits(luck, lossPct)) rtt = MadeRows.NULL;
        else if (StatelessRandom.hits(~luck, data.oddPct())) rtt = odd((int) (luck >> 17) & 511);
        rows.values[row] = rtt;
    }

    /** The longest kept round trip is rare, or it would fill the top of every ranking with equal scores. */
    private static long odd(int choice) {
        return choice == 0 ? LONGEST_KEPT : ODD_ROUND_TRIPS[choice % ODD_ROUND_TRIPS.length];
    }

    private void change(long roll, MadeRows rows, int row) {
        int rank = instability.rank(roll);
        long traits = StatelessRandom.roll(~seed, rank);
        long luck = StatelessRandom.roll(roll, 0);
        long net = net(rank, traits);
        int length = (MadeRows.isV4(net) ? 24 : 48) - SHORTER_BY[(int) (luck & 7)];
        rows.addresses[row] = net & (-1L << ((MadeRows.isV4(net) ? 32 : 64) - length));
        rows.details[row] = length;
        rows.values[row] = StatelessRandom.hits(luck, 20) ? MadeRows.NULL : 1 + (traits & 0x3ffff);
    }

    /** The first address of a rank's /24 or /48. Multiplying by an odd number scatters the ranks without a clash. */
    private long net(int rank, long traits) {
        long number = (rank * 0x5bd1e9L + seed) & ((1 << NET_BITS) - 1);
        if (StatelessRandom.below(traits, 100) >= scenario.data().ipv6Pct()) return (number + (16 << 16)) << 8;
        return ((0x2a00 + (number >> 16)) << 48) | (((number >> 4) & 0xfff) << 32) | ((number & 15) << 16);
    }
}
