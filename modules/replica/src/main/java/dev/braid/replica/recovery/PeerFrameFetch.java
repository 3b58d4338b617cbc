package dev.braid.replica.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.StreamKey;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.output.Frame;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.StageRun;
import dev.braid.wire.Digest;
import java.util.List;

/** Takes frames from a twin, for a consumer that can't read that twin or may not. */
final class PeerFrameFetch implements FrameStreams.Sink {

    private final FrameStreams.Subscription subscription;
    private final StageRun.Listener listener;
    private final Assignment assignment;
    private long next;
    private long end;

    PeerFrameFetch(Assignment assignment, NodeId twin, long from, long end, StageRun.Listener listener) {
        this.assignment = assignment;
        this.end = end;
        next = from;
        this.listener = listener;
        StreamKey key = StreamName.whole(assignment.partition).key();
        subscription = assignment.context.streams().subscribe(key, from, List.of(twin), this);
        subscription.allowBefore(end);
    }

    boolean brings(long window) {
        return window >= next && window < end;
    }

    void extendTo(long later) {
        end = Math.max(end, later);
        subscription.allowBefore(end);
    }

    void close() {
        subscription.close();
    }

    @Override
    public void frame(long given, byte[] frame) {
        next = given + 1;
        if (given < assignment.limit()) listener.produced(Frame.whole(given, frame), Digest.of(frame));
    }

    @Override
    public void mismatch(long given, NodeId one, NodeId other) {
        listener.disputed(Producer.mismatch(assignment.partition, given, one, other));
    }

    /** The twin's next answer says so too, and then the window is computed again. */
    @Override
    public void gone(long given) {}
}
