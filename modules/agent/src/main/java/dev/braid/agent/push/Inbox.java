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
            while (!isStopping) sendParcel(writer);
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
        writer.finish(open.label(), parcel -> {
            for (RequestLog.Part part : open.parts())
                new Request(part.message(), feed).parse().fill(parcel, part.from(), part.to());
        });
        log.finish(open);
    }

    private void sendParcel(ParcelWriter writer) throws IOException, InterruptedException {
        if (parsed.isEmpty()) parseArrivals(writer.untilDue(TICK_MILLIS));
        var load = new Load();
        writer.send(load);
        if (load.stored != null) log.finish(load.stored);
        load.packed.forEach(Request::answer);
    }

    /** Waits only for the first. */
    private void parseArrivals(Duration patience) throws IOException, InterruptedException {
        int rows = 0;
        Request request = arrivals.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
        for (; request != null; request = rows < ENOUGH_ROWS ? arrivals.poll() : null) {
            parsed.add(request.parse());
            rows += request.rowCount();
        }
    }

    /** The requests of one parcel. */
    private final class Load implements ParcelWriter.Input {
        final List<Request> packed = new ArrayList<>();
        private final List<RequestLog.Part> parts = new ArrayList<>();
        RequestLog.@Nullable Open stored;

        @Override
        public long readUntil() {
            long now = System.currentTimeMillis();
            return (parsed.isEmpty() ? arrivals : parsed).peek() instanceof Request next ? next.arrivedMillis : now;
        }

        /** The receiver passes no request on while an equal one awaits its answer. */
        @Override
        public void fill(Parcel parcel) {
            while (parsed.peek() instanceof Request request && parcel.takes(request.arrivedMillis)) {
                RequestLog.Part part = request.fill(parcel, log.savedRows(request.digest), Integer.MAX_VALUE);
                if (part.from() < part.to()) parts.add(part);
                if (!request.isPacked()) return;
                packed.add(parsed.remove());
            }
        }

        @Override
        public void store(Parcel.Label label) throws IOException {
            if (parts.isEmpty()) return;
            stored = new RequestLog.Open(label, parts);
            log.begin(stored);
        }
    }
}
