package dev.braid.overlay.link;

import dev.braid.cluster.Names;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Identity;
import dev.braid.overlay.datagram.Header;
import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.time.Nanos;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows which cluster this node is in, and tells those who call from outside it.
 *
 * <p>A node that isn't listed gets no session, and could not tell that from a cut. So it inquires of silent peers, and
 * gives its address, which they have no other way to know. With a newer catalog than theirs, that also tells them where
 * it has moved to.
 */
final class Membership {
    /** The cluster of a node that has no catalog yet. It may talk to any. */
    static final long NONE = 0;

    private static final int MOST_ANSWERS_PER_TICK = 64;
    private static final int TICKS_PER_INQUIRY = 4;

    boolean hasSwitched;

    private final Links links;
    private @Nullable Identity listener;
    private long cluster = NONE;
    private long version;
    private List<Long> recoveries = List.of();
    private long answeringSession;
    private long nextNumber;
    private int answers;
    private long ticks;

    Membership(Links links) {
        this.links = links;
    }

    void listen(Identity listener) {
        this.listener = listener;
    }

    long cluster() {
        return cluster;
    }

    /** What a session's other end judges this one by. */
    WireWriter introduce(WireWriter out) {
        return out.i64(cluster).list(recoveries, WireWriter::varint);
    }

    void catalog(long cluster, long version, List<Long> recoveries) {
        // A session may outlast the cut in which both of its ends recovered.
        if (!recoveries.equals(this.recoveries)) links.peers().forEach(Peer::endSession);
        this.recoveries = recoveries;
        boolean joined = cluster != this.cluster;
        this.cluster = cluster;
        this.version = version;
        if (joined) links.peers().forEach(Peer::joinedCluster);
    }

    /** Whether a peer of that cluster is refused. Reports it if so. */
    boolean refuses(NodeId peer, long itsCluster, List<Long> its) {
        if (cluster == NONE || itsCluster == NONE) return false;
        if (itsCluster == cluster && (its.containsAll(recoveries) || recoveries.containsAll(its))) return false;
        if (listener == null) return true;
        if (itsCluster == cluster) listener.metRival(peer, its);
        else listener.metStranger(peer);
        return true;
    }

    /** Zero unless this process is the one that the catalog lists. */
    private long versionThatListsThisAddress() {
        return links.geography.self().peer().equals(links.geography.startAddress()) ? version : 0;
    }

    void tick() {
        answers = 0;
        // A node without a catalog may be about to form a cluster, so it asks sooner.
        boolean forming = cluster == NONE;
        if (listener == null || (++ticks % TICKS_PER_INQUIRY != 0 && !forming)) return;
        for (Peer peer : links.peers())
            if (peer.isSilent(forming ? Links.TICK_NANOS / 2 : Nanos.SECOND))
                links.transmit(
                        peer.inquiry(),
                        links.body
                                .clear()
                                .text(links.geography.startAddress())
                                .i64(cluster)
                                .varint(versionThatListsThisAddress()));
    }

    /** Takes an authentic inquiry, which echoes nothing, or the answer to one. */
    void receive(Header header, WireReader in) {
        if (header.echo() == 0) {
            String address = in.text();
            Node listed = links.geography.topology().findNode(header.from());
            boolean isNewer = in.i64() == cluster && in.varint() > version;
            if (listed != null && listed.peer().equals(address)) return;
            if (Names.problemWithAddress(address) != null) throw new MalformedException("an inquiry has no address");
            if (listed != null && isNewer && listener != null) listener.moved(listed, address);
            else answer(header, address);
            return;
        }
        Peer peer = links.existing(header.from());
        if (listener != null && peer != null && (int) peer.inquiry().session() == header.echo())
            listener.unlistedBy(peer.id(), in.i64(), in.varint());
    }

    /** Every release must read this, whatever its protocol, so its bytes never change. */
    void tellToSwitch(Node earlier) {
        if (hasSwitched && mayAnswer())
            send(
                    Header.SWITCH_NOTICE,
                    earlier.id().code(),
                    earlier.peer(),
                    0,
                    links.body.clear().i64(cluster).varint(links.protocol).text(links.release));
    }

    void receiveNotice(WireReader in) {
        long itsCluster = in.i64();
        int protocol = in.bounded(Integer.MAX_VALUE);
        if (listener != null && (cluster == NONE || cluster == itsCluster)) listener.switched(in.text(), protocol);
    }

    private void answer(Header inquiry, String address) {
        if (mayAnswer())
            send(
                    links.protocol,
                    inquiry.from(),
                    address,
                    (int) inquiry.session(),
                    links.body.clear().i64(cluster).varint(version));
    }

    private boolean mayAnswer() {
        return cluster != NONE && ++answers <= MOST_ANSWERS_PER_TICK;
    }

    private void send(int protocol, int to, String address, int echo, WireWriter body) {
        if (answeringSession == 0) answeringSession = links.loop.random().nextLong() | 1;
        var header = new Header(
                protocol,
                Header.Kind.INQUIRY,
                links.geography.self().id().code(),
                to,
                Route.DIRECT,
                answeringSession,
                echo,
                nextNumber++);
        links.transmitTo(address, header, body);
    }
}
