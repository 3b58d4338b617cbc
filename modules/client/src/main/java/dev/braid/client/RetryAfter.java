package dev.braid.client;

import org.jspecify.annotations.Nullable;

/** The {@code Retry-After} header. */
public final class RetryAfter {
    /** A proxy's request for an hour's pause must not outlast the site's patience. */
    private static final long MOST_SECONDS = 30;

    private RetryAfter() {}

    /** Zero if the header is absent or not a number of seconds. */
    public static long millis(@Nullable String header) {
        if (header == null || !header.strip().matches("\\d{1,9}")) return 0;
        return 1000 * Math.min(MOST_SECONDS, Long.parseLong(header.strip()));
    }
}
