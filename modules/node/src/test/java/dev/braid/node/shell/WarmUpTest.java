package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private static boolean initialised;

    private final World world = new World(1);

    static class Lazy {
        static {
            initialised = true;
        }
    }

    private WarmUp start(List<String> classes, long busyMillis) {
        var warmUp = new WarmUp(classes, () -> Math.min(world.millis() - World.START_MILLIS, busyMillis));
        world.add("node", "node:1", platform -> warmUp.start(platform.loop())).start();
        return warmUp;
    }

    @Test
    void itInitialisesWhatItCanAndEndsOnceTheCompilersRest() {
        WarmUp warmUp = start(List.of("no.such.Type", Lazy.class.getName()), 3000);
        world.runFor(Duration.ofSeconds(3));
        assertThat(initialised).isTrue();
        assertThat(warmUp.isOver()).isFalse();
        world.runFor(Duration.ofSeconds(1));
        assertThat(warmUp.isOver()).isTrue();
    }

    @Test
    void compilersThatNeverRestDoNotKeepANodeFromBeingReady() {
        WarmUp warmUp = start(List.of("java.lang.String"), Long.MAX_VALUE);
        world.runFor(Duration.ofNanos(WarmUp.LONGEST_NANOS + 2 * WarmUp.LOOK_NANOS));
        assertThat(warmUp.isOver()).isTrue();
    }
}
