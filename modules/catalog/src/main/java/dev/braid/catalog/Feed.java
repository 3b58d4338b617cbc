package dev.braid.catalog;

/**
 * A span of windows in which a trio's rows count. Outside all its spans, and after the first, it is suspended.
 *
 * @param sealedBefore the trio is known to have sealed the windows before this one, whatever its disks now say, or 0
 * @param heldFromWindow a query that waits for suspended sites alone needs its batches from this window on, or {@link Query#OPEN}
 */
public record Feed(String trio, long firstWindow, long endWindow, long sealedBefore, long heldFromWindow) {
    public Feed(String trio, long firstWindow, long endWindow, long sealedBefore) {
        this(trio, firstWindow, endWindow, sealedBefore, Query.OPEN);
    }

    public Feed(String trio, long firstWindow, long endWindow) {
        this(trio, firstWindow, endWindow, 0);
    }

    public Feed withSealedBefore(long window) {
        return new Feed(trio, firstWindow, endWindow, window, heldFromWindow);
    }

    public Feed heldFrom(long window) {
        return new Feed(trio, firstWindow, endWindow, sealedBefore, window);
    }

    /** False for a trio that opened after all that the catalog has let go. */
    public boolean mayHaveExpired(long safeBeforeWindow) {
        return firstWindow < safeBeforeWindow;
    }

    public boolean isHeld() {
        return heldFromWindow != Query.OPEN;
    }
}
