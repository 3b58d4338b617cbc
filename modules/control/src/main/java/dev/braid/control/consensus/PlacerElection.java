package dev.braid.control.consensus;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.control.messaging.SiteWatch;
import dev.braid.platform.Loop;
import dev.braid.platform.StallClock;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one member acting as the placer. Another takes over only when a majority misses it, so one bad link deposes
 * nobody. Two members that both believe they act do no harm, since each version is agreed.
 *
 * <p>Only a placer can leave a site out. So one whose whole site is silent is missed as soon as some query would go on without that.
 */
public final class PlacerElection {
    private static final long SILENCE_NANOS = Seconds.nanos(3);

    /** The members miss a placer within about this long of each other. */
    private static final long TOGETHER_NANOS = Seconds.nanos(0.5);

    private record Watched(Site site, long patienceNanos) {}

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
    private OptionalLong missedSinceNanos = OptionalLong.empty();
    private @Nullable Watched watched;
    private @Nullable SiteWatch watch;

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
        channel.onAny(this::notice);
        store.watch(this::follow);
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

    /**
     * For how long a site is known to have been silent, if this node has just taken over from a placer there. Otherwise 0. That is the time which
     * most members had to wait. This one may have missed it for longer only because it was cut off itself.
     */
    public long silenceOf(String site) {
        return watch != null && watched != null && watched.site().name().equals(site)
                ? Math.min(watch.missedNanos(), watched.patienceNanos())
                : 0;
    }

    public void tick() {
        if (!catalogAcceptor.isMember()) return;
        follow();
        if (stalls.tick() > 0 || isActing()) heardPlacer();
        // The view has taken the former placer's site over.
        if (channel.self().equals(placer)) watch(null);
        beats.keySet().retainAll(catalogAcceptor.members());
        beat();
    }

    private void follow() {
        if (store.encoded() == null) return;
        ClusterState state = store.state();
        if (!state.placer().equals(placer)) heardPlacer();
        placer = state.placer();
        if (placer.equals(channel.self())) return;
        long patienceNanos = Math.min(SILENCE_NANOS, ReportGroups.patienceNanos(state.catalog()));
        watch(
                catalogAcceptor.isMember() && state.topology().contains(placer)
                        ? new Watched(state.topology().siteOf(placer), patienceNanos)
                        : null);
    }

    private void watch(@Nullable Watched wanted) {
        if (Objects.equals(wanted, watched)) return;
        watched = wanted;
        if (watch != null) watch.stop();
        watch = null;
        if (wanted == null) return;
        watch = new SiteWatch(
                loop,
                wanted.patienceNanos(),
                () -> SiteWatch.ask(channel, wanted.site(), MessageKind.VERSION_REQUEST),
                this::beat);
        watch.heard(0);
    }

    private void notice(ControlChannel.Message received) {
        if (watch != null
                && watched != null
                && watched.site().nodes().stream().anyMatch(node -> node.id().equals(received.from()))) watch.heard(0);
    }

    private void heardPlacer() {
        placerHeardNanos = loop.nanos();
        missedSinceNanos = OptionalLong.empty();
    }

    private void beat() {
        boolean missed = placer != null
                && (loop.nanos() - placerHeardNanos >= SILENCE_NANOS
                        || (watch != null && watch.missedNanos() > 0 && !placer.equals(channel.self())));
        missedSinceNanos = missed ? OptionalLong.of(missedSinceNanos.orElse(loop.nanos())) : OptionalLong.empty();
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
        takeOverIfNext();
    }

    private void takeOverIfNext() {
        if (missedSinceNanos.isPresent()
                && !channel.self().equals(placer)
                && catalogAcceptor.canVote()
                && proposer.isIdle()
                && store.incomingVersion() == store.version()
                && isNextInLine(loop.nanos() - missedSinceNanos.getAsLong())) takeOver();
    }

    private boolean isNextInLine(long missedNanos) {
        List<NodeId> members = catalogAcceptor.members();
        int missing = 1;
        long waitNanos = 0;
        for (NodeId member : members) {
            Beat beat = recent(member);
            if (beat == null || !beat.canVote()) continue;
            if (beat.missesPlacer()) missing++;
            if (!member.equals(placer) && members.indexOf(member) < members.indexOf(channel.self()))
                waitNanos += beat.missesPlacer() ? SILENCE_NANOS : TOGETHER_NANOS;
        }
        return missing > members.size() / 2 && missedNanos >= waitNanos;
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
        if (in.bool() && received.from().equals(placer)) heardPlacer();
        if (!stalls.isWaking()) takeOverIfNext();
    }

    private @Nullable Beat recent(NodeId member) {
        Beat beat = beats.get(member);
        return beat != null && loop.nanos() - beat.nanos() < SILENCE_NANOS ? beat : null;
    }
}
