package dev.braid.ingest.seal;

import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.paxos.Acceptor;
import dev.braid.paxos.Ballot;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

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

    /** Writes a new promise or vote, and closes the window with it. False if out of room. */
    boolean change(Instance instance, Acceptor<Seal> state) {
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

    Instance instance(long window) {
        return instances.computeIfAbsent(window, _ -> new Instance(window, loop.nanos()));
    }
}
