package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.operators.codec.Bundles;
import dev.braid.overlay.FrameStreams;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves a query's own streams from the replicas of a {@link SharedJob}: its section of each frame, up to its limit. */
public final class SharedStreams {
    private final BiFunction<StreamName, FrameStreams.Outlet, FrameStreams.@Nullable Source> replicas;
    private final ObjLongConsumer<Partition> givenBefore;
    private final LimitedOutlets limited = new LimitedOutlets();
    private @Nullable Dataflow dataflow;

    /** A frame is offered to all its members in a row, so it is taken apart once. */
    private byte @Nullable [] lastFrame;

    private List<byte[]> lastSections = List.of();

    /**
     * @param replicas opens a stream of a replica on this node, if there is one
     * @param givenBefore hears how far each member's partition has been given, since a version must not end below that
     */
    public SharedStreams(
            BiFunction<StreamName, FrameStreams.Outlet, FrameStreams.@Nullable Source> replicas,
            ObjLongConsumer<Partition> givenBefore) {
        this.replicas = replicas;
        this.givenBefore = givenBefore;
    }

    /** Takes a new catalog, which may have lifted a hold. */
    public void follow(Dataflow changed) {
        dataflow = changed;
        limited.release();
    }

    /** A job that is still catching up will do, since the consumer may have heard of the switch before this node. */
    public FrameStreams.@Nullable Source open(StreamName name, FrameStreams.Outlet outlet) {
        Partition own = name.partition();
        if (dataflow == null || name.parts() > 1) return null;
        var jobs = new ArrayList<>(dataflow.catalog().sharedJobs().reversed());
        if (dataflow.catalog().jobServing(own.query()) instanceof SharedJob serving) jobs.addFirst(serving);
        for (SharedJob job : jobs) {
            Partition shared = own.of(job.id());
            if (!job.members().contains(own.query()) || !job.query().feedsFinalStage(shared)) continue;
            var section = new Section(own, job.members().indexOf(own.query()), outlet);
            FrameStreams.Source source =
                    limited.open(to -> replicas.apply(StreamName.whole(shared), to), section, () -> limit(own));
            if (source != null) return source;
        }
        return null;
    }

    @SuppressWarnings("ReferenceEquality") // It is the same array that is offered to each member.
    private List<byte[]> sectionsOf(byte[] frame) {
        if (frame != lastFrame) {
            FrameEnvelope whole = FrameEnvelope.decode(frame);
            lastSections = Bundles.split(whole.payload()).stream()
                    .map(payload -> new FrameEnvelope(whole.coverage(), payload).encode())
                    .toList();
            lastFrame = frame;
        }
        return lastSections;
    }

    private long limit(Partition own) {
        return dataflow != null && dataflow.query(own.query()) instanceof Query member
                ? Horizons.limit(member, own.stage())
                : 0;
    }

    private final class Section implements FrameStreams.Outlet {
        private final Partition partition;
        private final int index;
        private final FrameStreams.Outlet outlet;

        Section(Partition partition, int index, FrameStreams.Outlet outlet) {
            this.partition = partition;
            this.index = index;
            this.outlet = outlet;
        }

        @Override
        public void offer(long window, byte[] frame) {
            givenBefore.accept(partition, window + 1);
            outlet.offer(window, sectionsOf(frame).get(index));
        }

        @Override
        public void guess(long window, byte[] frame) {
            outlet.guess(window, sectionsOf(frame).get(index));
        }

        @Override
        public boolean needed(long window) {
            return outlet.needed(window);
        }

        @Override
        public void gone(long window) {
            outlet.gone(window);
        }

        @Override
        public void close() {
            outlet.close();
        }
    }
}
