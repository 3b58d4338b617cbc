package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import org.junit.jupiter.api.Test;

/** Cables that narrow all at once, under traffic with bursts of routing changes. */
class NarrowCablesTest {
    private final Globe globe = new Globe(BadNetworkTest.SEED, 20, 3);
    private final Lanternet job = new Lanternet(globe, true);

    private record Outcome(long smallP99, long smallWorst, long largeP95, double timesUsual) {}

    private Outcome run(String name, int seconds) {
        long from = job.traffic.window(), before = globe.bytesBetweenRegions();
        globe.run(seconds);
        double megabits = (globe.bytesBetweenRegions() - before) * 8e-6 / seconds;
        long[] small = Traffic.delays(job.anomalies, from), large = Traffic.delays(job.large, from);
        var outcome = new Outcome(
                Traffic.percentile(small, 99),
                Traffic.percentile(small, 100),
                Traffic.percentile(large, 95),
                megabits / job.usualMegabits());
        System.out.printf("%s: %s, %.1f Mbit/s%n", name, outcome, megabits);
        return outcome;
    }

    @Test
    void everyCableHasAThirdToSpare() {
        job.capAll(1.3);
        Outcome first = run("all narrow, first 10 s", 10);
        Outcome then = run("all narrow, then", 50);
        assertThat(first.timesUsual).isLessThan(1.75);
        assertThat(then.timesUsual).isLessThan(1);
        assertThat(then.smallP99).isLessThan(500);
        assertThat(then.largeP95).isLessThan(2000);
    }

    @Test
    void smallFramesPassOneFullCableOnTheirDetours() {
        globe.cap(Globe.EUROPE, Globe.AMERICA, 0.15, 250);
        run("one full, first 10 s", 10);
        Outcome then = run("one full, then", 50);
        assertThat(then.smallWorst).isLessThan(400);
        assertThat(then.largeP95).isLessThan(2000);
    }

    @Test
    void twoMachinesAreCutApartWhileTheirCableIsJammed() {
        var reader = job.traffic.stream(300, "ams-1", "syd-1");
        job.capAll(1.3);
        globe.run(15);
        globe.cut("syd-1", "ams-1");
        globe.run(15);
        long from = job.traffic.window();
        globe.run(15);
        System.out.println("two machines in a jam: " + reader.worst(from - 15) + ", then " + reader.worst(from));
        assertThat(reader.worst(from)).isLessThan(2000);
    }

    /** The tail of a burst is dropped, with hardly a queue before it. */
    @Test
    void aShortQueuesOverflowIsNotAnsweredWithRedundancy() {
        long before = globe.bytes(Globe.OCEANIA, Globe.AMERICA);
        globe.run(23);
        double usual = (globe.bytes(Globe.OCEANIA, Globe.AMERICA) - before) / 23.0;
        globe.cap(Globe.OCEANIA, Globe.AMERICA, 1.5 * usual * 8e-6, 50);
        globe.run(8);
        before = globe.bytes(Globe.OCEANIA, Globe.AMERICA);
        globe.run(23);
        double timesUsual = (globe.bytes(Globe.OCEANIA, Globe.AMERICA) - before) / usual / 23;
        System.out.printf("short queue: %.2f times the usual Mbit/s%n", timesUsual);
        assertThat(timesUsual).isLessThan(1.25);
    }

    @Test
    void aNodeThatSendsNoBulkHearsFromItsSiteThatTheCableIsFull() {
        var receiver = new NodeId("sao-1");
        job.traffic.stream(100, "sao-1", "mad-2");
        job.traffic.stream(40_000, "sao-1", "mad-1");
        globe.run(10);
        assertThat(globe.overlay("mad-2").narrow(receiver)).isFalse();
        globe.cap(Globe.EUROPE, Globe.SOUTH, 0.8, 250);
        globe.run(10);
        assertThat(globe.overlay("mad-2").narrow(receiver)).isTrue();
    }

    @Test
    void aCableThatHasWidenedIsNoLongerTakenForNarrow() {
        var receiver = new NodeId("sao-1");
        job.traffic.stream(40_000, "sao-1", "mad-1");
        globe.cap(Globe.EUROPE, Globe.SOUTH, 0.8, 250);
        globe.run(10);
        assertThat(globe.overlay("mad-1").narrow(receiver)).isTrue();
        globe.cap(Globe.EUROPE, Globe.SOUTH, 1000, 250);
        globe.run(40);
        assertThat(globe.overlay("mad-1").narrow(receiver)).isFalse();
    }

    @Test
    void aReceiverThatFreezesBehindAJamIsNotSentItsFramesAgainAndAgain() {
        job.traffic.stream(40_000, "mad-2", "per-1", "per-3");
        globe.run(10);
        globe.cap(Globe.OCEANIA, Globe.EUROPE, 0.55, 250);
        globe.run(10);
        globe.machine("mad-2").pause();
        long before = globe.bytes("per", "mad-2");
        globe.run(6);
        assertThat(globe.bytes("per", "mad-2") - before).isLessThan(4 * 40_000);
    }

    @Test
    void aJammedCableIsCut() {
        job.capAll(1.3);
        globe.run(15);
        globe.cut(Globe.ASIA, Globe.SOUTH);
        Outcome first = run("cut in a jam, first 10 s", 10);
        Outcome then = run("cut in a jam, then", 30);
        assertThat(first.smallWorst).isLessThan(2000);
        assertThat(then.smallWorst).isLessThan(2000);
    }
}
