package dev.braid.control.catalog;

import dev.braid.catalog.Query;
import dev.braid.catalog.StopReasons;

/**
 * The failure of a version or a shared job that is yet to be stopped.
 *
 * @param impossibleWindow one that no node can ever finish, since its input makes a stage fail, or {@link Query#OPEN} if none is known
 */
public record PendingStop(String reason, long impossibleWindow) {
    /** The first reason stays, unless the other disputes an earlier window. */
    public PendingStop and(PendingStop later) {
        boolean disputesMore = StopReasons.disputedWindow(later.reason) < StopReasons.disputedWindow(reason);
        return new PendingStop(
                disputesMore ? later.reason : reason, Math.min(impossibleWindow, later.impossibleWindow));
    }
}
