package dev.braid.agent.push;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.agent.formats.SampleId;
import dev.braid.testing.ExpectedToFail;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SeenSamplesTest {
    @Test
    @ExpectedToFail(because = "Only a series' last two samples are remembered", with = "the first of three")
    void anOlderSampleIsKnownToo() {
        var seen = new SeenSamples();
        for (int sample = 1; sample <= 3; sample++) seen.add(new SampleId(7, sample));
        assertThat(seen.has(new SampleId(7, 1))).as("the first of three").isTrue();
    }

    /** A copy stands for a restart. */
    @Test
    void aSeriesIsForgottenOnlyAfterTheMostOthersHaveCome() throws IOException {
        var seen = new SeenSamples();
        long[] series = new Random(1).longs(SeenSamples.MOST_SERIES * 5L / 2).toArray();
        var steady = new SampleId(7, 7);
        seen.add(steady);
        for (int i = 0; i < series.length; i++) {
            seen.add(new SampleId(series[i], i + 1));
            if (i % (SeenSamples.MOST_SERIES - 2) == 0)
                assertThat(seen.has(steady)).isTrue();
        }
        var copy = new SeenSamples();
        seen.forEach(copy::add);
        int known = 0;
        for (int i = series.length - SeenSamples.MOST_SERIES; i < series.length; i += 1000)
            if (copy.has(new SampleId(series[i], i + 1)) && !copy.has(new SampleId(series[i], -1))) known++;
        assertThat(known).isEqualTo(SeenSamples.MOST_SERIES / 1000);
        assertThat(copy.has(new SampleId(series[0], 1))).isFalse();
    }
}
