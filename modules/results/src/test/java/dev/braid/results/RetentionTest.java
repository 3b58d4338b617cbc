package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    @Test
    void aWindowThatExpiredUnderAShorterRetentionIsRefusedThoughAConsoleNodeIsDown() {
        var rig = new Rig(1);
        expireAndLengthen(rig);
        Console console = rig.read("a1-3", Rig.FIRST + 10);
        rig.run(15);
        assertThat(console.refused).isTrue();
        Console kept = rig.read("a1-3", rig.now() - 110);
        rig.run(2);
        assertThat(kept.refused).isFalse();
        assertThat(kept.next).isGreaterThan(rig.now() - 2);
    }

    @Test
    void aWindowThatExpiredUnderAShorterRetentionIsRefusedAfterARestart() {
        var rig = new Rig(1);
        expireAndLengthen(rig);
        rig.world.machine("a1-3").kill();
        rig.world.machine("a1-3").start();
        rig.run(5);
        Console console = rig.read("a1-3", Rig.FIRST + 10);
        rig.run(30);
        assertThat(console.refused).isTrue();
    }

    /** Its disk has the held windows, or had yet to. */
    @ParameterizedTest
    @ValueSource(doubles = {0.5, 5, 25})
    void aNodeThatRestartsAfterALongStallGivesTheHeldWindowsWhileTheOthersDo(double secondsLater) {
        var rig = new Rig(1);
        rig.keepWindows = 60;
        rig.start(5).run(100);
        Runnable heal = rig.isolate("b2");
        long held = rig.now();
        rig.run(150);
        heal.run();
        rig.run(secondsLater);
        rig.world.machine("a1-3").losePower();
        rig.run(8);
        rig.world.machine("a1-3").start();
        assertThat(rig.world.runUntil(() -> rig.on("a1-3").results().ready(), Duration.ofSeconds(5)))
                .isTrue();
        rig.run(3);
        List<Console> consoles = List.of(rig.read("c1-3", held), rig.read("a1-3", held));
        rig.run(10);
        assertThat(consoles).allMatch(console -> !console.refused && console.next > rig.now() - 2);
        rig.run(130);
        assertThat(rig.on("a1-3").results().feed("q").oldestKept()).isGreaterThan(rig.now() - 75);
    }

    /** Runs until the first windows have left every disk, and then kills a console node and keeps windows for longer. */
    private static void expireAndLengthen(Rig rig) {
        rig.keepWindows = 100;
        rig.start(5).run(700);
        rig.oldestInput = rig.now() - 100;
        // The replicas' spools keep frames for longer.
        for (String node :
                rig.replicas.stream().map(replica -> replica.node().name()).toList()) {
            rig.wipe(node);
            rig.world.machine(node).start();
            rig.run(3);
        }
        rig.world.machine("c1-3").kill();
        rig.keepWindows = 86_400;
        rig.publish();
        rig.run(2);
    }
}
