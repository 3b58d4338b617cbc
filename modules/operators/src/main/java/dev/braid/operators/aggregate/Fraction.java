package dev.braid.operators.aggregate;

import dev.braid.frame.Type;
import dev.braid.operators.expr.Casts;
import dev.braid.operators.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** An exact ratio, so that an aggregate rounds only once. The denominator is positive. */
record Fraction(BigInteger numerator, BigInteger denominator) {
    static final Fraction ZERO = of(0);

    private static final int FRACTION_BITS = 52;

    /** Well past a double's or a decimal's precision. */
    private static final int WORKING_BITS = 128;

    static Fraction of(long value) {
        return of(BigInteger.valueOf(value), 0);
    }

    /** A value times two to a power. */
    static Fraction of(BigInteger value, int exponent) {
        return new Fraction(value.shiftLeft(Math.max(0, exponent)), BigInteger.ONE.shiftLeft(Math.max(0, -exponent)));
    }

    static Fraction of(BigDecimal value) {
        BigDecimal plain = value.setScale(Math.max(0, value.scale()));
        return new Fraction(plain.unscaledValue(), BigInteger.TEN.pow(plain.scale()));
    }

    /** A number in a column. */
    static Fraction of(Vector numbers, int row) {
        long value = numbers.values()[row];
        if (numbers.type().kind() != Type.Kind.DOUBLE)
            return of(BigDecimal.valueOf(value, numbers.type().scale()));
        return value == 0 ? ZERO : of(BigInteger.valueOf(Long.signum(value) * significand(value)), exponent(value));
    }

    /** A double's magnitude is this times two to its {@link #exponent}. */
    static long significand(long doubleBits) {
        long fraction = doubleBits & ((1L << FRACTION_BITS) - 1);
        return (doubleBits << 1 >>> (FRACTION_BITS + 1)) == 0 ? fraction : fraction | 1L << FRACTION_BITS;
    }

    static int exponent(long doubleBits) {
        return Math.max(1, (int) (doubleBits << 1 >>> (FRACTION_BITS + 1))) - Double.MAX_EXPONENT - FRACTION_BITS;
    }

    Fraction plus(Fraction other) {
        BigInteger shared = denominator.gcd(other.denominator);
        BigInteger factor = other.denominator.divide(shared);
        return new Fraction(
                numerator.multiply(factor).add(other.numerator.multiply(denominator.divide(shared))),
                denominator.multiply(factor));
    }

    Fraction minus(Fraction other) {
        return new Fraction(
                numerator.multiply(other.denominator).subtract(other.numerator.multiply(denominator)),
                denominator.multiply(other.denominator));
    }

    Fraction times(Fraction other) {
        return new Fraction(numerator.multiply(other.numerator), denominator.multiply(other.denominator));
    }

    /** Divides by a positive number. */
    Fraction over(long divisor) {
        return new Fraction(numerator, denominator.multiply(BigInteger.valueOf(divisor)));
    }

    /** Moves the decimal point to the left. */
    Fraction scaled(int digits) {
        return digits == 0 ? this : new Fraction(numerator, denominator.multiply(BigInteger.TEN.pow(digits)));
    }

    /** Close enough for any column, even where the square is too large for a double. */
    Fraction squareRoot() {
        if (numerator.signum() <= 0) return ZERO;
        int half = (WORKING_BITS + denominator.bitLength() - numerator.bitLength()) / 2;
        BigInteger root = numerator.shiftLeft(2 * half).divide(denominator).sqrt();
        boolean exact = minus(of(root.pow(2), -2 * half)).numerator.signum() == 0;
        // A root that was cut short sets the lowest bit, so that a near tie isn't rounded as a tie.
        return of(exact ? root : root.setBit(0), -half);
    }

    /** The double nearest to the root, or null if the numbers are too long or it lies too near the middle of two. */
    @Nullable
    Double quickSquareRoot() {
        if (numerator.signum() <= 0
                || numerator.bitLength() >= Long.SIZE - 1
                || denominator.bitLength() > FRACTION_BITS) return null;
        double high = (double) numerator.longValue();
        double low = (double) (numerator.longValue() - (long) high);
        double divisor = (double) denominator.longValue();
        double root = Math.sqrt(high / divisor);
        double square = root * root;
        // One step of Newton's method, with what each product rounds off put back.
        double residue = Math.fma(-square, divisor, high) + low - Math.fma(root, root, -square) * divisor;
        double step = residue / (2 * root * divisor);
        double doubt = Math.ulp(root) / (1 << 20);
        return root + (step - doubt) == root + (step + doubt) ? root + step : null;
    }

    /** Boxed as a type, or null if it doesn't fit. An integer is truncated. */
    @Nullable
    Object as(Type type) {
        if (type.kind() == Type.Kind.DOUBLE) return toDouble();
        RoundingMode rounding = type.kind() == Type.Kind.DECIMAL ? RoundingMode.HALF_UP : RoundingMode.DOWN;
        BigDecimal value = new BigDecimal(numerator).divide(new BigDecimal(denominator), type.scale(), rounding);
        return Casts.convert(value, type, type);
    }

    private double toDouble() {
        int shift = Math.max(0, Long.SIZE + denominator.bitLength() - numerator.bitLength());
        BigInteger[] parts = numerator.abs().shiftLeft(shift).divideAndRemainder(denominator);
        // A remainder sets the lowest bit, so that a near tie isn't rounded as a tie.
        BigInteger quotient = parts[1].signum() == 0 ? parts[0] : parts[0].setBit(0);
        if (quotient.bitLength() - shift > Double.MIN_EXPONENT)
            return numerator.signum() * Math.scalb(quotient.doubleValue(), -shift);
        // A subnormal has fewer bits, so scaling a rounded double would round twice.
        BigDecimal units = new BigDecimal(numerator.abs().shiftLeft(FRACTION_BITS - Double.MIN_EXPONENT))
                .divide(new BigDecimal(denominator), 0, RoundingMode.HALF_EVEN);
        return numerator.signum() * Double.longBitsToDouble(units.longValueExact());
    }
}
