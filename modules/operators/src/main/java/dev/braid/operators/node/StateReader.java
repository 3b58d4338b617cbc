package dev.braid.operators.node;

import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.plan.SliceKey;
import dev.braid.operators.vector.Sink;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads one node's part of several slices' snapshots as if they were one. */
public final class StateReader {
    private final List<WireReader> snapshots;
    private final @Nullable SliceKey sliceKey;
    private final IntConsumer loaded;

    /** With no {@code sliceKey}, each snapshot has all the rows. {@code loaded} hears of all rows. */
    public StateReader(List<WireReader> snapshots, @Nullable SliceKey sliceKey, IntConsumer loaded) {
        this.loaded = loaded;
        this.snapshots = snapshots;
        this.sliceKey = sliceKey;
    }

    public int count(int mostFrames) {
        int count = snapshots.getFirst().bounded(mostFrames);
        for (WireReader other : snapshots.subList(1, snapshots.size()))
            if (other.bounded(mostFrames) != count) throw new MalformedException("the snapshots differ in length");
        return count;
    }

    public void rows(FrameReader reader, Sink sink) {
        Sink counted = chunk -> {
            sink.push(chunk);
            loaded.accept(chunk.size());
        };
        reader.read(snapshots.getFirst().bytes(), counted);
        for (WireReader other : snapshots.subList(1, snapshots.size())) {
            byte[] frame = other.bytes();
            if (sliceKey != null) reader.read(frame, Slicer.withoutCommonRows(sliceKey, counted));
        }
    }
}
