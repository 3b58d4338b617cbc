package dev.braid.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.operators.plan.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class KeyRangeTest {
    /** A consumer that left out a slice with no replica would give wrong windows. */
    @Property(seed = "1", tries = 300)
    void whateverSlicesAreLostEveryKeyIsInOneRange(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var ranges = new ArrayList<>(List.of(KeyRange.ALL));
        for (int splits = 0; splits < 4; splits++)
            ranges.addAll(ranges.remove(random.nextInt(ranges.size())).split(random.nextInt(2, 5)));
        for (int lost = random.nextInt(ranges.size()); lost > 0; lost--) ranges.remove(random.nextInt(ranges.size()));
        long next = 0;
        assertThat(KeyRange.completed(ranges)).containsAll(ranges);
        for (KeyRange range : KeyRange.completed(ranges)) {
            assertThat(range.start()).isEqualTo(next);
            next = range.end();
        }
        assertThat(next).isEqualTo(1L << 32);
    }

    @Example
    void equalSlicesAreCompletedByEqualOnes() {
        assertThat(KeyRange.completed(List.of(new KeyRange(2, 4), new KeyRange(2, 4))))
                .isEqualTo(KeyRange.ALL.split(4));
    }
}
