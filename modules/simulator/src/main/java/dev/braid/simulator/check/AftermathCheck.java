package dev.braid.simulator.check;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Trio;
import dev.braid.ingest.SealedLog;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.DrawnGeography;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.simulator.fault.Nemesis;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Waits don't add up. However many faults there were, and however many probes died among them, no window waits for longer
 * than one {@code failover_grace} once they are over. {@link WaitCheck} times the shorter rules, beside single faults.
 */
public final class AftermathCheck {
    private static final Duration STEP = Duration.ofMillis(200);

    /** For new sessions, and for sealing the windows that have queued, perhaps with a distant member. */
    private static final long SLACK_MILLIS = 4000;

    private record Calm(List<SimulatedCluster.Running> members, long sinceMillis) {}

    private final SimulatedCluster cluster;
    private final Nemesis nemesis;
    private final List<SimulatedSource> sources;
    private final Map<String, Calm> calms = new HashMap<>();

    public AftermathCheck(SimulatedCluster cluster, Nemesis nemesis, List<SimulatedSource> sources) {
        this.cluster = cluster;
        this.nemesis = nemesis;
        this.sources = sources;
    }

    /** Watches every trio until the run ends. */
    public void start() {
        if (nemesis.isQuiet()) cluster.topology.trios().forEach(this::check);
        else calms.clear();
        cluster.world.after(STEP, this::start);
    }

    private void check(Trio trio) {
        Calm calm = calms.remove(trio.name());
        var members = new ArrayList<SimulatedCluster.Running>();
        long window = 0;
        for (NodeId id : trio.members()) {
            SimulatedCluster.Running member = cluster.running(id);
            SealedLog log = member == null ? null : member.member().ingest().sealedLog(trio.name());
            if (log == null || !cluster.ready(id) || isCutOff(id, trio)) return;
            members.add(member);
            window = Math.max(window, log.sealedBefore());
        }
        long now = cluster.world.millis();
        if (now > Windows.endMillis(window) && (isHalfSilent(trio, window) || awaitsAnOutage(trio, window))) return;
        if (calm == null || !calm.members().equals(members)) calm = new Calm(members, now);
        calms.put(trio.name(), calm);
        long waitedMillis = now
                - Math.max(Math.max(calm.sinceMillis(), Windows.endMillis(window)), lastAnsweredMillis(trio, window));
        long graceMillis = Objects.requireNonNull(cluster.catalog().findStream(DrawnGeography.MEASUREMENTS))
                .failoverGraceMillis();
        if (waitedMillis > graceMillis + SLACK_MILLIS)
            throw new Violation(
                    "waited-too-long",
                    "window " + window + " of " + trio.name() + " has waited " + waitedMillis + " ms with no fault");
    }

    /** A dead source's last request may have waited for the seal before. Until that was answered, it was not silent. */
    private long lastAnsweredMillis(Trio trio, long window) {
        return sources.stream()
                .filter(source -> source.site.name().equals(trio.site()) && source.isGoneIn(window))
                .mapToLong(source -> source.advancedMillis(window))
                .max()
                .orElse(0);
    }

    /** An operation may isolate a site, and with it a member that another site has borrowed. */
    private boolean isCutOff(NodeId member, Trio trio) {
        return trio.members().stream()
                .anyMatch(
                        peer -> cluster.world.network().path(cluster.machine(member), cluster.machine(peer)).cuts > 0);
    }

    /** The window of a move waits for the trio that the buckets come from, which may be held up by an outage of its own. */
    private boolean awaitsAnOutage(Trio trio, long window) {
        return cluster.topology.site(trio.site()).buckets().moves().stream()
                .filter(move ->
                        move.window() == window && Shard.trioOf(move.newShard()).equals(trio.name()))
                .map(move -> cluster.topology.trio(Shard.trioOf(move.oldShard())))
                .anyMatch(old -> sealedBefore(old) < window && isHalfSilent(old, sealedBefore(old)));
    }

    private long sealedBefore(Trio trio) {
        long window = 0;
        for (NodeId id : trio.members())
            if (cluster.running(id) instanceof SimulatedCluster.Running member
                    && member.member().ingest().sealedLog(trio.name()) instanceof SealedLog log)
                window = Math.max(window, log.sealedBefore());
        return window;
    }

    /** That is an outage, for which a site waits far longer. Sources that have moved to the trio since the window count too. */
    private boolean isHalfSilent(Trio trio, long window) {

        int balance = 0;
        for (SimulatedSource source : sources)
            if (source.site.name().equals(trio.site())
                    && LongStream.of(Windows.startMillis(window), cluster.world.millis())
                            .anyMatch(millis -> cluster.trioOf(source.site, source.name, millis)
                                    .equals(trio)))
                balance += source.isSilentIn(window) ? 1 : source.isStopping() ? 0 : -1;
        return balance >= 0;
    }
}
