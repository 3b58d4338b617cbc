package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** By true time, nothing may expire early, start ahead or start in the past. */
class WrongClockTest {
    private static final long TWO_DAYS = Duration.ofDays(2).toMillis();

    /** Members are given by their place in the catalog, where the first is the placer. */
    @ParameterizedTest
    @CsvSource({"1, 1, 2", "1, 0, 2", "1, 1, 0", "1, 2, 0", "-1, 1, 2", "-1, 0, 2", "-1, 1, 0", "-1, 2, 0"})
    void oneWrongClockAndOneStopMoveNothing(int sign, int wrong, int stopped) {
        var rig = Rig.formed(1, Maps.topology(1, 3, 1));
        var members = rig.catalog().members();
        NodeId asked = members.get(3 - wrong - stopped);
        long old = rig.query("health").id();
        assertThat(rig.requestAt(asked, "POST", "queries", "light:health!").status())
                .isEqualTo(200);
        rig.run(20);

        rig.machine(members.get(wrong)).stepClock(sign * TWO_DAYS);
        rig.run(5);
        rig.machine(members.get(stopped)).kill();
        rig.run(20);
        assertThat(rig.requestAt(asked, "POST", "queries", "light:fresh").status())
                .isEqualTo(200);
        assertStartsNow(rig, "fresh");
        assertThat(rig.catalog().queries()).anyMatch(query -> query.id() == old);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void aClusterWhoseClocksAreDividedFormsOnceTheyAgree(int sign) {
        var rig = new Rig(1, Maps.topology(2, 3, 1), Plans.LANTERNET);
        for (Machine machine : rig.world.machines())
            if (machine.start().name().startsWith("america")) machine.stepClock(sign * TWO_DAYS);
        rig.run(10);
        assertThat(rig.live()).allMatch(peer -> peer.version() == 0);
        assertThat(rig.live().getFirst().control.warnings().toString()).contains("clocks");

        rig.world.machines().forEach(Machine::mendClock);
        rig.await("formation", 40, () -> rig.everyoneHas(1));
        assertStartsNow(rig, "health");
    }

    @Test
    void reportsThatLookLikeSlowClocksPutNoEndInThePast() {
        var rig = Rig.formed(1, Maps.topology(5, 3, 2));
        rig.reportDelayMillis = 2200;
        rig.run(10);
        long old = rig.query("health").id();
        long[] agreedIn = {0};
        rig.peers.get(rig.placer().name()).control.watch(catalog -> {
            if (agreedIn[0] == 0 && catalog.queries().getLast().id() > old)
                agreedIn[0] = Windows.of(rig.world.millis());
        });
        rig.ok("POST", "queries", "light:health!");
        assertThat(agreedIn[0])
                .isPositive()
                .isLessThanOrEqualTo(rig.query("health").firstWindow());
    }

    private static void assertStartsNow(Rig rig, String query) {
        assertThat(rig.query(query).firstWindow() - Windows.of(rig.world.millis()))
                .isBetween(-15L, 15L);
    }
}
