package dev.braid.cluster;

/** A machine, with the {@code host:port} addresses at which others reach it. */
public record Node(NodeId id, String site, String peer, String http) {
    /** Nodes with the same host share a machine. */
    public String host() {
        return peer.substring(0, peer.lastIndexOf(':'));
    }

    /** Whether only its own machine can reach it. Names are not looked up. */
    public boolean isOnLoopback() {
        return host().matches("127(\\.\\d+){3}|\\[::1]|localhost");
    }
}
