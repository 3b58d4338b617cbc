package dev.braid.gateway;

import dev.braid.frame.Batch;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** What can be learnt of a batch's body for much less than a parse. */
final class BodyPreview {
    static final long UNKNOWN_WINDOW = -1;

    private static final byte[] FROM = "\"from\":".getBytes(StandardCharsets.US_ASCII);
    private static final int SEARCHED_BYTES = 300;

    private BodyPreview() {}

    /** The window in which a batch seems to begin, from its first bytes. It only orders the queue, so it needn't be right. */
    static long firstWindow(byte[] body, boolean binary) {
        if (binary) {
            try {
                return Windows.of(Batch.peekFrom(body));
            } catch (MalformedException e) {
                return UNKNOWN_WINDOW;
            }
        }
        int end = Math.min(body.length, SEARCHED_BYTES);
        for (int at = 0; at + FROM.length < end; at++) {
            if (body[at + 1] != 'f' || !Arrays.equals(body, at, at + FROM.length, FROM, 0, FROM.length)) continue;
            long millis = 0;
            for (at += FROM.length; at < end && (body[at] == ' ' || (body[at] >= '0' && body[at] <= '9')); at++)
                if (body[at] != ' ') millis = 10 * millis + body[at] - '0';
            return Windows.of(millis);
        }
        return UNKNOWN_WINDOW;
    }
}
