package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.catalog.ResultGap;
import dev.braid.catalog.StopReasons;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Warning;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.wire.Windows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One version of a query at a console node. Its newest window never waits for older ones that the node lacks. */
final class VersionResults implements FrameReceiver.Listener {
    private static final int LIVE_WINDOWS = 5;
    private static final int CATCH_UP_WINDOWS = 64;
    private static final int PEERS_POLLED = 4;
    private static final int RECENT_MAINTENANCES = 6;

    /** Further behind the final stage than this, a node goes to the front and fetches the rest as history. */
    private static final int FAR_WINDOWS = 200;

    /** Early enough for the question of who holds a window up to have gone upstream and back by its deadline. */
    private static final long OVERDUE_MILLIS = 800;

    private static final long QUIET_NANOS = 400_000_000;
    private static final long STALL_NANOS = 1_500_000_000;
    private static final long SILENT_NANOS = 2_500_000_000L;
    private static final long LOCATING_NANOS = 2_000_000_000;

    /** Messages go ahead of live frames, so a larger answer to another site takes only the bandwidth that those leave. */
    private static final long LIVE_ANSWER_BYTES = 16 << 10;

    private record Asker(NodeId node, boolean urgent) {}

    private final ResultsContext context;
    private final QueryCode code;
    private final ResultStore results;
    private final ResultBackfill backfill;
    private final ExpiryMark expired;
    private final Runnable changed;
    private final LongPredicate chainAccountsFor;
    private final WaitLog waits = new WaitLog();
    private final long startNanos;
    private final long nextAtStart;
    private final ArrayDeque<Long> recentNexts = new ArrayDeque<>();
    private final Map<NodeId, PeerMessage.Fetch> passedOver = new HashMap<>();

    /** A peer asks again whether or not an answer is coming, so it gets one large answer at a time. */
    private final Set<Asker> beingAnswered = new HashSet<>();

    /** Readers' reads that wait for the catalog to note a gap. */
    private final List<Runnable> awaitingGap = new ArrayList<>();

    private Query query;
    private @Nullable FrameReceiver receiver;
    private @Nullable String failure;
    private HoldUps holdUps = HoldUps.UNKNOWN;
    private long next;
    private long brokeOffAt = Query.OPEN;
    private long heldFrom = Long.MAX_VALUE;
    private long safeBefore;
    private long syncedAt;
    private long arrivalNanos;
    private long troubleMillis;
    private long skipWindows = 1;
    private int turn;
    private long readFrom = Query.OPEN;
    private boolean located;
    private boolean hasHeardRecent;
    private boolean overran;
    private boolean closed;

    VersionResults(
            ResultsContext context, Query query, QueryCode code, Runnable changed, LongPredicate chainAccountsFor) {
        this.chainAccountsFor = chainAccountsFor;
        this.context = context;
        this.query = query;
        this.code = code;
        this.changed = changed;
        results = new ResultStore(
                context.platform,
                context.cached,
                query,
                context.dataflow().catalog().topology());
        expired = new ExpiryMark(context.platform.disk(), ResultStore.directory(query));
        backfill = new ResultBackfill(context, this, results, expired);
        next = nextAtStart = Math.max(query.firstWindow(), results.store.soundEnd());
        hasHeardRecent =
                keptFrom(present()) <= query.firstWindow() || context.peers().isEmpty();
        startNanos = context.loop.nanos();
        arrivalNanos = startNanos - QUIET_NANOS;
        troubleMillis = context.loop.wallMillis();
    }

    Query query() {
        return query;
    }

    QueryCode code() {
        return code;
    }

    long next() {
        return next;
    }

    boolean complete() {
        return next >= end();
    }

    @Nullable
    String failure() {
        return failure;
    }

    long oldestKept() {
        return Math.max(Math.max(query.firstWindow(), expiredBefore()), backfill.lostBefore());
    }

    /**
     * Keeps the windows from one on, however old. That stops at a hole whose input has gone: other nodes had those windows first, and keep them
     * for their own histories.
     */
    void holdFrom(long unsaved) {
        long first = Math.max(unsaved, query.firstWindow());
        heldFrom = Math.max(first, Math.min(end(), context.dataflow().catalog().safeBeforeWindow(query.trios())));
        while (heldFrom > first && results.store.has(heldFrom - 1)) heldFrom--;
    }

    /** Other queries' input expires as batches do, when the catalog says that nothing needs it. */
    void keepForReaders(long from) {
        readFrom = from;
    }

    /** Whether this node has a window, or the catalog says that it was never given. */
    boolean accountsFor(long window) {
        return (window < next && results.store.has(window))
                || query.lineage().gapAt(window).isPresent();
    }

    /** Whether readers need a window, and this node had come right up to it. If no node has it, it was then never given, and not given and lost. */
    boolean mayBeginAGap(long window) {
        return window >= readFrom && !accountsFor(window) && chainAccountsFor.test(window - 1);
    }

    @Nullable
    ResultGap unnotedGap() {
        long first = backfill.unnotedGapFrom();
        return first == Query.OPEN ? null : new ResultGap(first, results.stretchEnd(false, first, next));
    }

    /** Whether a window that has not expired can't be had. */
    boolean hasLost(long window) {
        return window >= expiredBefore() && window < backfill.lostBefore();
    }

    boolean awaitsHistory() {
        return Math.max(heldFrom, backfill.lostBefore()) < next;
    }

    private long expiredBefore() {
        return Math.min(pastRetentionBefore(), Math.min(heldFrom, readFrom));
    }

    /** After a long stall, windows come in a rush. Consoles and other nodes get a minute to read them, whatever the retention. */
    private long pastRetentionBefore() {
        long byNumber = keptFrom(awaitsRecent() ? nextAtStart : next);
        if (byNumber < query.lineage().createdWindow()) return query.firstWindow();
        return recentNexts.isEmpty() ? byNumber : Math.min(byNumber, recentNexts.getFirst());
    }

    private long keptFrom(long window) {
        return context.loop
                .clock()
                .keptFrom(window, context.dataflow().catalog().keepWindows());
    }

    /** A node that has just started can't tell whether such a minute is running, so it asks. */
    private boolean awaitsRecent() {
        return !hasHeardRecent && context.loop.nanos() - startNanos <= LOCATING_NANOS;
    }

    private void hearRecent(long from) {
        boolean isEarlier = recentNexts.isEmpty() || from < recentNexts.getFirst();
        if (!hasHeardRecent && isEarlier && recentNexts.size() < RECENT_MAINTENANCES) recentNexts.addFirst(from);
        hasHeardRecent = true;
    }

    long safeBefore() {
        return safeBefore >= end() ? Long.MAX_VALUE : Math.max(safeBefore, query.firstWindow());
    }

    /** Whether it has had the chance to learn how far the query has come. */
    boolean located() {
        if (awaitsRecent()) return false;
        return located || complete() || !overdue() || context.loop.nanos() - startNanos > LOCATING_NANOS;
    }

    HoldUps holdUps() {
        return holdUps;
    }

    /** Takes a new catalog's word, and calls nobody. */
    void learn(Query newer) {
        query = newer;
        code.follow(newer);
        boolean disputed = takeBackDisputed(query.stoppedBecause());
        overran |= !disputed && next > query.reach();
        next = Math.max(next, query.timeline().computedFrom());
        if (next > end() || (context.finalStage(query, next) == null && !query.isOpen())) next = end();
        expired.follow(pastRetentionBefore());
    }

    /** A stopped version may end some windows after the last that it gave, if a later text could begin no sooner. Those are not lost, and take no earlier ones along. */
    void brokeOffAt(long window) {
        next = brokeOffAt = window;
        changed.run();
    }

    /** Brings its subscription into line with the catalog, which may release windows that were held. */
    void follow() {
        if (backfill.settleGap()) resumeReads();
        Producer stage = context.finalStage(query, next);
        if (stage == null || complete() || failure != null) {
            closeReceiver();
            return;
        }
        if (receiver == null) receiver = new FrameReceiver(context, code, stage, next, true, this);
        receiver.skipTo(next);
        receiver.follow();
        receiver.lookAhead(LIVE_WINDOWS);
        receiver.pump();
    }

    void read(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        results.read(from, next, windows -> {
            if (windows.isEmpty()) backfill.fetch(from, reply, gone);
            else reply.accept(windows);
        });
    }

    /** As another query reads it. A gap ends what consoles can read, but a reader's tables need the windows on both sides. */
    void readAsInput(long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
        if (query.lineage().gapAt(from).orElse(null) instanceof ResultGap gap) {
            reply.accept(LongStream.range(from, Math.min(gap.endWindow(), from + CATCH_UP_WINDOWS))
                    .mapToObj(window -> ResultWindow.skipped(window, query.plan()))
                    .toList());
            return;
        }
        Runnable again = () -> readAsInput(from, reply, gone);
        Consumer<List<ResultWindow>> upToAGap = windows -> {
            List<ResultWindow> given = windows.stream()
                    .takeWhile(each -> query.lineage().gapAt(each.window()).isEmpty())
                    .toList();
            if (given.isEmpty()) again.run();
            else reply.accept(given);
        };
        if (closed || from < expiredBefore()) gone.run();
        else
            read(from, upToAGap, () -> {
                if (query.lineage().gapAt(from).isPresent()) again.run();
                else if (!closed && from >= backfill.unnotedGapFrom()) awaitingGap.add(again);
                else gone.run();
            });
    }

    private void resumeReads() {
        List.copyOf(awaitingGap).forEach(context.loop::defer);
        awaitingGap.clear();
    }

    long bytesToLoad(long from) {
        return results.bytesToLoad(from, next);
    }

    /** Writes what has come. Looks for an overdue window elsewhere, and for whoever holds it up. True while there is one. */
    boolean chase() {
        results.store.flush();
        if (complete()) closeReceiver();
        if (receiver != null) receiver.reviewStandIns(overdue());
        if (awaitsRecent() && !overdue()) pollPeer();
        if (!overdue()) return awaitsRecent();
        // A stall may end in a forced suspension, whose cut is only as good as what the nodes remember. A window that
        // is
        // only slow gets no sync, or one slow trio would cost every console node one for each query and second.
        if (syncedAt != next && context.loop.nanos() - arrivalNanos > STALL_NANOS) {
            results.store.sync(() -> {});
            syncedAt = next;
        }
        if (context.loop.nanos() - arrivalNanos >= QUIET_NANOS || present() > next + FAR_WINDOWS) pollPeer();
        Producer stage = context.finalStage(query, next);
        if (stage == null || receiver == null || stage.senders().isEmpty()) return true;
        receiver.lookAhead(CATCH_UP_WINDOWS);
        holdUps = context.poller.holdUps(stage, next);
        waits.add(context.loop.wallMillis(), context.asFarAsKnown(holdUps));
        noteIfLate(next);
        ReplicaMessage.Status status = context.poller.ask(stage.senders().getFirst(), stage.partition(), next);
        if (status != null && status.next() > next + FAR_WINDOWS)
            skipTo(Math.min(status.next(), query.epochAt(next).endWindow()));
        return true;
    }

    void receive(NodeId from, PeerMessage message) {
        switch (message) {
            case PeerMessage.Fetch fetch -> answer(from, fetch);
            case PeerMessage.Found found -> {
                hearRecent(found.recentFrom());
                backfill.receive(from, found);
                if (found.next() > next + CATCH_UP_WINDOWS) skipTo(found.next());
                for (int i = 0; i < found.windows().size(); i++)
                    if (found.from() + i == next && next < limit())
                        rendered(next, found.windows().get(i));
                located |= found.next() >= next;
                if (receiver != null) receiver.pump();
            }
        }
    }

    /** Syncs, drops what has expired, and has holes filled. */
    void maintain() {
        if (located()) recentNexts.add(next);
        if (recentNexts.size() > RECENT_MAINTENANCES) recentNexts.remove();
        results.store.dropBefore(expiredBefore());
        expired.follow(pastRetentionBefore());
        results.store.checkRoom();
        if (safeBefore >= end()) {
            results.rest();
            return;
        }
        results.store.flush();
        long unbroken = results.stretchEnd(true, Math.max(safeBefore, oldestKept()), next);
        results.store.sync(() -> safeBefore = Math.max(safeBefore, unbroken));
        backfill.fillFrom(unbroken);
    }

    void addWarnings(List<Warning> warnings) {
        String where = query.name() + " on " + context.self;
        if (failure != null && query.isOpen())
            warnings.add(new Warning(
                    "query-stopped",
                    "the query " + where + " stopped: " + failure,
                    troubleMillis,
                    "that query gives no more windows",
                    "remove the cause, then replace the query"));
        if (results.store.full() && safeBefore < end())
            warnings.add(new Warning(
                    "results-disk-full",
                    "there is no room for the results of " + where,
                    troubleMillis,
                    "older windows come from other nodes, more slowly",
                    "free some disk space, or shorten the retention"));
        if (overran)
            warnings.add(new Warning(
                    "results-overran",
                    where + " had run past the cut of a forced suspension, at window " + query.endWindow(),
                    troubleMillis,
                    "its consoles may have seen other rows than the rest for those windows",
                    "have those consoles read again from that window"));
    }

    void close() {
        closed = true;
        closeReceiver();
        backfill.close();
        resumeReads();
        results.close();
    }

    @Override
    public long limit() {
        return failure == null ? Math.min(brokeOffAt, Horizons.limit(query)) : next;
    }

    @Override
    public void rendered(long window, byte[] stored) {
        results.addNewest(window, stored);
        noteIfLate(window);
        skipWindows = 1;
        if (!results.store.full() && !overran) troubleMillis = context.loop.wallMillis();
        skipTo(window + 1);
    }

    /** Steps over the window in growing strides. Whether it is really lost is settled when it is read as history. */
    @Override
    public void gone(long window) {
        if (window != next) return;
        skipTo(Math.min(window + skipWindows, Math.max(window + 1, present())));
        skipWindows = Math.min(2 * skipWindows, FAR_WINDOWS);
    }

    @Override
    public void failed(String reason) {
        failure = reason;
        takeBackDisputed(reason);
        closeReceiver();
        changed.run();
    }

    /** This node may hold the wrong one of a disputed window's results, so it gives none from that window on. */
    private boolean takeBackDisputed(@Nullable String reason) {
        long disputed = StopReasons.disputedWindow(reason);
        brokeOffAt = Math.min(brokeOffAt, Math.max(disputed, query.firstWindow()));
        next = Math.min(next, brokeOffAt);
        return disputed != Query.OPEN;
    }

    private void skipTo(long window) {
        long target = Math.min(window, limit());
        if (target <= next) return;
        next = target;
        arrivalNanos = context.loop.nanos();
        holdUps = HoldUps.UNKNOWN;
        changed.run();
        if (receiver == null) return;
        receiver.skipTo(next);
        receiver.lookAhead(lateByClock() ? CATCH_UP_WINDOWS : LIVE_WINDOWS);
    }

    /** Windows that were due before this node had the query were read elsewhere, or are a replay. */
    private void noteIfLate(long window) {
        long now = context.loop.wallMillis();
        long due = query.plan().dueMillis(window);
        if (now - due > Windows.DEADLINE_MILLIS && now - due <= (context.loop.nanos() - startNanos) / 1_000_000)
            context.spells.note(due + Windows.DEADLINE_MILLIS, now, waits.delayOf(query.name(), window, due, now));
    }

    private long end() {
        return Math.min(brokeOffAt, query.endWindow());
    }

    private boolean overdue() {
        if (next >= limit()) return false;
        return lateByClock() || (next > query.firstWindow() && context.loop.nanos() - arrivalNanos > SILENT_NANOS);
    }

    private boolean lateByClock() {
        return context.loop.wallMillis() > query.plan().dueMillis(next) + OVERDUE_MILLIS;
    }

    private long present() {
        return query.plan().windowAt(context.loop.wallMillis());
    }

    private void pollPeer() {
        List<NodeId> peers = context.peers();
        if (peers.isEmpty()) return;
        turn %= Math.min(peers.size(), PEERS_POLLED);
        var fetch = new PeerMessage.Fetch(query.id(), next, CATCH_UP_WINDOWS, true);
        NodeId peer = peers.get(turn++);
        if (!context.jammed(peer)) context.send(peer, Messenger.Priority.CONTROL, fetch);
    }

    private void answer(NodeId to, PeerMessage.Fetch fetch) {
        long from = fetch.from();
        long end = Math.min(next, from + fetch.most());
        long bytes = results.storedBytes(from, end);
        boolean isCheap = bytes <= LIVE_ANSWER_BYTES || context.isSiteMate(to);
        Messenger.Priority priority = fetch.urgent() && isCheap && !context.jammed(to)
                ? Messenger.Priority.LIVE
                : Messenger.Priority.CATCH_UP;
        var asker = new Asker(to, fetch.urgent());
        Runnable room = isCheap || !beingAnswered.contains(asker) ? context.answers.take(to, priority, bytes) : null;
        if (room == null) {
            passedOver.put(to, fetch);
            return;
        }
        passedOver.remove(to);
        if (!isCheap) beingAnswered.add(asker);
        Runnable release = () -> {
            room.run();
            if (!isCheap) beingAnswered.remove(asker);
            // A peer asks for the next windows before its acknowledgement frees the room, and would wait seconds to ask
            // again.
            if (passedOver.remove(to) instanceof PeerMessage.Fetch later && later.from() != from)
                context.loop.defer(() -> {
                    if (!closed) answer(to, later);
                });
        };
        results.readStored(from, end, windows -> {
            long lacksBefore = windows.isEmpty() ? results.stretchEnd(false, from, next) : from;
            long recentFrom = recentNexts.isEmpty() ? next : recentNexts.getFirst();
            context.send(
                    to,
                    priority,
                    new PeerMessage.Found(query.id(), from, windows, lacksBefore, next, recentFrom),
                    release);
        });
    }

    private void closeReceiver() {
        if (receiver != null) receiver.close();
        receiver = null;
    }
}
