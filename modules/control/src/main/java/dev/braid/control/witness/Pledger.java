package dev.braid.control.witness;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.platform.Loop;
import dev.braid.wire.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;

/** Sends this node's pledges to its mates: every second, and whenever a window waits for one. */
public final class Pledger {
    private final Loop loop;
    private final ControlChannel channel;
    private final Ceilings ceilings;

    private List<NodeId> mates = List.of();
    private boolean pledgingSoon;

    public Pledger(Loop loop, ControlChannel channel, Ceilings ceilings) {
        this.loop = loop;
        this.channel = channel;
        this.ceilings = ceilings;
        ceilings.onShortage(this::pledgeSoon);
        channel.on(MessageKind.PLEDGE_NOTED, received -> {
            if (mates.contains(received.from()))
                ceilings.noted(received.body().i64(), received.body().varint());
        });
    }

    /** Call before the components are given this version. Mates ignore a pledge that was made under other limits. */
    public void follow(ClusterState state) {
        mates = ReportGroups.matesOf(channel.self(), state.topology());

        ceilings.follow(state);
        pledgeSoon();
    }

    public void tick() {
        pledge(channel::sendRoutine);
    }

    private void pledge(BiConsumer<NodeId, WireWriter> send) {
        if (ceilings.isBound()) {
            Pledge pledge = ceilings.pledge();
            for (NodeId mate : mates) send.accept(mate, pledge.write(channel.start(MessageKind.PLEDGE)));
        }
        ceilings.retryAll();
    }

    private void pledgeSoon() {
        if (pledgingSoon) return;
        pledgingSoon = true;
        loop.defer(() -> {
            pledgingSoon = false;
            pledge(channel::send);
        });
    }
}
