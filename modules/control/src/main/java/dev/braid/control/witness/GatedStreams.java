package dev.braid.control.witness;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.StreamKey;
import dev.braid.replica.flow.HeldOutlet;
import dev.braid.replica.flow.StreamName;
import dev.braid.results.Gate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Frame streams whose outgoing frames pass a gate. */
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

    @Override
    public void strain(Strain strain) {
        streams.strain(strain);
    }

    private @Nullable Source open(Publisher publisher, StreamKey key, Outlet outlet) {
        StreamName name = StreamName.parse(key);
        if (name == null) return publisher.open(key, outlet);
        return new GatedOutlet(name.partition(), outlet).open(gated -> publisher.open(key, gated));
    }

    private final class GatedOutlet extends HeldOutlet {
        private final Partition partition;
        private final Runnable retry = this::release;

        GatedOutlet(Partition partition, Outlet outlet) {
            super(outlet);
            this.partition = partition;
        }

        @Override
        protected boolean mayPass(long window) {
            return gate.opens(partition, window, retry);
        }
    }
}
