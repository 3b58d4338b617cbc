package dev.braid.ingest.seal;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** A member's promises and votes on the undecided windows, which it keeps on disk and a starting peer inherits. */
public final class Votes {
    static final int UNBACKED = -1;

    final TreeMap<Long, Instance> instances = new TreeMap<>();

    private final Loop loop;
    private final Store store;
    private final Ledger ledger;
    private final Unions unions;

    Votes(Loop loop, Store store, Ledger ledger, Unions unions) {
        this.loop = loop;
        this.store = store;
        this.ledger = ledger;
        this.unions = unions;
    }

    /** Reads this member's own promises and votes back. */
    void load() {
        for (long page = store.nextPage(Page.of(ledger.sealedBefore()));
                page != Long.MAX_VALUE;
                page = store.nextPage(page + 1))
            for (Entry entry : store.entries(page)) {
                Label label = entry.label();
                if (label.kind() != Label.Kind.VOTE || label.firstWindow() < ledger.sealedBefore()) continue;
                byte[] bytes = store.read(entry);
                if (bytes == null) continue;
                var in = new WireReader(bytes);
                AcceptorState reported = AcceptorState.read(in);
                Instance instance = instance(reported.window());
                instance.state = reported.acceptor();
                instance.missing = reported.missing();
                // Releases up to 0.6 stood behind every close.
                instance.backedWith = in.remaining() == 0 ? 0 : (int) in.signedVarint();
                ledger.closeBefore(reported.window() + 1);
            }
        boolean hasLostABatch = false;
        for (Instance instance : instances.values()) {
            hasLostABatch |= unions.storedOnTime(instance.window) < instance.backedWith;
            if (hasLostABatch && instance.backedWith != UNBACKED) {
                instance.backedWith = UNBACKED;
                change(instance, instance.state);
            }
        }
    }

    /** This member <i>backs</i> its closes of the earlier windows: its disk has the batches that they rested on. */
    public long backedBefore() {
        long window = ledger.sealedBefore();
        for (Instance instance : instances.values())
            if (instance.backedWith != UNBACKED) window = Math.max(window, instance.window + 1);
        return window;
    }

    /** Everything that a starting peer must not go back on. */
    public List<AcceptorState> undecided() {
        var states = new ArrayList<AcceptorState>();
        for (Instance instance : instances.values())
            if (instance.state.promised().isAbove(Ballot.NONE))
                states.add(new AcceptorState(instance.window, instance.state, null, instance.missing));
        return states;
    }

    /**
     * Takes on a peer's promise, and its vote if the batches are here, as this member may have made them too and forgotten.
     * False if out of room.
     */
    public boolean inherit(AcceptorState reported) {
        if (reported.window() < ledger.sealedBefore()) return true;
        Instance instance = instance(reported.window());
        if (instance.missing.isEmpty()) instance.missing = reported.missing();
        Seal vote = reported.acceptor().value();
        Acceptor<Seal> merged = vote != null && unions.holdsAll(reported.window(), vote.batches())
                ? instance.state.merge(reported.acceptor())
                : instance.state.promise(reported.acceptor().promised());
        return merged.equals(instance.state) || change(instance, merged);
    }

    /** Withdraws votes whose batches were lost with this disk. No peer has those, so none of the votes can have won. */
    public void withdrawBaselessVotes() {
        for (Instance instance : instances.values()) {
            Seal vote = instance.state.value();
            if (vote != null && !unions.holdsAll(instance.window, vote.batches()))
                change(instance, Acceptor.<Seal>blank().promise(instance.state.promised()));
        }
    }

    /** Backs the inherited closes that both peers did, whose batches are here by now. False if out of room. */
    public boolean backBefore(long window) {
        for (long each = backedBefore(); each < window; each++)
            if (!write(instance(each), instance(each).state, unions.storedOnTime(each))) return false;
        return true;
    }

    /**
     * A close may outlive an unacknowledged batch that it rested on. So the windows that this member doesn't back are judged again, and wait
     * for their sources. None was sealed without a vote, or it or both its peers would back it, and any other seal takes account of the
     * votes. {@code CloseModel} has the argument. False if out of room.
     */
    public boolean judgeUnbackedAgain() {
        long first = Math.min(backedBefore(), ledger.closedBefore());
        for (long window = first; window < ledger.closedBefore(); window++)
            for (Entry entry : List.copyOf(store.batchesIn(window))) {
                Label batch = entry.label();
                if (batch.marks().countsFrom() <= window || !(store.content(entry) instanceof Content content))
                    continue;
                if (!store.log().hasRoomForAwaitedBatch(content.roomBytes())) return false;
                store.add(batch.with(batch.source(), batch.marks().countingFrom(window)), content);
            }
        ledger.judgeAgainFrom(first);
        return true;
    }

    /** Writes a new promise or vote, and closes the window with it. False if out of room. */
    boolean change(Instance instance, Acceptor<Seal> state) {
        boolean isClosed = ledger.isClosed(instance.window);
        return write(instance, state, isClosed ? instance.backedWith : unions.storedOnTime(instance.window));
    }

    private boolean write(Instance instance, Acceptor<Seal> state, int backedWith) {
        var out = new WireWriter();
        new AcceptorState(instance.window, state, null, instance.missing).write(out, true);
        out.signedVarint(backedWith);
        if (!store.log().hasRoom(out.size())) return false;
        instance.backedWith = backedWith;
        if (!ledger.isClosed(instance.window)) instance.onTime = unions.onTime(instance.window);
        ledger.closeBefore(Math.max(ledger.closedBefore(), instance.window + 1));
        store.add(Label.of(Label.Kind.VOTE, instance.window), out.toBytes());
        instance.state = state;
        instance.ticket = store.log().urgentBarrier();
        if (instance.closingTicket == 0) {
            instance.closingTicket = instance.ticket;
            instance.closedAtNanos = loop.nanos();
        }
        instance.changedAtNanos = loop.nanos();
        for (Instance.Side side : instance.sides) side.told = false;
        return true;
    }

    /** Takes the losers of disputes out of a window's on-time set, and withdraws a vote for one. False if out of room. */
    boolean dropLosers(Instance instance) {
        instance.onTime = null;
        for (Instance.Side side : instance.sides) side.told = false;
        Seal vote = instance.state.value();
        if (vote != null && unions.hasLoser(vote.batches())) {
            instance.own = null;
            if (!change(instance, Acceptor.<Seal>blank().promise(instance.state.promised()))) return false;
        }
        instance.hasNewLosers = false;
        return true;
    }

    Instance instance(long window) {
        return instances.computeIfAbsent(window, _ -> new Instance(window, loop.nanos()));
    }
}
