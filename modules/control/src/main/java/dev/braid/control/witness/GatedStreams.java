package dev.braid.control.witness;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.StreamKey;
import dev.braid.replica.flow.StreamName;
import dev.braid.results.Gate;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Frame streams whose outgoing frames pass a gate. Those that wait are bounded by what subscribers want. */
public final class GatedStreams implements FrameStreams {
    private final FrameStreams streams;
    private final Gate gate;

    public GatedStreams(FrameStreams streams, Gate gate) {
        this.streams = streams;
        this.gate = gate;
    }

    @Override
    public void serve(Publisher publisher) {
        streams.serve((key, outlet) -> open(publisher, key, outlet));
    }

    @Override
    public Subscription subscribe(StreamKey key, long from, List<NodeId> senders, Sink sink) {
        return streams.subscribe(key, from, senders, sink);
    }

    private @Nullable Source open(Publisher publisher, StreamKey key, Outlet outlet) {
        StreamName name = StreamName.parse(key);
        if (name == null) return publisher.open(key, outlet);
        var gated = new GatedOutlet(name.partition(), outlet);
        Source source = publisher.open(key, gated);
        return source == null ? null : new WatchedSource(source, gated.held);
    }

    private record WatchedSource(Source source, TreeMap<Long, byte[]> held) implements Source {
        @Override
        public void want(long window) {
            source.want(window);
        }

        @Override
        public void unwant(long window) {
            held.remove(window);
            source.unwant(window);
        }

        @Override
        public void close() {
            held.clear();
            source.close();
        }
    }

    private final class GatedOutlet implements Outlet {
        final TreeMap<Long, byte[]> held = new TreeMap<>();
        private final Partition partition;
        private final Outlet outlet;
        private final Runnable retry = this::release;

        GatedOutlet(Partition partition, Outlet outlet) {
            this.partition = partition;
            this.outlet = outlet;
        }

        @Override
        public void offer(long window, byte[] frame) {
            held.put(window, frame);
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
            held.clear();
            outlet.close();
        }

        private void release() {
            while (!held.isEmpty() && gate.opens(partition, held.firstKey(), retry)) {
                var first = held.pollFirstEntry();
                outlet.offer(first.getKey(), first.getValue());
            }
        }
    }
}
