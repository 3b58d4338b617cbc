package dev.braid.ingest;

import dev.braid.wire.Windows;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Draws a site's settings, probes and faults from its seed. At most one disk is in doubt at a time. */
final class Faults {
    private static final Logger LOG = LoggerFactory.getLogger(Faults.class);

    private final TestSite site;
    private final SplittableRandom random;
    private final Map<Integer, Map<String, byte[]>> backups = new HashMap<>();
    private int doubtedDisk = -1;
    private boolean racing;
    private boolean churning;
    private boolean longAbsences;
    private boolean handingOver;
    private boolean restarting;
    private Mover mover;

    Faults(TestSite site) {
        this.site = site;
        random = site.world.forkRandom();
    }

    void runFor(long millis) {
        site.wires.delayNanos = random.nextInt(4) == 0 ? random.nextLong(1_000_000, 25_000_000) : 200_000;
        site.wires.lossShare = random.nextInt(4) == 0 ? 0.002 : 0;
        for (Machine machine : site.world.machines())
            machine.disk().syncNanos = random.nextInt(6) == 0 ? 30_000_000 : 1_000_000;
        site.start();
        for (Probe probe : site.addProbes(random.nextInt(8), false))
            if (random.nextBoolean()) {
                int failoverMillis = random.nextBoolean() ? 50 : random.nextInt(50, 2000);
                if (site.probes.indexOf(probe) % 2 == 0) probe.declare(failoverMillis);
                else probe.sendHeadsUps(failoverMillis);
            }
        site.addProbes(random.nextInt(4), true);
        if (churning) site.addProbes(6, false);
        if (mover != null) {
            site.addProbes(6, false).forEach(probe -> probe.phaseMillis = random.nextLong(250));
            mover.keepMoving(random.split(), site.world.millis() + millis - 15_000, racing);
        }
        long meanGap = random.nextLong(500, 5000);
        for (long end = site.world.millis() + millis; site.world.millis() < end; ) {
            site.run(random.nextLong(2 * meanGap));
            if (restarting && random.nextBoolean()) restartBesideADeadMember();
            if (longAbsences && random.nextInt(3) == 0) loseAMemberForLong();
            inject(
                    random.nextInt(site.ids.size()),
                    random.nextInt(3) == 0 ? random.nextLong(800) : random.nextLong(9000));
        }
        site.run(10_000);
        site.wires.lossShare = 0;
        if (churning) site.run(15_000);
        else if (random.nextBoolean()) overloadAndLoseAMember();
    }

    /** Around each fault a probe joins, and soon dies or leaves, beside others that nothing disturbs. */
    Faults withChurn() {
        churning = true;
        return this;
    }

    private void visit() {
        int home = random.nextInt(3);
        boolean naive = random.nextInt(3) == 0;
        Probe visitor = site.addProbe(home, naive);
        if (random.nextBoolean() && !naive) visitor.declare(100);
        site.world.after(Duration.ofMillis(random.nextLong(8000)), () -> {
            long sealedThrough = site.windows().isEmpty() ? 0 : site.windows().lastKey();
            long awaitedInVain = site.probes.stream()
                    .filter(probe ->
                            probe.dead && Windows.of(probe.sent.getLast().batch.until()) >= sealedThrough)
                    .count();
            if (awaitedInVain < 3 && random.nextInt(4) > 0) visitor.die();
            else visitor.leave();
        });
    }

    /** At a site of six nodes, buckets keep moving to a second trio. */
    Faults withMoves() {
        mover = new Mover(site);
        return this;
    }

    /** Buckets keep moving to two further shards of the one trio. */
    Faults withNewShards() {
        mover = new Mover(site, 3);
        return this;
    }

    /** Some members hand over to successors a moment before or after each fault. */
    Faults withHandovers() {
        handingOver = true;
        return this;
    }

    private void handOverSoon() {
        long soon = random.nextLong(random.nextBoolean() ? 20 : 2000);
        for (int node = 0; node < site.ids.size(); node++) {
            int member = node;
            if (random.nextInt(3) > 0)
                site.world.after(Duration.ofMillis(soon + random.nextLong(20)), () -> site.handOver(member));
        }
        site.run(random.nextLong(300));
    }

    Faults withQuickRestarts() {
        restarting = true;
        return this;
    }

    /** The third has often missed what the two last saved. The one that restarts may be on a snapshot from a moment before. */
    private void restartBesideADeadMember() {
        int dead = random.nextInt(3), node = (dead + 1 + random.nextInt(2)) % 3;
        backups.put(node, site.machine(node).disk().copy());
        long apartMillis = random.nextLong(700);
        if (random.nextBoolean()) during(apartMillis, () -> site.isolate(3 - dead - node), site::heal);
        site.run(apartMillis);
        during(random.nextLong(1000, 9000), site.machine(dead)::losePower, site.machine(dead)::start);
        site.run(random.nextLong(random.nextBoolean() ? 10 : 1000));
        Runnable end = random.nextInt(3) == 0 ? () -> harmDisk(node) : site.machine(node)::kill;
        during(random.nextLong(500), end, site.machine(node)::start);
        site.run(random.nextLong(3000));
    }

    Faults withLongAbsences() {
        longAbsences = true;
        return this;
    }

    /** The other two fail as they fence it off, while the fence stands, and as they lift it. */
    private void loseAMemberForLong() {
        int node = random.nextInt(3);
        Machine absent = site.run(9000).machine(node);
        if (handingOver) handOverSoon();
        int how = random.nextInt(3);
        if (how == 0) site.isolate(node);
        else if (how == 1) absent.pause();
        else absent.losePower();
        site.run(10_000 + random.nextLong(3000));
        for (int left = random.nextInt(4); left > 0; left--) strikeAFencer(node, 3000);
        site.heal();
        absent.resume();
        absent.start();
        strikeAFencer(node, 0);
    }

    private void strikeAFencer(int absent, long restMillis) {
        int node = (absent + 1 + random.nextInt(2)) % 3;
        Machine machine = site.machine(node);
        if (random.nextBoolean()) backups.put(node, machine.disk().copy());
        site.run(random.nextLong(random.nextBoolean() ? 10 : 300));
        switch (random.nextInt(3)) {
            case 0 -> during(random.nextLong(1000), () -> harmDisk(node), machine::start);
            case 1 -> during(random.nextLong(1000), machine::losePower, machine::start);
            default -> {
                during(random.nextLong(1000), () -> harmDisk(node), machine::start);
                Machine mate = site.machine(3 - node - absent);
                during(random.nextLong(1000), mate::losePower, mate::start);
            }
        }
        site.run(random.nextLong(restMillis + 1));
    }

    /** On a starved machine every node stalls again and again. Two must recover from that without the third. */
    private void overloadAndLoseAMember() {
        site.world.runUntil(
                () -> IntStream.range(0, site.ids.size())
                        .allMatch(node -> site.ingest(node).trios().getFirst().whole()),
                Duration.ofSeconds(30));
        long longest = random.nextLong(200, 4000);
        site.world.after(Duration.ofMillis(random.nextLong(15_000)), site.machine(random.nextInt(3))::kill);
        for (Machine machine : site.world.machines())
            for (long at = 0; at < 15_000; ) {
                long millis = random.nextLong(longest);
                site.world.after(Duration.ofMillis(at), () -> during(millis, machine::pause, machine::resume));
                at += millis + 1 + random.nextLong(longest / 8);
            }
        site.run(20_000);
    }

    /** Overlapping batches race a moment before or after each fault. */
    Faults withRaces() {
        racing = true;
        return this;
    }

    private void inject(int node, long millis) {
        if (racing) {
            for (long delay : new long[] {0, 3, 300, 3000})
                site.world.after(Duration.ofMillis(random.nextLong(delay + 1)), site.races::start);
            site.run(random.nextLong(6));
        }
        if (churning) visit();
        if (handingOver) handOverSoon();
        Machine machine = site.machine(node);
        int kind = random.nextInt(19);
        LOG.debug(
                "at {} ms: fault {} on node {} for {} ms",
                site.world.millis() - World.START_MILLIS,
                kind,
                node,
                millis);
        switch (kind) {
            case 0 -> during(millis, machine::kill, machine::start);
            case 1 -> during(millis, machine::losePower, machine::start);
            case 2, 3 -> during(millis, () -> harmDisk(node), machine::start);
            case 4, 5 -> during(millis, machine::pause, machine::resume);
            case 6 -> during(millis, () -> site.isolate(node), site::heal);
            case 7 -> {
                site.cutFromClients(node);
                during(millis, () -> site.isolate(node), site::heal);
            }
            case 8 ->
                during(
                        millis,
                        () -> site.wires.cut(
                                site.ids.get(node),
                                site.ids.get((node + 1 + random.nextInt(site.ids.size() - 1)) % site.ids.size())),
                        site::heal);
            case 9 -> {
                for (Machine each : site.world.machines())
                    during(random.nextLong(millis + 1), each::losePower, each::start);
            }
            case 10 -> {
                for (Machine each : site.world.machines()) during(millis, each::pause, each::resume);
            }
            case 11 ->
                during(
                        millis,
                        () -> site.machine(0).stepClock(random.nextLong(-100_000_000, 100_000_000)),
                        site.machine(0)::mendClock);
            case 12 -> site.addProbe(node, random.nextBoolean());
            case 13 -> disturbProbe(millis);
            case 14 -> {
                site.cutFromClients(node);
                during(millis % 700, () -> site.isolate(node), site::heal);
            }
            case 15 -> crashAsAWindowCloses(node, millis);
            case 16 -> starve(machine, millis);
            case 17 -> site.addProbe(node, true);
            default -> {
                backups.put(node, machine.disk().copy());
                site.publish();
            }
        }
    }

    /** One member fails within a few syncs of a window's end, and often another soon after. */
    private void crashAsAWindowCloses(int node, long millis) {
        site.runToPhase(0).run(random.nextLong(random.nextBoolean() ? 5 : 100));
        during(millis % 1000, () -> harmDisk(node), site.machine(node)::start);
        Machine other = site.run(random.nextLong(3) * random.nextLong(300)).machine(random.nextInt(site.ids.size()));
        during(random.nextLong(1000), other::losePower, other::start);
    }

    /** Short stalls, back to back. */
    private void starve(Machine machine, long forMillis) {
        long longest = random.nextLong(50, 600);
        for (long at = 0; at < forMillis; ) {
            long millis = random.nextLong(longest);
            site.world.after(Duration.ofMillis(at), () -> during(millis, machine::pause, machine::resume));
            at += millis + 1 + random.nextLong(10);
        }
    }

    private void harmDisk(int node) {
        boolean healed = doubtedDisk < 0
                || doubtedDisk == node
                || (site.machine(doubtedDisk).isUp() && isWhole(doubtedDisk));
        Machine machine = site.machine(node);
        machine.kill();
        if (!healed) return;
        doubtedDisk = node;

        int kind = random.nextInt(3);
        if (kind == 0) {
            site.damaged.add(machine);
            for (int i = 0; i < 200; i++) machine.disk().flipBit("ingest/");
        } else machine.disk().restore(kind == 1 ? Map.of() : backups.getOrDefault(node, Map.of()));
    }

    /** A whole member has fetched its history, though only a moment later is that on its disk. */
    private boolean isWhole(int node) {
        if (!site.ingest(node).trios().getFirst().whole() || site.machine(node).isPaused()) return false;
        site.run(100);
        return site.machine(node).isUp();
    }

    private void disturbProbe(long millis) {
        if (site.probes.isEmpty() || churning) return;
        Probe probe = site.probes.get(random.nextInt(site.probes.size()));
        if (random.nextBoolean()) probe.fallSilent(millis);
        else probe.leave();
    }

    private void during(long millis, Runnable begin, Runnable end) {
        begin.run();
        site.world.after(Duration.ofMillis(millis), end);
    }
}
