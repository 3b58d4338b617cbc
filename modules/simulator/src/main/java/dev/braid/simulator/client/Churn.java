package dev.braid.simulator.client;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.frame.StreamDefinition;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/** Probes that join, and later die, drop out or leave. */
public final class Churn {
    private static final int FIRST_NUMBER = 1000;
    private static final int MOST_VISITORS_A_STORM = 8;

    private final SimulatedCluster cluster;
    private final List<SimulatedSource> sources;
    private final Traffic traffic;
    private final SplittableRandom random;
    private final Dice dice;
    private final Map<String, Integer> deathsByTrio = new HashMap<>();
    private final Set<String> bereaved = new HashSet<>();
    private int joined;

    public Churn(SimulatedCluster cluster, List<SimulatedSource> sources, Traffic traffic) {
        this.cluster = cluster;
        this.sources = sources;
        this.traffic = traffic;
        random = cluster.world.forkRandom();
        dice = new Dice(random);
    }

    /** Call only when the sites have given up on all that died earlier. */
    public void during(Duration storm) {
        deathsByTrio.clear();
        for (int left = random.nextInt(MOST_VISITORS_A_STORM + 1); left > 0; left--) {
            long joinsIn = random.nextLong(storm.toMillis());
            Duration stay = Duration.ofMillis(random.nextLong(storm.toMillis() - joinsIn));
            cluster.world.after(Duration.ofMillis(joinsIn), () -> {
                Site site = anySite();
                List<SimulatedSource> others = sources.stream()
                        .filter(source -> source.site.name().equals(site.name()))
                        .toList();
                SimulatedSource visitor = join(
                        site,
                        dice.one(List.of(
                                SimulatedSource.Manner.DECLARING,
                                SimulatedSource.Manner.HEDGING,
                                SimulatedSource.Manner.LAZY,
                                dice.one(List.of(SimulatedSource.Manner.NARROW, SimulatedSource.Manner.SLOW_CLOCK)),
                                dice.one(SimulatedSource.Manner.PLAIN))));
                if (isBeingReleased(others)) endAfterRelease(visitor.pardon(), others);
                cluster.world.after(stay, () -> depart(visitor));
            });
        }
    }

    private static boolean isBeingReleased(List<SimulatedSource> ofSite) {
        return ofSite.stream().allMatch(SimulatedSource::isPardoned);
    }

    /** An operator's release that is on its way may rightly give up on a newcomer too. */
    private void endAfterRelease(Runnable endPardon, List<SimulatedSource> ofSite) {
        if (isBeingReleased(ofSite))
            cluster.world.after(Duration.ofMillis(20), () -> endAfterRelease(endPardon, ofSite));
        else endPardon.run();
    }

    public Site anySite() {
        return dice.one(cluster.topology.sites().stream()
                .filter(site -> site.streams().contains(DrawnGeography.MEASUREMENTS))
                .toList());
    }

    public SimulatedSource join(Site site, SimulatedSource.Manner manner) {
        StreamDefinition stream = Objects.requireNonNull(cluster.catalog().findStream(DrawnGeography.MEASUREMENTS));
        var source = new SimulatedSource(cluster, site, stream, FIRST_NUMBER + joined++, manner, traffic);
        sources.add(source);
        source.start();
        cluster.census.add("churn", "joins");
        return source;
    }

    public Trio trioOf(SimulatedSource source) {
        return cluster.trioOf(source.site, source.name, cluster.world.millis());
    }

    /** How many of a trio's sources never fall silent by themselves. It waits for minutes if no more than that die. */
    public long steadySources(Trio trio) {
        return sources.stream()
                .filter(source -> source.number < FIRST_NUMBER && source.manner != SimulatedSource.Manner.FLAKY)
                .filter(source -> trioOf(source).name().equals(trio.name()))
                .count();
    }

    /** Whether one node has held sources up for so long, and they make up half of their trio's with one that has fallen silent. */
    public boolean isHalfHeldUpBy(NodeId node, Trio trio, long millis) {
        List<SimulatedSource> running = sources.stream()
                .filter(source -> !source.isStopping() && trioOf(source).name().equals(trio.name()))
                .toList();
        long heldUp = running.stream()
                .filter(source -> source.isHeldUpBy(node, millis))
                .count();
        return heldUp > 0 && 2 * (heldUp + 1) >= running.size() + 1;
    }

    /** The steady sources must run until then: in a new trio's first window, a lone death would be an outage. */
    public boolean haveDeathsBeenSeen() {
        return cluster.catalog().inputs().stream()
                .noneMatch(feed ->
                        bereaved.contains(feed.trio()) && feed.firstWindow() >= Windows.of(cluster.world.millis()));
    }

    private void depart(SimulatedSource visitor) {
        Trio trio = trioOf(visitor);
        int way = random.nextInt(4);
        if (way < 2 && deathsByTrio.merge(trio.name(), 1, Integer::sum) < steadySources(trio)) {
            visitor.die();
            bereaved.add(trio.name());
            cluster.census.add("churn", "dies, " + visitor.manner);
        } else if (way == 2) {
            visitor.fallSilent(Duration.ofMillis(random.nextLong(300, 12_000)));
            cluster.census.add("churn", "drops out, " + visitor.manner);
        } else {
            visitor.stop();
            cluster.census.add("churn", "leaves");
        }
    }
}
