package dev.braid.catalog;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the reasons for stopping a query that nodes act on. The catalog stores a reason as text, and has
 * done since before they did, so their wording is part of its format.
 */
public final class StopReasons {
    private static final String STATE_LOST = "state-lost: ";
    private static final String SHARE_LOST = "share-lost: ";
    private static final Pattern DISPUTE =
            Pattern.compile("\\S+ and \\S+ gave different frames for window ([0-9]{1,15}) of ");

    private StopReasons() {}

    public static String dispute(Object one, Object other, long window, String stage) {
        return one + " and " + other + " gave different frames for window " + window + " of " + stage;
    }

    /** The first window whose result can't be trusted, or {@link Query#OPEN} if the reason is no dispute. */
    public static long disputedWindow(@Nullable String reason) {
        Matcher matcher = DISPUTE.matcher(reason == null ? "" : reason);
        return matcher.lookingAt() ? Long.parseLong(matcher.group(1)) : Query.OPEN;
    }

    public static String stateLost(String what) {
        return STATE_LOST + what + ". Replace the query to start its tables afresh, then send their rows again.";
    }

    public static String shareLost(String site) {
        return SHARE_LOST + site
                + " has lost its rows of a table, and their input. Replace the query to go on with the other sites' rows, then send "
                + site + "'s again.";
    }

    public static boolean isShareLost(@Nullable String reason) {
        return reason != null && reason.startsWith(SHARE_LOST);
    }

    public static boolean isStateLost(@Nullable String reason) {
        return reason != null && reason.startsWith(STATE_LOST);
    }
}
