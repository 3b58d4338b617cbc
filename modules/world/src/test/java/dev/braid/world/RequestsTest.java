package dev.braid.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.platform.Requests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestsTest {
    private static final long SECOND = 1_000_000_000;

    private final World world = new World(1);
    private final List<Platform> starts = new ArrayList<>();
    private final Machine machine = world.add("a", "a:1", starts::add).start();
    private final Loop loop = starts.getLast().loop();
    private final Requests<String> requests = new Requests<>(loop);
    private final List<Long> sent = new ArrayList<>();
    private int givenUp;

    @Test
    void aRequestIsSentAgainUnderOneIdAndThenGivenUp() {
        requests.start("asked", 3, SECOND, sent::add, () -> givenUp++);
        world.runFor(Duration.ofSeconds(10));
        assertThat(sent).hasSize(3).containsOnly(sent.getFirst());
        assertThat(givenUp).isEqualTo(1);
        assertThat(requests.finish(sent.getFirst())).isNull();
    }

    @Test
    void anAnswerThatWaitedThroughAStallStillCounts() {
        requests.start("asked", 1, SECOND, sent::add, () -> givenUp++);
        var handlers = new ArrayList<String>();
        loop.schedule(2 * SECOND, () -> handlers.add(requests.finish(sent.getFirst())));
        machine.pause();
        world.runFor(Duration.ofSeconds(5));
        machine.resume();
        world.runFor(Duration.ofSeconds(5));
        assertThat(handlers).containsExactly("asked");
        assertThat(givenUp).isZero();
    }
}
