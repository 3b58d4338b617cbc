package dev.braid.wire;

/** Reads bytes eight at a time, right up to an array's end. */
public final class Words {
    private Words() {}

    /** The first byte is the lowest, and those past the end are zero. */
    public static long at(byte[] bytes, int at) {
        return at <= bytes.length - Long.BYTES ? (long) WireWriter.LONG.get(bytes, at) : last(bytes, at);
    }

    private static long last(byte[] bytes, int at) {
        long word = 0;
        for (int i = bytes.length - 1; i >= at; i--) word = word << 8 | (bytes[i] & 0xff);
        return word;
    }
}
