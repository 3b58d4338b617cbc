package dev.braid.client;

import java.util.ArrayList;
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
 * While the whole site is slow, a source spreads its batches over the nodes, so that each takes what it can. After a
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
    private static final long HOME_RETRY_MILLIS = 10_000;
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
        int unanswered;

        Target(N node) {
            this.node = node;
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
    private List<Target> targets;
    private Target home;
    private Target preferred;
    private long homeRetryMillis;
    private long wakeMillis = NEVER;
    private int inFlightLimit;
    private int savedBytes;
    private double hedgeBudget;
    private double meanReceiptMillis = -1;
    private double receiptDeviationMillis;

    /** Each source has a home among the nodes, drawn at random, which spreads a site's sources evenly. */
    public SendSchedule(
            List<N> nodes, int mostInFlight, int leastHedgeMillis, int failoverMillis, RandomGenerator random) {
        this.random = random;
        this.mostInFlight = mostInFlight;
        hedgeBudget = inFlightLimit = mostInFlight;
        failover = new FailoverTime(failoverMillis);
        this.leastHedgeMillis = Math.min(leastHedgeMillis, failover.latestHedgeMillis());
        targets = nodes.stream().map(Target::new).toList();
        preferred = home = targets.get(random.nextInt(targets.size()));
    }

    /** Sends to these nodes from now on, as when a receipt has named the source's own trio. */
    public void use(List<N> nodes) {
        if (nodes.equals(nodes())) return;
        targets = nodes.stream().map(Target::new).toList();
        preferred = home = targets.get(random.nextInt(targets.size()));
    }

    public List<N> nodes() {
        return targets.stream().map(target -> target.node).toList();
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
            boolean triesHome = triesHome(batch, nowMillis);
            boolean hasPlace = place < inFlightLimit || fitsALongPath(batch, place, bytesInFlight + reservedBytes);
            long due = triesHome ? nowMillis : Math.max(dueMillis(batch, hasPlace), target.notBeforeMillis);
            if (due > nowMillis) {
                wakeMillis = Math.min(wakeMillis, due);
                continue;
            }
            if (triesHome) homeRetryMillis = nowMillis + HOME_RETRY_MILLIS;
            else if (batch.offers == 1 && !batch.open.isEmpty()) hedgeBudget = Math.max(0, hedgeBudget - 1);
            if (batch.offers++ == 0) batch.firstOfferMillis = nowMillis;
            Target asked = triesHome ? home : target;
            asked.unanswered++;
            batch.overtaken = false;
            batch.open.add(new Offer<>(
                    asked.node,
                    batch.batch,
                    nowMillis,
                    // On a full link a heads-up may queue, and another node gets the batch only after its timeout.
                    uplink.hasRoomFor(bytesInFlight + 2L * batch.bytes) ? 0 : MOST_FAILOVER_MILLIS,
                    uplink.patienceMillis(batch.bytes),
                    bytesInFlight + batch.bytes));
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
        Pending batch = close(offer);
        boolean first = batch != null;
        long tookMillis = nowMillis - offer.atMillis();
        if (targetOf(offer) instanceof Target target) {
            target.failures = 0;
            if (first && preferred.equals(home))
                homeRetryMillis = nowMillis + HOME_RETRY_MILLIS / 2 + random.nextLong(HOME_RETRY_MILLIS);
            if (first || (target.equals(home) && tookMillis <= hedgeMillis())) preferred = target;
        }
        if (batch == null) return;
        remove(offer.batch());
        for (Pending other : pending)
            if (!other.open.isEmpty()
                    && other.open.getLast().atMillis() < offer.atMillis()
                    && isLike(other, batch.bytes)) other.overtaken = true;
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
        return batch.open.getFirst().atMillis() + (paid ? hedgeMillis() : failover.latestHedgeMillis());
    }

    /** A source that left its home node sends it a spare copy now and then, so that finding it still down costs no time. */
    private boolean triesHome(Pending batch, long nowMillis) {
        return batch.offers == 1
                && batch.open.size() == 1
                && !failover.isSiteBusy()
                && !preferred.equals(home)
                && !isAsked(batch, home)
                && nowMillis >= Math.max(homeRetryMillis, home.notBeforeMillis);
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
            if (best == null || sooner < 0 || (sooner == 0 && isMorePromising(target, best))) best = target;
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
                && home.failures == 0
                && inFlightLimit == mostInFlight;
    }

    private boolean isLike(Pending batch, int bytes) {
        return batch.bytes <= 2L * bytes + HEADER_BYTES;
    }

    private boolean isMorePromising(Target one, Target other) {
        if (one.failures != other.failures) return one.failures < other.failures;
        return failover.isSiteBusy() && one.unanswered < other.unanswered;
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
        if (targetOf(offer) instanceof Target target && target.unanswered > 0) target.unanswered--;
        for (Pending batch : pending) if (batch.open.remove(offer)) return batch;
        return null;
    }

    private @Nullable Target targetOf(Offer<N, B> offer) {
        for (Target target : targets) if (target.node.equals(offer.node())) return target;
        return null;
    }
}
