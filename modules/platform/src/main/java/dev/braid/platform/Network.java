package dev.braid.platform;

/** One UDP socket. Datagrams may be lost, repeated, reordered or forged, and their source address means nothing. */
public interface Network {
    /** The largest payload that crosses a 1,500-byte path whole, over IPv6 too. */
    int MAX_DATAGRAM_BYTES = 1452;

    /** Gets each datagram. It may change the bytes, which are valid only during the call. */
    interface Receiver {
        void receive(byte[] buffer, int offset, int length);
    }

    void listen(Receiver receiver);

    /**
     * Copies a datagram out to {@code host:port}. Those of one loop pass leave together, and a run of equal sizes to one
     * address takes one system call.
     */
    void send(String address, byte[] buffer, int offset, int length);

    Connections connections();

    /** For a loop other than the node's own, which has the socket. */
    record WithoutDatagrams(Connections connections) implements Network {
        @Override
        public void listen(Receiver receiver) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void send(String address, byte[] buffer, int offset, int length) {
            throw new UnsupportedOperationException();
        }
    }
}
