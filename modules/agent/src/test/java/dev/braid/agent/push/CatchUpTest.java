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
    void aBacklogMayPauseWhileItsSenderBacksOff() {
        catchUp.noteAnswers(1, List.of(), 120_500);
        for (long now = 121_000; now < 128_000; now += 250) {
            catchUp.note(103_000, now);
            catchUp.noteSilence(now);
            assertThat(catchUp.isOn()).isEqualTo(now < 126_500);
        }
    }

    @Test
    void silenceEndsABacklogThatIsNearlyThrough() {
        catchUp.noteAnswers(1, List.of(), 120_500);
        catchUp.note(119_000, 121_000);
        catchUp.noteSilence(121_000);
        assertThat(catchUp.isOn()).isFalse();
    }

    @Test
    void aNewRunStillAwaitsTheSenderThatItsFirstWaitTurnedAway() {
        var restarted = new CatchUp();
        restarted.note(100_000, 120_000);
        restarted.noteAnswers(0, List.of(Digest.of("a")), 126_000);
        restarted.note(100_250, 126_000);
        restarted.note(100_250, 130_000);
        assertThat(restarted.isOn()).isTrue();
    }

    @Test
    void aSecondStallIsNoSignThatTheBacklogHasEnded() {
        catchUp.note(105_000, 121_000);
        catchUp.note(106_000, 150_000);
        assertThat(catchUp.isOn()).isTrue();
    }
}
