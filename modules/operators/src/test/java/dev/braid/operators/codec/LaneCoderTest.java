package dev.braid.operators.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.vector.Chunk;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LaneCoderTest {
    @Property(seed = "1", tries = 6000)
    void lanesComeBackAsWritten(
            @ForAll Coding coding, @ForAll @IntRange(min = 1, max = Chunk.ROWS) int count, @ForAll long seed) {
        var random = new SplittableRandom(seed);
        int mostBits = random.nextInt(65);
        int shift = random.nextBoolean() ? 0 : random.nextInt(64);
        double share = random.nextDouble();
        boolean ascending = random.nextBoolean();
        boolean skewed = random.nextBoolean();
        long base = random.nextLong() >> random.nextInt(64);
        var values = new long[count];
        for (int i = 0; i < count; i++) {
            // Lengths that thin out as Fibonacci numbers do give the deepest codes.
            int bits = skewed ? (int) Math.min(64, random.nextExponential() * 2.1) : random.nextInt(mostBits + 1);
            long step = bits == 0 || random.nextDouble() > share ? 0 : (random.nextLong() >>> (64 - bits)) << shift;
            values[i] = (ascending && i > 0 ? values[i - 1] : base) + step;
        }
        var out = new WireWriter();
        coding.newCoder().write(values, count, out);
        var in = new WireReader(out.toBytes());
        var read = new long[count];
        coding.newCoder().read(in, count, read);
        assertThat(read).isEqualTo(values);
        assertThat(in.remaining()).isZero();
    }
}
