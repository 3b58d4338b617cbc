package dev.braid.lab.load;

/** One request for a batch. Its times tell whether a late batch waited in the lab, for a connection, or beyond. */
final class Attempt implements NodeClient.Reply {
    private final int node;
    private final NodeClient.Reply reply;
    private final long madeMillis = System.currentTimeMillis();
    private long writtenMillis;
    private long answeredMillis;
    private int status;

    /** @param node its place among the source's ingest nodes, from 1 */
    Attempt(int node, NodeClient.Reply reply) {
        this.node = node;
        this.reply = reply;
    }

    @Override
    public void written() {
        writtenMillis = System.currentTimeMillis();
    }

    @Override
    public void accept(int got, byte[] body, long retryAfterMillis) {
        answeredMillis = System.currentTimeMillis();
        status = got;
        reply.accept(got, body, retryAfterMillis);
    }

    String describe(long dueMillis) {
        String outcome = status == NodeClient.NO_REPLY ? "failed" : "got " + status;
        return "for node " + node + " at " + (madeMillis - dueMillis)
                + (writtenMillis == 0 ? ", never written" : ", written at " + (writtenMillis - dueMillis))
                + (answeredMillis == 0 ? "" : ", " + outcome + " at " + (answeredMillis - dueMillis));
    }
}
