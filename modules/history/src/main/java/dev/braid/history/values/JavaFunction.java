package dev.braid.history.values;

import static java.lang.Integer.parseInt;
import static java.lang.Long.parseLong;

import dev.braid.history.job.ValueType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A function that the engine calls where it has none that equals PostgreSQL's. It takes and gives plain texts, and no nulls. */
public record JavaFunction(int arity, Function<String[], @Nullable Object> body) {
    /** The engine sums a numeric's places in two parts of this length. */
    private static final int LIMB_DIGITS = 27;

    private static final Map<String, JavaFunction> ALL = new HashMap<>();

    static {
        add("fail", 1, a -> {
            throw new IllegalArgumentException(a[0]);
        });
        add("read", 2, a -> Texts.read(ValueType.valueOf(a[0]), a[1]));
        add("write", 2, a -> Texts.write(ValueType.valueOf(a[0]), a[1]));

        arithmetic("add", BigDecimal::add);
        arithmetic("subtract", BigDecimal::subtract);
        arithmetic("multiply", BigDecimal::multiply);
        arithmetic("divide", Numerics::divide);
        arithmetic("remainder", Numerics::remainder);
        add("round", 3, a -> Numerics.round(number(a[0]), parseInt(a[1]), RoundingMode.valueOf(a[2])));
        add(
                "sum",
                4,
                a -> number(a[0])
                        .add(number(a[1]).movePointLeft(LIMB_DIGITS))
                        .add(number(a[2]).movePointLeft(2 * LIMB_DIGITS))
                        .setScale(parseInt(a[3]), RoundingMode.UNNECESSARY));
        add("sqrt", 1, a -> Numerics.sqrt(number(a[0])));
        add("variance", 4, a -> Numerics.variance(number(a[0]), number(a[1]), number(a[2]), number(a[3])));
        add("deviation", 1, a -> Numerics.deviation(number(a[0])));
        add("numeric", 1, a -> Numerics.ofFloat(Texts.floatOf(a[0])));
        add("number_key", 1, a -> Numerics.key(number(a[0])));

        add("upper", 1, a -> mapped(a[0], Character::toUpperCase));
        add("lower", 1, a -> mapped(a[0], Character::toLowerCase));
        add("reverse", 1, a -> new StringBuilder(a[0]).reverse());
        add("pattern", 1, a -> Patterns.checked(a[0]));
        add("similar", 1, a -> Patterns.ofSimilar(a[0]));

        add("to_char", 2, a -> Times.format(parseLong(a[0]), a[1]));
        add("strftime", 2, a -> Times.formatWithPercents(parseLong(a[0]), a[1]));
        add("in_zone", 2, a -> Times.inZone(a[0], parseLong(a[1])));
        add("from_zone", 2, a -> Times.fromZone(a[0], parseLong(a[1])));
        add(
                "stretch",
                2,
                a -> Interval.read(a[0])
                        .scaled(part -> part * Texts.floatOf(a[1]))
                        .plain());
        add(
                "shrink",
                2,
                a -> Interval.read(a[0])
                        .scaled(part -> part / Texts.floatOf(a[1]))
                        .plain());

        add("address_key", 1, a -> Address.read(a[0]).key());
        add("contains", 2, a -> Address.read(a[0]).contains(Address.read(a[1])));
        add(
                "network",
                2,
                a -> Address.read(a[0]).withLength(parseInt(a[1])).network().plain(true));
        add("with_length", 2, a -> Address.read(a[0]).withLength(parseInt(a[1])).plain(false));
    }

    public static Map<String, JavaFunction> all() {
        return Map.copyOf(ALL);
    }

    public @Nullable String apply(String[] arguments) {
        Object result = body.apply(arguments);
        return result instanceof BigDecimal number ? number.toPlainString() : Objects.toString(result, null);
    }

    private static void add(String name, int arity, Function<String[], @Nullable Object> body) {
        ALL.put("java_" + name, new JavaFunction(arity, body));
    }

    private static void arithmetic(String name, BinaryOperator<BigDecimal> operator) {
        add(name, 2, a -> operator.apply(number(a[0]), number(a[1])));
    }

    private static BigDecimal number(String plain) {
        return new BigDecimal(plain);
    }

    private static String mapped(String text, IntUnaryOperator letter) {
        int[] letters = text.codePoints().map(letter).toArray();
        return new String(letters, 0, letters.length);
    }
}
