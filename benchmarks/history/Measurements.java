package dev.braid.history.rows;

import dev.braid.frame.*;
import java.util.*;

/** Batches of 250 ms: 120,000 prefixes by Zipf's law, a quarter of them IPv6, with random hosts, and round trips within 4% of each prefix's usual one. */
public class Measurements {
    public static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT");

    public static List<Batch> of(long window, int sources) {
        var random = new SplittableRandom(window);
        var batches = new ArrayList<Batch>();
        for (long from = window * 1000; from < window * 1000 + 1000; from += 250)
            for (int source = 0; source < sources; source++) {
                var rows = new Rows(SCHEMA);
                for (int row = 0; row < 25; row++) {
                    long bits = new SplittableRandom((long) Math.pow(120_000, random.nextDouble())).nextLong(), host = random.nextInt(256);
                    rows.longs(0).add(from + random.nextInt(250));
                    if ((bits & 3) > 0) rows.nets(1).add(bits & -1L << 40 | host << 32, 0, 32);
                    else rows.nets(1).add(1L << 61 | bits >>> 19 << 16 | (random.nextBoolean() ? 0 : random.nextInt(1 << 16)), host, Net.V6 + 128);
                    if (random.nextInt(333) == 0) rows.column(2).addNull();
                    else rows.longs(2).add((long) ((5000 + (bits >>> 2) % 200_000) * random.nextDouble(0.96, 1.04)));
                }
                batches.add(Batch.of("ams-probe-" + source, from, from + 250, false, rows));
            }
        return batches;
    }
}
