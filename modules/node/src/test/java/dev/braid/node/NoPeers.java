package dev.braid.node;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;

/** Loses every message. */
final class NoPeers implements Messenger {
    @Override
    public void listen(Channel channel, Handler handler) {}

    @Override
    public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
        return false;
    }

    @Override
    public long roundTripNanos(NodeId peer) {
        return 0;
    }
}
