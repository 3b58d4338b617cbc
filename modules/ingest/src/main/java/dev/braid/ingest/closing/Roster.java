package dev.braid.ingest.closing;

import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.HeapShare;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Marks;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sources that a trio awaits. It follows from the stored batches and seals alone, so it needs no record of its own:
 * each batch is marked with whether its source was awaited, and each seal names those given up on.
 */
public final class Roster {
    /** Who took a batch from its source, besides the peers in slots 0 and 1. */
    public static final int SELF = 2, UNKNOWN = 3;

    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);
    private static final int MAX_SOURCES = 100_000;
    private static final long BYTES_PER_SOURCE = 400;

    /** A vote may name every source twice, and must fit into one message. */
    private static final int MAX_NAME_BYTES = 8 << 20;

    private static final long FORGET_MILLIS = 600_000;

    /** A source that has sent nothing for longer, beyond its grace, is silent to an operator. */
    private static final long LONGEST_PAUSE_MILLIS = 5000;

    private static final StreamDefinition UNDECLARED = StreamDefinition.withDefaultGraces("", new Schema(List.of()));

    final Availability availability;

    /** When a source's last batch was last stored here. */
    long lastStopAt = ReadThrough.NEVER;

    private final Ledger ledger;
    private final HeapShare heapShare;
    private final SealedWithout sealedWithout;
    private final LinkedHashMap<SourceId, Source> sources = new LinkedHashMap<>();
    private long nameBytes;
    private long rebuiltAt;
    private final ArrayList<Source> awaited = new ArrayList<>();
    private Function<String, @Nullable StreamDefinition> streams = _ -> null;
    private final long[] peersJudgedBefore = new long[2];

    /** Shared by nearly all the batches of a window. */
    private Marks awaitedMarks = new Marks(0, 0, 0);

    /** Those that this member gave up on in the last window that it judged. */
    private List<SourceId> lastAbsent = List.of();

    // Coverage only grows, so each source is looked at about once a window.
    private long checkedWindow;
    private int checked;
    private int checkedHere;

    public Roster(Ledger ledger, Availability availability, HeapShare heapShare) {
        this.heapShare = heapShare;
        this.ledger = ledger;
        this.availability = availability;
        sealedWithout = new SealedWithout(ledger);
    }

    public void configure(Function<String, @Nullable StreamDefinition> definitions) {
        streams = definitions;
        for (Source source : sources.values()) source.stream = definition(source.id);
    }

    public boolean hasRoomFor(SourceId id) {
        return (sources.size() < heapShare.of(MAX_SOURCES) && nameBytes < heapShare.of(MAX_NAME_BYTES))
                || sources.containsKey(id)
                || id.equals(SourceId.VOTES)
                || id.isCarrier();
    }

    /** Whether it has, or may begin, a record of a source. */
    boolean keeps(SourceId id) {
        return !id.isCarrier() && hasRoomFor(id);
    }

    public long heapBytes() {
        return sources.size() * BYTES_PER_SOURCE + nameBytes;
    }

    /** Whether a source has been awaited in every window from this one on. */
    public boolean isAwaitedSince(SourceId id, long window) {
        return sources.get(id) instanceof Source source && source.awaited && source.awaitedFromWindow <= window;
    }

    /** Whether a source is awaited, and has yet to send its last batch. */
    public boolean expectsMoreOf(SourceId id) {
        return sources.get(id) instanceof Source source && source.awaited && source.isRunning();
    }

    /** Whether a source was given up on, and a batch that ends then doesn't bring it back to the present. */
    public boolean staysBehind(SourceId id, long until, long nowMillis) {
        return isCatchingUp(id)
                && until < arrivalMillis(nowMillis) - definition(id).graceMillis();
    }

    long judgedBefore() {
        return ledger.judgedBefore();
    }

    public int awaitedCount() {
        return awaited.size();
    }

    /** Whether it knows nothing of the source of a stored batch, although that was to go on sending. */
    public boolean hasForgotten(Label held) {
        return !held.last() && !held.source().isOneOff() && newestUntil(held.source()) == 0 && keeps(held.source());
    }

    /** The end of the source's newest batch, or 0 if it has sent none lately. */
    public long newestUntil(SourceId id) {
        Source source = sources.get(id);
        return source == null ? 0 : source.newestUntil;
    }

    /**
     * The first window that a batch's receipt can promise to wait in: its source is awaited here since, and no peer had
     * judged that.
     */
    public long promise(Label batch, long onTimeFrom) {
        Source source = sources.get(batch.source());
        long window = Math.max(onTimeFrom, peersJudgedBefore());
        if (source == null) return Math.max(window, ledger.judgedBefore());
        boolean isFirst = batch.marks().awaitedFrom() != Marks.NEVER && source.hasSentOnly(batch.from(), batch.until());
        // A member that was cut off drops, as it skips ahead, a source that came to it meanwhile.
        if (isFirst && source.mayBeAnnounced() && mayAnnounce(source, batch)) await(source, batch);
        window = Math.max(window, source.awaited ? source.awaitedFromWindow : ledger.judgedBefore());
        if (isFirst) source.markedFromWindow = Math.max(source.markedFromWindow, window);
        return window;
    }

    /** Notes a batch that this member took from its source, and returns the label to store it under. */
    public Label take(Label batch, BooleanSupplier isEmpty, long nowMillis) {
        if (batch.source().isCarrier()) return unawaited(batch, batch.source());
        Source source = source(batch.source());
        // A run that follows a crash begins as any other, with an empty batch, and leaves a gap.
        boolean isRestart =
                !source.awaited && source.wasGivenUpOn && batch.from() > source.newestUntil && isEmpty.getAsBoolean();
        boolean isNew = source.newestUntil == 0 || batch.until() > source.stopsUntil;
        boolean isCurrent = batch.until() >= arrivalMillis(nowMillis) - source.stream.graceMillis();
        boolean joins = isCurrent
                || (isNew && mayAnnounce(source, batch))
                || (isRestart && mayHaveBeenHeldUp(source, batch))
                || comesOver(batch);
        return hear(source, batch, SELF, joins, nowMillis);
    }

    /** Notes a batch that a peer has just taken, or one fetched later, and returns the label to store it under. */
    public Label copy(Label batch, int taker, long nowMillis) {
        if (batch.source().isCarrier()) return unawaited(batch, batch.source());
        Source source = source(batch.source());
        long awaitedFrom = batch.marks().awaitedFrom();
        // A taker that has restarted may have taken it for a new source's first.
        boolean isBacklog = !source.mayBeAnnounced()
                && source.isRunning()
                && batch.from() <= source.newestUntil
                && batch.until() < openMillis() - Windows.DEADLINE_MILLIS;
        boolean joins = !source.awaited
                && !isBacklog
                && awaitedFrom != Marks.NEVER
                && (batch.until() >= openMillis()
                        || (awaitedFrom > source.lapsedInWindow
                                && (taker != UNKNOWN || isOwedSince(source, awaitedFrom))));
        return hear(source, batch, taker, joins, nowMillis);
    }

    /**
     * Notes that a source has sent a batch again. If that is its first, it has yet to learn when it is awaited from.
     *
     * @param sent as the taker has labelled it
     * @return its label, with a new mark if only now is its source awaited
     */
    public Label repeat(Label held, Label sent, int taker) {
        Source source = sources.get(held.source());
        if (source == null || held.until() != source.newestUntil) return held;
        source.sendsHere |= taker == SELF;
        boolean announces = source.mayBeAnnounced()
                && (taker == SELF
                        ? mayAnnounce(source, held)
                        : sent.marks().awaitedFrom() >= ledger.sealedBefore() - Ledger.LOOKBACK_WINDOWS);
        if (announces) await(source, held);
        Marks marks = held.marks();
        if (!source.awaited || marks.awaitedFrom() >= source.awaitedFromWindow) return held;
        return held.with(source.id, new Marks(marks.countsFrom(), marks.ownFrom(), ledger.judgedBefore()));
    }

    /** The label to copy a resent batch under. Its old mark would make a peer that lacks it await a source that is gone. */
    public Label resent(Label held) {
        Source source = sources.get(held.source());
        if (source != null && (source.awaited || (source.mayBeAnnounced() && held.until() == source.newestUntil)))
            return held;
        return held.with(
                held.source(), new Marks(held.marks().countsFrom(), held.marks().ownFrom(), Marks.NEVER));
    }

    /** Starts afresh from the batches of the live windows. */
    public void rebuild(Store store, long nowMillis) {
        sources.clear();
        nameBytes = 0;
        rebuiltAt = availability.nowAt();
        awaited.clear();
        checked = checkedHere = 0;
        var labels = new ArrayList<Label>();
        long first = ledger.sealedBefore() - Ledger.LIVE_SEALED_WINDOWS;
        for (long page = store.nextPage(Page.of(first)); page != Long.MAX_VALUE; page = store.nextPage(page + 1))
            for (Entry entry : store.entries(page))
                if (entry.label().kind() == Label.Kind.BATCH && entry.label().lastWindow() >= first)
                    labels.add(entry.label());
        // A source may have been awaited lately on the strength of an older batch.
        for (Label label : store.batchesStoredSince(first, ledger.sealedBefore() - Ledger.LOOKBACK_WINDOWS))
            if (label.lastWindow() < first && label.marks().awaitedFrom() >= first) labels.add(label);
        labels.sort(Comparator.comparingLong(Label::from));
        for (Label label : labels) copy(label, UNKNOWN, nowMillis);
        for (Label label : labels)
            if (sources.get(label.source()) instanceof Source source && cameJustInTime(source, label))
                await(source, label);
        // Their next batches may be the backlog of an outage, which must not pass for slow clocks.
        for (Source source : awaited) source.budget.leastLagMillis = 0;
        // The seals of closed windows are still to come, and may give up on a source that nothing later has vouched
        // for.
        for (Source source : awaited)
            source.awaitedFromWindow = Math.min(source.awaitedFromWindow, source.markedFromWindow);
        // Otherwise a resend of one of a dead source's batches would pass for its announcement.
        long oldest = Math.max(ledger.firstWindow(), ledger.sealedBefore() - Ledger.LOOKBACK_WINDOWS);
        for (long window = oldest; window < ledger.sealedBefore(); window++)
            if (ledger.seal(window) instanceof Seal seal)
                for (SourceId id : seal.missing())
                    if (sources.get(id) instanceof Source source) {
                        source.wasGivenUpOn = true;
                        source.lapsedInWindow = window;
                        if (source.awaited && source.newestUntil < Windows.endMillis(window)) lapse(source, window);
                    }
    }

    /** Batches that came between a member's giving up and its closing have no mark, yet keep their source awaited if no seal names it. */
    private boolean cameJustInTime(Source source, Label earlier) {
        long markedFrom = earlier.marks().awaitedFrom();
        if (source.awaited || markedFrom == Marks.NEVER) return false;
        if (source.newestUntil < openMillis() || source.stopsUntil <= openMillis()) return false;
        return LongStream.range(
                        Math.max(markedFrom, ledger.sealedBefore() - Ledger.LOOKBACK_WINDOWS), ledger.sealedBefore())
                .noneMatch(window -> sealedWithout.names(window, source.id));
    }

    /** Whether a source's present run had begun before a window. */
    public boolean beganBefore(SourceId id, long window) {
        return sources.get(id) instanceof Source source && source.firstFrom < Windows.startMillis(window);
    }

    /**
     * Follows a seal. Silent sources that several seals in a row have done without are awaited here alone.
     *
     * @param holdsItsBatches a member that has only heard of the seal can't tell whom it does without
     */
    public void sealed(long window, List<SourceId> missing, BooleanSupplier holdsItsBatches, long nowMillis) {
        gaveUp(window, missing, nowMillis);
        if (window == ledger.judgedBefore() - 1) awaitThoseJustInTime(window, missing);
        var leftBehind = new ArrayList<Source>();
        for (Source source : awaited)
            if (isLeftBehind(source, window) && !source.covers(window)) leftBehind.add(source);
        if (!leftBehind.isEmpty() && holdsItsBatches.getAsBoolean())
            for (Source source : leftBehind) lapse(source, window);
    }

    /** Follows this member's own judgement of a window. */
    void judged(long window, List<SourceId> absent, long nowMillis) {
        gaveUp(window, absent, nowMillis);
        lastAbsent = absent;
    }

    /** Whether the last window that was judged gave up on sources, and has no seal yet. */
    boolean givingUpIsUnsealed() {
        return !lastAbsent.isEmpty() && ledger.sealedBefore() < ledger.judgedBefore();
    }

    /** A seal doesn't name a source whose batch came before the closing, so a later one must, unless the source keeps up. */
    private void awaitThoseJustInTime(long window, List<SourceId> missing) {
        Set<SourceId> named = Set.copyOf(missing);
        for (SourceId id : lastAbsent)
            if (sources.get(id) instanceof Source source
                    && !named.contains(id)
                    && !source.awaited
                    && source.lapsedInWindow == window
                    && source.newestUntil >= Windows.endMillis(window)) {
                source.awaited = true;
                awaited.add(source);
            }
        lastAbsent = List.of();
    }

    /** Stops awaiting the sources given up on in a window, unless they have been at the present since, as after a restart. */
    private void gaveUp(long window, List<SourceId> missing, long nowMillis) {
        for (SourceId id : missing) {
            Source source = sources.get(id);
            if (source == null || !source.awaited) continue;
            boolean isBack = source.newestUntil >= Windows.endMillis(window);
            if (isBack && source.awaitedFromWindow > window) continue;
            source.wasGivenUpOn = true;
            if (isBack && (source.promptUntil >= Windows.endMillis(window) || source.isCurrent(nowMillis))) {
                source.awaitedFromWindow = window + 1;
                source.since = Math.max(source.since, source.coverage.nextStart(Windows.endMillis(window)));
            } else lapse(source, window);
        }
    }

    /** Stops awaiting the sources that never reached a window which this member skipped to. */
    public void skippedTo(long window) {
        for (Source source : List.copyOf(awaited)) if (isLeftBehind(source, window)) lapse(source, window - 1);
    }

    /**
     * Expects nothing more from a source up to a window, but goes on awaiting it after that. In a window that is judged again, the source first
     * has its long lease to send all that it had under way.
     */
    public void forgive(SourceId id, long throughWindow) {
        if (!(sources.get(id) instanceof Source source)) return;
        boolean isJudgedAgain = ledger.countsFrom() < Math.min(ledger.closedBefore(), throughWindow + 1);
        if (isJudgedAgain && availability.uptimeMillisSince(rebuiltAt) < source.lease.longMillis()) return;
        source.since = Math.max(source.since, Windows.endMillis(throughWindow));
    }

    /** Stops waiting for every source that is not sending now, and returns how many those are. */
    public int releaseSilent(long nowMillis) {
        return release(source -> isSending(source, nowMillis), nowMillis);
    }

    /**
     * Stops waiting for the sources that have not even asked for longer than an outage may last. It goes by the clock, since
     * a member with a full disk still sees requests. One that tries two members is spared by one of any two.
     */
    public void releaseGone(long nowMillis) {
        long now = availability.nowAt();
        release(source -> source.overdueMillis(now) <= source.lease.longestMillis(), nowMillis);
    }

    private int release(Predicate<Source> spared, long nowMillis) {
        int released = 0;
        for (Source source : awaited) {
            if (source.isCurrent(nowMillis) || source.hasFinished(ledger.judgedBefore()) || spared.test(source))
                continue;
            source.releasedThroughWindow = Windows.of(nowMillis);
            released++;
        }
        return released;
    }

    /** Whether a source was given up on, and has yet to reach the present. */
    public boolean isCatchingUp(SourceId id) {
        return sources.get(id) instanceof Source source && source.wasGivenUpOn && !source.awaited;
    }

    public Culprits culprits() {
        return Culprits.among(sources.values(), availability.nowAt());
    }

    /** Forgets sources that stopped long ago. */
    public void tidy() {
        long horizon = availability.nowAt() - FORGET_MILLIS;
        sources.values().removeIf(source -> {
            boolean forgotten = !source.awaited && source.heardAt < horizon;
            if (forgotten) nameBytes -= source.id.bytes();
            return forgotten;
        });
    }

    /** This node's time at a moment on the site's clock. */
    long at(long siteMillis, long nowMillis) {
        return availability.nowAt() - (nowMillis - siteMillis);
    }

    List<Source> uncovered(long window) {
        var uncovered = new ArrayList<Source>();
        for (Source source : awaited) if (!source.covers(window)) uncovered.add(source);
        return uncovered;
    }

    /** The sources that a window waits for. See {@link dev.braid.ingest.SealedLog.Preview#dueInMillis}. */
    public record Outlook(List<SourceId> awaited, long dueInMillis) {}

    /** It decides nothing, and only says when a guess at the window is worth the work. */
    public Outlook outlook(long window) {
        List<Source> left = uncovered(window);
        // Many that are overdue together are held up, and not dead.
        long dueInMillis = left.size() > 2 + awaited.size() / 32 ? 1 : 0;
        for (Source source : left) {
            long overdueMillis = source.overdueMillis(availability.nowAt());
            if (overdueMillis < GracePeriod.STALL_MILLIS)
                dueInMillis = Math.max(dueInMillis, Math.max(1, -overdueMillis));
        }
        return new Outlook(left.stream().map(source -> source.id).toList(), dueInMillis);
    }

    public long peersJudgedBefore() {
        return Math.max(peersJudgedBefore[0], peersJudgedBefore[1]);
    }

    long peerJudgedBefore(int slot) {
        return peersJudgedBefore[slot];
    }

    void peerJudged(int slot, long beforeWindow) {
        peersJudgedBefore[slot] = beforeWindow;
    }

    /** Whether every awaited source has covered a window, which must be the next to be judged. */
    boolean covered(long window) {
        if (window != checkedWindow) {
            checkedWindow = window;
            checked = checkedHere = 0;
        }
        while (checked < awaited.size()) {
            Source source = awaited.get(checked);
            if (source.stopsUntil <= Windows.startMillis(window)) lapse(source, window - 1);
            else if (source.covers(window)) checked++;
            else return false;
        }
        return true;
    }

    /** The one that {@link #covered} has just found not to have. */
    Source firstUncovered() {
        return awaited.get(checked);
    }

    /** Whether the sources that use this member have, once {@link #covered} has found that not all have. */
    boolean coveredHere(long window) {
        for (checkedHere = Math.max(checkedHere, checked); checkedHere < awaited.size(); checkedHere++) {
            Source source = awaited.get(checkedHere);
            if (source.sendsHere && !source.covers(window)) return false;
        }
        return true;
    }

    @Nullable
    Source find(SourceId id) {
        return sources.get(id);
    }

    /** One that this member has never heard of is as silent as any. */
    Source findOrImagine(SourceId id) {
        return sources.get(id) instanceof Source source ? source : new Source(id, definition(id), availability);
    }

    Source source(SourceId id) {
        Source source = sources.get(id);
        if (source != null) return source;
        source = new Source(id, definition(id), availability);
        sources.put(id, source);
        nameBytes += id.bytes();
        return source;
    }

    List<Source> awaited() {
        return awaited;
    }

    /** The sources that have finished, and would still be awaited if this shard too were waiting for an earlier window. */
    List<Source> finishedSince(long window) {
        if (window >= ledger.judgedBefore() - 1) return List.of();
        return sources.values().stream()
                .filter(source -> !source.awaited && !source.isRunning() && source.lapsedInWindow >= window)
                .toList();
    }

    private Label hear(Source source, Label batch, int taker, boolean joins, long nowMillis) {
        if (batch.until() > source.stopsUntil) {
            if (batch.from() > source.stopsUntil) source.coverage.add(source.stopsUntil, batch.from(), openMillis());
            source.stopsUntil = Source.UNENDING;
            source.firstFrom = batch.from();
            source.budget.forgetLag();
            checked = checkedHere = 0;
        }
        source.firstFrom = Math.min(source.firstFrom, batch.from());
        // It is no newcomer, and its lag may be a failed node's doing.
        if (comesOver(batch)) source.budget.leastLagMillis = 0;
        // A later batch may have overtaken the placeholder, and passed for the source's first.
        if (comesOver(batch) && batch.from() < source.since) {
            source.since = batch.from();
            checked = checkedHere = 0;
        }
        long progress = source.progress(ledger.judgedBefore());
        boolean isLive = taker != UNKNOWN;
        if (batch.until() > source.newestUntil) noteNewest(source, batch, taker, nowMillis);
        if (batch.last() && batch.until() == source.newestUntil) source.stopsUntil = batch.until();
        if (batch.last()) lastStopAt = availability.nowAt();
        // A source owes nothing between its last batch and its next run, whichever of the two arrives first.
        long coveredUntil = batch.last() ? source.coverage.nextStart(batch.until()) : batch.until();
        source.coverage.add(batch.from(), coveredUntil, openMillis());
        source.heardAt = availability.nowAt();
        if (isLive) source.triedAt = source.heardAt;
        noteProgress(source, batch, progress, isLive, nowMillis);
        // A slow clock's taker may have restarted and taken it for new, or put its lag down to a queue.
        boolean mayJoin = !source.budget.isSpent() || source.isCurrent(nowMillis);
        if (joins && mayJoin && !source.awaited && source.stopsUntil > openMillis()) await(source, batch);
        if (!source.awaited) return unawaited(batch, source.id);
        // A member that is behind must remember the window that the taker will promise. A batch that was fetched, or is
        // long overtaken, promises nothing new, and a start would take a new mark on it for a sign of life.
        long from = taker == SELF ? Marks.NEVER : batch.marks().awaitedFrom();
        if (taker != UNKNOWN && batch.until() >= Math.min(source.newestUntil, openMillis()))
            from = Math.max(from, ledger.judgedBefore());
        source.markedFromWindow = Math.max(
                source.markedFromWindow, taker == SELF ? from : batch.marks().awaitedFrom());
        var marks = new Marks(ledger.countsFrom(), ledger.closedBefore(), from);
        if (!marks.equals(awaitedMarks)) awaitedMarks = marks;
        return batch.with(source.id, awaitedMarks);
    }

    private Label unawaited(Label batch, SourceId id) {
        return batch.with(id, new Marks(ledger.countsFrom(), ledger.closedBefore(), Marks.NEVER));
    }

    private void noteNewest(Source source, Label batch, int taker, long nowMillis) {
        long lagMillis = nowMillis - batch.until();
        boolean prompt = lagMillis <= source.stream.graceMillis();
        if (taker != UNKNOWN && !source.awaited && source.wasGivenUpOn) {
            if (!prompt) source.habits.lagged(lagMillis, availability.nowAt());
            if (Windows.of(batch.from()) == source.lapsedInWindow && Windows.of(batch.until()) > source.lapsedInWindow)
                source.habits.lapsed(availability.nowAt());
        }
        if (taker != UNKNOWN) source.budget.measure(lagMillis);
        source.newestUntil = batch.until();
        // The first batch only announces it, and its span means nothing.
        if (source.firstUntil == 0) source.firstUntil = batch.until();
        else source.pace.add(batch.from(), batch.until());
        if (prompt) {
            source.promptUntil = batch.until();
            source.habits.paused(batch.until() - batch.from() > Windows.LENGTH_MILLIS + source.stream.graceMillis());
        }
        source.sendsHere = taker == SELF;
        source.isComingOver = comesOver(batch);
        source.hasComeOver |= source.isComingOver;
    }

    /** Renews a source's lease, if a batch shows it to be at work on what it owes. */
    private void noteProgress(Source source, Label batch, long before, boolean isLive, long nowMillis) {
        long window = ledger.judgedBefore(), progress = source.progress(window), grace = source.stream.graceMillis();
        long gapMillis = batch.from() - progress;
        if (progress > before) {
            if (isLive) source.budget.advance(before, progress, batch.until() - batch.from(), nowMillis);
            source.lease.renew();
        } else if (isLive) {
            // The batch that is owed may be timing out in one queue after another, while later ones get through.
            if (availability.queueMillis() > grace / 5) source.lease.renew();
            // TCP has probably yet to send the one before it again. That may never come, so each gap counts once.
            boolean overtakes = gapMillis > 0 && gapMillis <= grace + source.lease.spanMillis();
            if (overtakes && source.overtakenMillis != progress) source.lease.renew();
            if (overtakes) source.overtakenMillis = progress;
        }
    }

    /**
     * A source with a backlog sends as its uplink allows, so its batches' length says nothing of its pauses. Time in which
     * this member could save nothing is no pause, and adds to the backlog.
     */
    private boolean isSending(Source source, long nowMillis) {
        if (source.lease.heldRequests > 0) return true;
        if (source.triedAt == ReadThrough.NEVER) return false;
        long silentMillis = availability.uptimeMillisSince(source.triedAt);
        long behindMillis = nowMillis - source.progress(ledger.judgedBefore()) - silentMillis;
        long pauseMillis = Math.min(
                LONGEST_PAUSE_MILLIS,
                Math.max(Math.max(source.pace.longestMillis(), source.lease.spanMillis()), behindMillis));
        return silentMillis <= pauseMillis + source.stream.graceMillis();
    }

    private boolean isLeftBehind(Source source, long window) {
        return source.newestUntil < Windows.startMillis(window)
                && (!isOwedSince(source, Math.max(source.awaitedFromWindow, source.markedFromWindow))
                        || wasNamedSinceItsNewest(source, window));
    }

    /** A source whose first batch was held up is given up on in a later window than its batches reach. */
    private boolean wasNamedSinceItsNewest(Source source, long window) {
        long newest = Windows.of(source.newestUntil);
        return sealedWithout.names(newest, source.id)
                || LongStream.range(Math.max(newest + 1, window - Ledger.LOOKBACK_WINDOWS), window)
                        .anyMatch(later -> sealedWithout.names(later, source.id));
    }

    /** Whether the seals from a window on are here, and none has given up on the source. */
    private boolean isOwedSince(Source source, long window) {
        if (window < ledger.sealedBefore() - Ledger.LIVE_SEALED_WINDOWS) return false;
        for (long sealed = window; sealed < ledger.sealedBefore(); sealed++) {
            Seal seal = ledger.seal(sealed);
            if (seal == null || seal.missing().contains(source.id)) return false;
        }
        return true;
    }

    /** An old first batch is a backfill, unless trouble here may have held it up. */
    private boolean mayHaveBeenHeldUp(Source source, Label batch) {
        StreamDefinition stream = source.stream;
        long allowedMillis = availability.wasTroubledWithin(stream.failoverGraceMillis())
                ? stream.outageGraceMillis()
                : stream.failoverGraceMillis();
        return batch.until() >= openMillis() - allowedMillis;
    }

    private boolean mayAnnounce(Source source, Label batch) {
        if (!mayHaveBeenHeldUp(source, batch)) return false;
        // A restart may have made this member forget a source that was given up on, and is now sending its backlog.
        long window = Windows.of(batch.until());
        long first = source.stopsUntil == Source.UNENDING ? window - Ledger.LOOKBACK_WINDOWS : window;
        for (; window >= first; window--)
            if (sealedWithout.names(window, source.id)) {
                source.wasGivenUpOn = true;
                return false;
            }
        return true;
    }

    private void await(Source source, Label batch) {
        if (source.id.isOneOff()) return;
        source.awaited = true;
        source.awaitedFromWindow = ledger.judgedBefore();
        source.since = batch.from();
        // If this member alone has given up on it, the others still need its evidence.
        if (source.lapsedInWindow < ledger.sealedBefore()) source.lease.renew();
        awaited.add(source);
        LOG.debug(
                "{} is awaited from window {}, on its batch until {}",
                source.id.name(),
                source.awaitedFromWindow,
                batch.until());
    }

    private void lapse(Source source, long window) {
        int index = awaited.indexOf(source);
        awaited.remove(index);
        if (index < checked) checked--;
        if (index < checkedHere) checkedHere--;
        source.awaited = false;
        source.lapsedInWindow = window;
        source.budget.forgetLag();
        LOG.debug("{} is not awaited after window {}", source.id.name(), window);
    }

    private StreamDefinition definition(SourceId id) {
        return Objects.requireNonNullElse(streams.apply(id.stream()), UNDECLARED);
    }

    /** Whether another trio has awaited a batch's source until now, and leaves that to this one. */
    private boolean comesOver(Label batch) {
        return Placeholder.is(batch) && !batch.last() && batch.until() >= openMillis();
    }

    private long arrivalMillis(long nowMillis) {
        return nowMillis - availability.readThrough.lagNanos() / 1_000_000;
    }

    long openMillis() {
        return Windows.startMillis(ledger.judgedBefore());
    }
}
