package dev.braid.frame;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.braid.wire.Words;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A cursor over JSON as programs nearly always write it: ASCII with no escapes, and numbers with no exponent. At
 * anything else, right or wrong, it throws {@link NotPlain}.
 */
final class PlainJson {
    private static final int MOST_INTEGER_DIGITS = 18;
    private static final int MOST_FRACTION_DIGITS = 30;
    private static final long[] TENS = {1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000};
    private static final Token NULL = Token.of("null");
    private static final Token TRUE = Token.of("true");
    private static final Token FALSE = Token.of("false");

    private final byte[] text;
    private int at;

    /** Has no stack trace, since some senders cause one with every request. */
    static final class NotPlain extends RuntimeException {
        private static final long serialVersionUID = 1;

        NotPlain() {
            super(null, null, false, false);
        }
    }

    /** Some bytes to look for: up to 16, and then any more. */
    @SuppressWarnings("ArrayRecordComponent") // Tokens are never compared.
    record Token(long first, long firstMask, long second, long secondMask, int length, byte[] bytes) {
        static Token name(String name) {
            return of(quoted(name));
        }

        /** A name that follows another field with no space. */
        static Token nextName(String name) {
            return of(',' + quoted(name));
        }

        private static String quoted(String name) {
            return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(name)) + "\":";
        }

        private static Token of(String text) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            int length = bytes.length;
            return new Token(Words.at(bytes, 0), mask(length), Words.at(bytes, 8), mask(length - 8), length, bytes);
        }

        private static long mask(int bytes) {
            return bytes <= 0 ? 0 : bytes >= 8 ? -1 : (1L << (8 * bytes)) - 1;
        }
    }

    PlainJson(byte[] text) {
        this.text = text;
    }

    static void require(boolean plain) {
        if (!plain) throw new NotPlain();
    }

    boolean atEnd() {
        next();
        return at == text.length;
    }

    /** Passes over a mark if it comes next. */
    boolean take(char mark) {
        if (next() != mark) return false;
        at++;
        return true;
    }

    boolean take(Token token) {
        next();
        long first = (Words.at(text, at) & token.firstMask) ^ token.first;
        long second = (Words.at(text, at + 8) & token.secondMask) ^ token.second;
        if ((first | second) != 0 || (token.length > 16 && !startsWith(token.bytes))) return false;
        at += token.length;
        return true;
    }

    /** Enters an array or an object, and says whether it has a first item. */
    boolean open(char opening, char closing) {
        require(take(opening));
        return !take(closing);
    }

    /** Follows an item, and says whether another comes. */
    boolean more(char closing) {
        if (take(',')) return true;
        require(take(closing));
        return false;
    }

    boolean takeNull() {
        return next() == 'n' && take(NULL);
    }

    boolean bool() {
        if (take(TRUE)) return true;
        require(take(FALSE));
        return false;
    }

    /** A fraction or an exponent is left for the next call to trip over. */
    long integer() {
        if (next() != '-') return digits();
        at++;
        return -digits();
    }

    /** A number that may have a fraction, as it was written. */
    String decimal() {
        boolean negative = next() == '-';
        int start = at;
        boolean minusZero = integer() == 0 && negative;
        if (peek() == '.') {
            int point = at++;
            while (peek() >= '0' && peek() <= '9') at++;
            require(at > point + 1 && at <= point + MOST_FRACTION_DIGITS);
        } else require(!minusZero);
        return new String(text, start, at - start, StandardCharsets.ISO_8859_1);
    }

    String text() {
        int start = enterText();
        return new String(text, start, leaveText() - start, StandardCharsets.ISO_8859_1);
    }

    Net address() {
        int start = enterText();
        return NetText.address(text, start, leaveText());
    }

    Net prefix() {
        int start = enterText();
        return NetText.prefix(text, start, leaveText());
    }

    private int enterText() {
        require(take('"'));
        return at;
    }

    /** Returns where the closing quote is. */
    private int leaveText() {
        int end = at;
        int run;
        do {
            run = Ascii.ordinary(Words.at(text, end));
            end += run;
        } while (run == Long.BYTES);
        require(end < text.length && text[end] == '"');
        at = end + 1;
        return end;
    }

    private long digits() {
        int start = at;
        long word = Words.at(text, start);
        int run = Ascii.digits(word);
        require(run > 0 && ((byte) word != '0' || run == 1));
        long value = Ascii.number(word, run);
        int end = start + run;
        while (run == Long.BYTES) {
            word = Words.at(text, end);
            run = Ascii.digits(word);
            if (run > 0) value = value * TENS[run] + Ascii.number(word, run);
            end += run;
        }
        require(end - start <= MOST_INTEGER_DIGITS);
        at = end;
        return value;
    }

    private boolean startsWith(byte[] bytes) {
        return Arrays.equals(text, at, Math.min(text.length, at + bytes.length), bytes, 0, bytes.length);
    }

    /** Moves to the next byte that is not white space, and returns it. */
    private int next() {
        int next = peek();
        return next > ' ' ? next : skipSpace();
    }

    private int skipSpace() {
        int next = peek();
        for (; next == ' ' || next == '\n' || next == '\r' || next == '\t'; next = peek()) at++;
        return next;
    }

    private int peek() {
        return at < text.length ? text[at] : 0;
    }
}
