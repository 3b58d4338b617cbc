package dev.braid.ingest.seal;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.cluster.paxos.Proposal;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.overlap.Claim;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides each closed window's seal. Usually all three members close it with the same batches, and that settles it.
 * Otherwise one round of Paxos runs, which needs only two. Closing a window is also a promise to one member's standing
 * ballot, so that round costs that member's vote and one other. The rest propose in turn if it is slow.
 *
 * <p>A member tells its peers only what it has synced, and only a closed member promises.
 */
public final class Agreement {
    /** What sealing needs from the rest of the member. */
    public interface Context {
        /** Asks the peers for records of a window. A pass follows when they come. */
        void fetch(long window, List<Digest> keys);

        /** Whether all that this member may have lost with its disk is back. */
        boolean isWhole();

        /** The same for some windows, which are fetched if not. */
        boolean ensureMerged(long firstWindow, long lastWindow);

        /** Whether a source's present run had begun before a window. */
        boolean beganBefore(SourceId source, long window);

        /** Any earlier window may have had a seal on two disks that are gone. */
        long lostBefore();

        void sealed(long window, Seal seal);

        /** A peer has closed a window, on its disk. */
        void closedAt(TrioPeer peer, long window);
    }

    /** How many windows may be undecided at once, as after an outage. */
    public static final int MAX_UNDECIDED = 256;

    /** A greeting carries the keys of all undecided votes in one message, and a long batch is in each of its windows'. */
    private static final int MAX_UNDECIDED_KEYS = 400_000;

    private static final long STAGGER_NANOS = 15_000_000, THIRD_CLOSE_NANOS = 8_000_000;
    /** A batch may end 10 s ahead, so an earlier life may have had a part in so many windows after a start. */
    private static final int INHERITED_WINDOWS = 11;

    private static final int MAX_DOUBLINGS = 6;

    private final Loop loop;
    private final Pulse pulse;
    private final Store store;
    private final Ledger ledger;
    private final TrioPeers peers;
    private final Context context;
    private final Disputes disputes;
    private final Unions unions;
    private final NodeId self;
    private final Votes votes;
    private final SetResolver resolver;

    /** The last windows whose seals this member found without a vote, and told nobody. */
    private final TreeSet<Long> unanimous = new TreeSet<>();

    private List<NodeId> members = List.of();
    private long firstJudged = Long.MAX_VALUE;

    public Agreement(
            Loop loop,
            Pulse pulse,
            NodeId self,
            Store store,
            Ledger ledger,
            TrioPeers peers,
            Disputes disputes,
            Context context) {
        this.disputes = disputes;
        this.loop = loop;
        this.pulse = pulse;
        this.self = self;
        this.store = store;
        this.ledger = ledger;
        this.peers = peers;
        this.context = context;
        unions = new Unions(store, disputes);
        votes = new Votes(loop, store, ledger, unions);
        resolver = new SetResolver(pulse, peers, ledger, unions, context::fetch);
    }

    public void configure(List<NodeId> trioMembers) {
        members = trioMembers;
    }

    public Votes votes() {
        return votes;
    }

    public void load() {
        advance();
        votes.load();
    }

    /** Notes what this member would add to an open window's seal, besides batches. */
    public void judged(long window, List<SourceId> missing) {
        Instance instance = votes.instance(window);
        instance.missing = missing;
        if (firstJudged == Long.MAX_VALUE) firstJudged = Windows.of(peers.siteMillis());
        instance.plain = missing.isEmpty()
                && window > firstJudged + INHERITED_WINDOWS
                && peers.get(0).status().ready()
                && peers.get(1).status().ready();
    }

    /**
     * Whether this member has only batches to add to a window's seal, no earlier life of it had any, and no peer that is merging has been
     * told that the window is open here.
     */
    public boolean isPlain(long window) {
        Instance instance = votes.instances.get(window);
        return instance != null && instance.plain;
    }

    public void receivePlain(TrioPeer peer, long window) {
        if (isInReach(window)) votes.instance(window).sides[peer.slot()].plain = true;
    }

    /** Closes the first open window, which the peers in slots 0 and 1 may have judged too. False if out of room. */
    public boolean close(boolean judgedBy0, boolean judgedBy1) {
        Instance instance = votes.instance(ledger.closedBefore());
        boolean with0 = judgedBy0 || instance.sides[0].reported != null;
        return open(instance, with0, judgedBy1 || instance.sides[1].reported != null);
    }

    public boolean isClosedAtAPeer(long window) {
        Instance instance = votes.instances.get(window);
        return instance != null && instance.anyPeerClosed();
    }

    public void receiveAcceptorState(TrioPeer peer, WireReader in) {
        AcceptorState reported = AcceptorState.read(in);
        boolean plain = in.bool();
        BatchSet alsoHeld = in.bool() ? BatchSet.read(in) : null;
        if (reported.onTime() == null) throw new MalformedException("a promise lacks its on-time set");
        context.closedAt(peer, reported.window());
        if (isInARound(reported)
                && unanimous.contains(reported.window())
                && ledger.seal(reported.window()) instanceof Seal seal)
            seal.write(peer.send(Item.DECIDED).varint(reported.window()), false);
        if (!isInReach(reported.window())) return;
        Instance instance = votes.instance(reported.window());
        if (!instance.anyPeerClosed()) instance.changedAtNanos = loop.nanos();
        instance.sides[peer.slot()].reported = reported;
        instance.sides[peer.slot()].plain = plain;
        instance.sides[peer.slot()].heldThere = alsoHeld;
    }

    public void receiveDecided(TrioPeer peer, long window, Seal seal) {
        if (isInReach(window)) votes.instance(window).sides[peer.slot()].decided = seal;
    }

    public void receiveAskForKeys(TrioPeer peer, long window) {
        resolver.answer(peer, window, votes.instances.get(window));
    }

    /** A session has begun or ended: nothing that was said in an earlier one counts. */
    public void forget(TrioPeer peer) {
        for (Instance instance : votes.instances.values()) {
            instance.sides[peer.slot()] = new Instance.Side();
            instance.plain &= ledger.isClosed(instance.window);
        }
    }

    /** What the seals, and this member's votes on them, say of a batch. Null while a seal has to be fetched. */
    public @Nullable Claim claimOn(Label batch) {
        long oldest = Math.max(ledger.firstWindow(), ledger.storedFrom());
        boolean known = true;
        for (long window = Math.max(batch.firstWindow(), oldest); window <= batch.lastWindow(); window++) {
            Seal seal = sealOrVote(window);
            if (seal == null && window < ledger.sealedBefore()) {
                context.fetch(window, List.of(Label.key(Label.Kind.SEAL, window)));
                known = false;
            }
            if (seal != null && seal.batches().contains(batch.key())) return Claim.ENDORSED;
        }
        return known ? Claim.NONE : null;
    }

    /**
     * The first window in which a receipt may rest on this member's copy. Its mark is not enough: the copy may be on a disk
     * that was away while this member closed the window without it.
     */
    public long onTimeFrom(Label batch) {
        long marked = batch.marks().ownFrom();
        long first = Math.max(marked, batch.firstWindow());
        for (long window = Math.min(batch.lastWindow(), ledger.closedBefore() - 1); window >= first; window--) {
            Seal seal = sealOrVote(window);
            if (seal == null ? window < ledger.sealedBefore() : !seal.batches().contains(batch.key()))
                return window + 1;
        }
        return marked;
    }

    private @Nullable Seal sealOrVote(long window) {
        if (window < ledger.sealedBefore()) return ledger.seal(window);
        Instance instance = votes.instances.get(window);
        return instance == null ? null : instance.decided != null ? instance.decided : instance.state.value();
    }

    /** A batch has lost a dispute. */
    public void drop(Label loser) {
        for (Instance instance : votes.instances
                .subMap(loser.firstWindow(), loser.lastWindow() + 1)
                .values()) instance.hasNewLosers = true;
    }

    /** Does whatever has become possible. Only a member that has merged with its peers may call this. */
    public void step() {
        long end = Math.min(ledger.closedBefore(), ledger.sealedBefore() + MAX_UNDECIDED);
        for (long window = ledger.sealedBefore(); window < end; window++) votes.instance(window);
        long sealedBefore = ledger.sealedBefore();
        int keys = 0;
        if (!votes.instances.isEmpty())
            for (Instance instance : votes.instances.tailMap(sealedBefore).values()) {
                if (instance.decided == null) step(instance);
                keys += store.batchesIn(instance.window).size();
                if (keys > MAX_UNDECIDED_KEYS) break;
            }
        advance();
        if (keys > MAX_UNDECIDED_KEYS && ledger.sealedBefore() > sealedBefore) pulse.wake();
    }

    /** Moves past the windows whose seals are known. */
    public void advance() {
        while (true) {
            long window = ledger.sealedBefore();
            Instance instance = votes.instances.get(window);
            if (instance != null && instance.decided != null) ledger.record(instance.decided);
            Seal seal = ledger.advance();
            if (seal == null) break;
            context.sealed(window, seal);
        }
        while (!votes.instances.isEmpty() && votes.instances.firstKey() < ledger.sealedBefore())
            votes.instances.pollFirstEntry();
    }

    private void step(Instance instance) {
        for (TrioPeer peer : peers) {
            Seal decided = instance.sides[peer.slot()].decided;
            BatchSet batches = decided == null ? null : resolver.withKeys(instance, peer, decided.batches());
            if (decided == null || batches == null) continue;
            decide(instance, decided.with(batches));
            return;
        }
        if (disputes.holdUp(instance.window) || !knowsEveryRival(instance)) return;
        if (instance.hasNewLosers && !votes.dropLosers(instance)) return;
        if (isUnanimous(instance)) {
            // The peers will find the same, or else ask by a vote or a ballot.
            announce(instance);
            unanimous.add(instance.window);
            if (unanimous.size() > MAX_UNDECIDED) unanimous.pollFirst();
            instance.decided = new Seal(resolver.onTime(instance), List.of());
            for (TrioPeer peer : peers)
                if (isInARound(instance.sides[peer.slot()].reported)) tellDecided(instance, peer);
            return;
        }
        if (isNext(instance.window)) for (TrioPeer peer : peers) follow(instance, peer);
        if (instance.window >= ledger.countsFrom()) return;
        if (!instance.state.promised().isAbove(Ballot.NONE))
            open(instance, peers.get(0).isPrompt(), peers.get(1).isPrompt());
        for (TrioPeer peer : peers) holdProposersSet(instance, peer);
        if (!mayBecomeUnanimous(instance)) propose(instance);
        if (!store.log().reached(instance.ticket) || !instance.state.promised().isAbove(Ballot.NONE)) return;
        announce(instance);
        Seal vote = instance.state.value();
        if (vote != null && (votedAlike(instance, 0) || votedAlike(instance, 1))) decide(instance, vote);
        else if (!mayBecomeUnanimous(instance)) retry(instance);
    }

    /** A vote closes the earlier windows too, so none of those may still be waiting for a source. */
    private boolean isNext(long window) {
        for (long earlier = ledger.countsFrom(); earlier < window; earlier++)
            if (!(votes.instances.get(earlier) instanceof Instance instance && instance.decided != null)) return false;
        return true;
    }

    /** A long batch may overlap one that this member endorsed in a window which it has not merged since its start. */
    private boolean knowsEveryRival(Instance instance) {
        if (context.isWhole()) return true;
        List<Entry> batches = store.batchesIn(instance.window);
        for (; instance.scanned < batches.size(); instance.scanned++)
            instance.reachesBackTo = Math.min(
                    instance.reachesBackTo,
                    batches.get(instance.scanned).label().firstWindow());
        return instance.reachesBackTo == instance.window
                || context.ensureMerged(instance.reachesBackTo, instance.window - 1);
    }

    /** Fetches what a proposer has and this member lacks, and tells it so, which it needs for a first vote. */
    private void holdProposersSet(Instance instance, TrioPeer peer) {
        Instance.Side side = instance.sides[peer.slot()];
        AcceptorState reported = side.reported;
        if (reported == null || reported.acceptor().value() != null || instance.state.value() != null) return;
        Ballot ballot = reported.acceptor().promised();
        if (isStanding(ballot) && !ballot.equals(standing(members.indexOf(peer.id())))) return;
        BatchSet theirs = Objects.requireNonNull(reported.onTime());
        if (theirs.matches(resolver.onTime(instance)) || (side.heldHere != null && side.heldHere.matches(theirs)))
            return;
        if (resolver.held(instance, peer, theirs) == null) return;
        side.heldHere = theirs;
        side.told = false;
    }

    /** A vote endorses its batches, so two members must have held each of them with no rival. */
    private boolean isHeldByAPeer(Instance instance, BatchSet theirs) {
        BatchSet own = resolver.onTime(instance);
        for (Instance.Side side : instance.sides)
            if (side.reported != null
                    && (own.matches(Objects.requireNonNull(side.reported.onTime()))
                            || (side.heldThere != null && own.matches(side.heldThere)))) return true;
        return theirs.size() > own.size() && own.union(theirs).matches(theirs);
    }

    /** If all three have closed a plain window with the same batches, no ballot can find another union. */
    private boolean isUnanimous(Instance instance) {
        if (!instance.plain || instance.closingTicket == 0 || !store.log().reached(instance.closingTicket))
            return false;
        for (Instance.Side side : instance.sides) {
            if (!side.plain || side.reported == null) return false;
            if (!resolver.onTime(instance).matches(Objects.requireNonNull(side.reported.onTime()))) return false;
        }
        return true;
    }

    /** Votes would cost two more syncs and four messages, so they wait a moment for a third member that has judged alike. */
    private boolean mayBecomeUnanimous(Instance instance) {
        if (!instance.plain || instance.closingTicket == 0) return false;
        for (TrioPeer peer : peers) if (!peer.syncsPromptly()) return false;
        for (Instance.Side side : instance.sides) {
            if (!side.plain || isInARound(side.reported)) return false;
            if (side.reported != null
                    && !resolver.onTime(instance).matches(Objects.requireNonNull(side.reported.onTime()))) return false;
        }
        return !pulse.isDue(
                instance.closedAtNanos + THIRD_CLOSE_NANOS + 2 * store.log().syncNanos());
    }

    private boolean isInARound(@Nullable AcceptorState reported) {
        return reported != null
                && (reported.acceptor().value() != null
                        || !isStanding(reported.acceptor().promised()));
    }

    private void follow(Instance instance, TrioPeer peer) {
        AcceptorState reported = instance.sides[peer.slot()].reported;
        if (reported == null) return;
        Acceptor<Seal> theirs = reported.acceptor();
        Seal vote = theirs.value();
        Acceptor<Seal> own = instance.state;
        if (vote != null
                && theirs.accepted().isAbove(own.accepted())
                && !own.promised().isAbove(theirs.accepted())) {
            BatchSet batches = resolver.held(instance, peer, vote.batches());
            if (batches != null) votes.change(instance, own.accept(theirs.accepted(), vote.with(batches)));
        }
        if (ledger.isClosed(instance.window)
                && theirs.promised().isAbove(instance.state.promised())
                && !isStanding(theirs.promised())) votes.change(instance, instance.state.promise(theirs.promised()));
    }

    /** Casts the first vote of this member's ballot, once a peer has promised it. */
    private void propose(Instance instance) {
        Ballot ballot = instance.own;
        if (ballot == null || !ballot.equals(instance.state.promised()) || ballot.equals(instance.state.accepted()))
            return;
        for (TrioPeer peer : peers) {
            AcceptorState reported = instance.sides[peer.slot()].reported;
            if (reported == null) continue;
            var proposal = new Proposal<NodeId, Seal>(ballot, self, members.size());
            proposal.hear(self, instance.state);
            proposal.hear(peer.id(), reported.acceptor());
            if (!proposal.promised()) continue;
            boolean bound =
                    instance.state.value() != null || reported.acceptor().value() != null;
            BatchSet theirs = Objects.requireNonNull(reported.onTime());
            BatchSet onTime = bound ? theirs : resolver.held(instance, peer, theirs);
            if (onTime == null || (!bound && !isHeldByAPeer(instance, onTime))) continue;
            Seal seal = proposal.pick(() -> union(instance, onTime, reported.missing()));
            BatchSet batches = resolver.held(instance, peer, seal.batches());
            if (batches != null && votes.change(instance, instance.state.accept(ballot, seal.with(batches)))) return;
        }
    }

    private Seal union(Instance instance, BatchSet theirs, List<SourceId> theirMissing) {
        BatchSet batches = resolver.onTime(instance).union(theirs);
        long window = instance.window;
        Seal seal = unions.seal(window, batches, instance.missing, theirMissing, id -> context.beganBefore(id, window));
        var missing = new ArrayList<>(seal.missing());
        if (window < context.lostBefore()) missing.add(SourceId.LOST);
        return new Seal(batches, missing, seal.newcomers());
    }

    /** Begins a ballot of this member's own if the window is stuck, later the more members come before it. */
    private void retry(Instance instance) {
        if (!instance.anyPeerClosed()) return;
        long roundTrip = 0;
        for (TrioPeer peer : peers) if (peer.syncsPromptly()) roundTrip = Math.max(roundTrip, peer.roundTripNanos());
        int turns = rank() + members.size();
        if (isStanding(instance.state.promised()) && instance.own == null) turns = rank();
        else if (isStanding(instance.state.promised()) && instance.state.value() == null) turns = Math.max(1, rank());
        long wait = (turns * (STAGGER_NANOS + 2 * (roundTrip + store.log().syncNanos())))
                << Math.min(instance.attempts, MAX_DOUBLINGS);
        if (!pulse.isDue(instance.changedAtNanos + wait)) return;
        instance.attempts++;
        instance.own = instance.state.promised().next(loop.random());
        votes.change(instance, instance.state.promise(instance.own));
    }

    /**
     * The first promise: to the standing ballot of the first among this member and those peers that are as far as it is.
     * However their messages cross, two members choose the same one, and a slow or dead member is never chosen.
     */
    private boolean open(Instance instance, boolean with0, boolean with1) {
        int first = members.indexOf(self);
        if (with0 && (!with1 || isNoSlower(0)))
            first = Math.min(first, members.indexOf(peers.get(0).id()));
        if (with1 && (!with0 || isNoSlower(1)))
            first = Math.min(first, members.indexOf(peers.get(1).id()));
        if (members.get(first).equals(self)) instance.own = standing(first);
        return votes.change(instance, instance.state.promise(standing(first)));
    }

    /** A member with a slow disk judges as soon as any, but would be the last to cast its ballot's vote. */
    private boolean isNoSlower(int slot) {
        return peers.get(slot).syncsPromptly() || !peers.get(1 - slot).syncsPromptly();
    }

    private boolean isStanding(Ballot ballot) {
        for (int i = 0; i < members.size(); i++) if (ballot.equals(standing(i))) return true;
        return false;
    }

    private Ballot standing(int member) {
        return new Ballot(member + 1, members.get(member).code());
    }

    /** How many members that answer promptly come before this one. */
    public int rank() {
        int rank = 0;
        for (TrioPeer peer : peers)
            if (peer.syncsPromptly() && members.indexOf(peer.id()) < members.indexOf(self)) rank++;
        return rank;
    }

    private void announce(Instance instance) {
        for (TrioPeer peer : peers) {
            Instance.Side side = instance.sides[peer.slot()];
            if (side.told || !peer.status().ready()) continue;
            side.told = true;
            instance.changedAtNanos = loop.nanos();
            WireWriter out = peer.send(Item.ACCEPTOR_STATE);
            new AcceptorState(instance.window, instance.state, resolver.onTime(instance), instance.missing)
                    .write(out, side.wantsKeys);
            out.bool(instance.plain).bool(side.heldHere != null);
            if (side.heldHere != null) side.heldHere.write(out, false);
        }
    }

    private void decide(Instance instance, Seal seal) {
        instance.decided = seal;
        for (TrioPeer peer : peers) {
            Instance.Side side = instance.sides[peer.slot()];
            boolean willKnow = side.decided != null || (side.told && votedAlike(instance, peer.slot()));
            if (!willKnow) tellDecided(instance, peer);
        }
    }

    private void tellDecided(Instance instance, TrioPeer peer) {
        if (peer.status().ready() && instance.decided instanceof Seal seal)
            seal.write(peer.send(Item.DECIDED).varint(instance.window), instance.sides[peer.slot()].wantsKeys);
    }

    private static boolean votedAlike(Instance instance, int slot) {
        AcceptorState reported = instance.sides[slot].reported;
        return reported != null
                && isDeciding(instance.state)
                && isDeciding(reported.acceptor())
                && reported.acceptor().accepted().equals(instance.state.accepted());
    }

    /** A vote below the member's promise may have been inherited after that promise was given, and proves nothing. */
    private static boolean isDeciding(Acceptor<Seal> state) {
        return state.value() != null && state.accepted().equals(state.promised());
    }

    private boolean isInReach(long window) {
        return window >= ledger.sealedBefore() && window < ledger.sealedBefore() + 16 * MAX_UNDECIDED;
    }
}
