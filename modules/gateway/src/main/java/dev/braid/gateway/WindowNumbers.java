package dev.braid.gateway;

import dev.braid.gateway.http.HttpError;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the window numbers that requests name. */
final class WindowNumbers {
    /** In the year 5138. A time in milliseconds, the usual mistake, is larger. */
    private static final long LAST = 100_000_000_000L;

    private WindowNumbers() {}

    static long parse(String name, @Nullable String text) {
        long window;
        try {
            window = Long.parseLong(Objects.requireNonNullElse(text, "").strip());
        } catch (NumberFormatException _) {
            window = -1;
        }
        if (window < 0 || window > LAST)
            throw new HttpError(400, name + " must be a window: a whole number of seconds since the epoch");
        return window;
    }
}
