package dev.braid.agent.formats;

import java.util.Map;

/**
 * Tells a sample from others, by two hashes. Stored ones rest on how they are computed, so that never changes.
 *
 * @param series of its name and all its labels
 * @param point of its time and its value
 */
public record SampleId(long series, long point) {
    /** The labels' order doesn't matter. */
    static long seriesOf(String metric, Map<String, String> labels) {
        long sum = ofMetric(metric);
        for (var label : labels.entrySet()) sum += ofLabel(label.getKey(), label.getValue());
        return sum;
    }

    static long ofMetric(String metric) {
        return hash(1, metric);
    }

    static long ofLabel(String name, String text) {
        return hash(hash(2, name), text);
    }

    /** @param time in the unit of its protocol, which may be finer than a row's */
    static SampleId of(long series, long time, Number value) {
        long bits = value instanceof Long whole ? whole : Double.doubleToLongBits(value.doubleValue());
        return new SampleId(series, mix(mix(time) + bits));
    }

    /** {@link String#hashCode} is the same for many short texts, and two series that shared a hash could lose a sample. */
    static long hash(long seed, String text) {
        long hash = mix(seed + text.length());
        for (int i = 0; i < text.length(); i++)
            hash = Long.rotateLeft((hash ^ text.charAt(i)) * 0x9e3779b97f4a7c15L, 29);
        return mix(hash);
    }

    private static long mix(long bits) {
        long mixed = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
