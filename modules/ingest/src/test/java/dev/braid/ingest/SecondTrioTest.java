package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Members 0 and 1 fence 2 off, 1 dies, 2 returns, and node 3 gets the seat of 1. Then 0 loses its disk, and starts beside 1 with that one's
 * catalog, cut off from all others.
 */
class SecondTrioTest {
    /** The placer waits for the mate's word, and an operator's force doesn't. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void onlyAForcedReplacementAllowsOne(boolean isForced, boolean isNodeAddedMeanwhile) {
        var site = new TestSite(1, 4);
        site.follows = false;
        if (isNodeAddedMeanwhile) site.unlisted.add(site.ids.get(3));
        for (int node = 0; node < 3; node++) site.machine(node).start();
        site.run(5000).machine(2).kill();
        site.run(13_000).machine(1).kill();
        site.machine(2).start();
        site.unlisted.clear();
        site.machine(3).start();
        site.publish();
        if (!isForced
                && !site.world.runUntil(
                        () -> !site.ingest(0).seating().lostMates().isEmpty(), Duration.ofSeconds(120))) {
            assertThat(isNodeAddedMeanwhile).isTrue();
            return;
        }
        site.trios.set(0, site.trio(TestSite.SITE, 0, 3, 2));
        site.publish();
        assertThat(savesAt(site.run(5000), 2)).isTrue();

        site.machine(0).kill();
        site.machine(0).disk().wipe();
        for (int node = 0; node < 4; node++) {
            site.wires.cut(site.ids.get(node / 2), site.ids.get(2 + node % 2));
            site.wires.cut(site.ids.get(2 + node % 2), site.ids.get(node / 2));
        }
        site.trios.set(0, site.trio(TestSite.SITE, 0, 1, 2));
        if (isNodeAddedMeanwhile) site.unlisted.add(site.ids.get(3));
        site.confirmsCatalog = false;
        site.machine(0).start();
        site.machine(1).start();
        assertThat(savesAt(site.run(5000), 1) && savesAt(site, 3)).isEqualTo(isForced);
    }

    private static boolean savesAt(TestSite site, int node) {
        long now = site.world.millis();
        return site.save(node, TestSite.batch("at-" + node, now - 100, now, true, 1)) instanceof SaveOutcome.Saved;
    }
}
