package dev.braid.ingest.recovery;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Fence;
import dev.braid.ingest.store.Reach;
import dev.braid.ingest.store.Store;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Tells a log that was moved to another volume from a backup, whose original may have gone on. A copy is taken for moved if all three
 * are copies, or if its run was stopped and a member that has been up since then has met no later one. {@code CopyModel} has the argument.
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
     * @param run names its process. For a copy, it names the stopped one, unless that may have started again without a peer, and is otherwise 0.
     * @param oneMet the last run of one of its peers that its present process has met
     */
    record Word(Kind kind, int run, int oneMet, int otherMet) {
        static Word read(WireReader in) {
            return new Word(in.oneOf(Kind.values()), in.i32(), in.i32(), in.i32());
        }

        void write(WireWriter out) {
            out.u8(kind.ordinal()).i32(run).i32(oneMet).i32(otherMet);
        }

        boolean vouchesFor(Word copy) {
            return copy.run != 0 && (oneMet == copy.run || otherMet == copy.run);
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
    private int stoppedRun;
    private boolean hasMovedWhole;

    /** @param changed writes {@link #origin} and {@link #stoppedRun} to the log */
    Provenance(TrioPeers peers, Store store, int run, Runnable changed) {
        this.peers = peers;
        this.store = store;
        this.run = run;
        this.changed = changed;
        Reach noted = store.reach();
        origin = noted == null ? Reach.Origin.UNKNOWN : noted.origin();
        kind = store.wasOverwritten() ? Kind.OVERWRITTEN : store.isCopyOf(origin) ? Kind.COPY : Kind.OWN;
        if (kind == Kind.COPY && noted != null) stoppedRun = noted.stoppedRun();
        wasFenced = store.fence().phase() != Fence.Phase.LIFTED;
    }

    /** The process is about to end. */
    public void noteStop() {
        if (kind == Kind.OWN) stoppedRun = run;
        changed.run();
    }

    public void receive(TrioPeer peer, WireReader in) {
        Word word = Word.read(in);
        if (heard[peer.slot()] == null) heard[peer.slot()] = word;
        hasMovedWhole |= kind == Kind.COPY && isCopy(heard[0]) && isCopy(heard[1]);
        if (word.kind == Kind.OWN) metRuns[peer.slot()] = word.run;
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
        stoppedRun = 0;
        store.renewBookmark();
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

    int stoppedRun() {
        return stoppedRun;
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
        boolean allAreCopies = true, isLastRun = false;
        for (Word other : new @Nullable Word[] {second, third}) {
            allAreCopies &= other == null ? awaitsBoth : isCopy(other);
            isLastRun |= other != null && other.vouchesFor(word);
        }
        return !hasMovedWhole && !allAreCopies && !isLastRun;
    }

    private Word ownWord() {
        return new Word(kind, kind == Kind.OWN ? run : wasFenced ? 0 : stoppedRun, metRuns[0], metRuns[1]);
    }

    private static boolean isCopy(@Nullable Word word) {
        return word != null && word.kind == Kind.COPY;
    }
}
