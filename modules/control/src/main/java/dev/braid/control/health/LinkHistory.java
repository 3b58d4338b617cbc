package dev.braid.control.health;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.placement.Delays;
import dev.braid.overlay.Routes;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The lasting delay of each link. That is the least of the recent samples, since queues and pauses only ever add to a
 * delay, plus something for loss and for having failed lately.
 */
public final class LinkHistory {
    private static final long BUCKET_NANOS = Seconds.nanos(20);
    private static final int BUCKET_SAMPLES = 3;
    private static final long SAME_SAMPLE_NANOS = Seconds.nanos(1);
    private static final double MILLIS_PER_LOSS = 300;
    private static final double DETOUR_MILLIS = 20;
    private static final double MILLIS_PER_OUTAGE = 8;
    private static final double MOST_OUTAGES = 5;
    private static final double LARGEST_NOISE_MILLIS = 20;
    private static final int NOISE_SAMPLES = 64;
    private static final double OUTAGE_HALF_LIFE_NANOS = Seconds.nanos(1800);

    /** A link from one site to another. */
    public static final class Link {
        private float earlier = Float.NaN;
        private float lately = Float.NaN;
        private float outages;
        private long bucketNanos;
        private long sampleNanos;
        private int samples;
        private int roundTripMicros;
        private float loss;
        private boolean up = true;
        private int failuresInARow;
        private @Nullable NodeId measuredBy;

        public boolean isUp() {
            return up;
        }

        /** Each failure is of another node at the far site, since the overlay tries them in turn. */
        public int failuresInARow() {
            return failuresInARow;
        }

        public NodeId measuredBy() {
            return Objects.requireNonNull(measuredBy);
        }

        public long sampleNanos() {
            return sampleNanos;
        }

        public double roundTripMillis() {
            return roundTripMicros / 1000.0;
        }

        public double loss() {
            return loss;
        }

        private double lastingMillis() {
            double least = Float.isNaN(earlier) ? lately : Math.min(earlier, lately);
            // The first outage is forgiven, so that one cut is not followed by a round of moves.
            return least + MILLIS_PER_OUTAGE * Math.clamp(outages - 1, 0, MOST_OUTAGES);
        }
    }

    private final SortedMap<String, SortedMap<String, Link>> links = new TreeMap<>();
    /** What placement needs of each link, as a matrix that is quick to copy. */
    private final Map<String, float[]> lastingMillis = new HashMap<>();

    private final Map<String, Integer> columns = new HashMap<>();
    private final Map<String, Long> changedNanos = new HashMap<>();
    private double noiseMillis;

    /** A node measures each link only now and then, and reports the same finding until the next. */
    void record(NodeId by, Site from, Site to, Routes.Link sample, long reportNanos) {
        long nanos = reportNanos - sample.ageMillis() * 1_000_000;
        if (sample.up() && sample.roundTripMicros() == 0) return;
        Link link =
                links.computeIfAbsent(from.name(), _ -> new TreeMap<>()).computeIfAbsent(to.name(), _ -> new Link());
        if (link.measuredBy != null && nanos - link.sampleNanos < SAME_SAMPLE_NANOS) return;
        link.sampleNanos = nanos;
        link.measuredBy = by;
        link.failuresInARow = sample.up() ? 0 : link.failuresInARow + 1;
        if (link.up != sample.up()) {
            link.up = sample.up();
            changedNanos.put(from.name(), reportNanos);
            changedNanos.put(to.name(), reportNanos);
            if (!link.up) link.outages++;
        }
        if (link.roundTripMicros > 0 && link.up) {
            double stepMillis = Math.abs(sample.roundTripMicros() - link.roundTripMicros) / 2000.0;
            noiseMillis += (Math.min(stepMillis, LARGEST_NOISE_MILLIS) - noiseMillis) / NOISE_SAMPLES;
        }
        link.roundTripMicros = (int) Math.min(Integer.MAX_VALUE, sample.roundTripMicros());
        link.loss = (float) sample.loss();
        double oneWay = sample.roundTripMicros() / 2000.0;
        float millis = (float)
                (link.up
                        ? oneWay + MILLIS_PER_LOSS * sample.loss()
                        : oneWay == 0 ? Double.NaN : 1.3 * oneWay + DETOUR_MILLIS);
        if (Float.isNaN(millis)) return;
        if (link.samples == 0 || (link.samples >= BUCKET_SAMPLES && nanos - link.bucketNanos >= BUCKET_NANOS)) {
            if (!Float.isNaN(link.lately))
                link.outages *=
                        (float) StrictMath.pow(0.5, (double) (nanos - link.bucketNanos) / OUTAGE_HALF_LIFE_NANOS);
            link.earlier = link.lately;
            link.lately = millis;
            link.bucketNanos = nanos;
            link.samples = 0;
        } else link.lately = Math.min(link.lately, millis);
        link.samples++;
        enter(from, to, link);
    }

    private void enter(Site from, Site to, Link link) {
        int column = columns.computeIfAbsent(to.name(), _ -> columns.size());
        float[] row = lastingMillis.getOrDefault(from.name(), new float[0]);
        if (column >= row.length) {
            int known = row.length;
            row = Arrays.copyOf(row, columns.size());
            Arrays.fill(row, known, row.length, Float.NaN);
            lastingMillis.put(from.name(), row);
        }
        row[column] = (float) link.lastingMillis();
    }

    public SortedMap<String, Link> from(String site) {
        return links.getOrDefault(site, Collections.emptySortedMap());
    }

    /** By how much a link's delay differs from one measurement to the next, on average over all links lately. */
    public double noiseMillis() {
        return noiseMillis;
    }

    /** Whether a link from or to this site has gone down or come back since this time. */
    public boolean changedSince(String site, long nanos) {
        return changedNanos.get(site) instanceof Long changed && changed - nanos > 0;
    }

    /** A copy that other threads may read. */
    public Delays.Measured snapshot() {
        Map<String, Integer> indexes = new HashMap<>(columns);
        var rows = new HashMap<String, float[]>();
        lastingMillis.forEach((from, row) -> rows.put(from, row.clone()));
        return (from, to) -> {
            float[] row = rows.get(from);
            Integer index = indexes.get(to);
            return row == null || index == null || index >= row.length ? Double.NaN : row[index];
        };
    }
}
