package dev.braid.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.ingest.Absences;
import dev.braid.ingest.SealedLog;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoverageTest {
    @Test
    void aNameIsOneSourceOnlyWithinItsSiteAndStream() {
        Coverage first = missing("ams", "ams", "s", 3);
        assertThat(first.merge(missing("ams", "ams+2", "s", 1000)).totalMissing())
                .isEqualTo(1000);
        assertThat(first.merge(missing("ams", "ams", "t", 3)).totalMissing()).isEqualTo(6);
        assertThat(first.merge(missing("fra", "fra", "s", 3)).totalMissing()).isEqualTo(6);
    }

    @Test
    void aSourceCountsOnceAmongAnyNumberOfOthers() {
        assertThat(missing("ams", "ams", "s", 1)
                        .merge(missing("ams", "ams+2", "s", 1001))
                        .totalMissing())
                .isEqualTo(1001);
    }

    private static Coverage missing(String site, String trio, String stream, int sources) {
        List<Absences.Stretch> gaps = IntStream.range(0, sources)
                .mapToObj(number -> new Absences.Stretch("probe-" + number, 0, 1000))
                .toList();
        return Coverage.of(
                site,
                trio,
                stream,
                new SealedLog.SealedWindow(0, List.of(), List.of(), sources, new Absences(gaps, List.of())),
                false);
    }
}
