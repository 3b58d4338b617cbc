package dev.braid.control.consensus;

import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.Map;

/** Keeps something large from being sent again while its last copy may still be on its way. Each copy would slow the first. */
final class ResendGuard {
    static final int LARGE_BYTES = 32 << 10;

    /** A link of 2 Mbit/s. */
    private static final long NANOS_PER_BYTE = 4000;

    /** @param to a node, or the name of a site */
    private record Transfer(Object to, Object what) {}

    private final Loop loop;
    private final Map<Transfer, Long> dueNanos = new HashMap<>();

    ResendGuard(Loop loop) {
        this.loop = loop;
    }

    static long nanosFor(int bytes) {
        return bytes < LARGE_BYTES ? 0 : bytes * NANOS_PER_BYTE;
    }

    boolean isUnderWay(Object to, Object what) {
        dueNanos.values().removeIf(due -> loop.nanos() - due >= 0);
        return dueNanos.containsKey(new Transfer(to, what));
    }

    void began(Object to, Object what, int bytes) {
        dueNanos.put(new Transfer(to, what), loop.nanos() + nanosFor(bytes));
    }
}
