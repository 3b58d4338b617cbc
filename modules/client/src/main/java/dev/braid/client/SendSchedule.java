package dev.braid.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each batch of one source goes to which node. It does no I/O and reads no clock, so that {@link
 * BatchSender} and the lab's probes share it. Times are milliseconds on a monotonic clock. One thread at a time.
 *
 * <p>The oldest batch goes first. While an ended window needs it, {@link HeadsUps} ask the site for a {@link FailoverTime}.
 * A batch whose receipt is slower than recent ones is hedged, which means offered to a second node too. Early hedges have a
 * budget, and the one that keeps the failover time needs none.
 * A source keeps to one node, and leaves it for one that wins a hedge or answers a spare copy much sooner.
 * While two nodes are slow, a source spreads its batches over the nodes, so that each takes what it can. After a
 * timeout, the {@link Uplink} limits the bytes in flight, hedges included. A single address gets the hedge too, once a later batch has
 * passed, since it may be a proxy that picks another node. That may be the silent one again, so the oldest batch gets further tries.
 *
 * @param <N> a node
 * @param <B> a batch
 */
public final class SendSchedule<N, B> {
    /** The longest failover time that a site accepts. */
    public static final int MOST_FAILOVER_MILLIS = 5000;

    public static final int MOST_IN_FLIGHT = 4;
    static final int MOST_IN_FLIGHT_ON_A_LONG_PATH = 16;
    public static final long NEVER = Long.MAX_VALUE;

    private static final double HEDGES_PER_RECEIPT = 0.1;
    private static final long FIRST_BACKOFF_MILLIS = 50;
    private static final long MOST_BACKOFF_MILLIS = 400;
    private static final long FIRST_SPARE_MILLIS = 2000, MOST_SPARE_MILLIS = 16_000;

    /** A copy that leaves later than this after its batch's first offer is a hedge. */
    private static final long SPARE_LAG_MILLIS = 10;

    /** A node that has kept a source for so long is sound again, and its next trouble is probably brief. */
    private static final long SETTLED_MILLIS = 10_000;

    private static final int RETRIALS = 2;
    private static final int PROXY_RETRIES = 5;

    /** With one of three nodes silent, so many tries all reach it for one batch in 60,000. */
    private static final int MOST_TRIES_AT_A_PROXY = 10;

    private static final long PROXY_TRY_MILLIS = 100;
    private static final int HEADER_BYTES = 600;

    /** Four batches in flight carry four a second only while receipts take under a second. */
    private static final long SLOW_RECEIPT_MILLIS = 750;

    /** Too little to jam a narrow link, whose receipts are slow too. */
    private static final long MOST_BYTES_ON_A_LONG_PATH = 8 << 10;

    /**
     * One request. Report its outcome once, to {@link #saved} or {@link #failed}.
     *
     * @param failoverMillis what the request declares, which is 0 while heads-ups can get through
     * @param bytesInFlight those of all the source's requests, this one's included
     */
    public record Offer<N, B>(
            N node, B batch, long atMillis, int failoverMillis, int patienceMillis, long bytesInFlight) {}

    /** Asks these nodes to hold the windows that end by {@code until}. No reply is awaited. */
    public record HeadsUp<N>(List<N> nodes, long until, int failoverMillis) {}

    private final class Target {
        final N node;
        long notBeforeMillis = Long.MIN_VALUE;
        int failures;
        final ReceiptTime time = new ReceiptTime();
        final List<Offer<N, B>> unanswered = new ArrayList<>(2);

        /** Those of them that left after another node's. */
        final List<Offer<N, B>> hedges = new ArrayList<>(2);

        long nextSpareMillis = Long.MIN_VALUE;
        long spareGapMillis = FIRST_SPARE_MILLIS;
        int retrials;

        Target(N node) {
            this.node = node;
        }

        long owedMillis(long nowMillis) {
            return unanswered.isEmpty() ? 0 : nowMillis - unanswered.getFirst().atMillis();
        }

        double expectedMillis(long nowMillis) {
            return Math.max(time.meanMillis(nowMillis), (double) owedMillis(nowMillis));
        }

        /** The random part keeps sources that left together from coming back together. */
        void putSpareOff(long nowMillis) {
            nextSpareMillis = nowMillis + spareGapMillis / 2 + random.nextLong(spareGapMillis);
            spareGapMillis = Math.min(MOST_SPARE_MILLIS, 2 * spareGapMillis);
        }
    }

    private final class Pending {
        final B batch;
        final long from;
        final long until;
        final int bytes;
        final List<Offer<N, B>> open = new ArrayList<>(2);
        final Set<N> declinedBy = new HashSet<>();
        int offers;
        long firstOfferMillis;

        /** A batch of its size that left later has been saved, so the link is not what holds it up. */
        boolean overtaken;

        /** When it will have waited much longer than such a batch did at another node. A hedge then needs no budget. */
        long strandedMillis = NEVER;

        Pending(B batch, long from, long until, int bytes) {
            this.bytes = bytes;
            this.batch = batch;
            this.from = from;
            this.until = until;
        }
    }

    private final List<Pending> pending = new ArrayList<>();
    private final RandomGenerator random;
    private final int mostInFlight;
    private final long leastHedgeMillis;
    private final FailoverTime failover;
    private final HeadsUps headsUps = new HeadsUps();
    private final Uplink uplink = new Uplink();
    private List<N> nodes;

    /** In an order of this source's own, which spreads a site's sources evenly over whichever nodes are sound. */
    private List<Target> targets;

    private Target preferred;
    private long preferredSinceMillis = Long.MIN_VALUE / 2;
    private long wakeMillis = NEVER;
    private int inFlightLimit;
    private int savedBytes;
    private double hedgeBudget;
    private double meanReceiptMillis = -1;
    private double receiptDeviationMillis;

    public SendSchedule(
            List<N> nodes, int mostInFlight, int leastHedgeMillis, int failoverMillis, RandomGenerator random) {
        this.random = random;
        this.mostInFlight = mostInFlight;
        hedgeBudget = inFlightLimit = mostInFlight;
        failover = new FailoverTime(failoverMillis);
        this.leastHedgeMillis = Math.min(leastHedgeMillis, failover.latestHedgeMillis());
        this.nodes = List.copyOf(nodes);
        targets = shuffledTargets();
        preferred = targets.getFirst();
    }

    /** Sends to these nodes from now on, as when a receipt has named the source's own trio. */
    public void use(List<N> others) {
        if (others.equals(nodes)) return;
        nodes = List.copyOf(others);
        targets = shuffledTargets();
        preferred = targets.getFirst();
    }

    public List<N> nodes() {
        return nodes;
    }

    /**
     * @param from and {@code until} are the batch's span, on the wall clock
     * @param bytes 0 if the size is not known
     */
    public void add(B batch, long from, long until, int bytes) {
        pending.add(new Pending(batch, from, until, bytes));
        pending.sort(Comparator.comparingLong(each -> each.from));
        headsUps.batchMade(until);
    }

    /** Forgets a batch that is saved or can never be. */
    public void remove(B batch) {
        pending.removeIf(each -> each.batch.equals(batch));
    }

    /** Takes back an offer that was never made, and forgets its batch. */
    void withdraw(Offer<N, B> offer) {
        close(offer);
        remove(offer.batch());
    }

    public boolean isEmpty() {
        return pending.isEmpty();
    }

    /** The next request to make now. After a null, ask again at {@link #wakeMillis()} or when anything has changed. */
    public @Nullable Offer<N, B> next(long nowMillis) {
        wakeMillis = NEVER;
        long bytesInFlight = 0;
        for (Pending batch : pending) bytesInFlight += (long) batch.bytes * batch.open.size();
        // An older batch keeps its room while it waits. If newer ones passed it, the site would not wait for it.
        long reservedBytes = 0;
        for (int place = 0; place < pending.size(); place++) {
            Pending batch = pending.get(place);
            boolean hasRoom = (place == 0 && batch.open.isEmpty())
                    || uplink.hasRoomFor(bytesInFlight + reservedBytes + batch.bytes);
            if (batch.open.isEmpty()) reservedBytes += batch.bytes;
            if (!hasRoom) continue;
            Target target = choose(batch, nowMillis);
            if (target == null) continue;
            Target spare = spareFor(batch, nowMillis);
            boolean hasPlace = place < inFlightLimit || fitsALongPath(batch, place, bytesInFlight + reservedBytes);
            long due = spare != null ? nowMillis : Math.max(dueMillis(batch, hasPlace), target.notBeforeMillis);
            if (due > nowMillis) {
                wakeMillis = Math.min(wakeMillis, due);
                continue;
            }
            if (spare != null) spare.putSpareOff(nowMillis);
            else if (batch.offers == 1 && !batch.open.isEmpty()) hedgeBudget = Math.max(0, hedgeBudget - 1);
            if (batch.offers++ == 0) batch.firstOfferMillis = nowMillis;
            Target asked = spare != null ? spare : target;
            batch.overtaken = false;
            batch.strandedMillis = NEVER;
            batch.open.add(new Offer<>(
                    asked.node,
                    batch.batch,
                    nowMillis,
                    // On a full link a heads-up may queue, and another node gets the batch only after its timeout.
                    uplink.hasRoomFor(bytesInFlight + 2L * batch.bytes) ? 0 : MOST_FAILOVER_MILLIS,
                    uplink.patienceMillis(batch.bytes),
                    bytesInFlight + batch.bytes));
            asked.unanswered.add(batch.open.getLast());
            if (spare == null && batch.open.size() > 1) asked.hedges.add(batch.open.getLast());
            return batch.open.getLast();
        }
        return null;
    }

    /**
     * The heads-up to send now, if any. Ask each time that {@link #next} has given null, before reading {@link #wakeMillis()}.
     * It goes to every node but the one that has had the oldest batch for longest.
     */
    public @Nullable HeadsUp<N> headsUp(long nowMillis, long wallMillis) {
        if (pending.isEmpty()) return null;
        Pending oldest = pending.getFirst();
        // The batch may have been offered before the link was known to be full.
        int failoverMillis = uplink.isLimited() ? MOST_FAILOVER_MILLIS : failover.millis();
        long until = headsUps.take(oldest.from, oldest.until, failoverMillis, wallMillis);
        wakeMillis = Math.min(wakeMillis, nowMillis + headsUps.wakeMillis(oldest.until, wallMillis) - wallMillis);
        if (until == HeadsUps.NONE) return null;
        var others = new ArrayList<>(nodes());
        // The next batch may go to a node that was told, and is slow to read both. So at least two are.
        if (!oldest.open.isEmpty() && others.size() > 2)
            others.remove(oldest.open.getFirst().node());
        return new HeadsUp<>(others, until, failoverMillis);
    }

    /** Whether a request for this batch still has no outcome. */
    boolean isOpen(B batch) {
        return pending.stream().anyMatch(each -> each.batch.equals(batch) && !each.open.isEmpty());
    }

    public long wakeMillis() {
        return wakeMillis;
    }

    /** Takes a receipt, and forgets its batch. */
    public void saved(Offer<N, B> offer, long nowMillis) {
        long tookMillis = nowMillis - offer.atMillis();
        Target answering = targetOf(offer);
        boolean isHedge = answering != null && answering.hedges.contains(offer);
        Pending batch = close(offer);
        if (answering != null) {
            answering.failures = 0;
            if (isHedge) answering.time.addAtLeast(tookMillis, nowMillis);
            else answering.time.add(tookMillis, nowMillis);
            boolean hasWon = isHedge
                    ? batch != null && isAsked(batch, preferred)
                    : hasProvedItself(answering, tookMillis, nowMillis);
            if (hasWon || (batch != null && preferred.failures > 0)) prefer(answering, nowMillis);
        }
        if (failover.isSlow(tookMillis) && areTwoSlow(nowMillis)) failover.siteIsBusy();
        if (batch == null) return;
        remove(offer.batch());
        for (Pending other : pending) {
            if (other.open.isEmpty() || !isLike(other, batch.bytes)) continue;
            Offer<N, B> waiting = other.open.getLast();
            if (waiting.atMillis() >= offer.atMillis()) continue;
            other.overtaken = true;
            if (!isHedge && !waiting.node().equals(offer.node()))
                other.strandedMillis = Math.min(
                        other.strandedMillis, waiting.atMillis() + ReceiptTime.muchMoreThan((double) tookMillis));
        }
        uplink.saved(batch.bytes, offer.bytesInFlight(), tookMillis, !pending.isEmpty());
        failover.saved(tookMillis);
        // A busy site needs all its nodes, also those that were the last to start.
        if (failover.isSiteBusy()) for (Target target : targets) target.failures /= 2;
        inFlightLimit = Math.min(mostInFlight, inFlightLimit + 1);
        hedgeBudget = Math.min(mostInFlight, hedgeBudget + HEDGES_PER_RECEIPT);
        savedBytes = batch.bytes;
        learn(tookMillis);
    }

    /**
     * Takes any other outcome. That node is left alone for a while, and one that is overloaded also limits the source to
     * its oldest batch until receipts come again.
     *
     * @param retryAfterMillis what the reply asked for, or zero
     */
    public void failed(Offer<N, B> offer, long nowMillis, boolean overloaded, long retryAfterMillis) {
        Pending batch = close(offer);
        boolean savedMeanwhile = batch == null;
        if (batch != null) batch.declinedBy.clear();
        if (overloaded) inFlightLimit = 1;
        else if (savedMeanwhile && targets.size() == 1) return;
        if (!(targetOf(offer) instanceof Target target)) return;
        target.time.addAtLeast(nowMillis - offer.atMillis(), nowMillis);
        long backoff = Math.min(MOST_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(target.failures++, 8));
        // Behind a proxy that has been giving receipts, the next try may reach a sound node.
        if (targets.size() == 1 && !overloaded && meanReceiptMillis >= 0 && target.failures <= PROXY_RETRIES) return;
        // The random part keeps sources that were refused together from coming back together.
        long pause = Math.max(backoff, retryAfterMillis) + random.nextLong(1 + Math.min(backoff, 200));
        target.notBeforeMillis = Math.max(target.notBeforeMillis, nowMillis + pause);
        if (targets.stream().allMatch(each -> each.failures > 0)) failover.siteIsBusy();
    }

    /**
     * Takes a refusal that says nothing against the node, which is free for other batches at once. This one goes to the others, and
     * comes back only after one of them has failed.
     */
    void declined(Offer<N, B> offer) {
        if (close(offer) instanceof Pending batch) batch.declinedBy.add(offer.node());
    }

    /** Comes before {@link #failed}. If another node has given the receipt meanwhile, the link was not at fault. */
    void tookTooLong(Offer<N, B> offer) {
        for (Pending batch : pending)
            if (batch.open.contains(offer)) uplink.timedOut(batch.bytes, offer.patienceMillis());
    }

    /** For a batch whose size is known. Those beyond the usual number get no early hedge. */
    private boolean fitsALongPath(Pending batch, int place, long bytesInFlight) {
        return batch.open.isEmpty()
                && batch.bytes > 0
                && place < MOST_IN_FLIGHT_ON_A_LONG_PATH
                && inFlightLimit == mostInFlight
                && meanReceiptMillis > SLOW_RECEIPT_MILLIS
                && bytesInFlight <= MOST_BYTES_ON_A_LONG_PATH;
    }

    private long dueMillis(Pending batch, boolean hasPlace) {
        long promised = batch.offers == 1 ? batch.firstOfferMillis + failover.latestHedgeMillis() : NEVER;
        if (isOldestAtAProxy(batch) && !batch.open.isEmpty() && batch.open.size() < MOST_TRIES_AT_A_PROXY)
            return batch.open.getLast().atMillis() + Math.max(PROXY_TRY_MILLIS, hedgeMillis());
        if (batch.open.size() > 1) return NEVER;
        if (!hasPlace) return promised;
        if (batch.open.isEmpty()) return Long.MIN_VALUE;
        boolean paid = batch.offers > 1 || hedgeBudget >= 1;
        long waitMillis = paid ? hedgeMillis() : failover.latestHedgeMillis();
        return Math.min(batch.strandedMillis, batch.open.getFirst().atMillis() + waitMillis);
    }

    /**
     * The node, if any, that gets a spare copy together with the batch's first offer. That compares two nodes fairly, and finding one
     * still slow costs no time. It goes to a node that the source has left, or to one that may be much quicker.
     */
    private @Nullable Target spareFor(Pending batch, long nowMillis) {
        if (batch.offers != 1 || batch.open.size() != 1) return null;
        if (nowMillis - batch.firstOfferMillis > SPARE_LAG_MILLIS) return null;
        for (Target target : targets) {
            if (target.equals(preferred) || !target.unanswered.isEmpty()) continue;
            if (nowMillis < Math.max(target.nextSpareMillis, target.notBeforeMillis)) continue;
            boolean isWorthATry = failover.isSiteBusy()
                    ? isShunned(target, nowMillis)
                    : isBetter(target, target.time.meanMillis(nowMillis), nowMillis) || comesEarlier(target);
            if (isWorthATry) return target;
        }
        return null;
    }

    /** A node that comes earlier in the source's order need only be about as quick as its present one. Any other must be much quicker. */
    private boolean isBetter(Target target, double millis, long nowMillis) {
        double presentMillis = preferred.expectedMillis(nowMillis);
        return comesEarlier(target)
                ? !ReceiptTime.isMuchLess(presentMillis, millis)
                : ReceiptTime.isMuchLess(millis, presentMillis);
    }

    /** One quick receipt says little of a node that has been slow, since it may stutter. So further spare copies follow at once. */
    private boolean hasProvedItself(Target target, long tookMillis, long nowMillis) {
        if (target.equals(preferred)) return false;
        if (ReceiptTime.isMuchLess((double) tookMillis, preferred.expectedMillis(nowMillis))) return true;
        if (!isBetter(target, (double) tookMillis, nowMillis)) target.retrials = RETRIALS;
        else if (target.retrials == 0) return true;
        else {
            target.retrials--;
            target.nextSpareMillis = nowMillis;
            target.spareGapMillis /= 2;
        }
        return false;
    }

    private boolean comesEarlier(Target target) {
        return targets.indexOf(target) < targets.indexOf(preferred);
    }

    private void prefer(Target target, long nowMillis) {
        if (target.equals(preferred)) return;
        if (nowMillis - preferredSinceMillis > SETTLED_MILLIS) preferred.spareGapMillis = FIRST_SPARE_MILLIS;
        preferred.putSpareOff(nowMillis);
        preferred.retrials = preferred.failures == 0 ? RETRIALS : 0;
        preferred = target;
        preferredSinceMillis = nowMillis;
    }

    /** One slow node says nothing about the site, since the other two can save without it. */
    private boolean areTwoSlow(long nowMillis) {
        int slow = 0;
        for (Target target : targets)
            if (failover.isSlow(Math.max(target.time.lastMillis(nowMillis), target.owedMillis(nowMillis)))) slow++;
        return slow >= Math.min(2, targets.size());
    }

    private List<Target> shuffledTargets() {
        var shuffled = new ArrayList<>(nodes.stream().map(Target::new).toList());
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    /** Of the nodes that don't have the batch: the one free soonest, then the more promising, then in turn. */
    private @Nullable Target choose(Pending batch, long nowMillis) {
        Target best = null;
        int first = targets.indexOf(preferred);
        for (int i = 0; i < targets.size(); i++) {
            Target target = targets.get((first + i) % targets.size());
            if (batch.declinedBy.contains(target.node) || (isAsked(batch, target) && !mayAskAgain(batch))) continue;
            int sooner = best == null
                    ? -1
                    : Long.compare(
                            Math.max(nowMillis, target.notBeforeMillis), Math.max(nowMillis, best.notBeforeMillis));
            if (best == null || sooner < 0 || (sooner == 0 && isMorePromising(target, best, nowMillis))) best = target;
        }
        return best;
    }

    /** Only a single address, and only if the link is not what holds the batch up. */
    private boolean mayAskAgain(Pending batch) {
        if (targets.size() > 1) return false;
        // Where senders take turns, a proxy can give all of one's batches to the silent node, so that none overtakes.
        boolean hasRoomToSpare =
                meanReceiptMillis >= 0 && meanReceiptMillis < PROXY_TRY_MILLIS && isLike(batch, savedBytes);
        return batch.overtaken || (hasRoomToSpare && isOldestAtAProxy(batch));
    }

    /** Windows wait for that batch. An address that is failing or turning batches away gets no more than before. */
    private boolean isOldestAtAProxy(Pending batch) {
        return targets.size() == 1
                && batch.equals(pending.getFirst())
                && preferred.failures == 0
                && inFlightLimit == mostInFlight;
    }

    private boolean isLike(Pending batch, int bytes) {
        return batch.bytes <= 2L * bytes + HEADER_BYTES;
    }

    private boolean isMorePromising(Target one, Target other, long nowMillis) {
        if (one.failures != other.failures) return one.failures < other.failures;
        if (failover.isSiteBusy()) {
            boolean isOtherShunned = isShunned(other, nowMillis);
            if (isShunned(one, nowMillis) != isOtherShunned) return isOtherShunned;
            return one.unanswered.size() < other.unanswered.size();
        }
        return (!other.equals(preferred) || other.owedMillis(nowMillis) > hedgeMillis())
                && ReceiptTime.isMuchLess(one.expectedMillis(nowMillis), other.expectedMillis(nowMillis));
    }

    /** Whether a node is much slower than even a busy site's receipts are. */
    private boolean isShunned(Target target, long nowMillis) {
        return ReceiptTime.isMuchLess(meanReceiptMillis, target.expectedMillis(nowMillis));
    }

    private boolean isAsked(Pending batch, Target target) {
        for (Offer<N, B> offer : batch.open) if (offer.node().equals(target.node)) return true;
        return false;
    }

    /** TCP's retransmission timer (RFC 6298), over receipt times. */
    private long hedgeMillis() {
        long latestMillis = failover.latestHedgeMillis();
        if (meanReceiptMillis < 0) return latestMillis;
        return Math.clamp((long) (meanReceiptMillis + 4 * receiptDeviationMillis), leastHedgeMillis, latestMillis);
    }

    private void learn(long tookMillis) {
        if (meanReceiptMillis < 0) meanReceiptMillis = (double) tookMillis;
        receiptDeviationMillis += (Math.abs((double) tookMillis - meanReceiptMillis) - receiptDeviationMillis) / 4;
        meanReceiptMillis += ((double) tookMillis - meanReceiptMillis) / 8;
    }

    /** Null if the batch has already been forgotten. */
    private @Nullable Pending close(Offer<N, B> offer) {
        if (targetOf(offer) instanceof Target target) {
            target.unanswered.remove(offer);
            target.hedges.remove(offer);
        }
        for (Pending batch : pending) if (batch.open.remove(offer)) return batch;
        return null;
    }

    private @Nullable Target targetOf(Offer<N, B> offer) {
        for (Target target : targets) if (target.node.equals(offer.node())) return target;
        return null;
    }
}
