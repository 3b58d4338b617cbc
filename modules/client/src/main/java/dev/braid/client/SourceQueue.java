package dev.braid.client;

import dev.braid.client.IngestEndpoint.Outcome;
import dev.braid.client.SendSchedule.HeadsUp;
import dev.braid.client.SendSchedule.Offer;
import dev.braid.frame.Batch;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SendSchedule} for the threads that wait on one source's batches. Each request has a thread of its own. */
final class SourceQueue {
    private static final int LEAST_HEDGE_MILLIS = 50;
    private static final long TRIO_CHECK_MILLIS = 60_000;

    private final class Delivery {
        final Batch batch;
        final BooleanSupplier mayLeave;
        final boolean onlyAsks;
        final Condition changed = lock.newCondition();
        final Map<URI, RefusedException> refusals = new HashMap<>();
        final Set<URI> tried = new HashSet<>();
        final Set<URI> failing = new HashSet<>();

        /** These may still hold a request, since the last that they got ended with no final reply. */
        final Set<URI> inDoubt = new HashSet<>();

        final Queue<IOException> troubles = new ArrayDeque<>();

        boolean withheld;
        boolean condemned;

        @Nullable
        Answer answer;

        @Nullable
        RefusedException refusal;

        Delivery(Batch batch, BooleanSupplier mayLeave, boolean onlyAsks) {
            this.onlyAsks = onlyAsks;
            this.mayLeave = mayLeave;
            this.batch = batch;
        }
    }

    private final IngestEndpoint endpoint;
    private final boolean sendsHeadsUps;
    private final ReentrantLock lock = new ReentrantLock();
    private final SendSchedule<URI, Delivery> schedule;

    /** The first of these keeps the schedule's timer. */
    private final Queue<Delivery> waiting = new ArrayDeque<>();

    private long nextTrioCheckMillis = Long.MIN_VALUE;
    private long refusalsInARow;

    /** @param awaited whether windows may be waiting for these batches */
    SourceQueue(IngestEndpoint endpoint, int mostInFlight, boolean awaited) {
        this.endpoint = endpoint;
        // One address may be a proxy's, which can take a heads-up to the silent node too. Such a sender declares
        // nothing.
        sendsHeadsUps = awaited && endpoint.nodes.count() > 1;
        schedule = new SendSchedule<>(
                endpoint.nodes.addresses(),
                mostInFlight,
                LEAST_HEDGE_MILLIS,
                endpoint.failoverMillis,
                new SplittableRandom());
    }

    /** Each attempt asks {@code mayLeave}, and at the first no the answer is null. */
    @Nullable
    Answer send(Batch batch, BooleanSupplier mayLeave, Consumer<IOException> trouble)
            throws RefusedException, InterruptedException {
        return deliver(new Delivery(batch, mayLeave, false), trouble);
    }

    /** Sends a batch for the sake of its refusal. No rows are at stake, so nodes that can't answer aren't waited for. */
    void ask(Batch batch, Consumer<IOException> trouble) throws RefusedException, InterruptedException {
        deliver(new Delivery(batch, () -> true, true), trouble);
    }

    private @Nullable Answer deliver(Delivery delivery, Consumer<IOException> trouble)
            throws RefusedException, InterruptedException {
        lock.lock();
        try {
            waiting.add(delivery);
            Batch batch = delivery.batch;
            schedule.add(delivery, batch.from(), batch.until(), batch.bytes().length);
            startWhatIsDue();
            while (true) {
                if (delivery.troubles.poll() instanceof IOException cause) tellUnlocked(trouble, cause);
                else if (delivery.answer instanceof Answer answer) return answer;
                else if (delivery.refusal instanceof RefusedException refusal) throw refusal;
                else if (delivery.withheld) return null;
                else if (!keepsTimer(delivery)) delivery.changed.await();
                else if (!delivery.changed.await(schedule.wakeMillis() - nowMillis(), TimeUnit.MILLISECONDS))
                    startWhatIsDue();
            }
        } finally {
            waiting.remove(delivery);
            schedule.remove(delivery);
            startWhatIsDue();
            lock.unlock();
        }
    }

    private boolean keepsTimer(Delivery delivery) {
        return delivery.equals(waiting.peek()) && schedule.wakeMillis() != SendSchedule.NEVER;
    }

    private void tellUnlocked(Consumer<IOException> trouble, IOException cause) {
        lock.unlock();
        try {
            trouble.accept(cause);
        } finally {
            lock.lock();
        }
    }

    private void startWhatIsDue() {
        while (schedule.next(nowMillis()) instanceof Offer<URI, Delivery> offer) {
            List<URI> others = schedule.nodes().stream()
                    .filter(node -> !node.equals(offer.node()))
                    .toList();
            Thread.startVirtualThread(() -> attempt(offer, others));
        }
        if (!(waiting.peek() instanceof Delivery timekeeper)) return;
        if (sendsHeadsUps
                && !timekeeper.onlyAsks
                && schedule.headsUp(nowMillis(), System.currentTimeMillis()) instanceof HeadsUp<URI> headsUp)
            for (URI node : headsUp.nodes()) Thread.startVirtualThread(() -> tell(node, headsUp, timekeeper));
        timekeeper.changed.signal();
    }

    private void tell(URI node, HeadsUp<URI> headsUp, Delivery waiter) {
        try {
            endpoint.tell(node, waiter.batch.source(), headsUp);
        } catch (RefusedException refusal) {
            var cause = new IOException("a heads-up to " + node.getAuthority() + " was " + refusal.getMessage());
            locked(() -> {
                waiter.troubles.add(cause);
                waiter.changed.signal();
            });
        }
    }

    private void attempt(Offer<URI, Delivery> offer, List<URI> others) {
        Delivery delivery = offer.batch();
        Outcome outcome = endpoint.post(offer, delivery.batch, others, delivery.mayLeave);
        locked(() -> {
            switch (outcome) {
                case Outcome.Saved(Answer answer, List<String> trio) -> {
                    schedule.saved(offer, nowMillis());
                    refusalsInARow = 0;
                    if (delivery.answer == null) delivery.answer = answer;
                    if (!endpoint.oneOffs && !trio.isEmpty() && nowMillis() >= nextTrioCheckMillis) {
                        nextTrioCheckMillis = nowMillis() + TRIO_CHECK_MILLIS;
                        Thread.startVirtualThread(() -> moveTo(trio));
                    }
                }
                case Outcome.Failed failed -> reachedAndFailed(offer, failed);
                case Outcome.Unreached(IOException cause) -> failed(offer, new Outcome.Failed(cause, false, 0));
                case Outcome.Condemned(RefusedException refusal) -> {
                    delivery.condemned = true;
                    reachedAndFailed(offer, new Outcome.Failed(refusal, false, 0));
                }
                case Outcome.TimedOut(IOException cause) -> {
                    schedule.tookTooLong(offer);
                    reachedAndFailed(offer, new Outcome.Failed(cause, false, 0));
                }
                case Outcome.Withheld _ -> {
                    schedule.withdraw(offer);
                    delivery.withheld = true;
                }
            }
            delivery.changed.signal();
        });
    }

    private void reachedAndFailed(Offer<URI, Delivery> offer, Outcome.Failed failed) {
        Set<URI> inDoubt = offer.batch().inDoubt;
        if (!(failed.cause() instanceof RefusedException)) inDoubt.add(offer.node());
        // Behind a single address, the reply may be another node's.
        else if (endpoint.nodes.count() > 1) inDoubt.remove(offer.node());
        failed(offer, failed);
    }

    private void failed(Offer<URI, Delivery> offer, Outcome.Failed failed) {
        Delivery delivery = offer.batch();
        List<URI> given = endpoint.nodes.addresses();
        // With a pause for each, a backlog would expire faster than it left.
        if (failed.cause() instanceof RefusedException refusal && refusal.saysExpired()) schedule.declined(offer);
        else schedule.failed(offer, nowMillis(), failed.overloaded(), failed.retryAfterMillis());
        delivery.tried.add(offer.node());
        if (failed.cause() instanceof RefusedException refusal) {
            delivery.refusals.put(offer.node(), refusal);
            refusalsInARow++;
        }
        delivery.refusal = verdict(delivery, given);
        if (delivery.refusal != null) {
            schedule.remove(delivery);
            return;
        }
        // The next node will soon agree, or save it.
        if (!(failed.cause() instanceof RefusedException refusal && refusal.blamesContent())
                || (refusal.saysAhead() && !delivery.inDoubt.isEmpty())) delivery.troubles.add(failed.cause());
        // A trio that a receipt named may have been replaced since, which the given nodes would know.
        if (failed.retryAfterMillis() == 0) delivery.failing.add(offer.node());
        if (delivery.failing.containsAll(schedule.nodes())) schedule.use(given);
    }

    /**
     * One node may have an old catalog or a wrong clock, so it takes most of them to condemn a batch, and all to refuse
     * anything else. A trio's own verdict needs only that the others were tried. A batch that is ahead of the clock
     * must also have no request left that could save it later. Null until then.
     */
    private @Nullable RefusedException verdict(Delivery delivery, List<URI> given) {
        Map<URI, RefusedException> refusals = delivery.refusals;
        List<RefusedException> blaming = refusals.values().stream()
                .filter(RefusedException::blamesContent)
                .toList();
        if (blaming.stream().anyMatch(RefusedException::saysAhead)
                && (schedule.isOpen(delivery) || !delivery.inDoubt.isEmpty())) return null;
        // A node that takes none of the site's batches has no say.
        long outsiders =
                refusals.values().stream().filter(each -> each.status() == 421).count();
        boolean enough = 2L * blaming.size() > schedule.nodes().size() - outsiders
                || ((delivery.onlyAsks || delivery.condemned) && delivery.tried.containsAll(given));
        // A stream only gains columns, so the node that knows of the most has the newest catalog.
        if (!blaming.isEmpty() && enough)
            return Collections.max(
                    blaming, Comparator.comparingInt(each -> each.knownColumns().length()));
        if (!refusals.keySet().containsAll(given) || refusalsInARow < Nodes.REFUSALS_IN_A_ROW) return null;
        return refusals.values().stream()
                .filter(each -> !each.blamesContent())
                .findFirst()
                .orElse(null);
    }

    private void moveTo(List<String> trio) {
        List<URI> usable =
                trio.stream().filter(endpoint::canUse).map(URI::create).toList();
        if (usable.size() > 1) locked(() -> schedule.use(usable));
    }

    private void locked(Runnable change) {
        lock.lock();
        try {
            change.run();
            startWhatIsDue();
        } finally {
            lock.unlock();
        }
    }

    private static long nowMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
