package dev.braid.frame;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.OffsetDateTime;

/** Reads the parser's current token as a value of a column's type, or throws {@link MalformedException}. */
final class JsonValues {
    /** No 64-bit value has an exponent beyond this, and scaling by a huge one would take minutes. */
    private static final int LARGEST_EXPONENT = 400;

    private JsonValues() {}

    static void append(JsonParser json, JsonToken token, Type type, Column column) throws IOException {
        if (token == JsonToken.VALUE_NULL) {
            column.addNull();
            return;
        }
        if (json.isNaN()) throw new MalformedException("can't be " + json.getText() + "; send null for no value");
        switch (type.kind()) {
            case BIGINT -> ((LongColumn) column).add(integer(json, token));
            case TIMESTAMP -> ((LongColumn) column).add(timestamp(json, token));
            case DECIMAL -> ((LongColumn) column).add(decimal(number(json, token), type.scale()));
            case DOUBLE -> {
                expect(token.isNumeric(), "a number");
                ((LongColumn) column).add(Double.doubleToLongBits(json.getDoubleValue()));
            }
            case BOOLEAN -> {
                expect(token.isBoolean(), "true or false");
                ((LongColumn) column).add(token == JsonToken.VALUE_TRUE ? 1 : 0);
            }
            case VARCHAR -> ((TextColumn) column).add(text(json, token));
            case INET, CIDR -> {
                expect(token == JsonToken.VALUE_STRING, "text");
                String text = json.getText();
                ((NetColumn) column).add(type.kind() == Type.Kind.INET ? NetText.address(text) : NetText.prefix(text));
            }
        }
    }

    static String text(JsonParser json, JsonToken token) throws IOException {
        expect(token == JsonToken.VALUE_STRING, "text");
        String text = json.getText();
        expect(isUnicode(text), "valid Unicode");
        return text;
    }

    static boolean isUnicode(String text) {
        for (int i = 0; i < text.length(); i++)
            if (Character.isSurrogate(text.charAt(i)) && !Character.isSupplementaryCodePoint(text.codePointAt(i++)))
                return false;
        return true;
    }

    static long timestamp(JsonParser json, JsonToken token) throws IOException {
        if (token != JsonToken.VALUE_STRING) return integer(json, token);
        try {
            return OffsetDateTime.parse(json.getText()).toInstant().toEpochMilli();
        } catch (java.time.DateTimeException | ArithmeticException e) {
            throw new MalformedException(
                    "must be milliseconds since the epoch, or a time such as 2027-01-05T10:40:00Z");
        }
    }

    static long integer(JsonParser json, JsonToken token) throws IOException {
        if (token == JsonToken.VALUE_NUMBER_INT && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER)
            return json.getLongValue();
        return unscaled(number(json, token), 0, RoundingMode.UNNECESSARY);
    }

    static long decimal(String number, int scale) {
        return unscaled(number, scale, RoundingMode.HALF_UP);
    }

    static void expect(boolean holds, String what) {
        if (!holds) throw new MalformedException("must be " + what);
    }

    private static String number(JsonParser json, JsonToken token) throws IOException {
        expect(token.isNumeric(), "a number");
        return json.getText();
    }

    private static long unscaled(String number, int scale, RoundingMode rounding) {
        try {
            var value = new BigDecimal(number);
            expect(Math.abs((long) value.scale()) <= LARGEST_EXPONENT, "a number of ordinary size");
            return value.setScale(scale, rounding).unscaledValue().longValueExact();
        } catch (ArithmeticException | NumberFormatException e) {
            throw new MalformedException(scale == 0 ? "must be a whole number that fits 64 bits" : "is too large");
        }
    }
}
