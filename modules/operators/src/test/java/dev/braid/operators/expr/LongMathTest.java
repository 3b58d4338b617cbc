package dev.braid.operators.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Type;
import dev.braid.operators.plan.Op;
import dev.braid.operators.vector.Vector;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LongMathTest {
    @Property(seed = "1", tries = 3000)
    void dividingByAConstantIsExactAroundItsLargestMultiples(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        long power = 1L << random.nextInt(33);
        long divisor = random.nextBoolean() ? 1 + random.nextLong(power) : Math.max(1, power + random.nextInt(-1, 2));
        long most = random.nextInt(8) == 0 ? 1L << 32 : Integer.MAX_VALUE;
        long multiple = most / divisor * divisor;
        long[] values = {0, most, multiple, Math.max(0, multiple - 1), random.nextLong(most)};
        Vector dividends = Vector.of(Type.BIGINT).reset(values.length);
        System.arraycopy(values, 0, dividends.values(), 0, values.length);
        Vector out = Vector.of(Type.BIGINT).reset(values.length);
        new LongMath(Op.DIVIDE)
                .apply(new Vector[] {dividends, Vector.constant(Type.BIGINT, divisor)}, out, values.length);
        assertThat(out.values())
                .startsWith(Arrays.stream(values).map(value -> value / divisor).toArray());
    }
}
