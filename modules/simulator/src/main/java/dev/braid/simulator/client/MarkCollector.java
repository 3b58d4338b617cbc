package dev.braid.simulator.client;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.Stub;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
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
                running.loop().schedule(0, () -> {
                    visit(running.member().ingest(), trio.name());
                    showStub(running.member().ingest(), trio);
                });
        }
        cluster.world.after(STEP, this::start);
    }

    /** It says that it is from some time in the last minute, so that many are looked up. */
    private void showStub(Ingest ingest, Trio trio) {
        if (sources.isEmpty()) return;
        List<SentBatch> batches = dice.one(sources).batches;
        if (batches.isEmpty()) return;
        SentBatch sent = dice.one(
                dice.random().nextBoolean()
                        ? batches
                        : batches.subList(Math.max(0, batches.size() - 3), batches.size()));
        long given = cluster.world.millis() - dice.random().nextInt(60_000);
        if (sent.receipt != null
                && sent.site.name().equals(trio.site())
                && Stub.of(cluster.catalog(), sent.stream, sent.batch, sent.receipt, given) instanceof Stub stub)
            ingest.echoed(trio.name(), stub);
    }

    private void visit(Ingest ingest, String trio) {
        List<Long> given = marks.computeIfAbsent(trio, _ -> new ArrayList<>());
        long mark = ingest.markOf(trio);
        if (mark != 0 && !given.contains(mark)) given.add(mark);
        if (given.isEmpty()) return;
        ingest.echoed(trio, given.getLast());
        ingest.echoed(trio, dice.one(given));
    }
}
