package dev.braid.frame;

import dev.braid.wire.WireReader;
import dev.braid.wire.Words;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Gives the same string again for a short text that repeats, which is then neither decoded, hashed nor compared anew. */
final class RecentTexts {
    static final int SLOTS = 256;

    /** The last byte of two words has the length. */
    private static final int MOST_BYTES = 2 * Long.BYTES - 1;

    private final String[] texts = new String[SLOTS];
    private final long[] words = new long[2 * SLOTS];

    RecentTexts() {
        Arrays.fill(texts, "");
    }

    String read(WireReader in) {
        int length = in.bounded(in.remaining());
        int at = in.skip(length);
        byte[] bytes = in.array();
        if (length > MOST_BYTES) return new String(bytes, at, length, StandardCharsets.UTF_8);
        long low = length < Long.BYTES ? first(length, bytes, at) : Words.at(bytes, at);
        long high =
                ((long) length << 56) | (length > Long.BYTES ? first(length - Long.BYTES, bytes, at + Long.BYTES) : 0);
        int slot = (int) (((low * 31 + high) * 0x9E3779B97F4A7C15L) >>> 56);
        if (words[2 * slot] != low || words[2 * slot + 1] != high) {
            words[2 * slot] = low;
            words[2 * slot + 1] = high;
            texts[slot] = new String(bytes, at, length, StandardCharsets.UTF_8);
        }
        return texts[slot];
    }

    private static long first(int count, byte[] bytes, int at) {
        return Words.at(bytes, at) & ((1L << (Byte.SIZE * count)) - 1);
    }
}
