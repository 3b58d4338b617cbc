package dev.braid.agent.push;

import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.Parcel;
import dev.braid.client.ParcelWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Saves each row of the requests once. A parcel's label and requests are on disk before it is sent, and its requests are answered only
 * when it is saved. So the next run can finish it, and knows a request that comes again. See journal/pushed-requests.md.
 */
public final class Inbox implements ParcelInput {
    private static final int ENOUGH_ROWS = 20_000;
    private static final long TICK_MILLIS = 250;
    private static final long STOPPING_SECONDS = 30;

    private final Receiver receiver;
    private final RequestLog log;
    private final BlockingQueue<Request> arrivals = new LinkedBlockingQueue<>();
    private final Queue<Request> parsed = new ArrayDeque<>();
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile boolean isStopping;

    public Inbox(Receiver receiver, Path spool) throws IOException {
        this.receiver = receiver;
        log = new RequestLog(spool);
    }

    @Override
    public void follow(ParcelWriter writer, Feed feed) throws IOException, InterruptedException {
        try (receiver;
                log) {
            if (log.open() instanceof RequestLog.Open leftover) finish(leftover, writer, feed);
            writer.sendLeftovers();
            receiver.start(feed, arrivals::add);
            while (!isStopping) sendParcel(writer, feed);
        } finally {
            ended.countDown();
        }
    }

    @Override
    public boolean stop() throws InterruptedException {
        isStopping = true;
        return ended.await(STOPPING_SECONDS, TimeUnit.SECONDS);
    }

    private void finish(RequestLog.Open open, ParcelWriter writer, Feed feed) throws IOException, InterruptedException {
        var packed = new ArrayList<PackedRequests>();
        writer.finish(open.label(), parcel -> {
            packed.add(new PackedRequests(parcel, log, feed));
            for (RequestLog.Part part : open.parts())
                packed.getFirst().add(new Request(part.message(), feed).parse(), part.from(), part.to());
        });
        packed.getFirst().finish();
    }

    private void sendParcel(ParcelWriter writer, Feed feed) throws IOException, InterruptedException {
        if (parsed.isEmpty()) parseArrivals(writer.untilDue(TICK_MILLIS));
        var load = new Load(feed);
        writer.send(load);
        if (load.packed != null) load.packed.finish();
        for (Request request : load.whole)
            request.answer(log.progressOf(request.digest).skipped());
    }

    /** Waits only for the first. */
    private void parseArrivals(Duration patience) throws IOException, InterruptedException {
        int rows = 0;
        Request request = arrivals.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
        for (; request != null; request = rows < ENOUGH_ROWS ? arrivals.poll() : null) {
            parsed.add(request.parse());
            rows += request.samples().size();
        }
    }

    /** The requests of one parcel. */
    private final class Load implements ParcelWriter.Input {
        private final Feed feed;

        /** Those whose last rows it has. */
        final List<Request> whole = new ArrayList<>();

        /** Null if it has no request's rows. */
        @Nullable
        PackedRequests packed;

        Load(Feed feed) {
            this.feed = feed;
        }

        @Override
        public long readUntil() {
            long now = System.currentTimeMillis();
            return (parsed.isEmpty() ? arrivals : parsed).peek() instanceof Request next ? next.arrivedMillis : now;
        }

        /** The receiver passes no request on while an equal one awaits its answer. */
        @Override
        public void fill(Parcel parcel) {
            var requests = new PackedRequests(parcel, log, feed);
            while (parsed.peek() instanceof Request request
                    && requests.add(request, log.progressOf(request.digest).rows(), Integer.MAX_VALUE))
                whole.add(parsed.remove());
            if (!requests.parts().isEmpty()) packed = requests;
        }

        @Override
        public void store(Parcel.Label label) throws IOException {
            if (packed != null) log.begin(new RequestLog.Open(label, packed.parts()));
        }
    }
}
