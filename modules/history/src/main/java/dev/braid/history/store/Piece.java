package dev.braid.history.store;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of history, which never changes. It has every row of its span, and its name says all this.
 *
 * @param version the id of the query's version that gave its last window
 * @param shape a checksum of its columns' names and types
 * @param checksum the CRC-32C of its bytes
 */
public record Piece(Span span, long version, int shape, int checksum, Format format) {
    private static final Pattern NAME =
            Pattern.compile("([0-9]{1,12})-([0-9]{1,12})-v([0-9]{1,18})-([0-9a-f]{8})-([0-9a-f]{8})\\.(jsonl|parquet)");

    /** How its rows are written. */
    public enum Format {
        /** As the node first writes them. See {@link SpoolWriter}. */
        JSONL,
        PARQUET
    }

    /** Null for any other file. */
    public static @Nullable Piece named(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) return null;
        return new Piece(
                new Span(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))),
                Long.parseLong(parts.group(3)),
                Integer.parseUnsignedInt(parts.group(4), 16),
                Integer.parseUnsignedInt(parts.group(5), 16),
                Format.valueOf(parts.group(6).toUpperCase(Locale.ROOT)));
    }

    public String name() {
        String suffix = format.name().toLowerCase(Locale.ROOT);
        return String.format(
                Locale.ROOT, "%d-%d-v%d-%08x-%08x.%s", span.from(), span.to(), version, shape, checksum, suffix);
    }
}
