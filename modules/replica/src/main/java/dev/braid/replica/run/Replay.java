package dev.braid.replica.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Builds a run's history while somebody waits for it. Each edge goes back only as far as the state needs it, and goes on by itself, so
 * the work on near input is done while far input is on its way. See journal/stand-ins.md.
 */
final class Replay {
    /** An edge that trails makes up for it with several windows in one hand-off, up to this many bytes. */
    private static final int CATCH_UP_BYTES = 256 << 10;

    private final List<ZoneInput> inputs;
    private final long end;
    private final long[] starts;
    private final long[] cursors;
    private final long[] windowBytes;

    /** @param pasts for each edge that has state, how many windows before {@code end} go into that */
    Replay(List<ZoneInput> inputs, int edges, Map<Integer, Integer> pasts, long first, long end) {
        this.inputs = inputs;
        this.end = end;
        starts = new long[edges];
        Arrays.setAll(starts, edge -> Math.max(first, end - pasts.getOrDefault(edge, 0)));
        cursors = starts.clone();
        windowBytes = new long[edges];
        for (ZoneInput input : inputs) while (input.window() < starts[input.edgeIndex]) input.skip();
    }

    /** The first window of which some edge has not been taken. */
    long next() {
        return Arrays.stream(cursors).min().orElse(end);
    }

    long startOf(ZoneInput input) {
        return starts[input.edgeIndex];
    }

    long nextOf(ZoneInput input) {
        return cursors[input.edgeIndex];
    }

    /** Of the newest window that each edge has given. */
    long windowBytes() {
        return Arrays.stream(windowBytes).sum();
    }

    /** What has come for the next hand-off. */
    List<Computation.Past> takeReady() {
        var ready = new ArrayList<Computation.Past>();
        long mostTaken = 0;
        for (int edge = 0; edge < cursors.length; edge++) mostTaken = Math.max(mostTaken, cursors[edge] - starts[edge]);
        for (int edge = 0; edge < cursors.length; edge++) {
            long level = Math.min(end, starts[edge] + mostTaken + 1);
            for (long bytes = 0;
                    cursors[edge] < level && bytes < CATCH_UP_BYTES && isReady(edge);
                    bytes += windowBytes[edge]) ready.add(take(edge));
        }
        return ready;
    }

    private boolean isReady(int edge) {
        return due(edge).stream().allMatch(input -> input.readyBytes() >= 0);
    }

    private Computation.Past take(int edge) {
        List<byte[]> frames =
                due(edge).stream().flatMap(input -> input.take().stream()).toList();
        windowBytes[edge] = frames.stream().mapToLong(frame -> frame.length).sum();
        return new Computation.Past(edge, cursors[edge]++, frames);
    }

    private List<ZoneInput> due(int edge) {
        return inputs.stream()
                .filter(input -> input.edgeIndex == edge && input.window() == cursors[edge])
                .toList();
    }
}
