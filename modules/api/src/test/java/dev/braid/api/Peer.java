package dev.braid.api;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlPlane;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.witness.Ceilings;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;

/** One start of a node in a {@link Rig}. */
final class Peer implements Messenger {
    final NodeId id;
    final Loop loop;
    final DataPath data;
    final Ceilings ceilings;
    final ControlPlane control;
    final Api api;
    private final Rig rig;
    Topology topology;
    Handler handler;

    Peer(Rig rig, NodeId id, Platform platform) {
        this.rig = rig;
        this.id = id;
        loop = platform.loop();
        topology = rig.file.topology();
        data = new DataPath(rig, id, loop);
        ceilings = new Ceilings(loop, id);
        control = new ControlPlane(platform, id, rig.file, new Plans(), this, data, data, data, data, ceilings);
        api = new Router(control);
        control.watch(catalog -> {
            rig.witness(catalog);
            topology = catalog.topology();
            data.follow(catalog);
        });
    }

    long version() {
        return control.catalog() == null ? 0 : control.catalog().version();
    }

    @Override
    public void listen(Channel channel, Handler handler) {
        this.handler = handler;
    }

    @Override
    public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
        MessageKind kind = MessageKind.values()[message[1]];
        if (kind == MessageKind.UPDATE && rig.deafToCatalogs.contains(to)) return true;
        long delayMillis = kind == MessageKind.UPDATE ? rig.catalogDelayMillis.applyAsLong(to) : 0;
        if (kind == MessageKind.GROUP_REPORT
                && rig.reportDelayMillis > 0
                && !topology.siteOf(id).equals(topology.siteOf(to))) delayMillis = rig.reportDelayMillis;
        if (delayMillis == 0) rig.carry(this, to, message);
        else loop.schedule(delayMillis * 1_000_000, () -> rig.carry(this, to, message));
        return true;
    }

    @Override
    public long roundTripNanos(NodeId peer) {
        return (long) (2e6 * rig.oneWayMillis.applyAsDouble(topology.siteOf(id), topology.siteOf(peer)));
    }
}
