package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Asks the peers what more they have from some sources, and for their evidence about them. Answers their polls too. */
public final class Polls {
    /** Sends a peer the batches of a window that go beyond where some sources have reached there. */
    public interface Spares {
        void supply(TrioPeer peer, long window, Map<SourceId, Long> reaches);
    }

    private record Question(long window, List<Source> sources, long askedAt) {}

    private record Answer(Question question, Map<SourceId, Evidence> evidence) {}

    /** What concerns one peer, in the current session. */
    private static final class Side {
        @Nullable
        Question unanswered;

        @Nullable
        Answer answer;
    }

    private final TrioPeers peers;
    private final Pulse pulse;
    private final Roster roster;
    private final RequestWitness witness;
    private final ReadThrough readThrough;
    private final Spares spares;
    private final BiPredicate<SourceId, Long> onItsWay;
    private final Forwarders forwarders;
    private final Side[] sides = {new Side(), new Side()};
    private boolean news;

    public Polls(
            TrioPeers peers,
            Pulse pulse,
            Roster roster,
            RequestWitness witness,
            Forwarders forwarders,
            Spares spares,
            BiPredicate<SourceId, Long> onItsWay) {
        this.onItsWay = onItsWay;
        this.peers = peers;
        this.pulse = pulse;
        this.roster = roster;
        this.witness = witness;
        this.forwarders = forwarders;
        readThrough = roster.availability.readThrough;
        this.spares = spares;
    }

    public void receivePoll(TrioPeer peer, WireReader in) {
        boolean wantsEvidence = in.bool();
        long window = in.varint();
        var reaches = new LinkedHashMap<SourceId, Long>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) reaches.put(SourceId.read(in), in.varint());
        if (!wantsEvidence) {
            spares.supply(peer, window, reaches);
            return;
        }
        Side side = sides[peer.slot()];
        readThrough.refresh(() -> {
            if (!side.equals(sides[peer.slot()])) return;
            spares.supply(peer, window, reaches);
            WireWriter out = peer.send(Item.EVIDENCE).varint(window).varint(reaches.size());
            for (SourceId id : reaches.keySet())
                witness.evidence(roster.find(id), window).write(out);
            pulse.wake();
        });
    }

    public void receiveEvidence(TrioPeer peer, WireReader in) {
        long window = in.varint();
        List<Evidence> all = in.list(Evidence::read);
        Side side = sides[peer.slot()];
        Question question = side.unanswered;
        if (question == null || question.window != window || question.sources.size() != all.size())
            throw new MalformedException("evidence that was not asked for");
        var bySource = new HashMap<SourceId, Evidence>();
        for (int i = 0; i < all.size(); i++) bySource.put(question.sources.get(i).id, all.get(i));
        side.unanswered = null;
        side.answer = new Answer(question, bySource);
        news = true;
    }

    void askForSpares(TrioPeer peer, long window, List<Source> sources) {
        ask(peer, false, window, sources);
    }

    @Nullable
    NodeId onlyPromptPeer() {
        for (TrioPeer peer : peers) if (peer.isPrompt() && !peers.other(peer).isPrompt()) return peer.id();
        return null;
    }

    /** Asks a peer for what some sources have sent in this second and the last. */
    void askForNewest(NodeId asked, List<Source> sources) {
        if (sources.isEmpty() || !(peers.find(asked) instanceof TrioPeer peer)) return;
        long present = Windows.of(peers.siteMillis());
        askForSpares(peer, present - 1, sources);
        askForSpares(peer, present, sources);
        pulse.wake();
    }

    /** Asks each of the site's other ingest nodes that has answered the last time. */
    void askForEvidence(long window, List<Source> sources) {
        forwarders.ask(() -> {
            news = true;
            pulse.wake();
        });
        for (TrioPeer peer : peers) {
            Side side = sides[peer.slot()];
            if (side.unanswered != null || !peer.status().ready() || !peer.isCaughtUp()) continue;
            side.unanswered = new Question(window, sources, readThrough.nowAt());
            ask(peer, true, window, sources);
        }
    }

    /** Whether an answer has come since the last call. */
    boolean takeNews() {
        boolean had = news;
        news = false;
        return had;
    }

    /** What the members and then the site's other ingest nodes can say about a source, and null where one hasn't. */
    @Nullable
    Evidence[] evidence(Source source, long window, Owed batch, Evidence own) {
        @Nullable Evidence[] nodes = new Evidence[3 + forwarders.count()];
        for (int slot = 0; slot < 2; slot++) nodes[slot] = evidence(slot, source, window);
        nodes[2] = own;
        for (int index = 0; index < forwarders.count(); index++)
            nodes[3 + index] = forwarders.evidence(index, batch, own);
        return nodes;
    }

    /** What a peer has said since the source last made headway. Its word on silence ends where the source has been heard since. */
    private @Nullable Evidence evidence(int slot, Source source, long window) {
        Answer answer = sides[slot].answer;
        if (answer == null || answer.question.window != window) return null;
        Evidence said = answer.evidence.get(source.id);
        boolean madeHeadway = answer.question.askedAt < source.idle.restartedAt() && !source.lag.isSlow();
        if (said == null || madeHeadway) return null;
        if (answer.question.askedAt >= source.triedAt) return said;
        return new Evidence(said.standing(), said.waitedMillis(), said.idleMillis(), 0, 0);
    }

    /** Whether a peer has a large batch of the source for this window, whose pieces are still coming. */
    boolean isOnItsWay(Source source, long window) {
        return onItsWay.test(source.id, window);
    }

    /** Whether a peer has lately sent all that it has for a window. */
    boolean anyAnswered(long window) {
        for (Side side : sides) if (side.answer != null && side.answer.question.window == window) return true;
        return false;
    }

    void forget(TrioPeer peer) {
        sides[peer.slot()] = new Side();
    }

    private static void ask(TrioPeer peer, boolean wantsEvidence, long window, List<Source> sources) {
        WireWriter out = peer.send(Item.POLL).bool(wantsEvidence).varint(window).varint(sources.size());
        for (Source source : sources) {
            source.id.write(out);
            out.varint(source.reach(window));
        }
    }
}
