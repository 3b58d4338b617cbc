package dev.braid.gateway.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A copy of a node's figures, taken on the loop and turned into text on any thread. */
public final class Scrape {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private record Sample(List<String> labels, double value, long[] bucketCounts) {
        Labels prometheusLabels() {
            return Labels.of(labels.toArray(String[]::new));
        }
    }

    private record Copy(String name, String help, NodeMetrics.Series kind, List<Sample> samples) {}

    /** Apart, so that the first scrape sets it up off the loop. */
    private static final class Jvm {
        static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

        static {
            ProcessMetrics.builder().register(REGISTRY);
            JvmMemoryMetrics.builder().register(REGISTRY);
            JvmGarbageCollectorMetrics.builder().register(REGISTRY);
        }
    }

    private final List<Copy> copies = new ArrayList<>();

    Scrape(Collection<NodeMetrics.Family> families) {
        for (NodeMetrics.Family family : List.copyOf(families)) {
            var samples = new ArrayList<Sample>();
            family.byLabels().forEach((labels, series) -> samples.add(sample(labels, series)));
            NodeMetrics.Series kind = family.byLabels().values().iterator().next();
            copies.add(new Copy(family.name(), family.help(), kind, samples));
        }
    }

    /** In Prometheus's text format. */
    public byte[] text() {
        var out = new ByteArrayOutputStream();
        try {
            var writer = PrometheusTextFormatWriter.create();
            writer.write(
                    out,
                    new MetricSnapshots(copies.stream().map(Scrape::snapshot).toList()));
            writer.write(out, Jvm.REGISTRY.scrape());
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return out.toByteArray();
    }

    private static Sample sample(List<String> labels, NodeMetrics.Series series) {
        return switch (series) {
            case NodeMetrics.Total total -> new Sample(labels, total.value.doubleValue(), new long[0]);
            case NodeMetrics.Reading(var value) -> new Sample(labels, value.getAsDouble(), new long[0]);
            case NodeMetrics.Distribution timing ->
                new Sample(
                        labels,
                        timing.sumNanos.sum() / 1e9,
                        IntStream.range(0, timing.counts.length())
                                .mapToLong(timing.counts::get)
                                .toArray());
        };
    }

    private static MetricSnapshot snapshot(Copy copy) {
        return switch (copy.kind()) {
            case NodeMetrics.Total _ -> counter(copy);
            case NodeMetrics.Reading _ -> gauge(copy);
            case NodeMetrics.Distribution _ -> histogram(copy);
        };
    }

    private static MetricSnapshot counter(Copy copy) {
        var counter = CounterSnapshot.builder()
                .name(copy.name().replaceFirst("_total$", ""))
                .help(copy.help());
        for (Sample sample : copy.samples())
            counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(sample.prometheusLabels())
                    .value(sample.value())
                    .build());
        return counter.build();
    }

    private static MetricSnapshot gauge(Copy copy) {
        var gauge = GaugeSnapshot.builder()
                .name(PrometheusNaming.sanitizeMetricName(copy.name()))
                .help(copy.help());
        for (Sample sample : copy.samples())
            gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(sample.prometheusLabels())
                    .value(sample.value())
                    .build());
        return gauge.build();
    }

    private static MetricSnapshot histogram(Copy copy) {
        double[] bounds = DoubleStream.concat(
                        Arrays.stream(NodeMetrics.BUCKET_BOUNDS_MICROS).mapToDouble(micros -> (double) micros / 1e6),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        var histogram = HistogramSnapshot.builder().name(copy.name()).help(copy.help());
        for (Sample sample : copy.samples())
            histogram.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .labels(sample.prometheusLabels())
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, sample.bucketCounts()))
                    .sum(sample.value())
                    .build());
        return histogram.build();
    }
}
