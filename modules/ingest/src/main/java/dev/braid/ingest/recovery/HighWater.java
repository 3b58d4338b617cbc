package dev.braid.ingest.recovery;

import dev.braid.ingest.link.Item;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.ColdStarts;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Lets any witness show, at any later time, that a trio went on from old disks. A <i>mark</i> says that the windows before it are sealed.
 * A member that starts cold notes a <i>gap</i>, from where the disks ended to the present, and no member ever gives a mark in that. So a
 * witness that has one got it before the start, from disks that reached further. {@code MarkModel} has the argument.
 */
public final class HighWater {
    /** A sender's last mark trails the disks by less than this, if it was sending when the trio stopped. */
    private static final int RECENT_WINDOWS = 5;

    /** The marks that a member may give are those after {@code quietUntil}, up to {@code sealedBefore}. */
    public record Level(long quietUntil, long sealedBefore, long unwitnessedUntil) {
        public static final Level NONE = new Level(0, 0, 0);
    }

    private record News(long quietUntil, ColdStarts starts) {}

    private final TrioPeers peers;
    private final Ledger ledger;
    private final Runnable changed;
    private final @Nullable News[] told = new News[2];
    private final long[] peerQuietUntil = new long[2];
    private ColdStarts starts;
    private long quietUntil;

    /** @param changed writes {@link #starts} to the log */
    HighWater(TrioPeers peers, Ledger ledger, ColdStarts noted, Runnable changed) {
        this.peers = peers;
        this.ledger = ledger;
        this.changed = changed;
        starts = noted;
        quietUntil = noted.end();
    }

    /** A seal counts once a ready peer has told of it, since that peer has then told of any gap around it too. */
    public long vouchedBefore() {
        long atAPeer = 0;
        for (int slot = 0; slot < 2; slot++)
            if (peers.get(slot).status().ready())
                atAPeer = Math.max(atAPeer, peers.get(slot).status().syncedSealsBefore());
        return Math.min(ledger.sealedBefore(), atAPeer);
    }

    public long quietUntil() {
        return quietUntil;
    }

    /** The end of the last gap, unless a witness has been heard since that was noted. Otherwise 0. */
    long unwitnessedUntil() {
        return starts.end() > starts.witnessedUntil() ? starts.end() : 0;
    }

    public Level level() {
        return new Level(quietUntil, vouchedBefore(), unwitnessedUntil());
    }

    void witnessedUntil(long window) {
        learn(new ColdStarts(starts.gaps(), window));
    }

    /** The end of the gap that a mark lies in, or 0 if it shows no loss. */
    long lossShownBy(long mark) {
        for (ColdStarts.Gap gap : starts.gaps())
            if (mark > Math.max(gap.from(), ledger.oldestKept()) && mark <= gap.to()) return gap.to();
        return 0;
    }

    /** A sender whose last mark is where the disks ended confirms them. */
    void hearSender(long mark) {
        for (ColdStarts.Gap gap : starts.gaps())
            if (mark <= gap.from() && mark > gap.from() - RECENT_WINDOWS) witnessedUntil(gap.to());
    }

    /** Gives no mark up to a window, and asks the same of the peers. True once one has agreed, which leaves no two that could. */
    boolean hush(long window) {
        quietUntil = Math.max(quietUntil, window);
        tellNews();
        return Math.max(peerQuietUntil[0], peerQuietUntil[1]) >= window;
    }

    /** Call it once {@link #hush} has returned true for the end. */
    void noteGap(long from, long to) {
        learn(ColdStarts.of(from, to));
    }

    ColdStarts starts() {
        return starts;
    }

    public void receive(TrioPeer peer, WireReader in) {
        peerQuietUntil[peer.slot()] = in.varint();
        quietUntil = Math.max(quietUntil, peerQuietUntil[peer.slot()]);
        learn(ColdStarts.read(in));
    }

    void forget(TrioPeer peer) {
        told[peer.slot()] = null;
        peerQuietUntil[peer.slot()] = 0;
    }

    void tell(TrioPeer peer) {
        var news = new News(quietUntil, starts);
        if (news.equals(told[peer.slot()])) return;
        told[peer.slot()] = news;
        WireWriter out = peer.send(Item.HIGH_WATER).varint(quietUntil);
        starts.write(out);
    }

    private void learn(ColdStarts more) {
        ColdStarts all = starts.and(more, ledger.oldestKept());
        if (!all.equals(starts)) {
            starts = all;
            changed.run();
        }
        tellNews();
    }

    private void tellNews() {
        for (TrioPeer peer : peers) if (peer.isOpen()) tell(peer);
    }
}
