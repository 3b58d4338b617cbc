package dev.braid.agent.formats;

import dev.braid.frame.Net;
import dev.braid.frame.Schema;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that the ping formats give. */
public final class Measurements {
    public static final String STREAM = "measurements";
    public static final Schema SCHEMA = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT");

    private static final BigDecimal MOST_MILLIS = BigDecimal.valueOf(Long.MAX_VALUE / 1000);

    private Measurements() {}

    /** A reply takes at least a microsecond, and a lost packet has no time. */
    static List<@Nullable Object> row(@Nullable Long millis, Net target, @Nullable BigDecimal rttMillis) {
        if (rttMillis != null && rttMillis.abs().compareTo(MOST_MILLIS) > 0)
            throw new MalformedException(rttMillis + " ms is no round trip");
        return Arrays.asList(
                millis,
                target,
                rttMillis == null
                        ? null
                        : Math.max(
                                1,
                                rttMillis
                                        .movePointRight(3)
                                        .setScale(0, RoundingMode.HALF_UP)
                                        .longValue()));
    }

    /**
     * Rows for pings of which only a summary is known. They have its counts, least, greatest and mean, so sums and means
     * are right; the replies in between are all given the same time.
     */
    static void fromSummary(
            @Nullable Long millis, Net target, int sent, int received, List<String> minAvgMax, Format.Sink sink)
            throws IOException {
        if (received > 0) {
            BigDecimal least = TextValues.plainNumber(minAvgMax.get(0));
            BigDecimal mean = TextValues.plainNumber(minAvgMax.get(1));
            BigDecimal greatest = TextValues.plainNumber(minAvgMax.get(2));
            BigDecimal rest =
                    mean.multiply(BigDecimal.valueOf(received)).subtract(least).subtract(greatest);
            BigDecimal middle = rest.divide(BigDecimal.valueOf(Math.max(1, received - 2)), 6, RoundingMode.HALF_UP)
                    .max(least)
                    .min(greatest);
            for (int i = 0; i < received; i++)
                sink.row(row(millis, target, i == 0 ? least : i == received - 1 ? greatest : middle));
        }
        for (int i = received; i < sent; i++) sink.row(row(millis, target, null));
    }
}
