package dev.braid.client;

import dev.braid.frame.Column;
import dev.braid.frame.Field;
import dev.braid.frame.LongColumn;
import dev.braid.frame.Net;
import dev.braid.frame.NetColumn;
import dev.braid.frame.NetText;
import dev.braid.frame.RowRules;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.TextColumn;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns Java values into a row. */
public final class RowValues {
    private RowValues() {}

    /**
     * Appends the values, one for each column, or throws {@link MalformedException} and appends nothing. Addresses and
     * prefixes may be text.
     */
    public static void append(Rows rows, List<? extends @Nullable Object> values) {
        Schema schema = rows.schema();
        if (values.size() != schema.size())
            throw new MalformedException("the values don't match the columns " + schema.describe());
        int size = rows.size();
        for (int c = 0; c < schema.size(); c++)
            try {
                append(rows.column(c), schema.field(c), values.get(c));
            } catch (MalformedException | ArithmeticException e) {
                for (int filled = 0; filled < c; filled++) rows.column(filled).truncate(size);
                throw new MalformedException(schema.field(c).name() + ": " + e.getMessage());
            }
    }

    private static void append(Column column, Field field, @Nullable Object value) {
        if (value == null) {
            if (!field.nullable()) throw new MalformedException("a value is needed");
            column.addNull();
            return;
        }
        switch (column) {
            case LongColumn longs -> longs.add(encode(field.type(), value));
            case TextColumn texts -> texts.add(text(value));
            case NetColumn nets -> nets.add(net(field.type(), value));
        }
    }

    private static long encode(Type type, Object value) {
        Type.Kind kind = type.kind();
        return switch (value) {
            case Boolean flag when kind == Type.Kind.BOOLEAN -> flag ? 1 : 0;
            case Instant time when kind == Type.Kind.TIMESTAMP -> time.toEpochMilli();
            case Number number when kind == Type.Kind.DOUBLE -> Double.doubleToLongBits(number.doubleValue());
            case Long number when kind == Type.Kind.BIGINT || kind == Type.Kind.TIMESTAMP -> number;
            case Number number
            when kind != Type.Kind.BOOLEAN && Double.isFinite(number.doubleValue()) ->
                (number instanceof BigDecimal exact ? exact : new BigDecimal(number.toString()))
                        .setScale(
                                type.scale(),
                                kind == Type.Kind.DECIMAL ? RoundingMode.HALF_UP : RoundingMode.UNNECESSARY)
                        .unscaledValue()
                        .longValueExact();
            default -> throw new MalformedException(value + " is no " + type);
        };
    }

    private static String text(Object value) {
        String text = value.toString();
        if (text.length() > RowRules.MAX_TEXT_LENGTH)
            throw new MalformedException("the text is longer than " + RowRules.MAX_TEXT_LENGTH + " characters");
        if (hasSurrogates(text) && !StandardCharsets.UTF_8.newEncoder().canEncode(text))
            throw new MalformedException("the text is not valid Unicode: it has bad bytes or half of a surrogate pair");
        return text;
    }

    private static boolean hasSurrogates(String text) {
        for (int i = 0; i < text.length(); i++) if (Character.isSurrogate(text.charAt(i))) return true;
        return false;
    }

    private static Net net(Type type, Object value) {
        if (value instanceof Net net) return net;
        String text = value instanceof InetAddress address ? address.getHostAddress() : value.toString();
        return type.kind() == Type.Kind.INET ? NetText.address(text) : NetText.prefix(text);
    }
}
