package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A receiver that has to wait allows many windows while frames are small, and then they grow. */
class GrowingFramesTest {
    private static final int FRAME_BYTES = 3 << 20;

    private final Rig rig = new Rig(1);

    @Test
    void aStageThatLacksOneInputTakesInOnlySoMuchOfAnother() {
        rig.start(0).run(5);
        Runnable heal = rig.isolate("b2");
        rig.run(8);
        List<ToyQuery.Knobs> trio =
                Stream.of("a1-1", "a1-2", "a1-3").map(rig.knobs::get).toList();
        for (ToyQuery.Knobs member : trio) {
            member.extraSiteBytes = FRAME_BYTES;
            member.siteRuns = 0;
        }
        rig.run(30);
        for (ToyQuery.Knobs member : trio)
            assertThat(member.siteRuns * FRAME_BYTES).isLessThan(48 << 20);
        assertThat(trio).anyMatch(member -> member.siteRuns > 5);

        heal.run();
        rig.run(10);
        rig.assertCurrent();
    }
}
