package dev.braid.agent.push;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Digest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Samples usually take 300 ms. The agent then stands still from 100 s to 120 s, and the site waits. */
class CatchUpTest {
    private final CatchUp catchUp = new CatchUp();

    CatchUpTest() {
        catchUp.note(99_900, 100_000);
        catchUp.noteDelay(99_700, 100_000);
        catchUp.note(100_000, 120_000);
    }

    @Test
    void aSendersBacklogComesWhenItWouldHaveWithNoStall() {
        assertThat(catchUp.arrivalOf(105_000, 120_100)).isEqualTo(105_300);
        catchUp.note(119_800, 120_500);
        assertThat(catchUp.arrivalOf(118_000, 120_500)).isEqualTo(120_500);
    }

    @Test
    void samplesThatStayBehindDoNotHoldTheWindowsForGood() {
        for (long now = 120_000; now < 130_000; now += 100) {
            catchUp.note(now - 3000, now);
            assertThat(catchUp.isOn()).isEqualTo(now < 128_000);
        }
    }

    @Test
    void otherSendersDoNotStandInForOneThatWasTurnedAway() {
        catchUp.noteAnswers(1, List.of(Digest.of("a")), 121_000);
        catchUp.noteRequest(Digest.of("b"));
        catchUp.noteRequest(Digest.of("c"));
        assertThat(catchUp.patienceMillis(122_000)).isEqualTo(5000);
        catchUp.noteRequest(Digest.of("a"));
        assertThat(catchUp.patienceMillis(122_000)).isZero();
    }

    @Test
    void aSecondStallIsNoSignThatTheBacklogHasEnded() {
        catchUp.note(105_000, 121_000);
        catchUp.note(106_000, 150_000);
        assertThat(catchUp.isOn()).isTrue();
    }
}
