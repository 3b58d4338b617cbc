package dev.braid.results;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.FencedStreams;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.protocol.StatusPoller;
import dev.braid.replica.resources.WorkMeter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** This node's view of the cluster: its services, the newest catalog, and the other console nodes. */
final class ResultsContext {
    /** The last one that was looked up, since a late query asks several times a second. */
    private record FinalStage(
            Query version, Query epoch, @Nullable Producer producer) {
        @SuppressWarnings("ReferenceEquality") // Comparing plans takes long.
        boolean gives(Query query, long window) {
            return query == version && epoch.firstWindow() <= window && window < epoch.endWindow();
        }
    }

    final Platform platform;
    final Loop loop;
    final NodeId self;
    final FencedStreams streams;
    final StatusPoller poller;
    final WorkMeter meter;
    final AnswerBudget answers = new AnswerBudget();
    final WindowCache.Room cached;
    final InputFeeds inputs;
    final LateSpells spells;

    private final Messenger messenger;
    private final Gate gate;
    private final Map<Long, FinalStage> finalStages = new HashMap<>();
    private @Nullable Dataflow dataflow;
    private List<NodeId> peers = List.of();

    ResultsContext(
            Platform platform, NodeId self, Messenger messenger, FrameStreams streams, Gate gate, InputFeeds inputs) {
        this.inputs = inputs;
        this.gate = gate;
        this.platform = platform;
        this.self = self;
        this.messenger = messenger;
        this.streams = new FencedStreams(streams);
        loop = platform.loop();
        cached = new WindowCache.Room(loop);
        spells = new LateSpells(platform.disk());
        meter = new WorkMeter(loop, () -> {});
        poller = new StatusPoller(loop, messenger, Messenger.Channel.RESULTS);
    }

    void update(Catalog catalog) {
        dataflow = new Dataflow(catalog, self);
        finalStages.clear();
        Site here = catalog.topology().siteOf(self);
        var first = new ArrayList<NodeId>();
        var rest = new ArrayList<NodeId>();
        for (Node mate : here.nodes()) if (!mate.id().equals(self)) first.add(mate.id());
        for (Site site : catalog.topology().nearestTo(here)) {
            if (!site.consoles() || catalog.isRetired(site.name())) continue;
            int chosen = Math.floorMod(self.code(), site.nodes().size());
            for (int i = 0; i < site.nodes().size(); i++)
                (i == chosen ? first : rest).add(site.nodes().get(i).id());
        }
        first.addAll(rest);
        peers = first;
    }

    /** A node that hears no other site has no evidence against those that it waits for. */
    HoldUps asFarAsKnown(HoldUps holdUps) {
        String here = dataflow().catalog().topology().siteOf(self).name();
        boolean blamesOthers = holdUps.sites().stream().anyMatch(site -> !site.equals(here));
        return blamesOthers && messenger.isIsolated() ? new HoldUps(HoldUps.Kind.ISOLATION, List.of(here)) : holdUps;
    }

    Dataflow dataflow() {
        return Objects.requireNonNull(dataflow);
    }

    /** Site mates, then one node of each other console site by distance, then the rest. */
    List<NodeId> peers() {
        return peers;
    }

    /** Who gives a window. Null once the version has no replicas, or the window's epoch has been folded away. */
    @Nullable
    Producer finalStage(Query query, long window) {
        if (window < query.timeline().computedFrom()) return null;
        if (finalStages.get(query.id()) instanceof FinalStage known && known.gives(query, window))
            return known.producer;
        Query epoch = query.epochAt(window);
        Producer producer = dataflow().finalStage(epoch);
        finalStages.put(query.id(), new FinalStage(query, epoch, producer));
        return producer;
    }

    /** Only a final stage that reads site stages can finish a window inside one site, and so leave no other trace of it. */
    boolean mayTake(Partition last, long window, Runnable retry) {
        Query query = dataflow().query(last.query());
        return query == null || !Dataflow.finalStageReadsSites(query.plan()) || gate.opens(last, window, retry);
    }

    void send(NodeId to, Messenger.Priority priority, PeerMessage message) {
        messenger.send(to, Messenger.Channel.RESULTS, priority, message.encode());
    }

    void send(NodeId to, Messenger.Priority priority, PeerMessage message, Runnable released) {
        messenger.send(to, Messenger.Channel.RESULTS, priority, message.encode(), released);
    }

    boolean isSiteMate(NodeId peer) {
        return dataflow().catalog().topology().siteOf(self).nodes().stream()
                .anyMatch(node -> node.id().equals(peer));
    }

    boolean jammed(NodeId peer) {
        return messenger.jammed(peer);
    }

    long roundTripNanos(NodeId peer) {
        return messenger.roundTripNanos(peer);
    }
}
