package dev.braid.simulator.check;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.ExportOutcome;
import dev.braid.simulator.client.SentBatch;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Holds each ingest node's export against the batches that were sent. */
public final class ExportCheck {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration RETRY = Duration.ofMillis(500);

    private final SimulatedCluster cluster;
    private final long firstWindow;
    private final long lastWindow;
    private final Set<String> pending = new TreeSet<>();
    private String lastExcuse = "no reply";

    public ExportCheck(SimulatedCluster cluster, long firstWindow, long lastWindow) {
        this.cluster = cluster;
        this.firstWindow = firstWindow;
        this.lastWindow = lastWindow;
    }

    public void run(List<SimulatedSource> sources) {
        sentInRange(sources).forEach((key, sent) -> {
            for (NodeId node : cluster.ingestNodes(sent.getFirst().site))
                new Export(node, sent, () -> sentInRange(sources).getOrDefault(key, sent)).begin();
        });
        if (!cluster.world.runUntil(pending::isEmpty, PATIENCE))
            throw new Violation("no-export", pending + ": " + lastExcuse + cluster.complaints());
    }

    private Map<String, List<SentBatch>> sentInRange(List<SimulatedSource> sources) {
        var bySiteAndStream = new LinkedHashMap<String, List<SentBatch>>();
        for (SimulatedSource source : sources)
            for (SentBatch sent : source.batches)
                if (sent.lastWindow() >= firstWindow && sent.firstWindow() <= lastWindow)
                    bySiteAndStream
                            .computeIfAbsent(sent.site.name() + " " + sent.stream, _ -> new ArrayList<>())
                            .add(sent);
        return bySiteAndStream;
    }

    private final class Export {
        private final NodeId node;
        private final List<SentBatch> sent;
        /** A slow clock may still be making batches of the range. */
        private final Supplier<List<SentBatch>> sentByNow;

        private final String name;
        private final Map<Digest, ExportOutcome.SavedBatch> exported = new HashMap<>();
        private List<SentBatch> acknowledged = List.of();

        Export(NodeId node, List<SentBatch> sent, Supplier<List<SentBatch>> sentByNow) {
            this.sentByNow = sentByNow;
            this.node = node;
            this.sent = sent;
            name = sent.getFirst().stream + " of " + sent.getFirst().site.name() + " at " + node;
        }

        void begin() {
            pending.add(name);
            exported.clear();
            acknowledged = sent.stream().filter(batch -> batch.receipt != null).toList();
            SentBatch any = sent.getFirst();
            cluster.<ExportOutcome>call(
                    node,
                    (member, reply) ->
                            member.ingest().export(any.site.name(), any.stream, firstWindow, lastWindow, false, reply),
                    outcome -> {
                        switch (outcome) {
                            case ExportOutcome.Pages pages -> readPage(pages);
                            case ExportOutcome.NotYet(String reason) -> retry(reason);
                            case ExportOutcome.Gone _ -> throw new Violation("export-gone", name + ": " + outcome);
                        }
                    },
                    () -> retry("no reply"));
        }

        private void retry(String excuse) {
            lastExcuse = excuse;
            cluster.world.after(RETRY, this::begin);
        }

        private void readPage(ExportOutcome.Pages pages) {
            cluster.machine(node)
                    .run(() -> pages.next(
                            page -> {
                                for (ExportOutcome.SavedBatch saved : page)
                                    if (exported.put(saved.batch().digest(), saved) != null)
                                        throw new Violation(
                                                "exported-twice",
                                                name + ": a batch of "
                                                        + saved.batch().source());
                                if (page.isEmpty()) compare(pages.sealedBefore());
                                else readPage(pages);
                            },
                            this::retry));
        }

        private void compare(long sealedBefore) {
            for (SentBatch batch : acknowledged) {
                ExportOutcome.SavedBatch saved = exported.get(batch.batch.digest());
                if (saved == null) throw new Violation("lost-batch", name + " lacks " + batch);
                if (batch.arrivedIn < sealedBefore && saved.arrived().orElse(0) != batch.arrivedIn)
                    throw new Violation(
                            "export-differs",
                            name + " has " + batch + " arrive in " + saved.arrived() + ", against " + batch.arrivedIn);
                List<Long> late = saved.lateWindows();
                if (!late.equals(Objects.requireNonNull(batch.receipt).lateWindows()))
                    throw new Violation(
                            "export-differs",
                            name + " has " + batch + " late in " + late + ", against " + batch.receipt);
            }
            sentByNow.get().forEach(batch -> exported.remove(batch.batch.digest()));
            if (!exported.isEmpty())
                throw new Violation(
                        "invented-batch", name + " has " + exported.size() + " that were not sent in that range");
            pending.remove(name);
        }
    }
}
