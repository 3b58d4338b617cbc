package dev.braid.simulator.client;

import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.StreamDefinition;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.wire.Windows;
import java.util.random.RandomGenerator;

/** Takes the place of the simulator's own, with rows like the lab's: many prefixes, under a power law. */
public final class Traffic {
    public static final Traffic USUAL = new Traffic();

    public static double rowsPerBatch;
    public static double changesPerBatch;

    private static final double LOG_PREFIXES = Math.log(Integer.getInteger("prefixes", 120_000) + 1);

    private Traffic() {}

    public static Traffic draw(RandomGenerator random) {
        return USUAL;
    }

    public long batchMillis() {
        return 250;
    }

    Rows rows(StreamDefinition stream, long from, long until, RandomGenerator random) {
        var rows = new Rows(stream.schema());
        boolean measurements = stream.name().equals(DrawnGeography.MEASUREMENTS);
        for (int left = (int) ((measurements ? rowsPerBatch : changesPerBatch) + random.nextDouble()); left > 0; left--) {
            long rank = (long) Math.exp(random.nextDouble() * LOG_PREFIXES);
            long traits = mix(rank);
            boolean v6 = traits % 4 == 0;
            long number = (rank * 0x5bd1e9L) & ((1 << 23) - 1);
            int host = 1 + random.nextInt(128);
            Net address = v6
                    ? new Net((0x2a00L << 48) | (number << 16), host, Net.V6 + 128)
                    : new Net((((number + (16 << 16)) << 8) | host) << 32, 0, 32);
            rows.longs(0).add(random.nextLong(from, until));
            rows.nets(1).add(measurements ? address : address.truncate(v6 ? 48 : 24));
            if (measurements) {
                long usual = 8000 + (traits >> 8) % 240_000;
                if (mix(traits + from / 8000) % 100 == 0) usual *= 3;
                if (random.nextInt(333) == 0) rows.column(2).addNull();
                else rows.longs(2).add(usual + usual * random.nextInt(256) / 4096);
            } else {
                rows.texts(2).add("announce");
                rows.longs(3).add(1 + (traits & 0x3ffff));
                rows.column(4).addNull();
            }
        }
        return rows;
    }

    private static long mix(long value) {
        return new java.util.SplittableRandom(value).nextLong() >>> 1;
    }
}
