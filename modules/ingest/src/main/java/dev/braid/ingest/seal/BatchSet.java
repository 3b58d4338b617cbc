package dev.braid.ingest.seal;

import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import dev.braid.wire.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A set of batch keys. Members nearly always hold equal sets, so they send only the fingerprint, and the keys when asked.
 * A set that arrived as a fingerprint is of no use until it is matched with one that has its keys.
 */
public final class BatchSet {
    private static final int KEY_BYTES = 16;
    private static final int NEARBY_KEYS = 32;

    private final Digest fingerprint;
    private final int size;
    /** The keys in order. One array, since a busy trio searches ten thousand of them a second. */
    private final byte @Nullable [] encoded;

    private BatchSet(Digest fingerprint, int size, byte @Nullable [] encoded) {
        this.fingerprint = fingerprint;
        this.size = size;
        this.encoded = encoded;
    }

    /** The keys must be distinct. */
    public static BatchSet of(Collection<Digest> keys) {
        Digest[] sorted = sort(keys.toArray(new Digest[0]));
        var out = new WireWriter(KEY_BYTES * sorted.length);
        for (Digest key : sorted) out.digest(key);
        return new BatchSet(Digest.of(out.array()), sorted.length, out.array());
    }

    /** Comparing objects is slow, so they are first put in the order of their top bits, which is nearly always right. */
    private static Digest[] sort(Digest[] keys) {
        var places = new long[keys.length];
        for (int i = 0; i < keys.length; i++) places[i] = (keys[i].high() & ~0xffffffffL) | i;
        Arrays.sort(places);
        var sorted = new Digest[keys.length];
        for (int i = 0; i < keys.length; i++) sorted[i] = keys[(int) places[i]];
        Arrays.sort(sorted);
        return sorted;
    }

    static BatchSet read(WireReader in) {
        Digest fingerprint = in.digest();
        int size = in.bounded(Integer.MAX_VALUE / KEY_BYTES);
        return new BatchSet(fingerprint, size, in.bool() ? in.raw(size * KEY_BYTES) : null);
    }

    void write(WireWriter out, boolean withKeys) {
        out.digest(fingerprint).varint(size).bool(withKeys && hasKeys());
        if (withKeys && encoded != null) out.raw(encoded);
    }

    public int size() {
        return size;
    }

    boolean hasKeys() {
        return encoded != null;
    }

    boolean matches(BatchSet other) {
        return fingerprint.equals(other.fingerprint);
    }

    public List<Digest> keys() {
        var in = new WireReader(Objects.requireNonNull(encoded));
        var keys = new ArrayList<Digest>(size);
        while (in.remaining() > 0) keys.add(in.digest());
        return keys;
    }

    public boolean contains(Digest key) {
        byte[] keys = Objects.requireNonNull(encoded);
        for (int at = search(keys, key.high()); at < keys.length && Words.at(keys, at) <= key.high(); at += KEY_BYTES)
            if (Words.at(keys, at) == key.high() && Words.at(keys, at + Long.BYTES) == key.low()) return true;
        return false;
    }

    /** The low halves of the keys that have this high half. */
    public List<Long> lowsOf(long high) {
        byte[] keys = Objects.requireNonNull(encoded);
        var lows = new ArrayList<Long>();
        for (int at = search(keys, high); at < keys.length && Words.at(keys, at) <= high; at += KEY_BYTES)
            if (Words.at(keys, at) == high) lows.add(Words.at(keys, at + Long.BYTES));
        return lows;
    }

    /** Where the last key with a lower high half lies, or else the first key. Keys are hashes, so it is nearly always close to its share of the way. */
    private int search(byte[] keys, long high) {
        int guess = (int) Math.unsignedMultiplyHigh(high - Long.MIN_VALUE, size);
        if (size > 0)
            guess = Math.clamp(guess + Math.multiplyHigh(high - Words.at(keys, guess * KEY_BYTES), size), 0, size - 1);
        int first = Math.max(0, guess - NEARBY_KEYS), end = Math.min(size, guess + NEARBY_KEYS);
        if (first > 0 && Words.at(keys, first * KEY_BYTES) >= high) first = 0;
        if (end < size && Words.at(keys, end * KEY_BYTES) < high) end = size;
        for (int left = end - first; left > 1; left -= left / 2)
            first += Words.at(keys, (first + left / 2) * KEY_BYTES) < high ? left / 2 : 0;
        return first * KEY_BYTES;
    }

    /** The keys that the other set lacks, in order. */
    List<Digest> minus(BatchSet other) {
        byte[] own = Objects.requireNonNull(encoded), theirs = Objects.requireNonNull(other.encoded);
        var extra = new ArrayList<Digest>();
        for (int at = 0, theirAt = 0; at < own.length; ) {
            int order = theirAt == theirs.length ? -1 : compare(own, at, theirs, theirAt);
            if (order < 0) extra.add(new Digest(Words.at(own, at), Words.at(own, at + Long.BYTES)));
            if (order <= 0) at += KEY_BYTES;
            if (order >= 0) theirAt += KEY_BYTES;
        }
        return extra;
    }

    BatchSet union(BatchSet other) {
        if (matches(other)) return this;
        byte[] own = Objects.requireNonNull(encoded), extra = Objects.requireNonNull(of(other.minus(this)).encoded);
        var out = new WireWriter(own.length + extra.length);
        int at = 0;
        for (int extraAt = 0; extraAt < extra.length; extraAt += KEY_BYTES) {
            int from = at;
            while (at < own.length && compare(own, at, extra, extraAt) < 0) at += KEY_BYTES;
            out.raw(own, from, at - from).raw(extra, extraAt, KEY_BYTES);
        }
        out.raw(own, at, own.length - at);
        return new BatchSet(Digest.of(out.array()), out.size() / KEY_BYTES, out.array());
    }

    private static int compare(byte[] keys, int at, byte[] others, int otherAt) {
        int order = Long.compare(Words.at(keys, at), Words.at(others, otherAt));
        return order != 0
                ? order
                : Long.compare(Words.at(keys, at + Long.BYTES), Words.at(others, otherAt + Long.BYTES));
    }
}
