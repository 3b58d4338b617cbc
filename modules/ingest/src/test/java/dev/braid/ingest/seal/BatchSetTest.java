package dev.braid.ingest.seal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Digest;
import java.util.LinkedHashSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class BatchSetTest {
    @Test
    void keysThatShareTheirTopBitsAreSortedAndFound() {
        var random = new SplittableRandom(1);
        for (int size = 0; size < 60; size++) {
            var keys = new LinkedHashSet<Digest>();
            while (keys.size() < size) keys.add(draw(random));
            BatchSet set = BatchSet.of(keys);
            assertThat(set.keys()).containsExactlyElementsOf(new TreeSet<>(keys));
            for (int i = 0; i < 200; i++) {
                Digest key = draw(random);
                assertThat(set.contains(key)).isEqualTo(keys.contains(key));
            }
        }
    }

    private static Digest draw(SplittableRandom random) {
        return new Digest((random.nextLong(-3, 3) << 60) + random.nextLong(-2, 2), random.nextLong(-2, 2));
    }
}
