package dev.braid.simulator.client;

import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.StreamDefinition;
import dev.braid.wire.Windows;
import java.util.random.RandomGenerator;

/** What the sources send. With few prefixes, a little data gives baselines, anomalies and ties. */
public record Traffic(long batchMillis, int mostRows, int prefixes) {
    public static final Traffic USUAL = new Traffic(250, 8, 10);

    /** Some batches hold rows of two windows, and may be late for one of them only. */
    private static final Traffic STRADDLING = new Traffic(300, 8, 10);

    /** Batches and frames take several datagrams, so they need repair and reassembly. */
    private static final Traffic HEAVY = new Traffic(250, 250, 250);

    private static final long[] ODD_RTTS = {0, -1, 1, 10_000_000, 10_000_001, Long.MAX_VALUE, Long.MIN_VALUE};

    public static Traffic draw(RandomGenerator random) {
        return switch (random.nextInt(12)) {
            case 0 -> HEAVY;
            case 1, 2 -> STRADDLING;
            default -> USUAL;
        };
    }

    Rows rows(StreamDefinition stream, long from, long until, RandomGenerator random) {
        var rows = new Rows(stream.schema());
        boolean measurements = stream.schema().indexOf("rtt_us") >= 0;
        for (int left = measurements ? random.nextInt(mostRows + 1) : random.nextInt(30) / 29; left > 0; left--) {
            rows.longs(0).add(random.nextLong(from, until));
            int prefix = Math.min(random.nextInt(prefixes), random.nextInt(prefixes));
            if (measurements) addMeasurement(rows, prefix, Windows.of(from), random);
            else addRouteChange(rows, prefix, random);
            for (int column = 0; column < stream.schema().size(); column++)
                if (measurements && stream.schema().field(column).added())
                    rows.longs(column).add(random.nextInt(30));
        }
        return rows;
    }

    private static void addMeasurement(Rows rows, int prefix, long window, RandomGenerator random) {
        rows.nets(1).add(address(prefix, random));
        boolean troubled = (window / 3 + prefix) % 5 == 0;
        if (random.nextInt(troubled ? 4 : 40) == 0) rows.column(2).addNull();
        else if (random.nextInt(100) == 0) rows.longs(2).add(ODD_RTTS[random.nextInt(ODD_RTTS.length)]);
        else rows.longs(2).add((troubled ? 90_000 : 20_000) + 1000L * random.nextInt(5));
    }

    private static void addRouteChange(Rows rows, int prefix, RandomGenerator random) {
        Net address = address(prefix, random);
        rows.nets(1).add(address.truncate((address.isV6() ? 48 : 24) - random.nextInt(3)));
        rows.texts(2).add("announce");
        rows.longs(3).add(64_500 + prefix);
        for (int optional = 4; optional < rows.schema().size(); optional++)
            rows.column(optional).addNull();
    }

    private static Net address(int prefix, RandomGenerator random) {
        int host = random.nextInt(256);
        return prefix % 3 == 2
                ? new Net((0x2001_0db8L << 32) | ((long) prefix << 16), host, Net.V6 + 128)
                : new Net(((198L << 24) | (18 << 16) | ((long) prefix << 8) | host) << 32, 0, 32);
    }
}
