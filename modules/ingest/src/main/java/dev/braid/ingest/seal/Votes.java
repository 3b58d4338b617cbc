package dev.braid.ingest.seal;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.cluster.paxos.Ballot;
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
import org.jspecify.annotations.Nullable;

/** A member's promises and votes on the undecided windows, which it keeps on disk and a starting peer inherits. */
public final class Votes {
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
                AcceptorState reported = AcceptorState.read(new WireReader(bytes));
                Instance instance = instance(reported.window());
                instance.state = reported.acceptor();
                instance.missing = reported.missing();
                instance.closedWith = reported.onTime();
                ledger.closeBefore(reported.window() + 1);
            }
    }

    /** Everything that a starting peer must not go back on. */
    public List<AcceptorState> undecided() {
        var states = new ArrayList<AcceptorState>();
        for (Instance instance : instances.values())
            if (instance.state.promised().isAbove(Ballot.NONE)) states.add(instance.report(instance.state));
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
        if (size(reported.onTime()) > size(instance.closedWith)) instance.closedWith = reported.onTime();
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

    /**
     * A close may outlive an unacknowledged batch that it rested on. The last windows that may have lost one are judged again, and
     * so wait for its source. That is safe only if a close differs from what the merge has found: a seal that needed no vote had
     * just its batches on all three disks, and any other takes account of the votes.
     */
    public void reconsiderBaselessCloses() {
        long window = ledger.closedBefore();
        while (window > ledger.sealedBefore() && differsFromItsClose(window - 1)) window--;
        ledger.judgeAgainFrom(window);
    }

    /** Writes a new promise or vote, and closes the window with it. False if out of room. */
    boolean change(Instance instance, Acceptor<Seal> state) {
        var out = new WireWriter();
        BatchSet closingWith = ledger.isClosed(instance.window) ? null : unions.onTime(instance.window);
        if (closingWith != null) instance.closedWith = closingWith.withoutKeys();
        instance.report(state).write(out, true);
        if (!store.log().hasRoom(out.size())) return false;
        if (closingWith != null) instance.onTime = closingWith;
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

    private boolean differsFromItsClose(long window) {
        if (!(instances.get(window) instanceof Instance instance && instance.closedWith instanceof BatchSet closedWith))
            return false;
        // The loser of a dispute leaves a set at some members before their closes, and at others after.
        return unions.mayHaveLosers(window, ledger.sealedBefore() - Ledger.LIVE_SEALED_WINDOWS)
                ? unions.storedOnTime(window) < closedWith.size()
                : !unions.onTime(window).matches(closedWith);
    }

    private static int size(@Nullable BatchSet set) {
        return set == null ? 0 : set.size();
    }
}
