package dev.braid.ingest.seal;

import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import dev.braid.wire.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A set of batch keys. Members nearly always hold equal sets, so they send only the fingerprint, and the keys when asked.
 * A set that arrived as a fingerprint is of no use until it is matched with one that has its keys.
 */
public final class BatchSet {
    private static final int KEY_BYTES = 16;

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

    BatchSet withoutKeys() {
        return new BatchSet(fingerprint, size, null);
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

    /** Where the last key with a lower high half lies, or else the first key. */
    private int search(byte[] keys, long high) {
        int first = 0;
        for (int left = size; left > 1; left -= left / 2)
            first += Words.at(keys, (first + left / 2) * KEY_BYTES) < high ? left / 2 : 0;
        return first * KEY_BYTES;
    }

    BatchSet union(BatchSet other) {
        if (matches(other)) return this;
        var keys = new HashSet<>(keys());
        keys.addAll(other.keys());
        return of(keys);
    }
}
