package dev.braid.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.Windows;
import org.junit.jupiter.api.Test;

/** A site seals, but some windows behind the clock. */
class LateSitesTest {
    private final Rig rig = Rig.formed(1, Maps.topology(3, 3, 1));

    @Test
    void aSiteThatIsOnlyAsLateAsItsGraceAllowsRejoins() {
        rig.ok("POST", "sql", "lenient:pings light:q");
        rig.ok("POST", "sites/asia1/suspend", "");
        lag(20);
        rig.ok("POST", "sites/asia1/resume", "");
        rig.run(15);
        assertThat(rig.query("q").leftOutSites()).containsExactly("asia1");
        lag(5);
        rig.await("the site to count", 15, () -> rig.query("q").leftOutSites().isEmpty());
    }

    @Test
    void aSiteIsLeftOutOnlyOnceItHasSealedNothingForAWhile() {
        rig.ok("POST", "queries", "impatient:q");
        // It seals a window every other second.
        long since = Windows.of(rig.world.millis());
        rig.sealLagWindows = trio -> trio.startsWith("asia1") ? (Windows.of(rig.world.millis()) - since) / 2 : 0;
        rig.run(30);
        assertThat(rig.query("q").leftOutSites()).isEmpty();
        rig.sealLagWindows = trio -> trio.startsWith("asia1") ? Windows.of(rig.world.millis()) - since - 15 : 0;
        rig.await(
                "the site to be left out",
                10,
                () -> rig.query("q").leftOutSites().contains("asia1"));
    }

    private void lag(long windows) {
        rig.sealLagWindows = trio -> trio.startsWith("asia1") ? windows : 0;
        rig.run(3);
    }
}
