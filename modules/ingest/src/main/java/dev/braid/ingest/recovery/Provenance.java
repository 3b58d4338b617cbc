package dev.braid.ingest.recovery;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Fence;
import dev.braid.ingest.store.Reach;
import dev.braid.ingest.store.Runs;
import dev.braid.ingest.store.Store;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Tells a log that was moved to another volume from a backup, whose original may have gone on. A copy is taken for moved if all three
 * are copies, or if its run was stopped and both other members have met no later one. {@code CopyModel} has the argument.
 */
public final class Provenance {
    /** Sent by ordinal. */
    enum Kind {
        OWN,
        COPY,
        /** A backup has been written into the log's own files. */
        OVERWRITTEN
    }

    /**
     * What a member says of its log as a session begins.
     *
     * @param isFenced its member may have started again without one of its peers
     */
    record Word(Kind kind, Runs runs, boolean isFenced) {
        static Word read(WireReader in) {
            return new Word(in.oneOf(Kind.values()), Runs.read(in), in.bool());
        }

        void write(WireWriter out) {
            runs.write(out.u8(kind.ordinal()));
            out.bool(isFenced);
        }
    }

    private final TrioPeers peers;
    private final Store store;
    private final int run;
    private final Runnable changed;
    private final boolean wasFenced;
    private final @Nullable Word[] heard = new Word[2];
    private final int[] metRuns = new int[2];
    private Kind kind;
    private Reach.Origin origin;
    private Runs runs;
    private boolean hasMovedWhole;

    /** @param changed writes {@link #origin} and {@link #runs} to the log */
    Provenance(TrioPeers peers, Store store, int run, Runnable changed) {
        this.peers = peers;
        this.store = store;
        this.run = run;
        this.changed = changed;
        Reach noted = store.reach();
        origin = noted == null ? Reach.Origin.UNKNOWN : noted.origin();
        runs = noted == null ? Runs.UNKNOWN : noted.runs();
        kind = store.wasOverwritten() ? Kind.OVERWRITTEN : store.isCopyOf(origin) ? Kind.COPY : Kind.OWN;
        if (kind == Kind.OWN) runs = runs.withOwn(run, false);
        wasFenced = store.fence().phase() != Fence.Phase.LIFTED;
    }

    /** The process is about to end. */
    public void noteStop() {
        if (kind == Kind.OWN) runs = runs.withOwn(run, true);
        changed.run();
    }

    public void receive(TrioPeer peer, WireReader in) {
        Word word = Word.read(in);
        if (heard[peer.slot()] == null) heard[peer.slot()] = word;
        hasMovedWhole |= kind == Kind.COPY && isCopy(heard[0]) && isCopy(heard[1]);
        if (word.kind != Kind.OWN) return;
        metRuns[peer.slot()] = word.runs.own();
        // A peer may have the other slot after a restart, so the runs go by the order of the names.
        int first = peers.get(0).id().compareTo(peers.get(1).id()) < 0 ? 0 : 1;
        var met = new Runs(
                runs.own(),
                runs.wasStopped(),
                metRuns[first] == 0 ? runs.ofOnePeer() : metRuns[first],
                metRuns[1 - first] == 0 ? runs.ofTheOther() : metRuns[1 - first]);
        if (met.equals(runs)) return;
        runs = met;
        changed.run();
    }

    void tell(TrioPeer peer) {
        ownWord().write(peer.send(Item.PROVENANCE));
    }

    void forget(TrioPeer peer) {
        heard[peer.slot()] = null;
    }

    /** This member has merged, so the log is its own from here on. */
    void adopt() {
        if (kind == Kind.OWN) return;
        kind = Kind.OWN;
        origin = Reach.Origin.UNKNOWN;
        runs = runs.withOwn(run, false);
        store.moveBookmark();
        changed.run();
        for (TrioPeer peer : peers) if (peer.isOpen()) tell(peer);
    }

    void allHaveMerged() {
        hasMovedWhole = false;
    }

    Reach.Origin origin() {
        if (kind == Kind.OWN) origin = store.origin(origin);
        return origin;
    }

    Runs runs() {
        return runs;
    }

    /** @param awaitsBoth whether a peer that is yet to be heard will be */
    boolean mayBeOld(boolean awaitsBoth) {
        return mayBeOld(ownWord(), heard[0], heard[1], awaitsBoth);
    }

    boolean mayBeOld(TrioPeer peer, boolean awaitsBoth) {
        return heard[peer.slot()] instanceof Word word && mayBeOld(word, ownWord(), heard[1 - peer.slot()], awaitsBoth);
    }

    private boolean mayBeOld(Word word, @Nullable Word second, @Nullable Word third, boolean awaitsBoth) {
        if (word.kind != Kind.COPY) return word.kind == Kind.OVERWRITTEN;
        boolean allAreCopies = true, isLastRun = word.runs.wasStopped() && !word.isFenced;
        for (Word other : new @Nullable Word[] {second, third}) {
            allAreCopies &= other == null ? awaitsBoth : isCopy(other);
            isLastRun &= other != null && other.runs.lastMet(word.runs);
        }
        return !hasMovedWhole && !allAreCopies && !isLastRun;
    }

    private Word ownWord() {
        return new Word(kind, runs, wasFenced);
    }

    private static boolean isCopy(@Nullable Word word) {
        return word != null && word.kind == Kind.COPY;
    }
}
