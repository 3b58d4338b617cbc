package dev.braid.platform;

import java.util.function.Function;

/** TCP connections between nodes, at the same addresses as their datagrams. They carry whole records, in order. */
public interface Connections {
    int MAX_RECORD_BYTES = 2 << 20;

    /** One end of a connection. */
    interface Connection {
        /** Copies a record out. Callers bound what they leave unacknowledged. */
        void send(byte[] buffer, int offset, int length);

        /** How many bytes the kernel has taken, and will deliver however busy this end is. */
        long writtenBytes();

        /** How many of the other end's {@link #writtenBytes} have been read here, in whole records or not. */
        long readBytes();

        /** Drops what is unsent. Its listener hears nothing more. */
        void close();
    }

    /** Never called during a call to the connection. */
    interface Listener {
        /** It may change the bytes, which are valid only during the call. */
        void received(byte[] buffer, int offset, int length);

        /** The other end has closed, or could not be reached. */
        void closed();
    }

    /** Anyone may connect. */
    void accept(Function<Connection, Listener> acceptor);

    /** Records may be sent at once. */
    Connection connect(String address, Listener listener);
}
