package dev.braid.overlay;

import static dev.braid.overlay.Globe.AMERICA;
import static dev.braid.overlay.Globe.ASIA;
import static dev.braid.overlay.Globe.EUROPE;
import static dev.braid.overlay.Globe.OCEANIA;
import static dev.braid.overlay.Globe.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Warning;
import dev.braid.world.Machine;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A whole job's traffic through each kind of network fault. The longest direct path takes 150 ms. */
class BadNetworkTest {
    static final long SEED = Long.getLong("seed", 1);
    static final int REPLICAS = Integer.getInteger("replicas", 2);

    private final Globe globe = new Globe(SEED, 15, 3);
    private final Job job = new Job(globe, REPLICAS);

    private void expect(String name, long smallP99, long smallWorst, long largeWorst) {
        job.report(name);
        assertThat(job.smallMillis(99)).isLessThanOrEqualTo(smallP99);
        assertThat(job.smallMillis(100)).isLessThanOrEqualTo(smallWorst);
        assertThat(job.largeMillis(100)).isLessThanOrEqualTo(largeWorst);
    }

    @Test
    void healthy() {
        globe.run(30);
        expect("healthy", 155, 155, 200);
        assertThat(job.mostRouteChanges()).isZero();
    }

    @Test
    void randomLossCostsNoRoundTrip() {
        globe.changeWide(path -> {
            path.loss = 0.01;
            path.jitterNanos = 5_000_000;
        });
        globe.change(AMERICA, EUROPE, path -> path.loss = 0.05);
        globe.run(10);
        job.begin();
        globe.run(60);
        expect("random loss", 180, 400, 900);
        assertThat(job.largeMillis(95)).isLessThan(250);
    }

    @Test
    void lossInBursts() {
        globe.changeWide(path -> {
            path.loss = 0.03;
            path.lossBurst = 8;
        });
        globe.run(60);
        expect("loss in bursts", 200, 500, 1500);
        assertThat(job.mostRouteChanges()).isLessThanOrEqualTo(4);
    }

    @Test
    void anOceanIsCut() {
        globe.after(20, globe.cut(AMERICA, EUROPE));
        globe.run(10);
        assertThat(globe.flow("nyc-2", "ams-1").reason()).isEqualTo("the direct path is silent");
        assertThat(globe.overlay("nyc-2").warnings()).extracting(Warning::code).containsExactly("link-cut");
        globe.run(25);
        expect("ocean cut", 300, 300, 1000);
        assertThat(globe.flow("nyc-2", "ams-1").paths()).containsExactly(List.of());
        assertThat(globe.overlay("nyc-2").warnings()).isEmpty();
    }

    @Test
    void anOceanIsCutAndEveryDetourIsCapped() {
        double displaced = Math.max(job.usualMegabits(AMERICA, EUROPE), job.usualMegabits(EUROPE, AMERICA));
        Job.forEachLink((a, b) -> globe.cap(a, b, 2.5 * job.usualMegabits(a, b) + displaced, 250));
        globe.run(9);
        job.begin();
        globe.after(20, globe.cut(AMERICA, EUROPE));
        globe.run(30);
        expect("capped detours", 350, 500, 1300);
    }

    @Test
    void detoursDieOneAfterAnother() {
        globe.cut(AMERICA, EUROPE);
        globe.run(2.7);
        globe.cut(SOUTH, EUROPE);
        globe.run(3.6);
        globe.cut(AMERICA, ASIA);
        globe.run(24);
        expect("dead detours", 300, 300, 1300);
    }

    @Test
    void aCutInOneDirectionLeavesTheOtherDirect() {
        globe.cutOneWay(EUROPE, AMERICA);
        globe.run(30);
        expect("one-way cut", 300, 300, 1000);
        assertThat(globe.flow("nyc-2", "ams-3").paths()).containsExactly(List.of());
        assertThat(globe.flow("ams-2", "nyc-3").paths()).doesNotContain(List.of());
    }

    @Test
    void aFlappingLinkCausesFewRouteChanges() {
        double[][] rhythm = {{2, 1}, {0.5, 0.5}, {3.5, 2.5}, {1.1, 1.6}, {2, 5}, {1, 9}};
        for (int i = 0; globe.millis() < 80_000; i++) {
            globe.after(rhythm[i % rhythm.length][0], globe.cut(AMERICA, EUROPE));
            globe.run(rhythm[i % rhythm.length][0] + rhythm[i % rhythm.length][1]);
        }
        expect("flapping", 300, 300, 1000);
        assertThat(job.mostRouteChanges()).isLessThanOrEqualTo(4);
    }

    @Test
    void equalRelaysUnderJitterDoNotTakeTurns() {
        globe.changeWide(path -> {
            path.delayNanos = 60_000_000;
            path.jitterNanos = 40_000_000;
        });
        globe.cut(AMERICA, EUROPE);
        globe.run(60);
        expect("equal relays", 250, 400, 1500);
        assertThat(job.mostRouteChanges()).isLessThanOrEqualTo(2);
    }

    @Test
    void aPathDropsOnlyLargePackets() {
        globe.change(AMERICA, EUROPE, path -> path.largestBytes = 700);
        globe.run(30);
        expect("large packets dropped", 300, 300, 1200);
        assertThat(job.mostRouteChanges()).isLessThanOrEqualTo(2);
    }

    @Test
    void aPathIsSlowButAlive() {
        globe.change(AMERICA, EUROPE, path -> path.delayNanos += 900_000_000);
        globe.run(10);
        job.begin();
        globe.run(20);
        expect("slow path", 300, 300, 700);
        assertThat(globe.flow("nyc-2", "ams-3").paths()).doesNotContain(List.of());
    }

    @Test
    void aRegionIsReachableOnlyThroughTwoRelays() {
        for (String region : List.of(EUROPE, ASIA, OCEANIA)) globe.cut(AMERICA, region);
        globe.cut(SOUTH, EUROPE);
        globe.run(10);
        job.report("two relays, finding");
        job.begin();
        globe.run(20);
        expect("two relays", 450, 450, 1200);
        assertThat(globe.flow("nyc-2", "ams-3").paths().getFirst()).hasSize(2);
    }

    @Test
    void aSiteThatWasCutOffIsBackOnTimeWithinThreeSeconds() {
        Predicate<Machine> cutOff = globe.in("syd").or(globe.in("akl"));
        globe.after(30, globe.network.cut(cutOff, cutOff.negate()));
        job.traffic.readers.forEach(reader -> reader.ahead = 64);
        globe.run(33);
        assertThat(job.traffic.readers).allMatch(reader -> reader.next >= job.traffic.window() - 1);
    }

    @Test
    void congestionIsNotAnsweredWithMoreTraffic() {
        double usual = job.usualMegabits(AMERICA, EUROPE);
        globe.cap(AMERICA, EUROPE, 1.3 * usual, 100);
        globe.run(10);
        job.begin();
        long before = globe.bytes(AMERICA, EUROPE);
        globe.run(30);
        expect("tight cap", 155, 200, 1200);
        assertThat((globe.bytes(AMERICA, EUROPE) - before) * 8e-6 / 30).isLessThan(1.05 * usual);
    }

    @Test
    void aLinkTooNarrowForItsTrafficIsBypassed() {
        globe.cap(AMERICA, EUROPE, 0.4 * job.usualMegabits(AMERICA, EUROPE), 100);
        globe.run(20);
        job.report("overload, first 20 s");
        job.begin();
        globe.run(30);
        expect("overload", 250, 300, 2000);
    }

    @Test
    void tryingATooNarrowLinkAgainMakesNoFrameLate() {
        globe.cap(AMERICA, EUROPE, 0.4 * job.usualMegabits(AMERICA, EUROPE), 100);
        globe.run(20);
        job.begin();
        globe.run(150);
        expect("overload, with several trials", 250, 300, 2000);
    }

    @Test
    void theLongestPathsWithLossAndACut() {
        globe.delays(20, 300);
        globe.changeWide(path -> path.loss = 0.01);
        globe.run(30);
        job.begin();
        globe.after(20, globe.cut(AMERICA, EUROPE));
        globe.run(30);
        expect("harsh", 550, 900, 1700);
    }

    @Test
    void aSenderFreezesAndWakes() {
        globe.machine("nyc-2").pause();
        globe.after(9, globe.machine("nyc-2")::resume);
        globe.run(20);
        expect("paused sender", 160, 160, 800);
    }
}
