package dev.braid.platform;

import java.nio.ByteBuffer;

/** The machine under a node, and its further cores. */
public interface Host {
    Hardware hardware();

    Uptime uptime();

    Releases releases();

    /**
     * Memory that the next process to ask for this name on this machine finds as it was left. It lies on no volume. After a boot it is all
     * zeros, and it may be at any other start.
     */
    ByteBuffer bootMemory(String name, int bytes);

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
