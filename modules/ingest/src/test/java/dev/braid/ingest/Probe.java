package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A source that makes batches at a steady pace, and declares that span. It hedges after 50 ms, or naively keeps to one node for up to 3 s. */
final class Probe {
    private static final Logger LOG = LoggerFactory.getLogger(Probe.class);
    private static final long HEDGE_MILLIS = 50, LONGEST_HEDGE_MILLIS = 250, TIMEOUT_MILLIS = 3000, RETRY_MILLIS = 100;
    private static final long HEADS_UP_MILLIS = 100;

    /** A batch and its first receipt. */
    static final class Sent {
        final Batch batch;
        SaveOutcome.Saved receipt;
        long receiptMillis;

        Sent(Batch batch) {
            this.batch = batch;
        }
    }

    final String name;
    final List<Sent> sent = new ArrayList<>();
    long clockMillis;
    long batchMillis = 250;
    int rows = 3;

    /** What it declares, or 0. */
    int failoverMillis;

    long hedgeMillis = HEDGE_MILLIS;

    /** What its heads-ups ask for, or 0 if it sends none. */
    int headsUpMillis;

    /** How long its requests queue before a node sees them. */
    long queueMillis;

    /** How many batches it has in flight at most, unless it is naive. */
    int lanes = 4;

    /** Whether it offers every batch to its first node, whichever took the last. */
    boolean returnsHome;

    /** Whether it sends each batch to the next of the site's nodes. */
    boolean takesTurns;

    /** Whether it offers each batch first to any node, as behind a balancer. */
    boolean wanders;

    /** Whether its newest batch goes ahead of its backlog. */
    boolean sendsNewestFirst;

    /** What it sends through, by node, if it has no connections of its own. */
    List<ConnectionPool> pools = List.of();

    /** Where in their period its batches end. */
    long phaseMillis;

    /** Whether it has done anything for which the site may give up on it. */
    boolean atFault;

    boolean dead;

    /** Where its next batch goes first. */
    int node;

    /** When a node last gave it a receipt, needed or not. */
    long answeredMillis;

    private final TestSite site;
    private final boolean naive;
    private final ArrayDeque<Sent> backlog = new ArrayDeque<>();
    private int inFlight;
    private int receipted;
    private long warnedUntil;
    private long until;
    private long silentUntilMillis;
    private boolean isWarningNext;
    private boolean leaving;
    private boolean stopped;
    private boolean vanished;

    Probe(TestSite site, String name, int home, boolean naive) {
        this.site = site;
        this.name = name;
        this.naive = naive;
        node = home;
        after(0, this::announce);
    }

    /** Promises to hedge within so long, and takes all of that time. */
    Probe declare(int millis) {
        hedgeMillis = failoverMillis = millis;
        headsUpMillis = 0;
        return this;
    }

    /** Declares 0, and asks for the time in which it hedges only when a window lacks a receipt. */
    Probe sendHeadsUps(int millis) {
        failoverMillis = 1;
        hedgeMillis = headsUpMillis = millis;
        return this;
    }

    Probe sendHeadsUps() {
        return sendHeadsUps((int) HEDGE_MILLIS);
    }

    void leave() {
        leaving = true;
    }

    void die() {
        LOG.debug("{} dies at {}", name, until);
        atFault = stopped = dead = true;
    }

    /** Dies, and doesn't finish sending what it has made either. */
    void vanish() {
        die();
        vanished = true;
    }

    void fallSilent(long millis) {
        atFault = true;
        silentUntilMillis = site.world.millis() + millis;
    }

    boolean isDone() {
        return stopped && backlog.isEmpty() && inFlight == 0;
    }

    /** Whether the site may count it as missing: it was late, or this is the first window to wait for it in vain. */
    boolean mayBeMissingFrom(long window) {
        for (Sent one : sent) if (one.receipt.lateWindows().contains(window)) return true;
        long first = Windows.of(sent.getLast().batch.until());
        return dead
                && window >= first
                && window <= Math.max(first, Windows.of(sent.getLast().receipt.openFromMillis()));
    }

    /** The windows that it was late in, though the site had promised to wait for it. */
    SortedSet<Long> lateWindows() {
        var late = new TreeSet<Long>();
        for (Sent one : sent) if (one.receipt != null) late.addAll(one.receipt.lateWindows());
        return late.isEmpty()
                ? late
                : late.tailSet(Windows.of(sent.getFirst().receipt.openFromMillis()));
    }

    private void announce() {
        until = Math.floorDiv(site.world.millis() + clockMillis - phaseMillis, batchMillis) * batchMillis + phaseMillis;
        emit(TestSite.batch(name, Windows.startMillis(Windows.of(until - 1)), until, false, 0));
    }

    private void emit(Batch batch) {
        sent.add(new Sent(batch));
        backlog.add(sent.getLast());
        pump();
        if (headsUpMillis > 0) after(HEADS_UP_MILLIS, this::warn);
        after(until + batchMillis - clockMillis - site.world.millis(), () -> {
            if (stopped) return;
            stopped = leaving;
            until += batchMillis;
            emit(TestSite.batch(name, until - batchMillis, until, leaving, rows));
        });
    }

    private void warn() {
        while (receipted < sent.size() && sent.get(receipted).receipt != null) receipted++;
        long now = site.world.millis() + clockMillis, ended = Windows.startMillis(Windows.of(now));
        if (receipted == sent.size() || vanished) return;
        Batch oldest = sent.get(receipted).batch;
        if (oldest.until() > now - HEADS_UP_MILLIS) return;
        if (!isWarningNext)
            after(ended + Windows.LENGTH_MILLIS - now, () -> {
                isWarningNext = false;
                warn();
            });
        isWarningNext = true;
        if (oldest.from() >= ended || warnedUntil == ended || site.world.millis() < silentUntilMillis) return;
        warnedUntil = ended;
        for (int target = 0; target < site.ids.size(); target++) site.sendHeadsUp(target, name, ended, headsUpMillis);
    }

    private void pump() {
        if (site.world.millis() < silentUntilMillis) {
            after(silentUntilMillis - site.world.millis(), this::pump);
            return;
        }
        while (!backlog.isEmpty() && inFlight < (naive || sent.getFirst().receipt == null ? 1 : lanes)) {
            inFlight++;
            Sent next = sendsNewestFirst ? backlog.removeLast() : backlog.remove();
            if (queueMillis == 0) attempt(next, node, hedgeMillis);
            else after(queueMillis, () -> attempt(next, node, hedgeMillis));
        }
    }

    private void attempt(Sent one, int target, long hedgeMillis) {
        if (one.receipt != null || vanished) return;
        Runnable moveOn =
                () -> attempt(one, (target + 1) % site.ids.size(), Math.min(2 * hedgeMillis, LONGEST_HEDGE_MILLIS));
        long deadline = site.world.millis() + TIMEOUT_MILLIS;
        Loop.Timer timer = after(naive ? TIMEOUT_MILLIS : hedgeMillis, moveOn);
        send(target, one.batch, outcome -> {
            if (site.world.millis() >= deadline) return;
            switch (outcome) {
                case SaveOutcome.Saved receipt -> saved(one, target, receipt);
                case SaveOutcome.Unavailable _, SaveOutcome.Overloaded _ -> {
                    if (!naive) return;
                    timer.cancel();
                    after(RETRY_MILLIS, moveOn);
                }
                default -> throw new AssertionError(name + " was refused: " + outcome);
            }
        });
    }

    private void send(int target, Batch batch, Consumer<SaveOutcome> reply) {
        var declaration = new Declaration(failoverMillis, (int) Math.min(batchMillis, Declaration.MOST_SPAN_MILLIS));
        if (pools.isEmpty()) site.send(target, TestSite.STREAM, batch, declaration, reply);
        else pools.get(target).send(batch, declaration, reply);
    }

    private void saved(Sent one, int target, SaveOutcome.Saved receipt) {
        answeredMillis = site.world.millis();
        if (one.receipt != null) {
            if (!receipt.lateWindows().equals(one.receipt.lateWindows()))
                throw new AssertionError("two receipts differ");
            return;
        }
        if (one.equals(sent.getFirst()) || !receipt.lateWindows().isEmpty())
            LOG.debug("{} (naive: {}) got {} for {} from {}", name, naive, receipt, one.batch.until(), target);
        one.receipt = receipt;
        one.receiptMillis = site.world.millis();
        if (takesTurns) node = (target + 1) % site.ids.size();
        else if (wanders) node = Math.floorMod(one.batch.digest().low(), site.ids.size());
        else if (!returnsHome) node = target;
        inFlight--;
        pump();
    }

    private Loop.Timer after(long millis, Runnable task) {
        return site.world.after(Duration.ofMillis(millis), task);
    }
}
