package dev.braid.simulator.client;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.Mark;
import dev.braid.ingest.Stub;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stands for senders that echo every mark which a trio has ever given, and the stub of any receipt, at any later time. None may stop a trio that has lost nothing. */
public final class MarkCollector {
    private static final Duration STEP = Duration.ofMillis(130);

    private final SimulatedCluster cluster;
    private final List<SimulatedSource> sources;
    private final Dice dice;
    private final Map<String, List<Long>> marks = new HashMap<>();

    public MarkCollector(SimulatedCluster cluster, List<SimulatedSource> sources) {
        this.sources = sources;
        this.cluster = cluster;
        dice = new Dice(cluster.world.forkRandom());
    }

    public void start() {
        for (Trio trio : cluster.topology.trios()) {
            NodeId member = dice.one(trio.members());
            if (cluster.running(member) instanceof SimulatedCluster.Running running)
                running.loop().schedule(0, () -> visit(running.member().ingest(), trio));
        }
        cluster.world.after(STEP, this::start);
    }

    /** The stub may be another trio's, which this node then asks. */
    private void visit(Ingest ingest, Trio trio) {
        List<Long> given = marks.computeIfAbsent(trio.name(), _ -> new ArrayList<>());
        long mark = ingest.markOf(trio.name());
        if (mark != 0 && !given.contains(mark)) given.add(mark);
        var expired = new Stub(trio.name(), 0, new Digest(0, 0));
        if (!given.isEmpty())
            for (long sealedBefore : List.of(given.getLast(), dice.one(given)))
                ingest.echoed(new Mark(ingest.cluster(), 0, sealedBefore, expired), _ -> {});
        if (sources.isEmpty()) return;
        List<SentBatch> batches = dice.one(sources).batches;
        if (batches.isEmpty()) return;
        int oldest = dice.random().nextBoolean() ? 0 : Math.max(0, batches.size() - 3);
        SentBatch sent = dice.one(batches.subList(oldest, batches.size()));
        if (sent.receipt != null && sent.site.name().equals(trio.site()) && sent.receipt.stub() instanceof Stub stub)
            ingest.echoed(new Mark(ingest.cluster(), Windows.of(cluster.world.millis()), 0, stub), _ -> {});
    }
}
