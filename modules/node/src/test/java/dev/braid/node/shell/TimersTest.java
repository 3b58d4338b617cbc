package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimersTest {
    private static final long MILLI = 1_000_000;

    private final Timers timers = new Timers();

    /** Just short of where the clock's numbers wrap round. */
    private long now = Long.MAX_VALUE - 500 * MILLI;

    private int wakings;

    @Test
    void timersRunInOrderNeverEarlyAndAtMostASixteenthLate() {
        var random = new Random(1);
        var ran = new ArrayList<Long>();
        long start = now;
        for (int i = 0; i < 1000; i++) {
            long delay = random.nextLong(random.nextBoolean() ? 20 * MILLI : 2000 * MILLI);
            timers.add(now, delay, () -> {
                assertThat(now - start - delay).isBetween(0L, Math.min(delay / 16, Timers.MOST_SLACK_NANOS));
                ran.add(delay);
            });
        }
        runFor(2100 * MILLI);
        assertThat(ran).hasSize(1000).isSorted();
        assertThat(wakings).isLessThan(500);
    }

    @Test
    void oneTimerCanCancelAnotherThatIsDue() {
        var ran = new ArrayList<String>();
        var second = timers.add(now, 2, () -> ran.add("cancelled"));
        timers.add(now, 1, second::cancel);
        timers.add(now, 2, () -> ran.add("kept"));
        timers.add(now, Long.MAX_VALUE, () -> ran.add("never"));
        timers.runDue(now + MILLI);
        second.cancel();
        assertThat(ran).containsExactly("kept");
    }

    /** The sockets must be read in between. */
    @Test
    void aTimerThatAnotherAddsWaitsForTheNextPass() {
        var ran = new ArrayList<String>();
        timers.add(now, 0, () -> timers.add(now, 0, () -> ran.add("second")));
        timers.runDue(now);
        assertThat(ran).isEmpty();
        assertThat(timers.sleepNanos(now)).isZero();
        timers.runDue(now);
        assertThat(ran).isEqualTo(List.of("second"));
    }

    private void runFor(long nanos) {
        for (long end = now + nanos; timers.sleepNanos(now) <= end - now; wakings++) {
            now += timers.sleepNanos(now);
            timers.runDue(now);
        }
    }
}
