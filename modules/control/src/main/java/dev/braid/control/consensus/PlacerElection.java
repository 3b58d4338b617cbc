package dev.braid.control.consensus;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.Draft;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.platform.StallClock;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one member acting as the placer. Another takes over only when a majority misses it, so one bad link deposes
 * nobody. Two members that both believe they act do no harm, since each version is agreed.
 */
public final class PlacerElection {
    private static final long SILENCE_NANOS = Seconds.nanos(3);

    private record Beat(long nanos, boolean canVote, boolean missesPlacer) {}

    private final Loop loop;
    private final StallClock stalls;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final CatalogAcceptor catalogAcceptor;
    private final CatalogProposer proposer;
    private final Map<NodeId, Beat> beats = new HashMap<>();
    private @Nullable NodeId placer;
    private long placerHeardNanos;

    public PlacerElection(
            Loop loop,
            ControlChannel channel,
            CatalogStore store,
            CatalogAcceptor catalogAcceptor,
            CatalogProposer proposer) {
        this.loop = loop;
        stalls = new StallClock(loop, SILENCE_NANOS);
        this.channel = channel;
        this.store = store;
        this.catalogAcceptor = catalogAcceptor;
        this.proposer = proposer;
        channel.on(MessageKind.MEMBER_BEAT, this::hear);
    }

    /** Whether this node is the placer, and in touch with a majority that can vote and takes its proposals. */
    public boolean isActing() {
        return store.encoded() != null
                && store.state().placer().equals(channel.self())
                && catalogAcceptor.canVote()
                && !proposer.isFailing()
                && voters().size() > catalogAcceptor.members().size() / 2;
    }

    /** The members that can vote, as far as this one has heard lately. */
    public List<NodeId> voters() {
        var voters = new ArrayList<NodeId>();
        for (NodeId member : catalogAcceptor.members()) {
            Beat beat = recent(member);
            if (member.equals(channel.self()) ? catalogAcceptor.canVote() : beat != null && beat.canVote())
                voters.add(member);
        }
        return voters;
    }

    public boolean hears(NodeId member) {
        return recent(member) != null;
    }

    public void tick() {
        if (!catalogAcceptor.isMember()) return;
        NodeId named = store.encoded() == null ? null : store.state().placer();
        boolean wasPaused = stalls.tick() > 0;
        if (!Objects.equals(named, placer) || isActing() || wasPaused) placerHeardNanos = loop.nanos();
        placer = named;
        beats.keySet().retainAll(catalogAcceptor.members());
        boolean missed = placer != null && loop.nanos() - placerHeardNanos >= SILENCE_NANOS;
        WireWriter beat = channel.start(MessageKind.MEMBER_BEAT)
                .bool(catalogAcceptor.canVote())
                .bool(missed)
                .bool(isActing());
        for (NodeId member : catalogAcceptor.members()) if (!member.equals(channel.self())) channel.send(member, beat);
        // Between sites, versions otherwise travel only with the placer's messages.
        if (missed) {
            List<Node> nodes = store.state().topology().nodes();
            channel.greet(nodes.get(loop.random().nextInt(nodes.size())).id());
        }
        if (missed
                && !channel.self().equals(placer)
                && catalogAcceptor.canVote()
                && proposer.isIdle()
                && isNextInLine()) takeOver();
    }

    private boolean isNextInLine() {
        int missing = 1;
        int ahead = 0;
        for (NodeId member : catalogAcceptor.members()) {
            Beat beat = recent(member);
            if (beat == null || !beat.canVote() || !beat.missesPlacer()) continue;
            missing++;
            if (!member.equals(placer)
                    && catalogAcceptor.members().indexOf(member)
                            < catalogAcceptor.members().indexOf(channel.self())) ahead++;
        }
        return missing > catalogAcceptor.members().size() / 2
                && loop.nanos() - placerHeardNanos >= (1 + ahead) * SILENCE_NANOS;
    }

    private void takeOver() {
        var draft = new Draft(store.state());
        draft.placer = channel.self();
        proposer.propose(Objects.requireNonNull(store.encoded()).next(draft.toState()), _ -> {});
    }

    private void hear(ControlChannel.Message received) {
        if (!catalogAcceptor.members().contains(received.from())) return;
        WireReader in = received.body();
        beats.put(received.from(), new Beat(loop.nanos(), in.bool(), in.bool()));
        if (in.bool() && received.from().equals(placer)) placerHeardNanos = loop.nanos();
    }

    private @Nullable Beat recent(NodeId member) {
        Beat beat = beats.get(member);
        return beat != null && loop.nanos() - beat.nanos() < SILENCE_NANOS ? beat : null;
    }
}
