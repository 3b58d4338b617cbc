package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Stage;
import dev.braid.overlay.FrameStreams;
import dev.braid.platform.Heap;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.protocol.StandInCalls;
import dev.braid.replica.protocol.StatusPoller;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a run reads from one zone over one edge. Windows are counted as the consumer's, so with the edge's lag added. A
 * window is handed on only when every slice of the zone has given it, so the zone can be sliced anew at any moment.
 */
final class ZoneInput {
    /** Hears what the streams say. */
    interface Listener {
        void arrived(ZoneInput input);

        void gone(long window);

        void disputed(String reason);

        /** A frame has come from a trio, or from the combiner of several. */
        default void received(ZoneInput input, long window, List<String> trios, byte[] frame) {}

        /** A frame has begun to arrive. */
        default void arriving() {}

        /** There is a new guess at some frame. */
        default void guessed() {}
    }

    final int edgeIndex;
    final Stage.Edge edge;
    final String zone;

    /** Before this window the zone counts as empty. */
    final long firstWindow;

    private final FrameStreams streams;
    private final Heap.Room room;
    private final Partition consumer;
    private final BooleanSupplier isProtected;
    private final List<Slice> slices = new ArrayList<>();
    private Listener listener;
    private @Nullable GroupInput group;
    private long lastFrameBytes;
    private long window;
    private long allowedBefore;
    private long heldBytes;
    private long assemblingBytes;
    private Pace pace = Pace.LIVE;
    private boolean keptLive;

    ZoneInput(
            StageContext context,
            Partition consumer,
            BooleanSupplier isProtected,
            int edgeIndex,
            Stage.Edge edge,
            String zone,
            long firstFrame,
            long from,
            Listener listener) {
        streams = context.streams();
        room = context.budget().room;
        this.consumer = consumer;
        this.isProtected = isProtected;
        this.edgeIndex = edgeIndex;
        this.edge = edge;
        this.zone = zone;
        this.listener = listener;
        firstWindow = firstFrame + edge.lagWindows();
        window = Math.max(from, firstWindow);
    }

    /** Subscribes to the zone's producers, or follows a change in them. */
    void connect(List<Producer> producers) {
        if (rangesOf(producers.stream()).equals(rangesOf(slices.stream().map(slice -> slice.producer)))) {
            for (int i = 0; i < slices.size(); i++) slices.get(i).follow(producers.get(i));
            return;
        }
        close();
        for (Producer producer : producers) slices.add(new Slice(producer));
    }

    private KeyRange range() {
        return edge.sliced() ? consumer.range() : KeyRange.ALL;
    }

    private static List<KeyRange> rangesOf(Stream<Producer> producers) {
        return producers.map(producer -> producer.partition().range()).toList();
    }

    /** The next window to be taken. */
    long window() {
        return window;
    }

    /** The first window of which some frame has not come. */
    long fetchedBefore() {
        return window
                + slices.stream().mapToInt(slice -> slice.frames.size()).min().orElse(0);
    }

    long heldBytes() {
        return heldBytes;
    }

    long heldOrArrivingBytes() {
        return heldBytes + assemblingBytes;
    }

    /** The size of the newest frames that it holds. */
    long newestBytes() {
        long bytes = 0;
        for (Slice slice : slices) if (!slice.frames.isEmpty()) bytes += slice.frames.getLast().length;
        return bytes;
    }

    /** The size of the next window's frames, or -1 while some have not come. */
    long readyBytes() {
        long bytes = slices.isEmpty() ? -1 : 0;
        for (Slice slice : slices) {
            if (slice.frames.isEmpty()) return -1;
            bytes += slice.frames.getFirst().length;
        }
        return bytes;
    }

    /** Whether it holds a frame of this window of the producers' or a later one, which proves that the window has ended. */
    boolean provesEnded(long producerWindow) {
        for (Slice slice : slices)
            if (!slice.frames.isEmpty() && window + slice.frames.size() - edge.lagWindows() > producerWindow)
                return true;
        return false;
    }

    /** The next window's frames, with a guess for each that has not come. Null if there is neither. */
    @Nullable
    List<byte[]> likely() {
        var frames = new ArrayList<byte[]>(slices.size());
        for (Slice slice : slices) {
            byte[] frame = slice.frames.isEmpty() ? slice.guess : slice.frames.getFirst();
            if (frame == null) return null;
            frames.add(frame);
        }
        frames.remove(GroupInput.NO_FRAME);
        return slices.isEmpty() ? null : frames;
    }

    List<byte[]> take() {
        window++;
        var frames = new ArrayList<byte[]>(slices.size());
        for (Slice slice : slices) frames.add(slice.removeFirst());
        frames.remove(GroupInput.NO_FRAME);
        return frames;
    }

    /** @param later the inputs whose frames of the window are still to be delivered */
    Computation.Delivery delivery(List<byte[]> frames, List<ZoneInput> later) {
        boolean last = later.stream().noneMatch(other -> other.edgeIndex == edgeIndex);
        return new Computation.Delivery(edgeIndex, edge.lagWindows() > 0, frames, last);
    }

    /** Goes past the next window, whether or not its frames have come. */
    void skip() {
        window++;
        for (Slice slice : slices)
            if (slice.frames.isEmpty()) {
                slice.guess = null;
                slice.subscription.skipTo(window - edge.lagWindows());
            } else slice.removeFirst();
    }

    long allowedBefore() {
        return allowedBefore;
    }

    void allowBefore(long end) {
        if (end <= allowedBefore) return;
        allowedBefore = end;
        for (Slice slice : slices) slice.subscription.allowBefore(end - edge.lagWindows());
    }

    /** A subscription's limit never comes down, so this makes new ones. The frames that have come stay. */
    void allowOnlyBefore(long end) {
        if (end >= allowedBefore) return;
        long former = allowedBefore;
        allowedBefore = end;
        for (Slice slice : slices) if (window + slice.frames.size() < former) slice.subscribeAgain();
    }

    void pace(Pace changed) {
        if (changed == pace) return;
        pace = changed;
        slices.forEach(Slice::tellPace);
    }

    /** Has its frames travel as live traffic whatever the pace, or no longer. */
    void keepLive(boolean live) {
        if (live == keptLive) return;
        keptLive = live;
        slices.forEach(Slice::tellPace);
    }

    void belongTo(GroupInput its) {
        group = its;
    }

    long lastFrameBytes() {
        return lastFrameBytes;
    }

    /** Whether its producers may send more than they have. */
    boolean isAsking() {
        return fetchedBefore() < allowedBefore;
    }

    void subscribeAgain() {
        slices.forEach(Slice::subscribeAgain);
    }

    /** Takes a trio's next frame, of which the listener hears only from {@link #announce}. */
    void add(byte[] frame) {
        slices.getFirst().add(frame);
    }

    /** The same for a guess at it. */
    void addGuess(byte[] frame) {
        slices.getFirst().guess = frame;
    }

    /** Whether it reads a trio directly, and this window's frame is the next to come. */
    boolean awaitsFromTrio(long next) {
        return !slices.isEmpty()
                && slices.getFirst().producer.ingests()
                && combinedIn() == null
                && fetchedBefore() == next;
    }

    /** Takes that frame from elsewhere, so that the trio need not send it. The listener doesn't hear of it. */
    void addKept(byte[] frame) {
        add(frame);
        slices.getFirst().subscription.skipTo(fetchedBefore() - edge.lagWindows());
    }

    void announce() {
        listener.arrived(this);
    }

    private @Nullable GroupInput combinedIn() {
        return group != null && group.isCombined() ? group : null;
    }

    void listen(Listener successor) {
        listener = successor;
    }

    HoldUps holdUps(StatusPoller poller) {
        HoldUps all = HoldUps.NONE;
        for (Slice slice : slices)
            if (slice.frames.isEmpty()) all = all.and(poller.holdUps(slice.source(), window - edge.lagWindows()));
        return all;
    }

    /** Asks its trio, unless it has the next frame or a guess at it. See {@link StatusPoller#nanosUntilSilent}. */
    long nanosUntilSilent(StatusPoller poller) {
        return slices.isEmpty() || likely() != null
                ? Long.MAX_VALUE
                : poller.nanosUntilSilent(slices.getFirst().producer, window - edge.lagWindows());
    }

    /** Returns how soon some producer may turn out to be silent. */
    long reviewStandIns(StatusPoller poller, boolean late) {
        long nanos = Long.MAX_VALUE;
        for (Slice slice : slices)
            nanos = Math.min(nanos, slice.reviewStandIns(poller, late && slice.frames.isEmpty()));
        return nanos;
    }

    void close() {
        for (Slice slice : slices) slice.subscription.close();
        slices.clear();
        hold(-heldBytes);
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        room.add(bytes);
    }

    private final class Slice implements FrameStreams.Sink {
        final ArrayDeque<byte[]> frames = new ArrayDeque<>(4);
        FrameStreams.Subscription subscription;
        Producer producer;
        final StandInCalls standIns = new StandInCalls(this::tellSenders);

        /** At the frame after those. The overlay counts its bytes. */
        byte @Nullable [] guess;

        Slice(Producer producer) {
            this.producer = producer;
            subscribe();
        }

        void add(byte[] frame) {
            guess = null;
            frames.add(frame);
            hold(frame.length);
            lastFrameBytes = frame.length;
        }

        /** Its producer, or what a group has put in the place of that. */
        Producer source() {
            return combinedIn() instanceof GroupInput its ? its.sourceOf(ZoneInput.this, producer, range()) : producer;
        }

        byte[] removeFirst() {
            hold(-frames.getFirst().length);
            return frames.removeFirst();
        }

        void subscribeAgain() {
            guess = null;
            subscription.close();
            subscribe();
            if (standIns.isCalling()) tellSenders();
        }

        private void subscribe() {
            // A shared job gives each member's streams under the member's own name.
            Producer source = source();
            Partition own = producer.partition().in(source.partition().zone()).of(consumer.query());
            var name = new StreamName(own, range().slice(), range().slices());
            subscription =
                    streams.subscribe(name.key(), window + frames.size() - edge.lagWindows(), source.senders(), this);
            tellPace();
            if (allowedBefore > 0) subscription.allowBefore(allowedBefore - edge.lagWindows());
        }

        void tellPace() {
            subscription.neededFrom(pace.urgent() || keptLive ? 0 : Long.MAX_VALUE);
            subscription.protect(isProtected.getAsBoolean());
        }

        void follow(Producer changed) {
            boolean moved = !changed.senders().equals(producer.senders());
            producer = changed;
            if (moved) tellSenders();
        }

        long reviewStandIns(StatusPoller poller, boolean late) {
            return standIns.review(poller, producer, window + frames.size() - edge.lagWindows(), late);
        }

        private void tellSenders() {
            subscription.senders(standIns.senders(source()));
        }

        @Override
        public void frame(long frameWindow, byte[] frame) {
            long expected = window + frames.size() - edge.lagWindows();
            if (frameWindow != expected)
                throw new IllegalStateException(producer + " gave window " + frameWindow + ", not " + expected);
            if (producer.ingests())
                listener.received(
                        ZoneInput.this,
                        frameWindow + edge.lagWindows(),
                        combinedIn() instanceof GroupInput its ? its.trios() : List.of(zone),
                        frame);
            if (combinedIn() instanceof GroupInput its) {
                its.combinerGave(frame);
                return;
            }
            add(frame);
            if (group != null) group.trioGave();
            announce();
        }

        @Override
        public void guess(long frameWindow, byte[] frame) {
            if (combinedIn() instanceof GroupInput its) its.combinerGuessed(frame);
            else guess = frame;
            listener.guessed();
        }

        @Override
        public void assembling(long bytes) {
            assemblingBytes += bytes;
            if (bytes > 0) listener.arriving();
        }

        @Override
        public void mismatch(long frameWindow, NodeId one, NodeId other) {
            listener.disputed(Producer.mismatch(producer.partition(), frameWindow, one, other));
        }

        @Override
        public void gone(long frameWindow) {
            if (combinedIn() instanceof GroupInput its) its.readEachTrio();
            else listener.gone(frameWindow + edge.lagWindows());
        }
    }
}
