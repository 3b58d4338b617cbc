package dev.braid.frame;

/** Reads text in {@link dev.braid.wire.Words words}, so that a number's length costs no mispredicted branch. */
final class Ascii {
    private static final long EACH = 0x0101010101010101L;

    private Ascii() {}

    /** How many decimal digits a word starts with. */
    static int digits(long word) {
        long values = word ^ ('0' * EACH);
        return Long.numberOfTrailingZeros(((values + 0x76 * EACH) | values) & (0x80 * EACH)) >>> 3;
    }

    /** The number in a word's first 1 to 8 digits. */
    static long number(long word, int digits) {
        long values = (word << (-8 * digits)) & (0x0f * EACH);
        long pairs = ((values * 10) + (values >>> 8)) & 0x00ff00ff00ff00ffL;
        long fours = ((pairs * 100) + (pairs >>> 16)) & 0x0000ffff0000ffffL;
        return ((fours * 10_000) + (fours >>> 32)) & 0xffffffffL;
    }

    /** How many bytes a word has before a quote, a backslash, a control character or one that isn't ASCII. */
    static int ordinary(long word) {
        long special = ((word ^ ('"' * EACH)) - EACH) | ((word ^ ('\\' * EACH)) - EACH) | (word - ' ' * EACH) | word;
        return Long.numberOfTrailingZeros(special & (0x80 * EACH)) >>> 3;
    }
}
