package dev.braid.replica.output;

import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.replica.Coverage;
import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.QueryCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A window's output, as the key ranges that consumers have wanted. Only a site stage's may lack the whole. Built off the loop. */
public record Frame(long window, SortedMap<KeyRange, byte[]> parts) {
    public static Frame whole(long window, byte[] whole) {
        return new Frame(window, new TreeMap<>(Map.of(KeyRange.ALL, whole)));
    }

    /** An encoded envelope for each range. */
    public static Frame of(long window, List<KeyRange> ranges, List<byte[]> envelopes) {
        var parts = new TreeMap<KeyRange, byte[]>();
        for (int i = 0; i < ranges.size(); i++) parts.put(ranges.get(i), envelopes.get(i));
        return new Frame(window, parts);
    }

    /** Finishes a runner's window. */
    public static Frame of(long window, Coverage coverage, StageRunner runner, QueryCode code, int stage) {
        var parts = new TreeMap<>(runner.finishParts());
        List<KeyRange> ranges = List.copyOf(parts.keySet());
        List<List<byte[]>> late = runner.lateRows().stream()
                .map(rows -> code.get().slice(stage, rows, ranges))
                .toList();
        parts.replaceAll((range, rows) -> FrameEnvelope.ofPart(coverage, rows, late, ranges.indexOf(range))
                .encode());
        return new Frame(window, parts);
    }

    /** What a stage after the sites writes. It spools the whole, which suits any later consumer. */
    public static List<KeyRange> withWhole(List<KeyRange> ranges) {
        return Stream.concat(Stream.of(KeyRange.ALL), ranges.stream())
                .distinct()
                .toList();
    }

    public byte[] whole() {
        return Objects.requireNonNull(parts.get(KeyRange.ALL));
    }

    /** With those of these ranges too that it can be divided into. */
    public Frame divided(List<KeyRange> ranges, QueryCode code, int stage) {
        var bySource = new TreeMap<KeyRange, List<KeyRange>>();
        for (KeyRange range : ranges)
            if (!parts.containsKey(range) && sourceOf(range) instanceof KeyRange source)
                bySource.computeIfAbsent(source, _ -> new ArrayList<>()).add(range);
        Frame divided = this;
        for (var source : bySource.entrySet()) {
            List<KeyRange> wanted = source.getValue();
            FrameEnvelope envelope = FrameEnvelope.decode(Objects.requireNonNull(parts.get(source.getKey())));
            divided = divided.with(of(
                    window,
                    wanted,
                    envelope.divide(rows -> code.get().slice(stage, rows, wanted)).stream()
                            .map(FrameEnvelope::encode)
                            .toList()));
        }
        return divided;
    }

    /** The narrowest part that has all of a range's keys, if one has. */
    @Nullable
    KeyRange sourceOf(KeyRange range) {
        KeyRange source = null;
        for (KeyRange held : parts.keySet())
            if (held.contains(range) && (source == null || held.slices() > source.slices())) source = held;
        return source;
    }

    /** With the parts of another frame of its window too. */
    Frame with(Frame other) {
        var all = new TreeMap<>(parts);
        all.putAll(other.parts);
        return new Frame(window, all);
    }

    long bytes() {
        long bytes = 0;
        for (byte[] part : parts.values()) bytes += part.length;
        return bytes;
    }
}
