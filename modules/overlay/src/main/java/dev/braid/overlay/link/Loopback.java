package dev.braid.overlay.link;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;

/** The link from a node to itself, so that nothing above needs a special case. */
final class Loopback implements Link {
    private final Links links;
    private final ArrayDeque<PacketChunk> waiting = new ArrayDeque<>();
    private final WireWriter out = new WireWriter();

    Loopback(Links links) {
        this.links = links;
    }

    @Override
    public NodeId id() {
        return links.geography.self().id();
    }

    @Override
    public Nearness reach() {
        return Nearness.SITE;
    }

    @Override
    public void send(PacketChunk chunk) {
        if (waiting.isEmpty()) links.loop.defer(this::drain);
        waiting.add(chunk);
    }

    private void drain() {
        for (int left = waiting.size(); left > 0; left--) {
            PacketChunk chunk = waiting.element();
            if (chunk.pending()) {
                chunk.write(out.clear());
                var in = new WireReader(out.array(), 0, out.size());
                links.dispatch(this, in.oneOf(Links.TYPES), in);
                chunk.settle();
            }
            waiting.remove();
        }
        if (!waiting.isEmpty()) links.loop.defer(this::drain);
    }

    @Override
    public void sortAgain() {}

    @Override
    public long unreachableNanos() {
        return 0;
    }

    @Override
    public long roundTripNanos() {
        return 0;
    }

    @Override
    public double randomLoss() {
        return 0;
    }
}
