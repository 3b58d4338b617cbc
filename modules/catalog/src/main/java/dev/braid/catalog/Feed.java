package dev.braid.catalog;

/**
 * A span of windows in which a trio's rows count. Outside all its spans, and after the first, it is suspended.
 *
 * @param sealedBefore the trio is known to have sealed the windows before this one, whatever its disks now say, or 0
 */
public record Feed(String trio, long firstWindow, long endWindow, long sealedBefore) {
    public Feed(String trio, long firstWindow, long endWindow) {
        this(trio, firstWindow, endWindow, 0);
    }

    public Feed withSealedBefore(long window) {
        return new Feed(trio, firstWindow, endWindow, window);
    }
}
