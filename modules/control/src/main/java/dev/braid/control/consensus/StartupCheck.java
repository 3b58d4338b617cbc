package dev.braid.control.consensus;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Finds out, after a start, whether the catalog on this node's disk is current. An old one would let revoked tokens in.
 *
 * <p>One peer that has passed this check is proof enough, and so are most of the catalog's members. A site that restarts
 * while it is cut off has neither and must still take batches, so after a short wait the word of any peer will do.
 */
public final class StartupCheck {
    private static final long ASK_NANOS = Seconds.nanos(0.25);
    private static final long PATIENCE_NANOS = Seconds.nanos(2);

    /** A handshake and a question, and both again if one is lost. */
    private static final int PATIENCE_ROUND_TRIPS = 4;

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final Set<NodeId> answered = new HashSet<>();
    private final boolean startedEmpty;
    private long highestVersion;
    private boolean vouchedFor;
    private boolean passed;

    /** Counted in rounds of questions, since opening the logs holds up the loop for seconds in which none leaves. */
    private long askedNanos;

    private long patienceNanos = Long.MAX_VALUE;

    public StartupCheck(Loop loop, ControlChannel channel, CatalogStore store, BooleanSupplier dismissed) {
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        startedEmpty = store.encoded() == null;
        channel.on(MessageKind.VERSION_REQUEST, received -> {
            if (!dismissed.getAsBoolean())
                channel.send(
                        received.from(),
                        channel.start(MessageKind.VERSION_REPLY).bool(hasPassed()));
        });
        channel.on(MessageKind.VERSION_REPLY, received -> {
            // A member asks all of the placer's site, which may include itself.
            if (received.version() == 0 || received.from().equals(channel.self())) return;
            answered.add(received.from());
            highestVersion = Math.max(highestVersion, received.version());
            vouchedFor |= received.body().bool();
        });
        loop.defer(this::ask);
    }

    public boolean hasPassed() {
        if (passed || store.encoded() == null || store.version() < highestVersion) return passed;
        List<NodeId> members = store.state().catalog().members();
        long heard = members.stream()
                .filter(member -> member.equals(channel.self()) || answered.contains(member))
                .count();
        passed = vouchedFor || heard > members.size() / 2 || (!answered.isEmpty() && askedNanos >= patienceNanos);
        return passed;
    }

    /** Whether some other node is known to be of the same cluster. */
    public boolean isVouchedFor() {
        return startedEmpty || !answered.isEmpty();
    }

    private void ask() {
        if (hasPassed()) return;
        loop.schedule(ASK_NANOS, this::ask);
        if (store.encoded() == null || !store.state().topology().contains(channel.self())) return;
        ClusterState state = store.state();
        var peers = new TreeSet<>(ReportGroups.around(channel.self(), state.topology()));
        for (Trio trio : state.triosOf(channel.self())) peers.addAll(trio.members());
        // Each far peer costs the overlay a route, and usually a neighbour has answered by the second round.
        if (askedNanos > 0) peers.addAll(state.catalog().members());
        else
            patienceNanos = PATIENCE_NANOS
                    + PATIENCE_ROUND_TRIPS
                            * state.catalog().members().stream()
                                    .mapToLong(channel::roundTripNanos)
                                    .max()
                                    .orElse(0);
        askedNanos += ASK_NANOS;
        peers.remove(channel.self());
        for (NodeId peer : peers) channel.send(peer, MessageKind.VERSION_REQUEST);
    }
}
