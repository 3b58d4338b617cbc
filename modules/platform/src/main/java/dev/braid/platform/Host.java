package dev.braid.platform;

/** The machine under a node, and its further cores. */
public interface Host {
    Hardware hardware();

    Uptime uptime();

    /** Whether a loop with so much work should have others beside it. Each costs some CPU, so light work stays on one. */
    boolean isWorthMoreLoops(long microsPerSecond);

    /**
     * Starts another loop, which runs for as long as the node. Its platform has the same files and no datagrams, and its connections lead
     * to the loops with the same number at other nodes.
     *
     * @param number from 2, since the node's own loop is the first. Each may be started once.
     */
    Platform startLoop(int number);
}
