package dev.braid.operators.history;

import dev.braid.operators.Compactor;
import dev.braid.operators.codec.Coding;
import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.node.FrameParts;
import dev.braid.operators.node.Shape;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Rollup;
import dev.braid.operators.plan.SliceKey;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One trio's sums for each pane. A pane that has ended passes through as bytes. */
public final class PanesCompactor implements Compactor {
    private final Shape shape;
    private final Rollup rollup;
    private final FrameReader reader;
    private final PaneSet panes;

    public PanesCompactor(Shape shape, Rollup rollup) {
        this.shape = shape;
        this.rollup = rollup;
        reader = shape.newReader();
        panes = new PaneSet(shape);
    }

    @Override
    public void add(byte[] part) {
        PaneSet.decode(part).forEach(panes::add);
    }

    @Override
    public void add(long window, byte[] frame) {
        reader.read(frame, rows -> panes.add(rollup.paneOf(window), rows));
    }

    @Override
    public void forgetBefore(long window) {
        panes.dropBefore(rollup.keptFrom(window));
    }

    @Override
    public List<byte[]> frames(int parts) {
        byte[] whole = PaneSet.encode(panes.frames());
        return parts == 1 ? List.of(whole) : divide(whole, KeyRange.ALL.split(parts));
    }

    @Override
    public long weigh(byte[] part) {
        return PaneSet.decode(part).values().stream().mapToLong(reader::weigh).sum();
    }

    @Override
    public List<byte[]> divide(byte[] whole, List<KeyRange> ranges) {
        int parts = ranges.size();
        SliceKey key =
                SliceKey.values(IntStream.range(0, shape.types().size()).boxed().toList());
        List<TreeMap<Long, byte[]>> divided =
                Stream.generate(TreeMap<Long, byte[]>::new).limit(parts).toList();
        PaneSet.decode(whole).forEach((pane, frame) -> {
            List<byte[]> slices = FrameParts.of(shape, key, frame, ranges, Coding.DENSE);
            for (int part = 0; part < parts; part++) divided.get(part).put(pane, slices.get(part));
        });
        return divided.stream().map(PaneSet::encode).toList();
    }

    @Override
    public long heapBytes() {
        // They are divided, and then encoded into arrays that grow.
        return 4 * panes.bytes();
    }
}
