package dev.braid.results;

import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.protocol.StandInCalls;
import dev.braid.replica.resources.Worker;
import dev.braid.replica.run.InputBudget;
import java.util.Objects;
import java.util.TreeMap;

/** A subscription to a final stage, whose frames it renders and hands on in order. It goes from each epoch's variant to the next. */
final class FrameReceiver implements FrameStreams.Sink {
    /** A frame this small takes less time to render than to pass to another thread and back. */
    private static final int SMALL_BYTES = 8192;

    /** Frames wait here to be rendered, so those that are allowed are bounded in bytes too. */
    private static final long AHEAD_BYTES = 8 << 20;

    private static final int LEAST_AHEAD = 2;

    private static final long RETRY_NANOS = 1_000_000_000;

    /** Takes what comes. */
    interface Listener {
        /** Windows from this one on wait in the intake. */
        long limit();

        void rendered(long window, byte[] stored);

        void gone(long window);

        void failed(String reason);
    }

    private final ResultsContext context;
    private final QueryCode code;
    private final Listener listener;
    private final Worker worker;
    private final InputMarks inherited;
    private final boolean live;

    private final TreeMap<Long, byte[]> frames = new TreeMap<>();
    private final Runnable retry = this::pump;
    private final StandInCalls standIns = new StandInCalls(this::tellSenders);
    private FrameStreams.Subscription subscription;
    private Producer producer;
    private Query version;
    private Query epoch;

    private long next;
    private long wantedBefore;
    private long allowedBefore;

    /** That of the largest recent frame, and a guess until one has come. */
    private long frameBytes = 1 << 20;

    private boolean measured;
    private boolean warm;
    private boolean busy;

    FrameReceiver(
            ResultsContext context, QueryCode code, Producer producer, long from, boolean live, Listener listener) {
        this.context = context;
        this.code = code;
        this.producer = producer;
        this.live = live;
        this.listener = listener;
        next = from;
        version = code.query();
        epoch = version.epochAt(from);
        worker = new Worker(context.meter, code, failure -> {
            busy = false;
            if (failure.isPause()) context.loop.schedule(RETRY_NANOS, retry);
            else listener.failed(failure.reason());
        });
        inherited = new InputMarks(context, code.query(), retry, listener::gone);
        subscription = subscribe(from);
    }

    private FrameStreams.Subscription subscribe(long from) {
        FrameStreams.Subscription made = context.streams.subscribe(
                StreamName.whole(producer.partition()).key(), from, standIns.senders(producer), this);
        if (!live) made.neededFrom(Long.MAX_VALUE);
        return made;
    }

    long next() {
        return next;
    }

    /** Subscribes to whoever gives the next window. */
    void follow() {
        if (!(context.finalStage(code.query(), next) instanceof Producer changed)) return;
        version = code.query();
        epoch = version.epochAt(next);
        Producer former = producer;
        producer = changed;
        if (!changed.partition().equals(former.partition())) {
            subscription.close();
            frames.clear();
            allowedBefore = next;
            subscription = subscribe(next);
        } else if (!changed.senders().equals(former.senders())) tellSenders();
        allow();
    }

    /** Whether the frames that it holds are of the sites that the next window counts. */
    @SuppressWarnings("ReferenceEquality") // A newer catalog has another object, and comparing plans takes long.
    private boolean isInEpoch() {
        if (version != code.query() || next >= epoch.endWindow()) follow();
        return version == code.query() && next < epoch.endWindow();
    }

    /** Has other nodes stand in for the nearest final replicas while those are silent. */
    void reviewStandIns(boolean late) {
        standIns.review(context.poller, producer, next, late && !frames.containsKey(next));
    }

    private void tellSenders() {
        subscription.senders(standIns.senders(producer));
    }

    void lookAhead(int windows) {
        long present = version.plan().windowAt(context.loop.wallMillis());
        wantedBefore = Math.max(
                wantedBefore, Math.min(next + InputBudget.worthAsking(windows, next, present), listener.limit()));
        allow();
    }

    private void allow() {
        long end = Math.min(
                Math.min(wantedBefore, Math.min(listener.limit(), epoch.endWindow())),
                next + Math.max(LEAST_AHEAD, AHEAD_BYTES / frameBytes));
        if (end <= allowedBefore) return;
        allowedBefore = end;
        subscription.allowBefore(end);
    }

    void skipTo(long window) {
        if (window <= next) return;
        next = window;
        frames.headMap(window).clear();
        subscription.skipTo(window);
        if (next >= epoch.endWindow()) follow();
    }

    void pump() {
        while (!busy
                && next < listener.limit()
                && isInEpoch()
                && frames.containsKey(next)
                && context.mayTake(producer.partition(), next, retry)
                && inherited.of(next) instanceof InputMarks.Found marks) {
            long window = next;
            byte[] frame = Objects.requireNonNull(frames.get(window));
            Query its = epoch;
            if (warm && frame.length <= SMALL_BYTES) {
                worker.runHere(() -> ResultStore.render(code, its, frame, marks), stored -> hand(window, stored));
                if (window == next) return;
                continue;
            }
            busy = true;
            worker.run(live, () -> ResultStore.render(code, its, frame, marks), stored -> {
                busy = false;
                warm = true;
                if (window == next
                        && next < listener.limit()
                        && isInEpoch()
                        && epoch.leftOutSites().equals(its.leftOutSites())) hand(window, stored);
                pump();
            });
        }
    }

    void close() {
        worker.stop();
        inherited.close();
        frames.clear();
        subscription.close();
    }

    @Override
    public void frame(long window, byte[] frame) {
        frameBytes = Math.max(Math.max(1, frame.length), measured ? frameBytes * 7 / 8 : 0);
        measured = true;
        if (window >= next) frames.put(window, frame);
        if (allowedBefore > window + 1 && frames.size() > LEAST_AHEAD && heldBytes() > 2 * AHEAD_BYTES) {
            // These were allowed while frames were small, and only a new subscription takes that back.
            subscription.close();
            allowedBefore = Math.max(next, window + 1);
            subscription = subscribe(allowedBefore);
        }
        pump();
    }

    @Override
    public void mismatch(long window, NodeId one, NodeId other) {
        listener.failed(Producer.mismatch(producer.partition(), window, one, other));
    }

    @Override
    public void gone(long window) {
        listener.gone(window);
    }

    private long heldBytes() {
        return frames.values().stream().mapToLong(frame -> frame.length).sum();
    }

    private void hand(long window, byte[] stored) {
        worker.endWindow();
        frames.remove(window);
        next++;
        allow();
        listener.rendered(window, stored);
    }
}
