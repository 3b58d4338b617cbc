package dev.braid.ingest.transport;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Topology;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A {@link SiteMessenger} for each of ingest's loops, so that each has its own connections. It belongs to the node's loop. */
public final class SiteMessengers {
    private record OnLoop(Executor loop, SiteMessenger messenger) {}

    private final NodeId self;
    private final OverlayRelay overlay;
    private final List<OnLoop> all = new ArrayList<>();
    private Topology topology;
    private List<byte[]> secrets;

    public SiteMessengers(Loop loop, NodeId self, Topology topology, List<byte[]> secrets, Messenger overlay) {
        this.self = self;
        this.topology = topology;
        this.secrets = secrets;
        this.overlay = new OverlayRelay(loop, overlay);
    }

    public Messenger forLoop(Platform platform, int number) {
        var messenger = new SiteMessenger(platform, self, topology, secrets, overlay.forLoop(platform, number));
        all.add(new OnLoop(number == Shard.FIRST ? Runnable::run : platform.loop()::execute, messenger));
        return messenger;
    }

    public void topology(Topology next) {
        topology = next;
        tellAll(messenger -> messenger.topology(next));
    }

    public void secrets(List<byte[]> next) {
        secrets = next;
        tellAll(messenger -> messenger.secrets(next));
    }

    public void partFrom(NodeId stranger) {
        tellAll(messenger -> messenger.partFrom(stranger));
    }

    private void tellAll(Consumer<SiteMessenger> news) {
        for (OnLoop each : all) each.loop.execute(() -> news.accept(each.messenger));
    }
}
