package dev.braid.gateway.metrics;

import dev.braid.platform.Metrics;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.DoubleSupplier;

/**
 * A node's figures. Any thread may declare and count. Prometheus's classes are loaded, and gauges read, only at a
 * scrape.
 */
public final class NodeMetrics implements Metrics {
    static final long[] BUCKET_BOUNDS_MICROS = {
        250,
        500,
        1_000,
        2_500,
        5_000,
        10_000,
        15_000,
        25_000,
        50_000,
        100_000,
        250_000,
        500_000,
        750_000,
        1_000_000,
        1_500_000,
        2_000_000,
        5_000_000,
        10_000_000,
        60_000_000
    };

    /** One combination of a name and labels. */
    sealed interface Series {}

    static final class Total implements Series, Counter {
        final AtomicLong value = new AtomicLong();

        @Override
        public void add(long amount) {
            value.addAndGet(amount);
        }
    }

    record Reading(DoubleSupplier value) implements Series {}

    static final class Distribution implements Series, Timing {
        final AtomicLongArray counts = new AtomicLongArray(BUCKET_BOUNDS_MICROS.length + 1);
        final DoubleAdder sumNanos = new DoubleAdder();

        @Override
        public void record(long nanos) {
            int found = Arrays.binarySearch(BUCKET_BOUNDS_MICROS, Math.ceilDiv(nanos, 1000));
            counts.incrementAndGet(found < 0 ? -found - 1 : found);
            sumNanos.add((double) nanos);
        }
    }

    record Family(String name, String help, Map<List<String>, Series> byLabels) {}

    private final Map<String, Family> families = new TreeMap<>();

    @Override
    public synchronized Counter counter(String name, String help, String... labels) {
        return (Counter) series(name, help).computeIfAbsent(List.of(labels), _ -> new Total());
    }

    @Override
    public synchronized void gauge(String name, String help, DoubleSupplier value, String... labels) {
        series(name, help).put(List.of(labels), new Reading(value));
    }

    @Override
    public synchronized Timing timing(String name, String help, String... labels) {
        return (Timing) series(name, help).computeIfAbsent(List.of(labels), _ -> new Distribution());
    }

    /** Removes every series of a name, for gauges whose labels come and go. */
    public synchronized void forget(String name) {
        families.remove(name);
    }

    /** Reads every figure. */
    public synchronized Scrape scrape() {
        return new Scrape(families.values());
    }

    private Map<List<String>, Series> series(String name, String help) {
        return families.computeIfAbsent(name, _ -> new Family(name, help, new LinkedHashMap<>()))
                .byLabels();
    }
}
