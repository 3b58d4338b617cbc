package dev.braid.wire;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Consumer;

/** The first 128 bits of a SHA-256. */
public record Digest(long high, long low) implements Comparable<Digest> {
    private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Digest::sha256);

    public static Digest of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static Digest of(byte[] bytes, int offset, int length) {
        MessageDigest sha = SHA.get();
        sha.update(bytes, offset, length);
        return new WireReader(sha.digest()).digest();
    }

    /** Of content that lies in several pieces. */
    public static Digest of(Consumer<MessageDigest> pieces) {
        MessageDigest sha = SHA.get();
        pieces.accept(sha);
        return new WireReader(sha.digest()).digest();
    }

    public static Digest of(String text) {
        return of(text.getBytes(StandardCharsets.UTF_8));
    }

    // Written out because a record's own methods start slowly, and digests key the hottest maps.
    @Override
    public boolean equals(Object other) {
        return other instanceof Digest digest && high == digest.high && low == digest.low;
    }

    @Override
    public int hashCode() {
        return (int) low;
    }

    @Override
    public int compareTo(Digest other) {
        return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
