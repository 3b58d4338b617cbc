package dev.braid.history.store;

import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of history, which never changes. It has every row of its span, and its name says all this.
 *
 * @param version the id of the query's version that gave its last window, or for raw rows their {@linkplain RawColumns#LAYOUT layout}
 * @param shape a checksum of its columns' names and types
 * @param checksum the CRC-32C of its bytes
 * @param earliest the first window that a row belongs to. A raw row that came late is in the piece of its arrival.
 */
public record Piece(Span span, long version, int shape, int checksum, Format format, long earliest) {
    private static final Pattern NAME = Pattern.compile(
            "([0-9]{1,12})-([0-9]{1,12})-v([0-9]{1,18})-([0-9a-f]{8})-([0-9a-f]{8})(?:-late([0-9]{1,12}))?\\.(jsonl|parquet)");

    /** How its rows are written. */
    public enum Format {
        /** As the node first writes them. See {@link SpoolWriter}. */
        JSONL,
        PARQUET
    }

    public Piece(Span span, long version, int shape, int checksum, Format format) {
        this(span, version, shape, checksum, format, span.from());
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
                Format.valueOf(parts.group(7).toUpperCase(Locale.ROOT)),
                Long.parseLong(Objects.requireNonNullElse(parts.group(6), parts.group(1))));
    }

    public String name() {
        String suffix = format.name().toLowerCase(Locale.ROOT);
        return String.format(
                Locale.ROOT,
                "%d-%d-v%d-%08x-%08x%s.%s",
                span.from(),
                span.to(),
                version,
                shape,
                checksum,
                earliest < span.from() ? "-late" + earliest : "",
                suffix);
    }
}
