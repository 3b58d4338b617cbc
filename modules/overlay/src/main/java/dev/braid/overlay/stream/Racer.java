package dev.braid.overlay.stream;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.StreamKey;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.packet.Note;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A subscription's dealings with one of its senders. */
final class Racer {
    /** How a demand travels. */
    enum Haste {
        /** At once, and again within a round trip if it is lost. */
        PROMPT,
        /** At once, but the next window's frame acknowledges it. */
        ROUTINE,
        /** The same, and it leaves with the acknowledgement of this window's frame. */
        WITH_ANSWER
    }

    final long id;
    final RacingSubscription race;
    final NodeId sender;
    final int strand;
    final long enlistedAt;
    final NavigableSet<Long> gone = new TreeSet<>();
    private final Links links;
    /** The newest window that the sender has shown that it has. */
    private long shown;

    private long advancedAt;
    private boolean hasShown;
    private long version;
    private long toldAt;
    private Demand.@Nullable Terms told;
    private @Nullable Note note;

    Racer(Links links, long id, RacingSubscription race, NodeId sender, int strand, long cursor, long now) {
        enlistedAt = now;
        advancedAt = now - Nanos.AGES;
        this.links = links;
        this.id = id;
        this.race = race;
        this.sender = sender;
        this.strand = strand;
        shown = cursor - 1;
    }

    void showed(long window, long now) {
        if (window > shown) advancedAt = now;
        shown = Math.max(shown, window);
        hasShown = true;
        gone.remove(window);
    }

    long advancedAt() {
        return advancedAt;
    }

    boolean hasShown(long window) {
        return hasShown && shown >= window;
    }

    /** Whether the sender answers, and is at most two windows behind the fastest. */
    boolean keepsUp(long cursor) {
        return shown >= cursor - 3 && mayHave(cursor);
    }

    boolean mayHave(long window) {
        Link link = links.to(sender);
        return link != null && link.unreachableNanos() == 0 && !gone.contains(window);
    }

    boolean isHere() {
        return links.isSelf(sender);
    }

    boolean far() {
        Link link = links.to(sender);
        return link == null || link.reach() == Nearness.WORLD;
    }

    void skipped(long cursor) {
        if (shown < cursor - 1) {
            shown = cursor - 1;
            hasShown = false;
        }
    }

    /** Whether the last demand will do for now: the sender is on time, and may send two windows more. */
    boolean canWait(long cursor, long limit) {
        if (told == null || !hasShown(cursor - 2) || cursor - told.cursor() > 2) return false;
        return limit == told.limit() || told.limit() - cursor >= Math.max(2, (limit - cursor) / 2);
    }

    /** Whether the last demand differs from these terms at most by its cursor and limit. */
    boolean wasTold(Demand.Terms terms) {
        return told != null
                && told.share() == terms.share()
                && told.hedged() == terms.hedged()
                && told.isProtected() == terms.isProtected()
                && Math.max(told.neededFrom(), terms.cursor()) == terms.neededFrom();
    }

    boolean knows(Demand.Terms terms) {
        return terms.equals(told);
    }

    long toldNanos(long now) {
        return now - toldAt;
    }

    long windowsSinceTold(long cursor) {
        return cursor - Objects.requireNonNull(told).cursor();
    }

    void tell(StreamKey key, Demand.Terms terms, Haste haste, long now) {
        Link link = links.to(sender);
        if (link == null) return;
        gone.headSet(terms.cursor()).clear();
        told = terms;
        toldAt = now;
        if (note != null) note.withdraw();
        note = new Demand(id, ++version, key, strand, terms).toNote();
        switch (haste) {
            case PROMPT -> link.send(note);
            case ROUTINE -> link.send(note.asRoutine());
            case WITH_ANSWER -> link.sendWithAnswer(note.asRoutine());
        }
    }

    void senderRestarted() {
        told = null;
        gone.clear();
    }

    void close(Loop loop) {
        Link link = links.to(sender);
        if (note != null) note.withdraw();
        // If the sender is out of reach, its lease ends the subscription.
        if (link != null)
            link.send(Note.fleeting(Note.begin(PacketChunk.Type.UNSUBSCRIBE).varint(id), loop));
    }
}
