package dev.braid.simulator.check;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.SealedLog;
import dev.braid.simulator.client.Churn;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.simulator.fault.Nemesis;
import dev.braid.wire.Windows;
import dev.braid.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * An ordinary day: a probe dies or drops out while one member of its trio fails in any way, or none does. No window of
 * that trio may wait for longer than the rules allow.
 */
public final class WaitCheck {
    private static final int ROUNDS = 4;
    private static final List<SimulatedSource.Manner> MANNERS =
            List.of(SimulatedSource.Manner.DECLARING, SimulatedSource.Manner.LAZY, SimulatedSource.Manner.UNDECLARED);
    private static final Duration STEP = Duration.ofMillis(20);
    private static final Duration SETTLING = Duration.ofSeconds(3);

    /** For the seal, and for noticing a failure. */
    private static final long SLACK_MILLIS = 250;

    /** For a member that was cut off to tell its peers how long it held a request. */
    private static final long RECONNECT_MILLIS = 500;

    /** Polls, votes and catching up with a member that has returned, in a trio that borrows a distant node. */
    private static final int SLACK_TRIPS = 12;

    /** The short waits start again while the struck member has kept half of a trio's sources so far overdue. */
    private static final long HELD_UP_MILLIS = 100;

    private final SimulatedCluster cluster;
    private final World world;
    private final Churn churn;
    private final Nemesis nemesis;
    private final SplittableRandom random;

    public WaitCheck(SimulatedCluster cluster, Churn churn, Nemesis nemesis) {
        this.cluster = cluster;
        this.churn = churn;
        this.nemesis = nemesis;
        world = cluster.world;
        random = world.forkRandom();
    }

    public void run() {
        for (int round = 0; round < ROUNDS; round++) {
            SimulatedSource probe = churn.join(churn.anySite(), new Dice(random).one(MANNERS));
            Trio trio = churn.trioOf(probe);
            if (churn.steadySources(trio) > 1) play(probe, trio, random.nextInt(5) > 0);
            else probe.stop();
        }
    }

    private void play(SimulatedSource probe, Trio trio, boolean memberFails) {
        StreamDefinition stream = Objects.requireNonNull(cluster.catalog().findStream(DrawnGeography.MEASUREMENTS));
        // A member that has just started gives every source the long lease.
        world.runFor(SETTLING.plusMillis(stream.failoverGraceMillis()));
        world.after(Duration.ofMillis(random.nextLong(3000)), () -> {
            if (random.nextBoolean()) probe.die();
            else {
                probe.fallSilent(Duration.ofSeconds(12));
                probe.stop();
            }
        });
        LongSupplier heldUntilMillis = () -> 0;
        BooleanSupplier holdsHalfUp = () -> false;
        if (memberFails) {
            NodeId member = new Dice(random).one(trio.members());
            List<NodeId> peers =
                    trio.members().stream().filter(peer -> !peer.equals(member)).toList();
            Duration length = Duration.ofMillis(random.nextLong(random.nextBoolean() ? 1000 : 8000));
            Duration start = Duration.ofMillis(random.nextLong(2000));
            world.after(start, () -> nemesis.strikeOnly(member, peers, length));
            // Only the struck member has reason to hold a request, and only while its fault lasts.
            long mendedMillis = world.millis() + start.plus(length).toMillis();
            heldUntilMillis = () -> Math.min(probe.heldUntilMillis(member), mendedMillis + RECONNECT_MILLIS);
            holdsHalfUp = () -> world.millis() <= mendedMillis + RECONNECT_MILLIS
                    && world.millis() >= mendedMillis - length.toMillis()
                    && churn.isHalfHeldUpBy(member, trio, HELD_UP_MILLIS);
        }
        watch(trio, probe, stream, holdsHalfUp, heldUntilMillis);
        cluster.census.add("wait checked", probe.manner + (memberFails ? ", beside a fault" : ""));
    }

    private void watch(
            Trio trio,
            SimulatedSource probe,
            StreamDefinition stream,
            BooleanSupplier holdsHalfUp,
            LongSupplier heldUntilMillis) {
        long slackMillis = SLACK_MILLIS + SLACK_TRIPS * longestTripMillis(trio);
        long sealedBefore = 0, doubtedMillis = 0;
        for (long end = world.millis() + 16_000; world.millis() < end; world.runFor(STEP)) {
            for (NodeId member : trio.members()) {
                SimulatedCluster.Running running = cluster.running(member);
                SealedLog log =
                        running == null ? null : running.member().ingest().sealedLog(trio.name());
                if (log != null) sealedBefore = Math.max(sealedBefore, log.sealedBefore());
            }
            boolean isUndeclared = probe.failoverMillis == 0;
            // A source that has asked for no time costs its grace alone.
            boolean hasFailover = !probe.manner.sendsHeadsUps() || probe.hasWarnedOf(sealedBefore);
            long allowedMillis = slackMillis
                    + (isUndeclared
                            ? stream.failoverGraceMillis()
                            : stream.graceMillis() + (hasFailover ? probe.failoverMillis : 0));
            if (holdsHalfUp.getAsBoolean()) doubtedMillis = world.millis();
            // A member that holds the probe's request renews its lease.
            long heldMillis = heldUntilMillis.getAsLong();
            long sinceMillis = Math.max(
                    Math.max(Windows.endMillis(sealedBefore), probe.dueMillis(sealedBefore) - stream.graceMillis() / 2),
                    isUndeclared ? heldMillis + RECONNECT_MILLIS : Math.max(heldMillis, doubtedMillis));
            sinceMillis = Math.max(sinceMillis, probe.advancedMillis(sealedBefore));
            if (world.millis() - sinceMillis > allowedMillis)
                throw new Violation(
                        "waited-too-long",
                        "window " + sealedBefore + " of " + trio.name() + " has waited over " + allowedMillis
                                + " ms, as " + probe.name + " (" + probe.manner + ") fell silent");
        }
    }

    private long longestTripMillis(Trio trio) {
        List<String> names = trio.members().stream().map(NodeId::name).toList();
        long[] longestNanos = {0};
        world.network()
                .change(
                        from -> names.contains(from.name()),
                        to -> names.contains(to.name()),
                        path -> longestNanos[0] = Math.max(longestNanos[0], path.delayNanos));
        return longestNanos[0] / 1_000_000;
    }
}
