package dev.braid.ingest;

import dev.braid.world.Machine;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A source is not given up on for a queue or a cut on its way to the site. */
class BlamelessSourcesTest {
    private final TestSite site = new TestSite(1).start();

    @Test
    void aStrayResendDoesNotHideWhichMemberASourceReliesOn() {
        site.addProbes(6, false);
        Probe probe = site.addProbe(0, true);
        site.run(3000).runToPhase(900).save(1, probe.sent.getLast().batch);
        site.machine(0).pause();
        site.run(5000).machine(0).resume();
        Promises.check(site);
    }

    @Test
    void sourcesThatFallBehindInTheSitesOwnQueuesAreNotGivenUpOn() {
        site.addProbes(9, false);
        site.addProbes(3, true);
        Arrays.fill(site.run(3000).parseMillis, 2500);
        site.parseMillis[0] = 14_000;
        Arrays.fill(site.run(90_000).parseMillis, 0);
        Promises.check(site.run(20_000));
    }

    @Test
    void sourcesThatFallBehindTogetherOnTheirWayToTheSiteAreNotGivenUpOn() {
        site.addProbes(12, false);
        site.run(3000).probes.forEach(probe -> probe.queueMillis = 2500);
        site.run(90_000).probes.forEach(probe -> probe.queueMillis = 0);
        Promises.check(site.run(20_000));
    }

    @Test
    void aSaturatedMemberDoesNotBlameItsSources() {
        site.addProbes(9, false);
        site.addProbe(0, true);
        site.run(3000).parseMillis[0] = 900;
        site.run(30_000).parseMillis[0] = 0;
        Promises.check(site.run(5000));
    }

    @Test
    void aCutThatEndsBeforeTheGraceStillExcusesItsSources() {
        site.addProbes(6, false);
        site.addProbe(2, true);
        site.run(3000).runToPhase(200).cutFromClients(2);
        site.isolate(2);
        site.run(680).heal();
        Promises.check(site.run(6000));
    }

    @Test
    void aMemberThatSendsNothingLearnsOfACutFromThoseThatDo() {
        for (int i = 0; i < 4; i++) site.addProbe(1, false);
        site.addProbe(0, true);
        site.run(3000).runToPhase(420).cutFromClients(0);
        site.isolate(0);
        site.run(990).heal();
        site.run(200).machine(1).kill();
        site.run(500).machine(1).start();
        Promises.check(site.run(6000));
    }

    @Test
    void aPeerThatIsAlreadyOutOfReachCanFailItsSourcesAgain() {
        site.addProbes(6, false);
        site.addProbe(1, true);
        site.run(3000).wires.cut(site.ids.get(2), site.ids.get(1));
        site.run(2000).runToPhase(960).machine(1).pause();
        site.run(4000).machine(1).resume();
        site.heal();
        Promises.check(site);
    }

    @Test
    void aShortOutageOfTheWholeSiteExcusesEveryone() {
        site.addProbes(7, false);
        site.addProbes(3, true);
        site.run(3000).runToPhase(340);
        for (int node = 0; node < 3; node++) site.cutFromClients(node);
        site.run(860).heal();
        Promises.check(site.run(6000));
    }

    @Test
    void aCutOfTheWholeSiteThatOutlastsTcpsRetriesIsNoticedThoughMostSourcesHadJustSent() {
        site.addProbes(4, false);
        site.addProbe(0, true).queueMillis = 2;
        site.run(3000).runToPhase(1);
        for (int node = 0; node < 3; node++) site.cutFromClients(node);
        site.run(618).heal();
        Promises.check(site.run(6000));
    }

    @Test
    void aFirstBatchHeldUpByALongOutageStillMakesItsSourceAwaited() {
        site.run(3000).world.machines().forEach(Machine::kill);
        site.addProbe(0, true);
        site.run(25_000).world.machines().forEach(Machine::start);
        Promises.check(site.run(6000));
    }

    @Test
    void aSourceThatStartsAtAMemberWhichIsCutOffIsAwaitedAsItsReceiptSays() {
        for (int run = 0; run < 150; run++) {
            var other = new TestSite(run).start();
            for (int i = 0; i < 4; i++) other.addProbe(i % 2 * 2, false);
            other.run(3000).runToPhase(run * 37L).isolate(1);
            Probe probe = other.run(2000 + run % 5 * 500).addProbe(1, true);
            other.run(500 + run % 3 * 700);
            probe.queueMillis = 150;
            other.heal();
            other.run(5000);
            probe.queueMillis = 0;
            Promises.check(other.run(1000));
        }
    }
}
