package dev.braid.operators.node;

import dev.braid.operators.codec.FrameReader;
import dev.braid.operators.vector.Sink;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import java.util.List;
import java.util.function.IntConsumer;

/** Reads one node's part of several slices' snapshots as if they were one. */
public final class StateReader {
    private final List<WireReader> snapshots;
    private final boolean divided;
    private final IntConsumer loaded;

    /** Unless the node's rows are {@code divided} among the slices, each snapshot has them all. {@code loaded} hears of all rows. */
    public StateReader(List<WireReader> snapshots, boolean divided, IntConsumer loaded) {
        this.loaded = loaded;
        this.snapshots = snapshots;
        this.divided = divided;
    }

    public int count(int mostFrames) {
        int count = snapshots.getFirst().bounded(mostFrames);
        for (WireReader other : snapshots.subList(1, snapshots.size()))
            if (other.bounded(mostFrames) != count) throw new MalformedException("the snapshots differ in length");
        return count;
    }

    public void rows(FrameReader reader, Sink sink) {
        for (int i = 0; i < snapshots.size(); i++) {
            byte[] frame = snapshots.get(i).bytes();
            if (divided || i == 0)
                reader.read(frame, chunk -> {
                    sink.push(chunk);
                    loaded.accept(chunk.size());
                });
        }
    }
}
