package dev.braid.replica.run;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The trios' frames that one placed partition has had, as far back as its next variant would replay. Windows are counted as its own. */
final class KeptFrames {
    /** An epoch may begin a little before a stage's next window, since another stage was behind. */
    private static final int SLACK_WINDOWS = 4;

    /** What the maps take for each trio and window. */
    private static final int ENTRY_BYTES = 100;

    /** One trio's frame, or a {@link Combiner}'s for several. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Piece(List<String> trios, byte[] frame) {
        long bytes() {
            return frame.length + (long) ENTRY_BYTES * trios.size();
        }
    }

    /** For each edge, by window and trio. */
    private final List<TreeMap<Long, Map<String, Piece>>> edges = new ArrayList<>();

    private final int historyWindows;
    private final LongConsumer grown;
    private Map<Integer, Integer> pastWindows = Map.of();
    private long front;
    private long bytes;

    KeptFrames(int edgeCount, int historyWindows, LongConsumer grown) {
        for (int edge = 0; edge < edgeCount; edge++) edges.add(new TreeMap<>());
        this.historyWindows = historyWindows;
        this.grown = grown;
    }

    long bytes() {
        return bytes;
    }

    /** As {@link Computation#pastWindows}, once some run has said. */
    Map<Integer, Integer> pastWindows() {
        return pastWindows;
    }

    void pastWindows(Map<Integer, Integer> known) {
        pastWindows = known;
    }

    /** A trio's own frame takes the place of its group's, since it serves whichever sites are lost next. */
    void put(int edge, long window, List<String> trios, byte[] frame) {
        if (window < firstNeeded(edge)) return;
        Map<String, Piece> pieces = edges.get(edge).computeIfAbsent(window, _ -> new HashMap<>());
        long before = bytes;
        if (trios.size() == 1) remove(pieces, trios.getFirst());
        else if (trios.stream().anyMatch(pieces::containsKey)) return;
        var piece = new Piece(trios, frame);
        for (String trio : trios) pieces.put(trio, piece);
        bytes += piece.bytes();
        grown.accept(bytes - before);
    }

    /** Some run has come this far. */
    void reached(long window) {
        front = Math.max(front, window);
        for (int edge = 0; edge < edges.size(); edge++)
            while (!edges.get(edge).isEmpty() && edges.get(edge).firstKey() < firstNeeded(edge)) dropFirst(edge);
    }

    /** Of the edge whose oldest window is the largest, so that small frames from far away stay. */
    void dropOldest() {
        int chosen = -1;
        long most = -1;
        for (int edge = 0; edge < edges.size(); edge++) {
            if (edges.get(edge).isEmpty()) continue;
            long size = bytesOf(edges.get(edge).firstEntry().getValue());
            if (size <= most) continue;
            chosen = edge;
            most = size;
        }
        dropFirst(chosen);
    }

    void drop(Set<String> trios) {
        long before = bytes;
        for (TreeMap<Long, Map<String, Piece>> windows : edges)
            for (Map<String, Piece> pieces : windows.values()) for (String trio : trios) remove(pieces, trio);
        grown.accept(bytes - before);
    }

    void clear() {
        edges.forEach(TreeMap::clear);
        long before = bytes;
        bytes = 0;
        grown.accept(-before);
    }

    /**
     * Gives an input, and the run's others of the same edge, the frames that they would fetch next, up to a window. A group's frame is of use only
     * if the run awaits it from every trio in it. Returns how many windows had some.
     */
    int feed(ZoneInput input, List<ZoneInput> all, long end) {
        long first = input.fetchedBefore();
        if (first >= end || pieceFor(input, first) == null) return 0;
        var byTrio = new HashMap<String, ZoneInput>();
        for (ZoneInput other : all) if (other.edgeIndex == input.edgeIndex) byTrio.put(other.zone, other);
        long window = first;
        while (window < end && feed(all, byTrio, input.edgeIndex, window)) window++;
        return (int) (window - first);
    }

    private boolean feed(List<ZoneInput> all, Map<String, ZoneInput> byTrio, int edge, long window) {
        boolean fed = false;
        for (ZoneInput input : all) {
            if (input.edgeIndex != edge || !(pieceFor(input, window) instanceof Piece piece)) continue;
            List<ZoneInput> takers = piece.trios.stream()
                    .map(byTrio::get)
                    .filter(taker -> taker != null && taker.awaitsFromTrio(window))
                    .toList();
            if (takers.size() < piece.trios.size()) continue;
            for (ZoneInput taker : takers) taker.addKept(taker.equals(input) ? piece.frame : GroupInput.NO_FRAME);
            fed = true;
        }
        return fed;
    }

    private @Nullable Piece pieceFor(ZoneInput input, long window) {
        return edges.get(input.edgeIndex).get(window) instanceof Map<String, Piece> pieces
                ? pieces.get(input.zone)
                : null;
    }

    private long firstNeeded(int edge) {
        return front - SLACK_WINDOWS - (pastWindows.isEmpty() ? historyWindows : pastWindows.getOrDefault(edge, 0));
    }

    private void remove(Map<String, Piece> pieces, String trio) {
        if (!(pieces.get(trio) instanceof Piece piece)) return;
        piece.trios.forEach(pieces::remove);
        bytes -= piece.bytes();
    }

    private void dropFirst(int edge) {
        long size = bytesOf(edges.get(edge).pollFirstEntry().getValue());
        bytes -= size;
        grown.accept(-size);
    }

    private static long bytesOf(Map<String, Piece> pieces) {
        long sum = 0;
        for (Map.Entry<String, Piece> entry : pieces.entrySet())
            if (entry.getKey().equals(entry.getValue().trios.getFirst()))
                sum += entry.getValue().bytes();
        return sum;
    }
}
