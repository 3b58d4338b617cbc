package dev.braid.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Type;
import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FractionTest {
    @Test
    void aSubnormalIsRoundedOnce() {
        long units = (1L << 51) + 1;
        // Two fifths over: at 53 bits that is a half, and a second rounding would go up to the even neighbour.
        Fraction mean = Fraction.of(BigInteger.valueOf(5 * units + 2), -1074).over(5);
        assertThat(mean.as(Type.DOUBLE)).isEqualTo(Double.longBitsToDouble(units));
    }

    @Test
    void theQuickRootIsTheExactOne() {
        var random = new SplittableRandom(1);
        int quick = 0;
        for (int i = 0; i < 50_000; i++) {
            long top = random.nextLong() >>> random.nextInt(2, 60);
            long side = top >>> 31;
            Fraction square = Fraction.of(i % 4 == 0 ? side * side + random.nextInt(2) : top)
                    .over(1 + (random.nextLong() >>> random.nextInt(13, 64)));
            if (!(square.quickSquareRoot() instanceof Double root)) continue;
            assertThat(root).as("%s", square).isEqualTo(square.squareRoot().as(Type.DOUBLE));
            quick++;
        }
        assertThat(quick).isGreaterThan(40_000);
    }
}
