package dev.braid.replica.output;

import dev.braid.replica.flow.FrameEnvelope;
import dev.braid.replica.flow.QueryCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A window's output: whole, and divided for consumers that run in slices. Built off the loop. */
public record Frame(long window, byte[] whole, Map<Integer, List<byte[]>> divisions) {
    public static Frame whole(long window, byte[] whole) {
        return new Frame(window, whole, Map.of());
    }

    public static Frame divided(
            long window, FrameEnvelope envelope, QueryCode code, int stage, List<Integer> partCounts) {
        var divisions = new HashMap<Integer, List<byte[]>>();
        for (int count : partCounts)
            divisions.put(
                    count,
                    envelope.divide(rows -> code.get().slice(stage, rows, count)).stream()
                            .map(FrameEnvelope::encode)
                            .toList());
        return new Frame(window, envelope.encode(), divisions);
    }

    /** {@code payloads} has the envelope's rows, divided for some numbers of slices. It must have no late rows. */
    public static Frame of(long window, FrameEnvelope envelope, Map<Integer, List<byte[]>> payloads) {
        var divisions = new HashMap<Integer, List<byte[]>>();
        payloads.forEach((count, parts) -> divisions.put(
                count,
                parts.stream()
                        .map(payload -> new FrameEnvelope(envelope.coverage(), payload).encode())
                        .toList()));
        return new Frame(window, envelope.encode(), divisions);
    }

    /** Null if it was not divided into so many. */
    byte @Nullable [] part(int part, int parts) {
        if (parts == 1) return whole;
        List<byte[]> division = divisions.get(parts);
        return division == null ? null : division.get(part);
    }

    long bytes() {
        long bytes = whole.length;
        for (List<byte[]> division : divisions.values()) for (byte[] part : division) bytes += part.length;
        return bytes;
    }
}
