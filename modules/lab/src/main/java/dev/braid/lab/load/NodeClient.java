package dev.braid.lab.load;

/** One event loop's way to one node, which its sources share. */
interface NodeClient {
    int NO_REPLY = 0;
    long PATIENCE_MILLIS = 3000;

    /** After a connection was refused. */
    long REST_MILLIS = 200;

    int UNDECLARED = -1;

    /** @param bytes the head of a POST, which lacks only the length's value */
    record Head(String stream, boolean binary, int failoverMillis, byte[] bytes) {}

    interface Reply {
        void accept(int status, byte[] body, long retryAfterMillis);

        /** The request has got a connection, and is being written to it. */
        default void written() {}
    }

    /** The reply comes once, and never during this call. */
    void post(Head head, byte[] body, Reply reply);

    /** Sends a heads-up, whose reply nobody waits for. */
    void tell(Head head, String body);
}
