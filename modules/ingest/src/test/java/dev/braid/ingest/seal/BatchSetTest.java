package dev.braid.ingest.seal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Digest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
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

    @Test
    void largeSetsAreSearchedJoinedAndSubtractedWhetherTheirKeysAreEvenOrCrowded() {
        var random = new SplittableRandom(2);
        for (int shift : List.of(0, 1, 8, 56)) {
            List<Digest> keys = Stream.generate(() -> new Digest(random.nextLong() >> shift, random.nextLong()))
                    .limit(5000)
                    .toList();
            BatchSet first = BatchSet.of(keys.subList(0, 3000)), second = BatchSet.of(keys.subList(2000, 5000));
            assertThat(keys.stream().filter(first::contains).toList()).isEqualTo(keys.subList(0, 3000));
            assertThat(first.minus(second))
                    .isEqualTo(keys.subList(0, 2000).stream().sorted().toList());
            assertThat(first.union(second).matches(BatchSet.of(keys))).isTrue();
        }
    }

    private static Digest draw(SplittableRandom random) {
        return new Digest((random.nextLong(-3, 3) << 60) + random.nextLong(-2, 2), random.nextLong(-2, 2));
    }
}
