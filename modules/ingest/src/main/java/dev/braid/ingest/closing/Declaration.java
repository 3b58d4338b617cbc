package dev.braid.ingest.closing;

/** Within what time a source has promised to offer a batch to a second node, and whether that may lie outside its trio. */
final class Declaration {
    /** Longer than a request waits at a member. */
    private static final long SHORTENING_MILLIS = 5000;

    /** By peer, the session in which this was last passed on. */
    final int[] sharedInSession = new int[2];

    private int millis;
    private int formerMillis;
    private long headsUpUntil;
    private int headsUpMillis;
    private long formerBindsUntilAt = ReadThrough.NEVER;
    private boolean forwarded;
    private long forwardedAt = ReadThrough.NEVER;

    /** Takes that of the source's newest batch, and says whether it is a change. */
    boolean set(int newMillis, boolean isForwarded, long nowAt) {
        if (newMillis == millis && isForwarded == forwarded) return false;
        if (newMillis > 0 && newMillis < millis) {
            formerMillis = bindingMillis(nowAt);
            formerBindsUntilAt = nowAt + SHORTENING_MILLIS;
        }
        if (forwarded) forwardedAt = nowAt;
        millis = newMillis;
        forwarded = isForwarded;
        return true;
    }

    /** Takes a heads-up, and says whether it is news. */
    boolean extend(long until, int failoverMillis) {
        if (until <= headsUpUntil && failoverMillis <= headsUpMillis) return false;
        headsUpUntil = Math.max(headsUpUntil, until);
        headsUpMillis = failoverMillis;
        return true;
    }

    /** 0 if it declares nothing, or this member hasn't heard. */
    int millis() {
        return millis;
    }

    /** A shorter time binds it only after a while, since declarations that different members pass on can overtake each other. */
    int bindingMillis(long nowAt) {
        return nowAt < formerBindsUntilAt ? Math.max(formerMillis, millis) : millis;
    }

    boolean wasForwardedSince(long at) {
        return forwarded || forwardedAt >= at;
    }
}
