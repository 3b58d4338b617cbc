package dev.braid.overlay.link;

import dev.braid.overlay.congestion.SentPacket;
import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.datagram.Header.Kind;
import dev.braid.overlay.datagram.Keyring;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.datagram.Session;
import dev.braid.overlay.packet.Ack;
import dev.braid.overlay.packet.AckDelay;
import dev.braid.overlay.packet.AckTracker;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.packet.PathHeader;
import dev.braid.overlay.path.Path;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Network;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the packets for one peer, and adds the acknowledgements that are owed to any that go the right way. */
final class PacketWriter {
    static final int ENVELOPE_BYTES = Network.MAX_DATAGRAM_BYTES - Keyring.MAX_BODY_BYTES;
    private static final int MAX_INBOUND_PATHS = 16;
    private static final int MAX_CHALLENGES_PER_TICK = 16;

    private final Links links;
    private final Session session;
    private final List<AckTracker> inbound = new ArrayList<>();
    private final WireWriter body;
    private int challenges;

    PacketWriter(Links links, Session session) {
        this.links = links;
        this.session = session;
        body = links.body;
    }

    SentPacket data(Path path, Lane lane, List<PacketChunk> chunks, AckDelay answer, boolean copy, long now) {
        PathHeader header = path.nextHeader(answer, now);
        header.write(body.clear(), path.forward);
        for (int i = 0; i < chunks.size(); i++) chunks.get(i).write(body);
        addAcks(path.forward, now);
        var packet = new SentPacket(header, now, body.size(), chunks, copy);
        path.sent(packet);
        boolean urgent =
                lane == Lane.URGENT || (lane == Lane.BULK && chunks.getFirst().isProtected());
        links.transmit(session.header(urgent ? Kind.URGENT : Kind.BULK, path.forward), body);
        return packet;
    }

    void probe(Path path, boolean primary, long now) {
        for (int left = path.probes(primary, now); left > 0; left--)
            sendProbe(path, left <= 2 ? path.probeBytes(now) : 0, now);
    }

    private void sendProbe(Path path, int bytes, long now) {
        PathHeader header = path.nextHeader(AckDelay.NOW, now);
        header.write(body.clear(), path.forward);
        addAcks(path.forward, now);
        int padding = bytes - body.size();
        if (padding > 0) body.raw(new byte[padding]);
        path.sent(new SentPacket(header, now, body.size(), List.of(), false));
        links.transmit(session.header(Kind.URGENT, path.forward), body);
    }

    /** Offers a new session. It acknowledges the packet too, so that the handshake also finds and measures a path. */
    void challenge(Header refused, @Nullable PathHeader packet, long now) {
        if (++challenges > (links.readsBacklog() ? 1 : MAX_CHALLENGES_PER_TICK)) return;
        body.clear().i32(refused.echo()).u8(PathHeader.ABSENT);
        if (packet != null) {
            var arrivals = new AckTracker(packet);
            arrivals.add(packet, now);
            arrivals.acknowledge(links.conditions.stallMillis(), links.conditions.busy(now), now)
                    .write(body);
        }
        if (links.membership.cluster() != Membership.NONE)
            links.membership.introduce(body.u8(PacketChunk.Type.PADDING.ordinal()));
        links.transmit(
                session.challenge(refused, packet == null ? refused.route().reversed() : packet.back()), body);
    }

    /** Each bare probe gets an answer of its own, or a whole train of them would hang on one. */
    void arrived(PathHeader packet, boolean bare, long now) {
        AckTracker arrivals = null;
        for (int i = 0; i < inbound.size(); i++) if (inbound.get(i).path == packet.path()) arrivals = inbound.get(i);
        if (arrivals == null) {
            arrivals = new AckTracker(packet);
            if (inbound.size() == MAX_INBOUND_PATHS) inbound.remove(Collections.min(inbound, AckTracker.STALEST_FIRST));
            inbound.add(arrivals);
        }
        arrivals.add(packet, now);
        if ((bare && !links.readsBacklog()) || arrivals.full()) acknowledge(arrivals.back, now);
    }

    void acknowledgeDueBy(long horizon, long now) {
        for (int i = 0; i < inbound.size(); i++) {
            AckTracker arrivals = inbound.get(i);
            if (arrivals.owed() && arrivals.dueAt() - horizon <= 0) acknowledge(arrivals.back, now);
        }
    }

    /** When the first acknowledgement that is owed must go, or ages from now. */
    long answerDueAt(long now) {
        long first = now + Nanos.AGES;
        for (int i = 0; i < inbound.size(); i++)
            if (inbound.get(i).owed())
                first = Nanos.earlier(first, inbound.get(i).dueAt());
        return first;
    }

    void tick() {
        challenges = 0;
    }

    void forgetArrivals() {
        inbound.clear();
    }

    private void acknowledge(Route route, long now) {
        body.clear().u8(PathHeader.ABSENT);
        addAcks(route, now);
        links.transmit(session.header(Kind.URGENT, route), body);
    }

    private void addAcks(Route route, long now) {
        for (int i = 0; i < inbound.size() && body.size() + Ack.MAX_BYTES <= Keyring.MAX_BODY_BYTES; i++) {
            AckTracker arrivals = inbound.get(i);
            if (arrivals.owed() && arrivals.back.equals(route))
                arrivals.acknowledge(links.conditions.stallMillis(), links.conditions.busy(now), now)
                        .write(body);
        }
    }
}
