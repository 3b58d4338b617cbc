package dev.braid.ingest.closing;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Asks the peers what more they have from some sources, and how much longer they would wait for them. Answers their polls too. */
public final class Polls {
    /** Sends a peer the batches of a window that go beyond where some sources have reached there. */
    public interface Spares {
        /** @param evenIfCopied also those whose copies are on their way to it */
        void supply(TrioPeer peer, long window, Map<SourceId, Long> reaches, boolean evenIfCopied);
    }

    /** The remainder of a lease that too few nodes have answered about. */
    static final long UNMET = Long.MAX_VALUE / 2;

    private record Question(long window, List<Source> sources, long askedAt) {}

    private record Answer(Question question, Map<SourceId, Long> remainingMillis) {}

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
            Forwarders forwarders,
            Spares spares,
            BiPredicate<SourceId, Long> onItsWay) {
        this.onItsWay = onItsWay;
        this.peers = peers;
        this.pulse = pulse;
        this.roster = roster;
        this.forwarders = forwarders;
        readThrough = roster.availability.readThrough;
        this.spares = spares;
    }

    public void receivePoll(TrioPeer peer, WireReader in) {
        boolean wantsLeases = in.bool();
        long window = in.varint();
        var reaches = new LinkedHashMap<SourceId, Long>();
        var sources = new ArrayList<Source>();
        for (int left = in.bounded(in.remaining()); left > 0; left--) {
            SourceId id = SourceId.read(in);
            reaches.put(id, in.varint());
            Declaration declared = Declaration.read(in);
            if (!wantsLeases) continue;
            Source source = roster.findOrImagine(id);
            source.lease.recall(declared);
            sources.add(source);
        }
        if (!wantsLeases) {
            spares.supply(peer, window, reaches, false);
            return;
        }
        Side side = sides[peer.slot()];
        readThrough.refresh(() -> {
            if (!side.equals(sides[peer.slot()])) return;
            spares.supply(peer, window, reaches, true);
            WireWriter out = peer.send(Item.LEASES).varint(window).varint(sources.size());
            for (Source source : sources) {
                long millis = source.lease.remainder(window, peers.siteMillis()).millis();
                out.varint(source.givenUpInWindow == window ? 0 : Math.max(0, millis));
            }
            pulse.wake();
        });
    }

    public void receiveLeases(TrioPeer peer, WireReader in) {
        long window = in.varint();
        List<Long> all = in.list(WireReader::varint);
        Side side = sides[peer.slot()];
        Question question = side.unanswered;
        if (question == null || question.window != window || question.sources.size() != all.size())
            throw new MalformedException("leases that were not asked for");
        var bySource = new HashMap<SourceId, Long>();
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

    /** Asks each node that has answered the last time. */
    void askForLeases(long window, List<Source> sources) {
        if (sources.stream().anyMatch(this::mayBeForwarded))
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

    /**
     * How long it is until enough nodes agree that a source's lease has run out, as it has here. The source has offered its batch to two
     * nodes, so one of all but one has seen it. By the end of the long lease it has tried two members.
     *
     * @param sinceAt answers to earlier questions are out of date
     */
    long remainingMillis(Source source, long window, long ownMillis, long sinceAt) {
        long[] peersMillis = {UNMET, UNMET};
        for (int slot = 0; slot < 2; slot++)
            if (sides[slot].answer instanceof Answer answer
                    && answer.question.window == window
                    && answer.question.askedAt >= sinceAt)
                peersMillis[slot] = answer.remainingMillis.getOrDefault(source.id, UNMET);
        long secondMillis = Math.min(peersMillis[0], peersMillis[1]);
        if (!mayBeForwarded(source) || source.budget.isSpent()) return secondMillis;
        long[] all = LongStream.concat(
                        LongStream.of(ownMillis, peersMillis[0], peersMillis[1]),
                        forwarders.unreadMillis().map(unread -> ownMillis + unread))
                .sorted()
                .toArray();
        long longMillis = ownMillis + source.lease.longMillis() - source.lease.millis(window);
        return Math.max(secondMillis, Math.min(all[all.length - 2], longMillis));
    }

    private boolean mayBeForwarded(Source source) {
        return source.lease.isForwarded || readThrough.nowAt() - source.lease.forwardedAt < source.lease.longMillis();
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

    private static void ask(TrioPeer peer, boolean wantsLeases, long window, List<Source> sources) {
        WireWriter out = peer.send(Item.POLL).bool(wantsLeases).varint(window).varint(sources.size());
        for (Source source : sources) {
            source.id.write(out);
            source.lease.declared.write(out.varint(source.reach(window)));
        }
    }
}
