package dev.braid.replica.flow;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.SharedJob;
import dev.braid.operators.codec.Bundles;
import dev.braid.overlay.FrameStreams;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Serves a query's own streams from the replicas of a {@link SharedJob}: its section of each frame, up to its limit. */
public final class SharedStreams {
    private final BiFunction<StreamName, FrameStreams.Outlet, FrameStreams.@Nullable Source> replicas;
    private final ObjLongConsumer<Partition> givenBefore;
    private final Set<Section> open = new LinkedHashSet<>();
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
        for (Section section : List.copyOf(open)) section.release();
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
            FrameStreams.Source source = replicas.apply(StreamName.whole(shared), section);
            if (source == null) continue;
            open.add(section);
            return new SectionSource(source, section);
        }
        return null;
    }

    @SuppressWarnings("ReferenceEquality") // It is the same array that is offered to each member.
    private List<byte[]> sectionsOf(byte[] frame) {
        if (frame != lastFrame) {
            Envelope whole = Envelope.decode(frame);
            lastSections = Bundles.split(whole.payload()).stream()
                    .map(payload -> new Envelope(whole.coverage(), payload).encode())
                    .toList();
            lastFrame = frame;
        }
        return lastSections;
    }

    private final class Section implements FrameStreams.Outlet {
        /** Wanted frames from the member's limit on. The job goes on for the other members. */
        final TreeMap<Long, byte[]> held = new TreeMap<>();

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
            held.put(window, sectionsOf(frame).get(index));
            release();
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
            forget();
            outlet.close();
        }

        void forget() {
            held.clear();
            open.remove(this);
        }

        void release() {
            if (dataflow == null || !(dataflow.query(partition.query()) instanceof Query member)) return;
            while (!held.isEmpty() && held.firstKey() < Horizons.limit(member, partition.stage())) {
                Map.Entry<Long, byte[]> first = held.pollFirstEntry();
                givenBefore.accept(partition, first.getKey() + 1);
                outlet.offer(first.getKey(), first.getValue());
            }
        }
    }

    private record SectionSource(FrameStreams.Source source, Section section) implements FrameStreams.Source {
        @Override
        public void want(long window) {
            source.want(window);
        }

        @Override
        public void unwant(long window) {
            section.held.remove(window);
            source.unwant(window);
        }

        @Override
        public void close() {
            section.forget();
            source.close();
        }
    }
}
