package dev.braid.overlay.stream;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.time.Nanos;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which of a subscription's senders are asked, and for what share. */
final class SenderSet {
    static final int ALL = Integer.MAX_VALUE;

    private static final int RACERS = 2;
    private static final int RELIEF_WINDOWS = 3;
    private static final long ALIVE_NANOS = 6 * Nanos.SECOND;
    private static final long LEAST_STAY_NANOS = 5 * Nanos.SECOND;

    private final Subscriptions subscriptions;
    private final RacingSubscription race;
    private final List<Racer> racers = new ArrayList<>();
    private List<NodeId> senders = List.of();

    /** A far sender that is counted on for no share before some window. */
    private @Nullable Racer relieved;

    private long relievedBefore;

    SenderSet(Subscriptions subscriptions, RacingSubscription race) {
        this.subscriptions = subscriptions;
        this.race = race;
    }

    List<Racer> racers() {
        return racers;
    }

    void senders(List<NodeId> next) {
        senders = List.copyOf(new LinkedHashSet<>(next));
        for (Racer racer : List.copyOf(racers)) if (!senders.contains(racer.sender)) dismiss(racer);
    }

    /**
     * Asks senders from the best down until two keep up. Those that don't stay asked, so that they can come back, and
     * a stand-in leaves only when two better ones have delivered lately. For a swamped sender, one that has beaten it is enough.
     *
     * @param extra how many more to ask, because the stream is stuck
     */
    void review(long cursor, int extra, long now) {
        int keepingUp = 0;
        int proven = 0;
        boolean betterHasNewest = false;
        StrainedSenders.Order order = subscriptions.strained.order(senders);
        for (NodeId sender : order.bestFirst()) {
            boolean isSwamped = order.swamped().contains(sender);
            Racer racer = find(sender);
            if (racer == null && keepingUp - (isSwamped ? 1 : RACERS) < extra) racer = enlist(sender, cursor);
            if (racer == null) continue;
            boolean mayLeave = now - racer.enlistedAt > LEAST_STAY_NANOS || subscriptions.strained.has(sender);
            boolean isBeaten = isSwamped && betterHasNewest && !racer.hasShown(cursor - 1);
            if ((proven >= RACERS || isBeaten) && extra == 0 && mayLeave) dismiss(racer);
            else if (racer.keepsUp(cursor)) {
                keepingUp++;
                if (racer.hasShown(cursor - 2)) proven++;
                betterHasNewest |= racer.hasShown(cursor - 1);
            }
        }
    }

    /** Inside a region both racers send everything, so the faster wins. Across an ocean, bytes count for more. */
    Share share(Racer racer, long cursor) {
        if (race.isHeavy() && !racer.isHere() && isMadeHere(cursor)) return Share.NONE;
        if (!racer.far()) return Share.WHOLE;
        Share share = Share.WHOLE;
        for (Racer other : racers) {
            if (other == racer || !other.keepsUp(cursor)) continue;
            if (!other.far()) return Share.NONE;
            if (isRelieved(racer, cursor)) return Share.NONE;
            if (!isRelieved(other, cursor) && other.strand % 2 != racer.strand % 2) share = Share.HALF;
        }
        return share;
    }

    /**
     * Gives the half of a far sender that lacks this window to one that has it. Unlike a hedge, that adds no bytes, so it needn't
     * yield on a narrow link.
     */
    void relieveOneWithout(long window, long cursor) {
        if (owingHalfWithout(window, cursor) instanceof Racer racer) {
            relieved = racer;
            relievedBefore = window + RELIEF_WINDOWS;
        }
    }

    @Nullable
    Racer owingHalfWithout(long window, long cursor) {
        for (Racer racer : racers)
            if (!racer.hasShown(window)
                    && racer.keepsUp(cursor)
                    && share(racer, cursor) == Share.HALF
                    && hasSource(window)) return racer;
        return null;
    }

    private boolean isRelieved(Racer racer, long cursor) {
        return racer == relieved && cursor < relievedBefore;
    }

    /** Whether this node is a sender itself, and has had the window before. */
    private boolean isMadeHere(long cursor) {
        for (Racer racer : racers)
            if (racer.isHere() && racer.hasShown(cursor - 1) && racer.mayHave(cursor)) return true;
        return false;
    }

    /** Whether this sender is far, and one in the receiver's region answers and has lately had a new frame. */
    boolean hasLiveNearer(Racer racer, long cursor, long now) {
        if (!racer.far()) return false;
        for (Racer other : racers)
            if (!other.far() && other.mayHave(cursor) && now - other.advancedAt() < ALIVE_NANOS) return true;
        return false;
    }

    /** Whether just the racers are asked, and they keep up and have lately been told so. */
    boolean isSteady(long cursor, long latelyNanos, long now) {
        for (Racer racer : racers) if (!racer.keepsUp(cursor) || racer.toldNanos(now) >= latelyNanos) return false;
        return racers.size() <= RACERS;
    }

    boolean hasSource(long window) {
        for (Racer racer : racers) if (racer.hasShown(window) && racer.mayHave(window)) return true;
        return false;
    }

    boolean allSayGone(long window) {
        for (Racer racer : racers) if (!racer.gone.contains(window)) return false;
        return !racers.isEmpty() && racers.size() == senders.size();
    }

    private @Nullable Racer find(NodeId sender) {
        for (Racer racer : racers) if (racer.sender.code() == sender.code()) return racer;
        return null;
    }

    /** Takes a free strand, on the side of the block that fewer working senders start from. */
    private Racer enlist(NodeId sender, long cursor) {
        int[] crowding = new int[Demand.STRANDS];
        for (Racer racer : racers) {
            crowding[racer.strand] += 8;
            if (racer.keepsUp(cursor)) crowding[racer.strand ^ 2]++;
        }
        int strand = 0;
        for (int i = 1; i < crowding.length; i++) if (crowding[i] < crowding[strand]) strand = i;
        Racer racer = subscriptions.open(race, sender, strand, cursor);
        racers.add(racer);
        return racer;
    }

    private void dismiss(Racer racer) {
        racers.remove(racer);
        subscriptions.close(racer);
    }
}
