package dev.braid.platform;

/** The machine under a node, and its further cores. */
public interface Host {
    Hardware hardware();

    Uptime uptime();

    Releases releases();

    /** From so much work on, a loop should share it with others. Each costs some CPU, so lighter work stays on one. */
    int heavyMicrosPerSecond();

    /**
     * Starts another loop, which runs for as long as the node. Its platform has the same files and no datagrams, and its connections lead
     * to the loops with the same number at other nodes.
     *
     * @param number from 2, since the node's own loop is the first. Each may be started once.
     */
    Platform startLoop(int number);
}
