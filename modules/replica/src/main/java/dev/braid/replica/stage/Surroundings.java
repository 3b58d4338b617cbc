package dev.braid.replica.stage;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.replica.flow.MemoryBudget;
import dev.braid.replica.flow.WorkMeter;
import dev.braid.replica.talk.Inquiry;
import dev.braid.replica.talk.Message;
import dev.braid.wire.Windows;

/** What a node gives every stage that it runs. */
public record Surroundings(
        Platform platform,
        NodeId self,
        Messenger messenger,
        FrameStreams streams,
        Inquiry inquiry,
        WorkMeter meter,
        InputBudget budget,
        MemoryBudget memory,
        FrameCache.Budget frames) {
    Loop loop() {
        return platform.loop();
    }

    void send(NodeId to, Messenger.Priority priority, Message message) {
        messenger.send(to, Messenger.Channel.REPLICA, priority, message.encode());
    }

    /** The window under way by this node's clock. The clock may be wrong, so this steers effort and never content. */
    long liveEdge() {
        return Windows.of(loop().wallMillis());
    }
}
