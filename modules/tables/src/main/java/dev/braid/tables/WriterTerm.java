package dev.braid.tables;

import dev.braid.cluster.Topology;
import dev.braid.control.messaging.Seconds;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.OneOff;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.ingest.SaveOutcome;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One member's sole right to save changes to tables, in a run of windows. It saves a bid for a window, and then reads the log: if that has
 * no rival's bid in the way, the windows up to that one are its own. Of two rivals at least one sees the other. A batch that misses its window counts
 * nowhere, so a writer that has stalled or died can do nothing once its last window is sealed, and no clock is trusted.
 * It bids for a window only as that begins, so that a successor can have the next. See journal/one-writer.md.
 */
final class WriterTerm {
    /** No table's stream has a name without a number. */
    private static final String STREAM = "writers";

    private static final String BID = "bid", WITHDRAWAL = "withdrawal";
    private static final Schema NO_ROWS = new Schema(List.of(new Field("ts", Type.TIMESTAMP, false)));

    /** Unless it is urged, a term doesn't begin while another has had one of so many windows, and is probably about to bid again. */
    private static final long COURTESY_WINDOWS = 3;

    /** After a longer break it is cheaper to begin another term than to read all the windows since. */
    private static final long MOST_LAPSED_WINDOWS = 30;

    /** A trio takes no batch from over 10 s ahead. */
    private static final long MOST_WINDOWS_AHEAD = 9;

    private static final long REVIEW_NANOS = Seconds.nanos(0.02);
    private static final long STUCK_NANOS = Seconds.nanos(1.5);
    private static final long URGED_NANOS = Seconds.nanos(1);
    private static final long NONE = -1;

    private record Waiter(long window, Runnable then) {}

    /** @param rivalsLast the last window for which another term has bid, or {@link #NONE} */
    private record Log(long openFrom, long rivalsLast) {}

    private final long id;
    private final TableAccess.Parts node;
    private final Loop loop;
    private final BooleanSupplier isWanted;
    private final LongSupplier leadMillis;
    private final Runnable changed;
    private final List<Waiter> waiters = new ArrayList<>();
    private long firstWindow = NONE, lastWindow = NONE;
    private long trioAheadMillis;
    private long openFrom, readNanos;
    private long lastNumber;
    private long bids;
    private Loop.Timer timer = () -> {};
    private Runnable cancelReading = () -> {};
    private long progressNanos;
    private long urgedUntilNanos;
    private boolean isBusy, isOver;

    /**
     * @param leadMillis how far ahead it should hold windows
     * @param changed runs when it has gained windows, or has ended
     */
    WriterTerm(TableAccess.Parts node, BooleanSupplier isWanted, LongSupplier leadMillis, Runnable changed) {
        this.node = node;
        this.isWanted = isWanted;
        this.leadMillis = leadMillis;
        this.changed = changed;
        loop = node.loop();
        id = loop.random().nextLong();
        urgedUntilNanos = progressNanos = loop.nanos();
        loop.defer(this::review);
    }

    boolean isOver() {
        return isOver;
    }

    /** Whether it has probably had no rival. Only {@link #onceHeld} makes sure of a window. */
    boolean isCurrent() {
        return !isOver && lastWindow != NONE && lastWindow >= Windows.of(trioMillis()) - 1;
    }

    /** A node hears no writer. */
    void urge() {
        urgedUntilNanos = loop.nanos() + URGED_NANOS;
    }

    /** False if it can neither gain windows nor name a rival, as when it is cut off from the other members. */
    boolean isGettingOn() {
        return loop.nanos() - progressNanos < STUCK_NANOS;
    }

    /** Whether the earlier terms' windows are known to be sealed, so that no change can get a lower number any more. */
    boolean isAlone() {
        return openFrom >= firstWindow;
    }

    /** It names the term. All earlier terms' windows are before it, and must be sealed before a table is read for a change. */
    long firstWindow() {
        return firstWindow;
    }

    long trioMillis() {
        return loop.nanos() / 1_000_000 + trioAheadMillis;
    }

    /**
     * Gives the first of so many numbers, which are higher than all that this or an earlier term has given, and no higher than an open window
     * allows. They grow by the microsecond, so that they tell no tenant how busy the others are.
     */
    long takeNumbers(int count) {
        long micros = Math.min((loop.nanos() - readNanos) / 1000, TableDefinition.firstNumber(1) / 2);
        long first = Math.max(lastNumber + 1, TableDefinition.firstNumber(Math.max(firstWindow, openFrom)) + micros);
        lastNumber = first + count - 1;
        return first;
    }

    /** Goes on once a window is this term's, and never if it ends first. */
    void onceHeld(long window, Runnable then) {
        if (isOver) return;
        if (window <= lastWindow) then.run();
        else {
            waiters.add(new Waiter(window, then));
            review();
        }
    }

    /** The next term, at any member, begins once this one's windows are sealed. The fate of all its batches is then known. */
    void end() {
        if (isOver) return;
        isOver = true;
        timer.cancel();
        cancelReading.run();
        changed.run();
    }

    private void review() {
        if (isBusy || isOver) return;
        timer.cancel();
        long present = Windows.of(trioMillis());
        if (!isWanted.getAsBoolean() || (hasBegun() && present > lastWindow + MOST_LAPSED_WINDOWS)) end();
        else if (!isCurrent()) read(this::bidUnlessRivalled);
        else if (wantedWindow() > lastWindow) bid(wantedWindow());
        else timer = loop.schedule((Windows.endMillis(present) - trioMillis()) * 1_000_000, this::review);
    }

    private boolean hasBegun() {
        return lastWindow != NONE;
    }

    private long wantedWindow() {
        long window = Windows.of(trioMillis() + leadMillis.getAsLong());
        for (Waiter waiter : waiters) window = Math.max(window, waiter.window());
        return Math.min(window, Windows.of(trioMillis()) + MOST_WINDOWS_AHEAD);
    }

    private void bidUnlessRivalled(Log log) {
        boolean isUrged = loop.nanos() - urgedUntilNanos < 0;
        if (hasBegun()
                ? log.rivalsLast() > lastWindow
                : !isUrged && log.rivalsLast() >= log.openFrom() - COURTESY_WINDOWS) giveWay(log);
        else bid(Math.max(wantedWindow(), Math.max(lastWindow, log.rivalsLast()) + 1));
    }

    /** A term that has begun may outlast a rival that withdraws, but not its own windows. */
    private void giveWay(Log log) {
        progressNanos = loop.nanos();
        if (hasBegun() && lastWindow < log.openFrom()) end();
        else reviewSoon();
    }

    private void reviewSoon() {
        isBusy = false;
        timer = loop.schedule(REVIEW_NANOS + loop.random().nextLong(REVIEW_NANOS), this::review);
    }

    private void bid(long window) {
        isBusy = true;
        bids++;
        save(BID, window, outcome -> {
            if (isOver) return;
            boolean counts = outcome instanceof SaveOutcome.Saved receipt
                    && receipt.lateWindows().isEmpty();
            read(log -> {
                if (log.rivalsLast() >= (hasBegun() ? lastWindow + 1 : window)) {
                    save(WITHDRAWAL, window, _ -> {});
                    giveWay(log);
                } else if (counts && window >= log.openFrom()) gain(window, log);
                else reviewSoon();
            });
        });
    }

    private void gain(long window, Log log) {
        if (!hasBegun()) firstWindow = Math.max(log.openFrom(), log.rivalsLast() + 1);
        lastWindow = window;
        progressNanos = loop.nanos();
        if (log.openFrom() > openFrom) {
            openFrom = log.openFrom();
            readNanos = loop.nanos();
        }
        isBusy = false;
        loop.defer(this::review);
        List<Waiter> due =
                waiters.stream().filter(waiter -> waiter.window() <= window).toList();
        waiters.removeAll(due);
        for (Waiter waiter : due) if (!isOver) waiter.then().run();
        changed.run();
    }

    /** Reads the bids for the open windows, and for all after its own. */
    private void read(Consumer<Log> then) {
        isBusy = true;
        long from = hasBegun() ? lastWindow + 1 : Long.MAX_VALUE;
        cancelReading = new OpenChanges(node, STREAM, 0, from, COURTESY_WINDOWS, _ -> {}, () -> {}, found -> {
            trioAheadMillis = found.trioMillis() - loop.nanos() / 1_000_000;
            if (found.savedFrom() > from) end();
            else then.accept(new Log(found.openFrom(), rivalsLastIn(found.saved())));
        })::cancel;
    }

    private long rivalsLastIn(List<Batch> saved) {
        var standing = new HashMap<Digest, Long>();
        for (Batch batch : saved)
            if (batch.source().equals(BID) && idOf(batch).high() != id)
                standing.put(idOf(batch), Windows.of(batch.from()));
        for (Batch batch : saved) if (batch.source().equals(WITHDRAWAL)) standing.remove(idOf(batch));
        return standing.values().stream().reduce(NONE, Math::max);
    }

    /** Its term, and the bid's number within that. */
    private static Digest idOf(Batch batch) {
        return Objects.requireNonNull(batch.oneOff()).id();
    }

    private void save(String kind, long window, Consumer<SaveOutcome> reply) {
        long start = Windows.startMillis(window);
        Batch batch = Batch.of(kind, start, start + 1, true, new Rows(NO_ROWS))
                .asOneOff(new OneOff(OneOff.Timing.GIVEN, new Digest(id, bids)));
        node.ingest().save(Topology.TABLES, STREAM, batch, reply);
    }
}
