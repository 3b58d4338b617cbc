package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
