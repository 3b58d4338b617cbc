package dev.braid.lab.load;

import java.util.List;

/** Gets one source's batches to the nodes, on its lane's thread. */
interface BatchDispatcher {
    /** One batch, from its first request until its last reply. */
    interface Flight {
        int batch();

        /** @param failoverMillis what the request declares, or {@link NodeClient#UNDECLARED} */
        void post(NodeClient node, int failoverMillis, NodeClient.Reply reply);

        /** Takes any reply. A receipt or a final refusal settles the batch. */
        void answered(NodeClient node, int status, byte[] body);

        boolean isSettled();
    }

    /** Sends the batch until it is settled. */
    void send(Flight flight);

    /** A receipt has named the source's own trio. */
    default void redirect(List<NodeClient> trio) {}
}
