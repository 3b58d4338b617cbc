package dev.braid.history.values;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The arithmetic of {@code numeric} in which the number of places depends on the values. */
final class Numerics {
    private static final int LEAST_DIGITS = 16;
    private static final int MOST_PLACES = 1000;

    private Numerics() {}

    static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        int weight = weightOf(dividend) - weightOf(requireDivisor(divisor));
        if (firstGroupOf(dividend) <= firstGroupOf(divisor)) weight--;
        int places = Math.max(LEAST_DIGITS - 4 * weight, Math.max(dividend.scale(), divisor.scale()));
        return dividend.divide(divisor, Math.min(places, MOST_PLACES), RoundingMode.HALF_UP);
    }

    static BigDecimal remainder(BigDecimal dividend, BigDecimal divisor) {
        return dividend.remainder(requireDivisor(divisor))
                .setScale(Math.max(dividend.scale(), divisor.scale()), RoundingMode.UNNECESSARY);
    }

    static BigDecimal round(BigDecimal number, int places, RoundingMode mode) {
        if (Math.abs((long) places) > MOST_PLACES) throw new ArithmeticException("too many places");
        return number.setScale(places, mode);
    }

    static BigDecimal sqrt(BigDecimal number) {
        return sqrt(number, Math.max(LEAST_DIGITS - 2 * weightOf(number) - 1, number.scale()));
    }

    private static BigDecimal sqrt(BigDecimal number, int places) {
        if (number.signum() < 0) throw new ArithmeticException("a negative number has no square root");
        return new BigDecimal(
                        number.movePointRight(2 * places + 2).toBigInteger().sqrt(), places + 1)
                .setScale(places, RoundingMode.HALF_UP);
    }

    /** @param freedom the count, or one less for a sample */
    static BigDecimal variance(BigDecimal count, BigDecimal freedom, BigDecimal sum, BigDecimal sumOfSquares) {
        BigDecimal spread = count.multiply(sumOfSquares).subtract(sum.multiply(sum));
        return spread.signum() == 0 ? BigDecimal.ZERO : divide(spread, count.multiply(freedom));
    }

    static BigDecimal deviation(BigDecimal variance) {
        return sqrt(variance, variance.scale());
    }

    static BigDecimal ofFloat(double value) {
        if (!Double.isFinite(value)) throw new ArithmeticException("a numeric must be finite here");
        return new BigDecimal(value)
                .round(new MathContext(15, RoundingMode.HALF_EVEN))
                .stripTrailingZeros();
    }

    /** Text that is equal for equal numbers, and sorts as they do. */
    static String key(BigDecimal number) {
        if (number.signum() == 0) return "1";
        BigDecimal bare = number.stripTrailingZeros();
        String digits = (5_000_000 + bare.precision() - bare.scale())
                + bare.unscaledValue().abs().toString();
        if (number.signum() > 0) return "2" + digits;
        var key = new StringBuilder("0");
        digits.chars().forEach(digit -> key.append((char) ('9' - digit + '0')));
        return key.append('~').toString();
    }

    private static BigDecimal requireDivisor(BigDecimal divisor) {
        if (divisor.signum() == 0) throw new ArithmeticException("division by zero");
        return divisor;
    }

    /** PostgreSQL counts in groups of four digits. This is the power of the first. */
    private static int weightOf(BigDecimal number) {
        return number.signum() == 0 ? 0 : Math.floorDiv(number.precision() - number.scale() - 1, 4);
    }

    private static int firstGroupOf(BigDecimal number) {
        return number.abs().scaleByPowerOfTen(-4 * weightOf(number)).intValue();
    }
}
