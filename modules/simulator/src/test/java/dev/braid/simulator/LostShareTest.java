package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.results.ResultWindow;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that loses every disk loses its own rows of a table, and no other site's. */
class LostShareTest extends TableScenario {
    @ParameterizedTest
    @ValueSource(strings = {TABLE, UNION_TABLE})
    void theRunbookKeepsTheOtherSitesRowsAndTheWindowsNameTheSite(String table) {
        start(table);
        long own = fillBothSites();
        rebuild(true);
        assertThat(keysAfter(25)).isEqualTo(own);
        assertThat(newest().leftOutSites()).isEmpty();
        assertThat(last().leftOutSites()).containsExactly("s2");
        assertThat(last().partial()).isTrue();

        long refilled = keysAfterFeeding("s2", 1);
        assertThat(refilled).isGreaterThan(own);
        expire();
        // Every replica now starts from the shares alone.
        loseFiles(name -> name.startsWith("replica/"));
        assertThat(keysAfter(25)).isEqualTo(refilled);
    }

    @Test
    void aQueryThatStillCountsTheSiteStopsAndItsReplacementKeepsTheOtherSitesRows() {
        start(TABLE);
        long own = fillBothSites();
        // The windows that were held up have lost their input too.
        console.close();
        rebuild(false);
        assertThat(world.runUntil(() -> newest().stoppedBecause() != null, Duration.ofSeconds(50)))
                .isTrue();
        assertThat(newest().stoppedBecause()).startsWith("share-lost: s2 ");
        world.runFor(Duration.ofSeconds(100));
        assertThat(send("POST queries", query("n", TABLE))).isEqualTo(200);
        follow();
        assertThat(keysAfter(40)).isEqualTo(own);
        assertThat(last().leftOutSites()).containsExactly("s2");
    }

    @Test
    void aLongWindowNamesTheSiteOnlyWhileItLooksBackToTheLoss() {
        startScript(
                "CREATE QUERY q AS SELECT COUNT(*) AS n FROM HOP(TABLE measurements, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' HOUR)",
                PLANNER);
        assertThat(newest().tables()).isNotEmpty();
        feed("s0");
        world.runFor(Duration.ofSeconds(20));
        sources.forEach(SimulatedSource::stop);
        rebuild(true);
        world.runFor(Duration.ofSeconds(40));
        assertThat(last().leftOutSites()).containsExactly("s2");
        long now = Windows.of(world.millis());
        assertThat(newest().triosLackingAt(now + 7000)).containsExactly("s2");
        assertThat(newest().triosLackingAt(now + 7300)).isEmpty();
    }

    /** Returns the keys of the site that stays. */
    private long fillBothSites() {
        long own = keysAfterFeeding("s0", 0);
        assertThat(keysAfterFeeding("s2", 0)).isGreaterThan(own);
        expire();
        return own;
    }

    private long keysAfterFeeding(String site, int number) {
        feed(site, number);
        world.runFor(Duration.ofSeconds(5));
        sources.forEach(SimulatedSource::stop);
        return keysAfter(3);
    }

    private void rebuild(boolean suspends) {
        List<NodeId> members = cluster.ingestNodes(site("s2"));
        List<Machine> lost = members.stream().map(cluster::machine).toList();
        for (Machine machine : lost) {
            machine.losePower();
            machine.disk().wipe();
        }
        lost.forEach(Machine::start);
        world.runFor(Duration.ofSeconds(15));
        if (suspends) Requests.ok(cluster, operatorsNode, "POST sites/s2/suspend?force=true", "");
        Requests.ok(cluster, operatorsNode, "POST nodes/" + members.getFirst() + "/accept-loss?force=true", "");
        if (suspends) Requests.ok(cluster, operatorsNode, "POST sites/s2/resume", "");
    }

    private ResultWindow last() {
        return deliveries.of("q").lastEntry().getValue();
    }
}
