package dev.braid.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Buckets;
import dev.braid.cluster.Trio;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk is lost while another member, on a new one, has yet to copy the history. */
class HeirTest {
    @Test
    void aDiskThatIsLostAtAnyMomentOfASeatsMoveLeavesNoDoubt() {
        int givenBack = 0, kept = 0;
        for (int millis = 0; millis < 400; millis += millis < 40 ? 1 : 40) {
            var site = new TestSite(millis, 4).start();
            site.addProbes(6, false);
            Trio trio = site.run(30_000).trios.getFirst();
            site.trios.set(0, trio.withSeat(site.ids.get(2), site.ids.get(3)).remembering(trio.members()));
            site.publish();
            switchOncePrepared(site);
            loseDisk(site.run(millis), millis % 2);
            if (site.run(8000).warnings(3).contains("ingest-history-lost")) {
                givenBack++;
                site.trios.set(0, trio);
                site.publish();
            } else kept++;
            assertWhole(site.run(8000));
        }
        assertThat(givenBack).isPositive();
        assertThat(kept).isPositive();
    }

    @Test
    void aSecondDiskMayBeLostLongBeforeTheFirstHasItsHistoryBack() {
        var site = new TestSite(1).start();
        site.addProbes(6, false);
        loseDisk(site.run(400_000), 0);
        assertThat(site.run(200).ingest(0).trios().getFirst().whole()).isFalse();
        loseDisk(site, 1);
        assertWhole(site.run(10_000));
    }

    private static void switchOncePrepared(TestSite site) {
        if (site.ingest(3).seating().moves().containsValue(Seating.Step.PREPARED)) {
            site.trios.set(0, site.trios.getFirst().remembering(List.of()));
            site.publish();
        } else if (site.trios.getFirst().heir() != null)
            site.world.after(Duration.ofMillis(1), () -> switchOncePrepared(site));
    }

    private static void loseDisk(TestSite site, int node) {
        site.machine(node).kill();
        site.machine(node).disk().wipe();
        site.machine(node).start();
    }

    private static void assertWhole(TestSite site) {
        for (int node = 0; node < site.ids.size(); node++) {
            assertThat(site.warnings(node)).isEmpty();
            assertThat(site.ingest(node).trios()).allMatch(TrioState::whole);
        }
        Promises.check(site);
    }

    @Test
    void anHeirGetsTheWholeHistoryFromOnePeerIfTheOtherDiesAfterTheSwitch() {
        for (int dead = 0; dead < 2; dead++) {
            var site = new TestSite(dead, 4).start();
            site.addProbes(6, false);
            Trio trio = site.run(100_000).trios.getFirst();
            site.trios.set(0, trio.withSeat(site.ids.get(2), site.ids.get(3)).remembering(trio.members()));
            site.publish();
            switchOncePrepared(site);
            site.world.runUntil(
                    () -> site.ingest(3).trios().stream().anyMatch(TrioState::ready), Duration.ofSeconds(5));
            site.machine(dead).kill();
            long window = TestSite.FIRST_WINDOW + 20;
            for (int node : new int[] {1 - dead, 3})
                assertThat(site.tryExport(node, window, window)).hasValue(24);
            assertThat(site.run(15_000).ingest(3).trios().getFirst().fenced()).containsExactly(site.ids.get(dead));
            Promises.check(site);
        }
    }

    @Test
    void aTrioGainsAShardWhileItsLeaverStandsBy() {
        var site = new TestSite(1, 4).unsharded().start();
        site.addProbes(6, false);
        Trio trio = site.run(10_000).trios.getFirst();
        site.trios.set(0, trio.withSeat(site.ids.get(2), site.ids.get(3)).remembering(trio.members()));
        site.publish();
        site.buckets = Buckets.dealtTo(List.of(TestSite.SITE))
                .withShards(TestSite.SITE, 2, site.run(500).window());
        site.publish();
        site.run(2000).trios.set(0, trio);
        site.publish();
        assertThat(site.run(10_000).ingest(2).trios().getFirst().ableShards()).isEqualTo(2);
        assertWhole(site);
    }

    @Test
    void aLeaverThatHasRestartedDoesNotPassForAnOldDiskWhenItsSeatComesBack() {
        var site = new TestSite(1, 4).start();
        site.addProbes(6, false);
        Trio trio = site.run(10_000).trios.getFirst();
        site.trios.set(0, trio.withSeat(site.ids.get(2), site.ids.get(3)).remembering(trio.members()));
        site.machine(3).kill();
        site.publish();
        site.run(5000).machine(3).start();
        site.machine(2).kill();
        site.machine(2).start();
        loseDisk(site.run(2000), 0);
        site.run(2000).trios.set(0, trio);
        site.publish();
        assertWhole(site.run(10_000));
    }
}
