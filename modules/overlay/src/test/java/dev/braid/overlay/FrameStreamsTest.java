package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FrameStreamsTest {
    private final Globe globe = new Globe(1, 10, 3);
    private final Traffic traffic = new Traffic(globe);

    @Test
    void framesOfEverySizeArriveFromNearFarAndSelf() {
        for (int bytes : new int[] {0, 1, 1336, 1337, 4001, 85_505, 400_000}) {
            traffic.stream(bytes, "ams-1", "nyc-1", "sfo-1");
            traffic.stream(bytes, "ams-2", "lon-1", "lon-2", "lon-3");
            traffic.stream(bytes, "ams-3", "ams-3", "tyo-1");
            traffic.stream(bytes, "ams-3", "ams-3");
        }
        globe.run(8.9);
        assertThat(Traffic.percentile(Traffic.delays(traffic.readers, 1), 100)).isLessThan(250);
    }

    @Test
    void twoSendersAcrossAnOceanSendOneFrameBetweenThem() {
        var reader = traffic.stream(200_000, "ams-1", "nyc-1", "sfo-1");
        globe.run(20.9);
        assertThat(reader.worst(1)).isLessThan(200);
        assertThat(globe.bytes(Globe.AMERICA, Globe.EUROPE)).isLessThan((long) (20 * 200_000 * 1.12));
    }

    @Test
    void aHeavyFrameThatTheReceiverMakesItselfIsSentOnlyWhileItFailsTo() {
        var reader = traffic.stream(200_000, "ams-1", "ams-2", "ams-1");
        globe.run(3.5);
        long before = globe.bytes("ams-2", "ams-1");
        globe.run(10);
        assertThat(globe.bytes("ams-2", "ams-1") - before).isLessThan(20_000);

        traffic.stuck.add("ams-1");
        globe.run(1);
        long afterTheFirst = traffic.window();
        globe.run(10);
        assertThat(reader.worst(1)).isLessThan(300);
        assertThat(reader.worst(afterTheFirst)).isLessThan(20);
    }

    @Test
    void aBurstOnAWideCableDoesNotWaitForSmallFrames() {
        var heavy = traffic.stream(2_000_000, "ams-1", "nyc-1");
        traffic.staggerMillis = 100;
        var small = traffic.stream(300, "ams-2", "nyc-2");
        globe.cap("nyc", "ams", 100, 250);
        globe.run(20.9);
        // The path takes 55 ms, and the bytes 175.
        assertThat(heavy.worst(10)).isLessThan(260);
        assertThat(small.worst(10)).isLessThan(90);
    }

    @Test
    void wideBurstsAreSoonQuickAgainAfterOneBadSecond() {
        var heavy = traffic.stream(2_000_000, "ams-1", "nyc-1");
        globe.cap("nyc", "ams", 400, 250);
        globe.run(15.9);
        globe.cap("nyc", "ams", 30, 250);
        globe.run(1);
        globe.cap("nyc", "ams", 400, 250);
        long next = traffic.window();
        globe.run(10);
        assertThat(heavy.worst(next + 2)).isLessThan(200);
    }

    @Test
    void alsoIfThatHeldTheirInputUpForAWhile() {
        var heavy = traffic.stream(2_000_000, "ams-1", "nyc-1");
        traffic.stream(120_000, "ams-1", "nyc-1");
        globe.cap("nyc", "ams", 400, 250);
        heavy.end = traffic.window() + 16;
        globe.run(19.9);
        globe.cap("nyc", "ams", 1.5, 250);
        globe.run(1);
        globe.cap("nyc", "ams", 400, 250);
        globe.run(1);
        heavy.end = Long.MAX_VALUE;
        globe.on("ams-1", _ -> heavy.subscription.allowBefore(heavy.next + heavy.ahead));
        long next = traffic.window();
        globe.run(20);
        assertThat(heavy.worst(next + 2)).isLessThan(200);
    }

    /** As when a slice has moved there. Its site has heard of a full cable, though only a machine may have stalled. */
    @Test
    void aNewSendersBurstsSoonFindOutThatTheCableHasRoom() {
        var heavy = startHeavyStreamAfterOneBadSecond(400);
        long first = traffic.window();
        globe.run(20);
        assertThat(heavy.worst(first)).isLessThan(1600);
        assertThat(heavy.worst(first + 3)).isLessThan(200);
    }

    @Test
    void andHarmNoOtherFramesIfItHasLittle() {
        var heavy = startHeavyStreamAfterOneBadSecond(12);
        long first = traffic.window();
        globe.run(20);
        assertThat(heavy.worst(first)).isLessThan(2000);
        assertThat(traffic.readers.get(0).worst(first)).isLessThan(900);
        assertThat(traffic.readers.get(1).worst(first)).isLessThan(90);
    }

    private Traffic.Reader startHeavyStreamAfterOneBadSecond(double megabits) {
        traffic.stream(400_000, "ams-1", "nyc-1");
        traffic.stream(300, "ams-2", "nyc-2");
        traffic.stream(300, "nyc-1", "nyc-2");
        globe.cap("nyc", "ams", 400, 250);
        globe.run(15.9);
        globe.cap("nyc", "ams", 6, 250);
        globe.run(1);
        globe.cap("nyc", "ams", megabits, 250);
        globe.run(10);
        return traffic.stream(570_000, "ams-2", "nyc-2");
    }

    @Test
    void butSettleOnACableThatStaysNarrow() {
        var heavy = traffic.stream(2_000_000, "ams-1", "nyc-1");
        globe.cap("nyc", "ams", 400, 250);
        globe.run(15.9);
        globe.cap("nyc", "ams", 30, 250);
        globe.run(10);
        long before = globe.bytes("nyc", "ams");
        globe.run(20);
        assertThat(globe.bytes("nyc", "ams") - before).isLessThan((long) (20 * 2_000_000 * 1.12));
        assertThat(heavy.worst(1)).isLessThan(1500);
    }

    /** As when its own input is paced over the cable that the far sender would use. */
    @Test
    void aNearSenderThatIsAlwaysLateIsWaitedFor() {
        var reader = traffic.stream(50_000, "ams-1", "ams-2", "nyc-1");
        long before = 0;
        for (int second = 0; second < 20; second++) {
            if (second == 5) before = globe.bytes("nyc", "ams");
            traffic.stuck.add("ams-2");
            globe.run(0.7);
            traffic.stuck.remove("ams-2");
            globe.on("ams-2", _ -> traffic.taps.get("ams-2").forEach(Traffic.Tap::answer));
            globe.run(0.3);
        }
        assertThat(globe.bytes("nyc", "ams") - before).isLessThan(50_000);
        assertThat(reader.worst(traffic.window() - 15)).isLessThan(1100);
    }

    @Test
    void aFarSenderStandsInForALateNearOneOnlyWhereTheCableHasRoom() {
        var bystander = traffic.stream(50_000, "ams-3", "nyc-1");
        traffic.stream(100_000, "ams-1", "ams-2", "nyc-1");
        globe.cap("nyc", "ams", 0.55, 250);
        globe.run(15);
        long from = traffic.window();
        for (int spell = 0; spell < 8; spell++) {
            traffic.stuck.add("ams-2");
            globe.run(2.5);
            traffic.stuck.remove("ams-2");
            globe.on("ams-2", _ -> traffic.taps.get("ams-2").forEach(Traffic.Tap::answer));
            globe.run(0.5);
        }
        long[] delays = Traffic.delays(List.of(bystander), from);
        System.out.printf(
                "beside hedges: p50 %d, worst %d%n", Traffic.percentile(delays, 50), Traffic.percentile(delays, 100));
        assertThat(Traffic.percentile(delays, 100)).isLessThan(1600);
    }

    @Test
    void aNodeThatWakesAnswersFewOfTheProbesThatWaitedForIt() {
        for (String sender : List.of("ams-2", "lon-1", "lon-2", "nyc-1", "nyc-2")) traffic.stream(300, sender, "ams-1");
        globe.run(5);
        globe.machine("ams-1").pause();
        globe.run(30);
        long before = globe.network.bytes(path -> path.from.name().equals("ams-1"));
        globe.machine("ams-1").resume();
        globe.run(0.0005);
        long burst = globe.network.bytes(path -> path.from.name().equals("ams-1")) - before;
        System.out.println("on waking: " + burst + " bytes");
        assertThat(burst).isLessThan(4000);
        globe.run(4);
        assertThat(traffic.readers).allMatch(reader -> reader.next >= traffic.window() - 1);
    }

    @Test
    void losingASenderCostsOneSlowWindowAndAStandbyTakesOver() {
        var reader = traffic.stream(100_000, "ams-1", "nyc-1", "sfo-1", "nyc-2");
        globe.run(5.9);
        assertThat(traffic.taps.get("nyc-2")).isEmpty();
        globe.machine("nyc-1").kill();
        globe.run(8);
        assertThat(reader.worst(6)).isLessThan(700);
        assertThat(reader.worst(7)).isLessThan(250);
        assertThat(traffic.taps.get("nyc-2")).hasSize(1);
        globe.machine("nyc-1").start();
        globe.run(8);
        assertThat(reader.worst(7)).isLessThan(250);
        assertThat(traffic.taps.get("nyc-2")).isEmpty();
    }

    @Test
    void aStandbyIsAskedWhenBothRacersAreAliveButStuck() {
        var reader = traffic.stream(500, "ams-1", "lon-1", "lon-2", "lon-3");
        globe.run(3.5);
        traffic.stuck.addAll(List.of("lon-1", "lon-2"));
        globe.run(15);
        assertThat(reader.worst(1)).isLessThan(1200);
        assertThat(reader.worst(10)).isLessThan(50);
    }

    @Test
    void aStreamGoesOnAfterItsOnlySenderOrItsReceiverRestarts() {
        var reader = traffic.stream(30_000, "ams-1", "nyc-1");
        globe.run(3.5);
        globe.restart("nyc-1");
        globe.run(5);
        globe.restart("ams-1");
        globe.run(5);
        assertThat(reader.worst(1)).isLessThan(1500);
        assertThat(traffic.taps.get("nyc-1")).hasSize(1);
    }

    @Test
    void aSlowerSendersWrongDigestIsStillNoticed() {
        var reader = traffic.stream(50_000, "ams-1", "ams-2", "syd-1");
        globe.run(3.5);
        traffic.liars.add("syd-1");
        globe.run(1);
        assertThat(reader.mismatches).containsExactly(4L);
    }

    @Test
    void aWindowIsGoneOnlyWhenEverySenderSaysSo() {
        traffic.keptFrom.putAll(Map.of("lon-1", -2L, "lon-2", -2L, "lon-3", -5L));
        var served = traffic.streamFrom(-5, 500, "ams-1", "lon-1", "lon-2", "lon-3");
        var refused = traffic.streamFrom(-6, 500, "ams-1", "lon-1", "lon-2", "lon-3");
        globe.run(2.5);
        assertThat(served.gone).isEmpty();
        assertThat(served.next).isEqualTo(3);
        assertThat(refused.gone).containsExactly(-6L);
        refused.next = 0;
        globe.on("ams-1", _ -> {
            refused.subscription.skipTo(0);
            refused.subscription.allowBefore(5);
        });
        globe.run(0.2);
        assertThat(refused.next).isEqualTo(3);
    }

    @Test
    void wantsFollowTheSubscribersAndEndWithThem() {
        var first = traffic.stream(5000, "ams-1", "lon-1");
        traffic.read(first.key, 1, "ams-2", "lon-1");
        globe.run(3.5);
        assertThat(traffic.taps.get("lon-1").getFirst().wanted).containsExactly(3L, 4L, 5L, 6L, 7L, 8L);
        globe.on("ams-1", _ -> first.subscription.close());
        globe.machine("ams-2").kill();
        globe.run(7);
        assertThat(traffic.taps.get("lon-1")).isEmpty();
    }

    /** Subscribers to small frames report their place only every 2 s. */
    @Test
    void wantsForSmallFramesFollowWithinTwoWindowsAndEndToo() {
        var first = traffic.stream(500, "ams-1", "lon-1");
        traffic.read(first.key, 1, "ams-2", "lon-1");
        globe.run(9.5);
        assertThat(traffic.taps.get("lon-1").getFirst().wanted)
                .contains(9L, 10L, 11L, 12L)
                .allMatch(window -> window >= 7 && window <= 14);
        globe.on("ams-1", _ -> first.subscription.close());
        globe.machine("ams-2").kill();
        globe.run(7);
        assertThat(traffic.taps.get("lon-1")).isEmpty();
    }

    @Test
    void aRestartedReceiverGetsNothingThatWasMeantForItsFormerSelf() {
        var former = traffic.stream(50_000, "ams-1", "nyc-1");
        var other = traffic.stream(50_000, "ams-2", "nyc-1");
        globe.run(2.99);
        globe.uninstall("ams-1");
        globe.restart("ams-1");
        var fresh = traffic.read(other.key, former.next, "ams-1", "nyc-1");
        globe.run(3.5);
        assertThat(fresh.mismatches).isEmpty();
        assertThat(fresh.next).isEqualTo(traffic.window());
    }

    @Test
    void aWithdrawnSourceIsOpenedAgain() {
        var reader = traffic.stream(500, "ams-1", "lon-1");
        globe.run(2.5);
        globe.on("lon-1", _ -> traffic.taps.get("lon-1").removeFirst().outlet.close());
        globe.run(3);
        assertThat(reader.worst(1)).isLessThan(50);
    }
}
