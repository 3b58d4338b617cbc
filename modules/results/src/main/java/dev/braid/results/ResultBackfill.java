package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.catalog.ResultGap;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.Producer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills the holes below a version's newest window, one at a time: first those that a console waits for, then the rest in
 * the background. It asks other console nodes, and if the nearest lack a window too, has the final stage give it again.
 */
final class ResultBackfill implements FrameReceiver.Listener {
    private static final int FETCH_WINDOWS = 64;
    private static final int PEERS_BEFORE_RECOMPUTING = 4;
    private static final long ANSWER_NANOS = 300_000_000;
    private static final long BACKGROUND_ANSWER_NANOS = 3_000_000_000L;
    private static final long NONE = -1;

    private record Reader(Consumer<List<ResultWindow>> reply, Runnable gone) {}

    private final ResultsContext context;
    private final VersionResults version;
    private final ResultStore results;

    /** A longer retention makes expired windows wanted again, but they are no reason to wait for a silent node. */
    private final ExpiryMark expired;

    private final TreeMap<Long, List<Reader>> readers = new TreeMap<>();
    private final Map<NodeId, Long> lacking = new HashMap<>();
    private Loop.@Nullable Timer timer;
    private @Nullable FrameReceiver recomputing;
    private long recomputeEnd;
    private boolean beyondRecomputing;
    private long sought = NONE;
    private int asked;
    private int turn;
    private long filledBefore;
    private long lostBefore;
    private long unnotedGapFrom = Query.OPEN;

    ResultBackfill(ResultsContext context, VersionResults version, ResultStore results, ExpiryMark expired) {
        this.expired = expired;
        this.context = context;
        this.version = version;
        this.results = results;
    }

    /** Some window below this one is held nowhere and can't be computed again. */
    long lostBefore() {
        return lostBefore;
    }

    /** Where a gap begins that readers wait for the catalog to note, or {@link Query#OPEN}. */
    long unnotedGapFrom() {
        return unnotedGapFrom;
    }

    /** True if that wait has just ended. The windows past the gap's agreed end are then looked for again. */
    boolean settleGap() {
        if (unnotedGapFrom == Query.OPEN) return false;
        Optional<ResultGap> noted = version.query().lineage().gapAt(unnotedGapFrom);
        if (noted.isEmpty()
                && version.mayBeginAGap(unnotedGapFrom)
                && context.finalStage(version.query(), unnotedGapFrom) != null) return false;
        noted.ifPresent(gap -> lostBefore = filledBefore = gap.endWindow());
        unnotedGapFrom = Query.OPEN;
        return true;
    }

    void fetch(long window, Consumer<List<ResultWindow>> reply, Runnable gone) {
        readers.computeIfAbsent(window, _ -> new ArrayList<>()).add(new Reader(reply, gone));
        step();
    }

    /** Looks for holes from a window on. */
    void fillFrom(long window) {
        filledBefore = window;
        step();
    }

    void receive(NodeId from, PeerMessage.Found found) {
        if (found.from() != sought) return;
        if (found.windows().isEmpty()) {
            lacking.put(from, found.lacksBefore() >= found.next() ? Long.MAX_VALUE : found.lacksBefore());
            if (asked < context.peers().size()) ask();
            else concludeIfLost();
        } else {
            turn = Math.max(0, context.peers().indexOf(from));
            add(sought, found.windows());
        }
    }

    void close() {
        stop();
        refuseBefore(Long.MAX_VALUE);
    }

    @Override
    public long limit() {
        return recomputeEnd;
    }

    @Override
    public void rendered(long window, byte[] stored) {
        if (recomputing != null && window == sought) recomputing.lookAhead(FETCH_WINDOWS);
        add(window, List.of(stored));
    }

    @Override
    public void gone(long window) {
        if (window != sought) return;
        beyondRecomputing = true;
        concludeIfLost();
    }

    @Override
    public void failed(String reason) {
        version.failed(reason);
    }

    private void add(long from, List<byte[]> windows) {
        List<byte[]> stored = windows.subList(0, Math.clamp(version.next() - from, 0, windows.size()));
        List<ResultWindow> decoded = results.decode(from, stored);
        for (int i = 0; i < stored.size(); i++) {
            results.addOld(from + i, stored.get(i));
            List<Reader> waiting = readers.remove(from + i);
            if (waiting != null)
                for (Reader reader : waiting) reader.reply().accept(decoded.subList(i, decoded.size()));
        }
        step();
    }

    private void step() {
        refuseBefore(version.oldestKept());
        long window = readers.isEmpty() ? nextHole() : readers.firstKey();
        if (window == sought) return;
        sought = window;
        if (window == NONE) {
            // A console that has just been served will probably ask for the window after.
            setTimer(BACKGROUND_ANSWER_NANOS, this::stop);
            return;
        }
        asked = 0;
        lacking.clear();
        beyondRecomputing = false;
        if (recomputing != null && (recomputing.next() != window || window >= recomputeEnd)) stopRecomputing();
        if (recomputing == null) {
            ask();
        } else {
            recomputing.lookAhead(FETCH_WINDOWS);
            askIn(BACKGROUND_ANSWER_NANOS);
        }
    }

    private long nextHole() {
        if (results.store.full()) return NONE;
        filledBefore = results.stretchEnd(true, Math.max(filledBefore, version.oldestKept()), version.next());
        return filledBefore < version.next() && !results.store.has(filledBefore) ? filledBefore : NONE;
    }

    private void ask() {
        List<NodeId> peers = context.peers();
        Producer stage = context.finalStage(version.query(), sought);
        if (stage == null) stopRecomputing();
        else if (recomputing != null) recomputing.follow();
        else if (asked >= Math.min(peers.size(), PEERS_BEFORE_RECOMPUTING)) recompute(stage);
        boolean urgent = !readers.isEmpty();
        long wait = urgent ? ANSWER_NANOS : BACKGROUND_ANSWER_NANOS;
        if (!peers.isEmpty()) {
            NodeId peer = peers.get((turn + asked) % peers.size());
            long end = results.stretchEnd(false, sought + 1, Math.min(version.next(), sought + FETCH_WINDOWS));
            var fetch = new PeerMessage.Fetch(version.query().id(), sought, (int) (end - sought), urgent);
            context.send(peer, Messenger.Priority.CONTROL, fetch);
            wait += 2 * context.roundTripNanos(peer);
        }
        asked++;
        askIn(wait);
    }

    private void askIn(long nanos) {
        setTimer(nanos, () -> {
            if (!concludeIfLost()) ask();
        });
    }

    private void setTimer(long nanos, Runnable task) {
        if (timer != null) timer.cancel();
        timer = context.loop.schedule(nanos, task);
    }

    private void recompute(Producer stage) {
        recomputeEnd = results.stretchEnd(false, sought + 1, version.next());
        recomputing = new FrameReceiver(context, version.code(), stage, sought, false, this);
        recomputing.lookAhead(FETCH_WINDOWS);
    }

    /** A window is lost only on the word of every other console node, unless it has once expired, and of the final stage if it still runs. */
    private boolean concludeIfLost() {
        boolean running = context.finalStage(version.query(), sought) != null;
        boolean allLack = lacking.keySet().containsAll(context.peers());
        boolean forgone = sought < expired.before() && asked > context.peers().size();
        if (!running && wasNeverGiven()) {
            breakOff();
            return true;
        }
        if ((running && !beyondRecomputing) || !(allLack || forgone)) return false;
        if (running && unnotedGapFrom == Query.OPEN) {
            long first = sought;
            while (first > version.oldestKept() && !version.accountsFor(first - 1)) first--;
            if (version.mayBeginAGap(first)) {
                // What is lost ends all reading before it, so the hole's beginning is settled first.
                if (first < sought) fetch(first, _ -> {}, () -> {});
                if (first < sought || !allLack) return first < sought;
                unnotedGapFrom = first;
            }
        }
        long end = results.stretchEnd(
                false, sought + 1, allLack ? version.next() : Math.min(version.next(), expired.before()));
        if (running) end = Math.min(end, sought + FETCH_WINDOWS);
        if (sought < version.query().timeline().computedFrom())
            end = Math.min(end, version.query().timeline().computedFrom());
        for (NodeId peer : context.peers()) end = Math.min(end, lacking.getOrDefault(peer, end));
        if (version.query().lineage().gapAt(sought).orElse(null) instanceof ResultGap gap) end = gap.endWindow();
        lostBefore = Math.max(lostBefore, Math.max(sought + 1, end));
        stop();
        step();
        return true;
    }

    /** Whether all console nodes have been asked, and most have nothing of a stopped version from here on. Silent ones hold nobody up. */
    private boolean wasNeverGiven() {
        int peers = context.peers().size();
        boolean allWereAsked = lacking.size() >= peers || asked > peers;
        return version.query().stoppedBecause() != null
                && allWereAsked
                && 2 * (lacking.size() + 1) > peers + 1
                && results.stretchEnd(false, sought + 1, version.next()) == version.next()
                && lacking.values().stream().allMatch(lacksBefore -> lacksBefore >= version.next());
    }

    private void breakOff() {
        version.brokeOffAt(sought);
        while (!readers.isEmpty() && readers.lastKey() >= sought)
            refuse(readers.pollLastEntry().getValue());
        stop();
        step();
    }

    private void refuseBefore(long window) {
        while (!readers.isEmpty() && readers.firstKey() < window)
            refuse(readers.pollFirstEntry().getValue());
    }

    private static void refuse(List<Reader> waiting) {
        for (Reader reader : waiting) reader.gone().run();
    }

    private void stop() {
        sought = NONE;
        turn = 0;
        if (timer != null) timer.cancel();
        stopRecomputing();
    }

    private void stopRecomputing() {
        if (recomputing != null) recomputing.close();
        recomputing = null;
    }
}
