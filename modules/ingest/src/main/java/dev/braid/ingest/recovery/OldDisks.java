package dev.braid.ingest.recovery;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.JointStarts;
import dev.braid.ingest.store.JointStarts.Skip;
import dev.braid.ingest.store.Log;
import dev.braid.ingest.store.Serials;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets any witness show that two disks went back together, whatever the third holds. A member's {@linkplain Serials serials} stand still from
 * its start until it has merged, and then skip ahead. So a skipped one that somebody knows was given by a disk that reached further. One old
 * disk is no loss, and nor are two that took turns, so only the skips of members that merge from each other count. {@code SerialModel} has the argument.
 */
public final class OldDisks {
    /** A start skips to the time, in these units, which no log's syncs outrun. A wrong clock can hide an old disk, but makes no sound one look old. */
    private static final long SERIALS_PER_MILLI = 100;

    /**
     * @param skip its own, until it has merged
     * @param awaitsWitnesses it has yet to hear the nodes that it leaves its marks with
     */
    private record News(@Nullable Skip skip, boolean awaitsWitnesses, JointStarts starts) {}

    private final TrioPeers peers;
    private final Log log;
    private final Ledger ledger;
    private final Runnable changed;
    private final int self;
    private final @Nullable News[] told = new News[2], heard = new News[2];

    /** That of each peer which had not merged itself when this member merged from it. */
    private final @Nullable Skip[] mergedBeside = new Skip[2];

    private final Skip skip;
    private JointStarts starts;

    /** The one that the start found is told to nobody, since its sync may never have ended. */
    private long ownSerial;

    private boolean isHeir, hasMerged, hasHeardWitnesses;

    /** @param changed writes {@link #starts} to the log */
    OldDisks(
            NodeId self,
            long wallMillis,
            TrioPeers peers,
            Log log,
            Ledger ledger,
            JointStarts noted,
            Runnable changed) {
        this.self = Serials.idOf(self);
        this.peers = peers;
        this.log = log;
        this.ledger = ledger;
        this.changed = changed;
        starts = noted;
        ownSerial = log.serial();
        skip = new Skip(this.self, log.serial(), Math.max(log.serial(), wallMillis * SERIALS_PER_MILLI));
    }

    /** An heir's disk has promised nothing in this seat, whatever it did in an earlier one. */
    void configure(List<NodeId> members, boolean asHeir) {
        isHeir = asHeir;
        peers.serials = peers.serials.among(members);
    }

    /** Takes in what a peer or a witness knows. */
    public void hear(Serials witnessed) {
        peers.serials = peers.serials.raisedTo(witnessed);
        note(starts.judgedBy(witnessed).judgedBy(peers.serials));
    }

    public void noteWitnessesHeard() {
        hasHeardWitnesses = true;
    }

    /** Two disks may have lost batches before this window, or it is 0. */
    long shownBefore() {
        return starts.shownBefore();
    }

    void noteLossBefore(long window) {
        learn(new JointStarts(List.of(), window));
    }

    void mergedFrom(TrioPeer peer) {
        mergedBeside[peer.slot()] = heard[peer.slot()] instanceof News news ? news.skip : null;
    }

    void doWithout(TrioPeer peer) {
        mergedBeside[peer.slot()] = null;
    }

    /** Call it once this member has merged from both peers. False unless two members are starting at once. */
    boolean noteJointStart(long before) {
        if (hasMerged) return false;
        var skips = new ArrayList<Skip>();
        if (!isHeir) skips.add(skip);
        for (Skip theirs : mergedBeside) if (theirs != null) skips.add(theirs);
        if (skips.size() >= 2) learn(JointStarts.of(before, skips));
        return skips.size() >= 2;
    }

    /** Whether this member, or a peer that is starting, may yet be shown a mark from before its start. */
    boolean awaitsWitnesses() {
        for (TrioPeer peer : peers)
            if (heard[peer.slot()] instanceof News news && news.awaitsWitnesses && news.skip != null) return true;
        return !hasHeardWitnesses;
    }

    /** From the next sync on, this disk has all that its peers had. */
    void merged() {
        if (!hasMerged) log.countSerialsAfter(Math.max(skip.to(), peers.serials.at(self)));
        hasMerged = true;
    }

    /** It must run between a sync and any receipt or answer that counts on that. */
    public void step() {
        if (log.serial() != ownSerial) peers.serials = peers.serials.raisedTo(Serials.of(self, log.serial()));
        ownSerial = log.serial();
        for (int slot = 0; slot < 2; slot++) hear(peers.get(slot).status().serials());
    }

    JointStarts starts() {
        return starts;
    }

    public void receive(TrioPeer peer, WireReader in) {
        var news = new News(in.bool() ? Skip.read(in) : null, in.bool(), JointStarts.read(in));
        heard[peer.slot()] = news;
        learn(news.starts);
    }

    void forget(TrioPeer peer) {
        told[peer.slot()] = heard[peer.slot()] = null;
    }

    void tell(TrioPeer peer) {
        var news = new News(hasMerged || isHeir ? null : skip, !hasHeardWitnesses, starts);
        if (news.equals(told[peer.slot()])) return;
        told[peer.slot()] = news;
        WireWriter out = peer.send(Item.OLD_DISKS).bool(news.skip != null);
        if (news.skip != null) skip.write(out);
        starts.write(out.bool(news.awaitsWitnesses));
    }

    private void learn(JointStarts more) {
        note(starts.and(more, ledger.oldestKept()).judgedBy(peers.serials));
    }

    private void note(JointStarts all) {
        if (all.equals(starts)) return;
        starts = all;
        changed.run();
    }
}
