package dev.braid.simulator.fault;

import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.Census;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts overlapping faults of every kind at random, and undoes each after a while. */
public final class Nemesis {
    private static final Logger LOG = LoggerFactory.getLogger(Nemesis.class);
    private static final long LONGEST_MILLIS = 10_000, QUIET_MILLIS = 200;

    /** After a change of the catalog: before it has spread, or before the next step of a handover or move. */
    private static final List<Long> HUNTING_NANOS = List.of(2_000_000L, 1_000_000_000L);

    private final SimulatedCluster cluster;
    private final World world;
    private final SplittableRandom random;
    private final Dice dice;
    private final NodeFaults nodeFaults;
    private final NetworkFaults networkFaults;
    private final List<Supplier<@Nullable Fault>> kinds = new ArrayList<>();
    private final List<Fault> active = new ArrayList<>();
    private boolean huntsPlacer;
    private long undoneMillis;

    public Nemesis(SimulatedCluster cluster, Predicate<Collection<NodeId>> tablesSurviveWithout) {
        this.cluster = cluster;
        world = cluster.world;
        random = world.forkRandom();
        dice = new Dice(random);
        nodeFaults = new NodeFaults(cluster, tablesSurviveWithout, random);
        kinds.addAll(nodeFaults.kinds());
        networkFaults = new NetworkFaults(cluster, random);
        kinds.addAll(networkFaults.kinds());
        kinds.add(this::strikePlacer);
        cluster.onChange((_, _) -> {
            if (huntsPlacer && random.nextInt(3) == 0)
                world.afterNanos(random.nextLong(dice.one(HUNTING_NANOS)), () -> {
                    if (huntsPlacer) inject(this::strikePlacer);
                });
        });
    }

    /** Each storm draws its own few kinds and its own pace, which reaches states that an even mix never does. */
    public void storm(Duration length) {
        nodeFaults.chooseUnluckyNodes();
        if (random.nextInt(4) == 0) loseAMemberThroughout(length);
        boolean large = cluster.isLarge();
        List<Supplier<@Nullable Fault>> chosen = large ? kinds : dice.some(kinds, random.nextInt(2, kinds.size() + 1));
        long meanGapMillis = large ? 100 : dice.one(List.of(300L, 800L, 2000L));
        for (long at = random.nextLong(meanGapMillis);
                at < length.toMillis();
                at += 1 + random.nextLong(2 * meanGapMillis))
            world.afterNanos(nearBoundary(at) * 1_000_000 + random.nextLong(1_000_000), () -> inject(dice.one(chosen)));
        huntsPlacer = random.nextInt(3) == 0;
        world.runFor(length.plusMillis(1010));
        huntsPlacer = false;
        List.copyOf(active).forEach(this::undo);
    }

    /** A trio's member dies so long before a storm that the other two are struck as they fence it off, and afterwards. */
    private void loseAMemberThroughout(Duration length) {
        List<NodeId> members = dice.one(cluster.topology.trios()).members();
        NodeId dead = dice.one(members);
        Fault death = nodeFaults.killForLong(dead);
        LOG.info("{}", death);
        cluster.census.add(Census.FAULT, death.kind());
        active.add(death);
        world.runFor(Duration.ofMillis(random.nextLong(9800, 12_000)));
        List<NodeId> mates =
                members.stream().filter(member -> !member.equals(dead)).toList();
        for (long within : new long[] {500, length.toMillis()})
            world.after(
                    Duration.ofMillis(random.nextLong(within)),
                    () -> inject(() -> nodeFaults.restartBesideADeadMember(dice.one(mates))));
    }

    /** In one run of three, makes a site's time server go wrong for a while. Call it when there is no other fault. */
    public void maybeStepClocks() {
        if (random.nextInt(3) > 0) return;
        var step = new SiteClockStep(cluster, random);
        Fault fault = step.begin();
        begin(fault);
        step.restartAndCheck();
        undo(fault);
    }

    /** Makes one node fail in any way, outside a storm. */
    public void strikeOnly(NodeId node, List<NodeId> peers, Duration length) {
        Fault fault = switch (random.nextInt(9)) {
            case 0, 1 -> networkFaults.isolate(node);
            case 3 -> networkFaults.cutFromSenders(node);
            case 2 -> networkFaults.cut(node, dice.one(peers));
            default -> nodeFaults.harm(node);
        };
        if (fault == null) return;
        begin(fault);
        world.after(length, () -> undo(fault));
    }

    public boolean isQuiet() {
        return active.isEmpty() && cluster.world.millis() - undoneMillis > QUIET_MILLIS;
    }

    private @Nullable Fault strikePlacer() {
        List<NodeId> placers = cluster.placers();
        if (placers.isEmpty()) return null;
        return random.nextInt(3) == 0 ? networkFaults.isolate(dice.one(placers)) : nodeFaults.strike(dice.one(placers));
    }

    /** Half of all faults strike while a window is being closed and sealed. */
    private long nearBoundary(long offsetMillis) {
        long toBoundary = Windows.LENGTH_MILLIS - (world.millis() + offsetMillis) % Windows.LENGTH_MILLIS;
        return random.nextBoolean()
                ? offsetMillis
                : offsetMillis + toBoundary + random.nextLong(random.nextBoolean() ? 8 : 25);
    }

    private void inject(Supplier<@Nullable Fault> kind) {
        Fault fault = kind.get();
        if (fault == null) return;
        begin(fault);
        world.after(
                Duration.ofMillis(1 + random.nextLong(random.nextBoolean() ? 1000 : LONGEST_MILLIS)),
                () -> undo(fault));
    }

    private void begin(Fault fault) {
        world.label("fault");
        LOG.info("{}", fault);
        cluster.census.add(Census.FAULT, fault.kind());
        active.add(fault);
    }

    private void undo(Fault fault) {
        if (!active.remove(fault)) return;
        world.label("fault");
        LOG.info("undo {}", fault);
        undoneMillis = world.millis();
        fault.undo().run();
    }
}
