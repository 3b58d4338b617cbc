package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.world.CappedLink;
import dev.braid.world.Machine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A console node's link has room for many times its frames. A window's stored rows are five times as large as its frame. */
class NarrowConsoleLinkTest {
    private static final String NODE = "c1-3";

    @ParameterizedTest
    @CsvSource({"1, cut", "2, cut", "3, cut", "1, restart", "2, restart", "3, restart"})
    void aNodeThatWasAwayCatchesUpWithoutFloodingItsLink(long seed, String fault) {
        var rig = new Rig(seed);
        rig.knobs.values().forEach(knobs -> {
            knobs.extraFinalBytes = 18_000;
            knobs.extraResultRows = 3000;
        });
        rig.create("q", ToyQuery.plan(0, 0), Rig.FIRST);
        rig.consoles.clear();
        rig.world.machines().forEach(Machine::start);
        var link = new CappedLink(2, Duration.ofMillis(100));
        rig.world.network().change(Rig.in(NODE).negate(), Rig.in(NODE), path -> path.bottleneck = link);
        rig.world.network().cut(Rig.in(NODE), Rig.in("c1-1").or(Rig.in("c1-2")));
        rig.run(20);

        if (fault.equals("cut")) {
            Runnable heal = rig.world.network().cut(Rig.in(NODE), Rig.in(NODE).negate());
            rig.run(30);
            heal.run();
        } else {
            rig.world.machine(NODE).kill();
            rig.run(8);
            rig.world.machine(NODE).start();
        }
        long before = offeredBytes(rig);
        rig.run(30);
        for (int second = 0; second < 30; second++) {
            rig.run(1);
            assertThat(rig.on(NODE).results().feed("q").nextWindow()).isGreaterThanOrEqualTo(rig.now() - 2);
        }
        assertThat((offeredBytes(rig) - before) * 8 / 60).isLessThan(2_500_000);
    }

    private static long offeredBytes(Rig rig) {
        return rig.world.network().bytes(path -> Rig.in(NODE).test(path.to));
    }
}
