package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.overlay.FrameStreams.Strain;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A trio gives three streams, each with its members in another order. */
class StrainedSendersTest {
    private final Globe globe = new Globe(1, 7, 3);
    private final Traffic traffic = new Traffic(globe);

    @BeforeEach
    void subscribe() {
        traffic.stream(20_000, "lon-1", "ams-1", "ams-2", "ams-3");
        traffic.stream(300, "lon-2", "ams-2", "ams-3", "ams-1");
        traffic.stream(20_000, "lon-3", "ams-3", "ams-1", "ams-2");
        globe.run(10);
    }

    @Test
    void aSlowMemberIsSparedForAsLongAsItSaysSo() {
        strain("ams-1", Strain.SLOW);
        globe.run(3);
        for (int second = 0; second < 30; second++) {
            assertThat(streamsOfEach()).containsExactly(0, 3, 3);
            globe.run(1);
        }
        strain("ams-1", Strain.NONE);
        globe.run(12);
        assertThat(streamsOfEach()).containsExactly(2, 2, 2);
        assertThat(worstMillis()).isLessThan(100);
    }

    @Test
    void ofTwoSlowMembersEveryStreamSparesTheSame() {
        strain("ams-1", Strain.SLOW);
        strain("ams-2", Strain.SLOW);
        globe.run(3);
        assertThat(streamsOfEach()).containsExactly(3, 0, 3);
    }

    @Test
    void threeSlowMembersShareTheWorkAsUsual() {
        for (String member : List.of("ams-1", "ams-2", "ams-3")) strain(member, Strain.SLOW);
        globe.run(10);
        assertThat(streamsOfEach()).containsExactly(2, 2, 2);
    }

    @Test
    void twoSwampedMembersAreAskedOnlyOnceTheSoundOneFails() {
        strain("ams-1", Strain.SWAMPED);
        strain("ams-2", Strain.SWAMPED);
        traffic.stuck.addAll(List.of("ams-1", "ams-2"));
        globe.run(2);
        traffic.stuck.clear();
        globe.run(10);
        assertThat(streamsOfEach()).containsExactly(0, 0, 3);

        globe.machine("ams-3").pause();
        globe.run(10);
        assertThat(worstMillis()).isLessThan(1100);
    }

    @Test
    void norAreTheySparedForOneThatIsBehindForAnotherReason() {
        traffic.windowsBehind.put("ams-3", 1);
        globe.run(3);
        strain("ams-1", Strain.SWAMPED);
        strain("ams-2", Strain.SWAMPED);
        globe.run(20);
        assertThat(worstMillis()).isLessThan(100);
    }

    @Test
    void aSenderAtAnotherSiteTakesNobodysPlace() {
        traffic.stream(20_000, "lon-1", "ams-1", "ams-2", "nyc-1");
        strain("ams-1", Strain.SLOW);
        globe.run(10);
        assertThat(traffic.taps.get("nyc-1")).isEmpty();
    }

    private void strain(String node, Strain strain) {
        globe.on(node, overlay -> overlay.strain(strain));
    }

    private List<Integer> streamsOfEach() {
        return Stream.of("ams-1", "ams-2", "ams-3")
                .map(member -> traffic.taps.get(member).size())
                .toList();
    }

    private long worstMillis() {
        return Traffic.percentile(Traffic.delays(traffic.readers, 3), 100);
    }
}
