package dev.braid.agent.formats;

import dev.braid.wire.MalformedException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** AS paths as bgpdump prints them. */
final class AsPaths {
    private static final long MOST_AS = 0xffff_ffffL;
    private static final int MOST_HALF = 0xffff;

    /** Plain, or in the dotted form of RFC 5396. */
    private static final Pattern NUMBER = Pattern.compile("(\\d{1,10})|(\\d{1,5})\\.(\\d{1,5})");

    private static final Pattern GROUP_AT_END = Pattern.compile("(?:\\{[\\d., ]*}|\\([\\d., ]*\\)|\\[[\\d., ]*])$");

    private AsPaths() {}

    /** Null for a path that is empty, or ends in a set or a confederation. */
    static @Nullable Long origin(String path) {
        String last = path.substring(path.lastIndexOf(' ') + 1);
        Matcher number = NUMBER.matcher(last);
        if (!number.matches()) {
            if (path.isEmpty() || GROUP_AT_END.matcher(path).find()) return null;
        } else if (number.group(1) != null) {
            if (Long.parseLong(last) <= MOST_AS) return Long.parseLong(last);
        } else {
            long high = Long.parseLong(number.group(2)), low = Long.parseLong(number.group(3));
            if (high <= MOST_HALF && low <= MOST_HALF) return high << 16 | low;
        }
        throw new MalformedException("the path ends in \"" + last + "\", which is no AS number or set");
    }
}
