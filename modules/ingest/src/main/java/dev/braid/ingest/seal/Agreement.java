package dev.braid.ingest.seal;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.Peer;
import dev.braid.ingest.link.Peers;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.paxos.Acceptor;
import dev.braid.paxos.Ballot;
import dev.braid.paxos.Proposal;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides each closed window's seal. Usually all three members close it with the same batches, and that settles it.
 * Meanwhile one round of Paxos runs, which needs only two. Closing a window is also a promise to one member's standing
 * ballot, so that round costs that member's vote and one other. The rest propose in turn if it is slow.
 *
 * <p>A member tells its peers only what it has synced, and only a closed member promises.
 */
public final class Agreement {
    /** What sealing needs from the rest of the member. */
    public interface Surroundings {
        /** Asks the peers for records of a window. A pass follows when they come. */
        void fetch(long window, List<Digest> keys);

        void sealed(long window, Seal seal);
    }

    /** How many windows may be undecided at once, as after an outage. */
    public static final int MAX_UNDECIDED = 256;

    private static final long STAGGER_NANOS = 15_000_000;
    /** A batch may end 10 s ahead, so an earlier life may have had a part in so many windows after a start. */
    private static final int INHERITED_WINDOWS = 11;

    private static final int MAX_DOUBLINGS = 6;

    /** A peer's copies normally arrive within this time of its closing. If not, whoever took them may have died. */
    private static final long COPY_LAG_NANOS = 15_000_000;

    private final Loop loop;
    private final Pulse pulse;
    private final Store store;
    private final Ledger ledger;
    private final Peers peers;
    private final Surroundings surroundings;
    private final Unions unions;
    private final NodeId self;
    private final TreeMap<Long, Instance> instances = new TreeMap<>();
    private List<NodeId> members = List.of();
    private long catalogVersion;
    private long firstJudged = Long.MAX_VALUE;

    public Agreement(
            Loop loop, Pulse pulse, NodeId self, Store store, Ledger ledger, Peers peers, Surroundings surroundings) {
        this.loop = loop;
        this.pulse = pulse;
        this.self = self;
        this.store = store;
        this.ledger = ledger;
        this.peers = peers;
        this.surroundings = surroundings;
        unions = new Unions(store);
    }

    public void configure(List<NodeId> trioMembers, long version) {
        members = trioMembers;
        catalogVersion = version;
    }

    /** Reads this member's own promises and votes back. */
    public void load() {
        advance();
        for (long page = store.nextPage(Page.of(ledger.sealedBefore()));
                page != Long.MAX_VALUE;
                page = store.nextPage(page + 1))
            for (Entry entry : store.entries(page)) {
                Label label = entry.label();
                if (label.kind() != Label.Kind.VOTE || label.firstWindow() < ledger.sealedBefore()) continue;
                byte[] bytes = store.read(entry);
                if (bytes == null) continue;
                Stance stance = Stance.read(new WireReader(bytes));
                instance(stance.window()).state = stance.acceptor();
                instance(stance.window()).missing = stance.missing();
                ledger.closeBefore(stance.window() + 1);
            }
    }

    /** Everything that a starting peer must not go back on. */
    public List<Stance> undecided() {
        var stances = new ArrayList<Stance>();
        for (Instance instance : instances.values())
            if (instance.state.promised().isAbove(Ballot.NONE)) stances.add(instance.bareStance());
        return stances;
    }

    /**
     * Takes on a peer's promise, and its vote if the batches are here, as this member may have made them too and forgotten.
     * False if out of room.
     */
    public boolean inherit(Stance stance) {
        if (stance.window() < ledger.sealedBefore()) return true;
        Instance instance = instance(stance.window());
        if (instance.missing.isEmpty()) instance.missing = stance.missing();
        Seal vote = stance.acceptor().value();
        Acceptor<Seal> merged =
                vote != null && unions.lacking(stance.window(), vote.batches()).isEmpty()
                        ? instance.state.merge(stance.acceptor())
                        : instance.state.promise(stance.acceptor().promised());
        return merged.equals(instance.state) || change(instance, merged);
    }

    /** Withdraws votes whose batches were lost with this disk. No peer has those, so none of the votes can have won. */
    public void withdrawBaselessVotes() {
        for (Instance instance : instances.values()) {
            Seal vote = instance.state.value();
            if (vote != null && !unions.lacking(instance.window, vote.batches()).isEmpty())
                change(instance, Acceptor.<Seal>blank().promise(instance.state.promised()));
        }
    }

    /** Notes what this member would add to an open window's seal, besides batches. */
    public void judged(long window, List<SourceId> missing) {
        Instance instance = instance(window);
        Seal last = ledger.sealedBefore() > ledger.firstWindow() ? ledger.seal(ledger.sealedBefore() - 1) : null;
        instance.missing = missing;
        instance.announces = last != null && last.catalogVersion() >= catalogVersion ? 0 : catalogVersion;
        if (firstJudged == Long.MAX_VALUE) firstJudged = Windows.of(peers.siteMillis());
        instance.plain = missing.isEmpty() && instance.announces == 0 && window > firstJudged + INHERITED_WINDOWS;
    }

    /** Whether this member has only batches to add to a window's seal, and no earlier life of it had any. */
    public boolean isPlain(long window) {
        Instance instance = instances.get(window);
        return instance != null && instance.plain;
    }

    public void receivePlain(Peer peer, long window) {
        if (isInReach(window)) instance(window).sides[peer.slot()].plain = true;
    }

    /** Closes the first open window, which the peers in slots 0 and 1 may have judged too. False if out of room. */
    public boolean close(boolean judgedBy0, boolean judgedBy1) {
        Instance instance = instance(ledger.closedBefore());
        boolean with0 = judgedBy0 || instance.sides[0].stance != null;
        return open(instance, with0, judgedBy1 || instance.sides[1].stance != null);
    }

    public boolean isClosedAtAPeer(long window) {
        Instance instance = instances.get(window);
        return instance != null && instance.anyPeerClosed();
    }

    public void receiveStance(Peer peer, Stance stance) {
        if (stance.onTime() == null) throw new MalformedException("a promise lacks its on-time set");
        if (!isInReach(stance.window())) return;
        Instance instance = instance(stance.window());
        if (!instance.anyPeerClosed()) instance.changedAtNanos = loop.nanos();
        instance.sides[peer.slot()].stance = stance;
    }

    public void receiveDecided(Peer peer, long window, Seal seal) {
        if (isInReach(window)) instance(window).sides[peer.slot()].decided = seal;
    }

    public void receiveSpellOut(Peer peer, long window) {
        Instance instance = instances.get(window);
        Seal decided =
                instance != null ? instance.decided : window < ledger.sealedBefore() ? ledger.seal(window) : null;
        if (decided != null) decided.write(peer.send(Item.DECIDED).varint(window), true);
        else if (instance != null) {
            instance.sides[peer.slot()].wantsKeys = true;
            instance.sides[peer.slot()].told = false;
        }
    }

    /** A session has begun or ended: nothing that was said in an earlier one counts. */
    public void forget(Peer peer) {
        for (Instance instance : instances.values()) instance.sides[peer.slot()] = new Instance.Side();
    }

    /** Does whatever has become possible. Only a member that has merged with its peers may call this. */
    public void step() {
        long end = Math.min(ledger.closedBefore(), ledger.sealedBefore() + MAX_UNDECIDED);
        for (long window = ledger.sealedBefore(); window < end; window++) instance(window);
        if (!instances.isEmpty())
            for (Instance instance : instances.tailMap(ledger.sealedBefore()).values())
                if (instance.decided == null) step(instance);
        advance();
    }

    /** Moves past the windows whose seals are known. */
    public void advance() {
        while (true) {
            long window = ledger.sealedBefore();
            Instance instance = instances.get(window);
            if (instance != null && instance.decided != null) ledger.record(instance.decided);
            Seal seal = ledger.advance();
            if (seal == null) {
                if (instance != null && instance.decided != null && window > ledger.firstWindow())
                    surroundings.fetch(window - 1, List.of(Label.key(Label.Kind.SEAL, window - 1)));
                break;
            }
            surroundings.sealed(window, seal);
        }
        while (!instances.isEmpty() && instances.firstKey() < ledger.sealedBefore()) instances.pollFirstEntry();
    }

    private void step(Instance instance) {
        for (Peer peer : peers) {
            Seal decided = instance.sides[peer.slot()].decided;
            BatchSet batches = decided == null ? null : spelledOut(instance, peer, decided.batches());
            if (decided == null || batches == null) continue;
            decide(instance, decided.with(batches));
            return;
        }
        if (isUnanimous(instance)) {
            decide(instance, new Seal(onTime(instance), List.of(), 0));
            return;
        }
        for (Peer peer : peers) follow(instance, peer);
        if (!isClosed(instance)) return;
        if (!instance.state.promised().isAbove(Ballot.NONE))
            open(instance, peers.get(0).isPrompt(), peers.get(1).isPrompt());
        propose(instance);
        if (!store.log().reached(instance.ticket) || !instance.state.promised().isAbove(Ballot.NONE)) return;
        announce(instance);
        Seal vote = instance.state.value();
        if (vote != null && (votedAlike(instance, 0) || votedAlike(instance, 1))) decide(instance, vote);
        else retry(instance);
    }

    /** If all three have closed a plain window with the same batches, no ballot can find another union. */
    private boolean isUnanimous(Instance instance) {
        if (!instance.plain || instance.closingTicket == 0 || !store.log().reached(instance.closingTicket))
            return false;
        for (Instance.Side side : instance.sides) {
            if (!side.plain || side.stance == null) return false;
            if (!onTime(instance).matches(Objects.requireNonNull(side.stance.onTime()))) return false;
        }
        return true;
    }

    private void follow(Instance instance, Peer peer) {
        Stance stance = instance.sides[peer.slot()].stance;
        if (stance == null) return;
        Acceptor<Seal> theirs = stance.acceptor();
        Seal vote = theirs.value();
        Acceptor<Seal> own = instance.state;
        if (vote != null
                && theirs.accepted().isAbove(own.accepted())
                && !own.promised().isAbove(theirs.accepted())) {
            BatchSet batches = held(instance, peer, vote.batches());
            if (batches != null) change(instance, own.accept(theirs.accepted(), vote.with(batches)));
        }
        if (isClosed(instance)
                && theirs.promised().isAbove(instance.state.promised())
                && !isStanding(theirs.promised())) change(instance, instance.state.promise(theirs.promised()));
    }

    /** Casts the first vote of this member's ballot, once a peer has promised it. */
    private void propose(Instance instance) {
        Ballot ballot = instance.own;
        if (ballot == null || !ballot.equals(instance.state.promised()) || ballot.equals(instance.state.accepted()))
            return;
        for (Peer peer : peers) {
            Stance stance = instance.sides[peer.slot()].stance;
            if (stance == null) continue;
            var proposal = new Proposal<NodeId, Seal>(ballot, self, members.size());
            proposal.hear(self, instance.state);
            proposal.hear(peer.id(), stance.acceptor());
            if (!proposal.promised()) continue;
            boolean bound = instance.state.value() != null || stance.acceptor().value() != null;
            BatchSet theirs = Objects.requireNonNull(stance.onTime());
            BatchSet onTime = bound ? theirs : held(instance, peer, theirs);
            if (onTime == null) continue;
            Seal seal = proposal.pick(() -> union(instance, onTime, stance.missing()));
            BatchSet batches = held(instance, peer, seal.batches());
            if (batches != null && change(instance, instance.state.accept(ballot, seal.with(batches)))) return;
        }
    }

    private Seal union(Instance instance, BatchSet theirs, List<SourceId> theirMissing) {
        BatchSet batches = onTime(instance).union(theirs);
        // The ledger raises a seal's version to that of the one before, which the first lacks.
        long version = instance.window == ledger.firstWindow() ? catalogVersion : instance.announces;
        return new Seal(batches, unions.missing(instance.window, batches, instance.missing, theirMissing), version);
    }

    /** Begins a ballot of this member's own if the window is stuck, later the more members come before it. */
    private void retry(Instance instance) {
        if (!instance.anyPeerClosed()) return;
        long roundTrip = 0;
        for (Peer peer : peers) if (peer.isPrompt()) roundTrip = Math.max(roundTrip, peer.roundTripNanos());
        int turns = rank() + members.size();
        if (isStanding(instance.state.promised()) && instance.own == null) turns = rank();
        else if (isStanding(instance.state.promised()) && instance.state.value() == null) turns = Math.max(1, rank());
        long wait = (turns * (STAGGER_NANOS + 2 * (roundTrip + store.log().syncNanos())))
                << Math.min(instance.attempts, MAX_DOUBLINGS);
        if (!isDue(instance.changedAtNanos + wait)) return;
        instance.attempts++;
        instance.own = instance.state.promised().next(loop.random());
        change(instance, instance.state.promise(instance.own));
    }

    /**
     * The first promise: to the standing ballot of the first among this member and those peers that are as far as it is.
     * However their messages cross, two members choose the same one, and a slow or dead member is never chosen.
     */
    private boolean open(Instance instance, boolean with0, boolean with1) {
        int first = members.indexOf(self);
        if (with0) first = Math.min(first, members.indexOf(peers.get(0).id()));
        if (with1) first = Math.min(first, members.indexOf(peers.get(1).id()));
        if (members.get(first).equals(self)) instance.own = standing(first);
        return change(instance, instance.state.promise(standing(first)));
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
        for (Peer peer : peers) if (peer.isPrompt() && members.indexOf(peer.id()) < members.indexOf(self)) rank++;
        return rank;
    }

    private void announce(Instance instance) {
        for (Peer peer : peers) {
            Instance.Side side = instance.sides[peer.slot()];
            if (side.told || !peer.status().ready()) continue;
            side.told = true;
            instance.changedAtNanos = loop.nanos();
            new Stance(instance.window, instance.state, onTime(instance), instance.missing)
                    .write(peer.send(Item.STANCE), side.wantsKeys);
        }
    }

    private void decide(Instance instance, Seal seal) {
        instance.decided = seal;
        for (Peer peer : peers) {
            Instance.Side side = instance.sides[peer.slot()];
            boolean willKnow = side.decided != null || (side.told && votedAlike(instance, peer.slot()));
            if (!willKnow && peer.status().ready())
                seal.write(peer.send(Item.DECIDED).varint(instance.window), side.wantsKeys);
        }
    }

    private static boolean votedAlike(Instance instance, int slot) {
        Stance stance = instance.sides[slot].stance;
        return stance != null
                && isDeciding(instance.state)
                && isDeciding(stance.acceptor())
                && stance.acceptor().accepted().equals(instance.state.accepted());
    }

    /** A vote below the member's promise may have been inherited after that promise was given, and proves nothing. */
    private static boolean isDeciding(Acceptor<Seal> state) {
        return state.value() != null && state.accepted().equals(state.promised());
    }

    /** The set spelled out, once this member holds all of its batches. Until then it asks for what it lacks. */
    private @Nullable BatchSet held(Instance instance, Peer peer, BatchSet set) {
        BatchSet batches = spelledOut(instance, peer, set);
        if (batches == null || (instance.onTime != null && batches.matches(instance.onTime))) return batches;
        List<Digest> lacking = unions.lacking(instance.window, batches);
        if (lacking.isEmpty()) return batches;
        surroundings.fetch(instance.window, lacking);
        return null;
    }

    private @Nullable BatchSet spelledOut(Instance instance, Peer peer, BatchSet set) {
        if (set.isSpelledOut()) return set;
        Seal vote = instance.state.value();
        if (vote != null && vote.batches().matches(set)) return vote.batches();
        Instance.Side side = instance.sides[peer.slot()];
        BatchSet own = isClosed(instance) || unions.held(instance.window) == set.size() ? onTime(instance) : null;
        if (own != null && own.matches(set)) return own;
        boolean copiesMayCome = !isClosed(instance) && unions.held(instance.window) < set.size() && peers.bothPrompt();
        if (copiesMayCome && !isDue(instance.changedAtNanos + 2 * COPY_LAG_NANOS)) return null;
        if (!side.askedForKeys) peer.send(Item.SPELL_OUT).varint(instance.window);
        side.askedForKeys = true;
        return null;
    }

    private BatchSet onTime(Instance instance) {
        if (!isClosed(instance)) return unions.onTime(instance.window);
        if (instance.onTime == null) instance.onTime = unions.onTime(instance.window);
        return instance.onTime;
    }

    /** Writes a new promise or vote, and closes the window with it. False if out of room. */
    private boolean change(Instance instance, Acceptor<Seal> state) {
        var out = new WireWriter();
        new Stance(instance.window, state, null, instance.missing).write(out, true);
        if (!store.log().hasRoom(out.size())) return false;
        ledger.closeBefore(Math.max(ledger.closedBefore(), instance.window + 1));
        store.add(Label.of(Label.Kind.VOTE, instance.window), out.toBytes());
        instance.state = state;
        instance.ticket = store.log().urgentBarrier();
        if (instance.closingTicket == 0) instance.closingTicket = instance.ticket;
        instance.changedAtNanos = loop.nanos();
        for (Instance.Side side : instance.sides) side.told = false;
        return true;
    }

    private boolean isDue(long nanos) {
        if (loop.nanos() - nanos >= 0) return true;
        pulse.wakeAt(nanos);
        return false;
    }

    private boolean isClosed(Instance instance) {
        return instance.window < ledger.closedBefore();
    }

    private boolean isInReach(long window) {
        return window >= ledger.sealedBefore() && window < ledger.sealedBefore() + 16 * MAX_UNDECIDED;
    }

    private Instance instance(long window) {
        return instances.computeIfAbsent(window, _ -> new Instance(window, loop.nanos()));
    }
}
