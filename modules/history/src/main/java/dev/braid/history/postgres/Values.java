package dev.braid.history.postgres;

import dev.braid.frame.Net;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.job.ValueType;
import dev.braid.history.values.Address;
import dev.braid.history.values.ArrayText;
import dev.braid.history.values.Interval;
import dev.braid.history.values.Texts;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Values in the protocol's two forms, text and binary. */
final class Values {
    private static final int NEGATIVE = 0x4000;
    private static final int MOST_DIGITS = 11;
    private static final BigInteger DIGIT = BigInteger.valueOf(10_000);
    private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
    private static final long EPOCH_DAYS = EPOCH.toLocalDate().toEpochDay();
    private static final long EPOCH_MICROS = EPOCH_DAYS * 86_400_000_000L;

    private Values() {}

    static String quote(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** The text of a parameter that came in binary. */
    static String decode(int oid, ByteBuffer value) {
        if (!(ClientType.of(oid) instanceof ClientType type))
            throw new Unanswered(Cause.UNSUPPORTED, "a parameter of the type " + oid + " must be sent as text");
        String text = type.oid == oid ? textOf(type, value) : arrayOf(type, value);
        if (value.hasRemaining()) throw new Unanswered(Cause.BAD_VALUE, "a value is too long for the type " + oid);
        return text;
    }

    /** Takes a value that follows its length. */
    static @Nullable ByteBuffer next(ByteBuffer in) {
        int length = in.getInt();
        if (length < 0) return null;
        ByteBuffer value = in.slice(in.position(), length);
        in.position(in.position() + length);
        return value;
    }

    static byte[] encode(ValueType type, String text, boolean binary) {
        if (!binary) return text.getBytes(StandardCharsets.UTF_8);
        return switch (type) {
            case BOOL -> new byte[] {(byte) (text.equals("t") ? 1 : 0)};
            case INT2 -> ByteBuffer.allocate(2).putShort(Short.parseShort(text)).array();
            case INT4 -> ByteBuffer.allocate(4).putInt(Integer.parseInt(text)).array();
            case INT8 -> ByteBuffer.allocate(8).putLong(Long.parseLong(text)).array();
            case FLOAT8 ->
                ByteBuffer.allocate(8).putDouble(Double.parseDouble(text)).array();
            case NUMERIC -> numeric(new BigDecimal(text));
            case TEXT -> text.getBytes(StandardCharsets.UTF_8);
            case TEXTS -> texts(ArrayText.items(text));
            case DATE ->
                ByteBuffer.allocate(4)
                        .putInt(Math.toIntExact(Long.parseLong(Texts.read(type, text)) - EPOCH_DAYS))
                        .array();
            case TIMESTAMP, TIMESTAMPTZ ->
                ByteBuffer.allocate(8)
                        .putLong(Long.parseLong(Texts.read(type, text)) - EPOCH_MICROS)
                        .array();
            case INTERVAL -> interval(Interval.read(text));
            case INET, CIDR -> network(Address.read(text), type == ValueType.CIDR);
        };
    }

    private static String textOf(ClientType type, ByteBuffer in) {
        return switch (type) {
            case BOOL -> in.get() != 0 ? "t" : "f";
            case INT2 -> Short.toString(in.getShort());
            case INT4 -> Integer.toString(in.getInt());
            case OID -> Integer.toUnsignedString(in.getInt());
            case INT8 -> Long.toString(in.getLong());
            case FLOAT4 -> Float.toString(in.getFloat());
            case FLOAT8 -> Double.toString(in.getDouble());
            case NUMERIC -> numeric(in).toPlainString();
            case TEXT, VARCHAR -> Wire.utf8(in);
            case INET, CIDR -> network(in);
            case DATE -> EPOCH.toLocalDate().plusDays(in.getInt()).toString();
            case TIMESTAMP, TIMESTAMPTZ ->
                Texts.write(ValueType.TIMESTAMP, Long.toString(Math.addExact(in.getLong(), EPOCH_MICROS)));
            case INTERVAL -> in.getLong() + " microseconds " + in.getInt() + " days " + in.getInt() + " months";
        };
    }

    private static String arrayOf(ClientType type, ByteBuffer in) {
        int dimensions = in.getInt();
        in.getInt(); // whether it has nulls
        if (in.getInt() != type.oid || dimensions > 1)
            throw new Unanswered(Cause.BAD_VALUE, "an array must have one dimension, and items of its own type");
        var items = new ArrayList<@Nullable String>();
        // Its length is followed by its first index.
        for (long left = dimensions == 0 ? 0 : in.getLong() >> Integer.SIZE; left > 0; left--)
            items.add(next(in) instanceof ByteBuffer item ? decode(type.oid, item) : null);
        return ArrayText.of(items.toArray());
    }

    /** Its dimensions, whether it may have nulls, its items' type, its length and its first index come before the items. */
    private static byte[] texts(List<Optional<String>> items) {
        var out = new ByteArrayOutputStream();
        IntConsumer number =
                each -> out.writeBytes(ByteBuffer.allocate(4).putInt(each).array());
        IntStream.of(1, 1, ValueType.TEXT.oid, items.size(), 1).forEach(number);
        for (Optional<String> item : items) {
            byte[] bytes = item.orElse("").getBytes(StandardCharsets.UTF_8);
            number.accept(item.isPresent() ? bytes.length : -1);
            out.writeBytes(bytes);
        }
        return out.toByteArray();
    }

    /** Its family, length in bits, kind and size come before the address. */
    private static String network(ByteBuffer in) {
        int head = in.getInt();
        byte[] address = new byte[head & 0xff];
        in.get(address);
        try {
            return InetAddress.getByAddress(address).getHostAddress() + "/" + (head >> 16 & 0xff);
        } catch (UnknownHostException _) {
            throw new Unanswered(Cause.BAD_VALUE, "an address has 4 or 16 bytes");
        }
    }

    /** Digits of base 10,000, with the power of the first. */
    private static byte[] numeric(BigDecimal number) {
        int fractionDigits = Math.ceilDiv(number.scale(), 4);
        var digits = new ArrayList<Short>();
        for (BigInteger left = number.abs().setScale(4 * fractionDigits).unscaledValue();
                left.signum() > 0;
                left = left.divide(DIGIT)) digits.addFirst(left.mod(DIGIT).shortValue());
        int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigits - 1;
        while (!digits.isEmpty() && digits.getLast() == 0) digits.removeLast();
        ByteBuffer out = ByteBuffer.allocate(8 + 2 * digits.size())
                .putShort((short) digits.size())
                .putShort((short) weight)
                .putShort((short) (number.signum() < 0 ? NEGATIVE : 0))
                .putShort((short) number.scale());
        digits.forEach(out::putShort);
        return out.array();
    }

    private static BigDecimal numeric(ByteBuffer in) {
        int count = in.getShort();
        int weight = in.getShort();
        int sign = in.getShort();
        int scale = in.getShort();
        if (sign != 0 && sign != NEGATIVE)
            throw new Unanswered(Cause.UNSUPPORTED, "a numeric parameter must be finite");
        if (count > MOST_DIGITS || Math.abs(weight) > MOST_DIGITS || Math.abs(scale) > 4 * MOST_DIGITS)
            throw new Unanswered(Cause.UNSUPPORTED, "a numeric parameter may have 38 digits at most");
        BigInteger digits = BigInteger.ZERO;
        for (int i = 0; i < count; i++) digits = digits.multiply(DIGIT).add(BigInteger.valueOf(in.getShort()));
        return new BigDecimal(sign == 0 ? digits : digits.negate(), 4 * (count - weight - 1)).setScale(scale);
    }

    private static byte[] network(Address address, boolean isPrefix) {
        Net host = address.host();
        int size = host.length() / Byte.SIZE;
        byte[] head = {(byte) (host.isV6() ? 3 : 2), (byte) address.length(), (byte) (isPrefix ? 1 : 0), (byte) size};
        return Arrays.copyOf(
                ByteBuffer.allocate(20)
                        .put(head)
                        .putLong(host.high())
                        .putLong(host.low())
                        .array(),
                head.length + size);
    }

    private static byte[] interval(Interval interval) {
        return ByteBuffer.allocate(16)
                .putLong(interval.micros())
                .putInt(interval.days())
                .putInt(interval.months())
                .array();
    }
}
