package dev.braid.replica.run;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.replica.output.FrameCache;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.protocol.StatusPoller;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.WorkMeter;
import dev.braid.replica.transfer.SnapshotFetches;
import dev.braid.replica.transfer.SnapshotShelf;

/** What a node gives every stage that it runs. */
public record StageContext(
        Platform platform,
        NodeId self,
        Messenger messenger,
        FrameStreams streams,
        StatusPoller poller,
        SnapshotShelf shelf,
        SnapshotFetches fetches,
        WorkMeter meter,
        InputBudget budget,
        MemoryBudget memory,
        FrameCache.Budget frames,
        KeptInputs kept) {
    public Loop loop() {
        return platform.loop();
    }

    public void send(NodeId to, Messenger.Priority priority, ReplicaMessage message) {
        messenger.send(to, Messenger.Channel.REPLICA, priority, message.encode());
    }
}
