package dev.braid.agent.push;

import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.BatchSender;
import dev.braid.client.Parcel;
import dev.braid.client.RefusedException;
import dev.braid.client.StreamWriter;
import java.io.IOException;
import java.nio.file.Path;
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
    /** For each of a parcel's carriers, which the site must remember. */
    private static final long PACE_MILLIS = 100;

    private static final int ENOUGH_ROWS = 20_000;
    private static final long POLL_MILLIS = 250;
    private static final long STOPPING_SECONDS = 30;

    private final Receiver receiver;
    private final RequestLog log;
    private final BatchSender sender;
    private final StreamWriter.Listener listener;
    private final Feed feed;
    private final BlockingQueue<Request> arrivals = new LinkedBlockingQueue<>();
    private final Queue<Request> parsed = new ArrayDeque<>();
    private final CountDownLatch ended = new CountDownLatch(1);
    private final RequestLog.@Nullable Open leftover;
    private final boolean recentAreSaved;
    private volatile boolean isStopping;

    /** Learns the fate of the last run's parcel, which must come before the source's writer covers any time. */
    public Inbox(Receiver receiver, Path spool, BatchSender sender, StreamWriter.Listener listener, Feed feed)
            throws IOException, InterruptedException {
        this.receiver = receiver;
        this.sender = sender;
        this.listener = listener;
        this.feed = feed;
        log = new RequestLog(spool);
        leftover = log.open();
        recentAreSaved = leftover != null && Parcel.settle(leftover.label(), sender, listener::delayed);
    }

    @Override
    public void follow(StreamWriter writer) throws IOException, InterruptedException {
        try (receiver;
                log) {
            if (leftover != null) finish(leftover, writer);
            receiver.start(feed, arrivals::add);
            while (!isStopping) {
                if (parsed.isEmpty()) parseArrivals();
                else sendParcel(writer);
            }
        } finally {
            ended.countDown();
        }
    }

    @Override
    public void stop() throws InterruptedException {
        isStopping = true;
        if (!ended.await(STOPPING_SECONDS, TimeUnit.SECONDS)) feed.log("the next run finishes the last requests");
    }

    private void finish(RequestLog.Open open, StreamWriter writer) throws IOException, InterruptedException {
        writer.follow(open.label().until());
        writer.repack(open.label(), recentAreSaved, parcel -> {
                    for (RequestLog.Part part : open.parts())
                        new Request(part.message(), feed).parse().fill(parcel, part.from(), part.to());
                })
                .sendLate(listener);
        log.finish(open);
    }

    /** Before a parcel is begun, since the source covers no time while one is packed. */
    private void parseArrivals() throws IOException, InterruptedException {
        int rows = 0;
        Request request = arrivals.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
        for (; request != null; request = rows < ENOUGH_ROWS ? arrivals.poll() : null) {
            parsed.add(request.parse());
            rows += request.rowCount();
        }
    }

    private void sendParcel(StreamWriter writer) throws IOException, InterruptedException {
        var parts = new ArrayList<RequestLog.Part>();
        var packed = new ArrayList<Request>();
        Parcel parcel = writer.pack(empty -> fill(empty, parts, packed));
        if (!parts.isEmpty()) send(parcel, new RequestLog.Open(parcel.label(), parts));
        packed.forEach(Request::answer);
        long lead = parcel.label().until() - System.currentTimeMillis();
        Thread.sleep(Math.clamp(Math.max(lead, PACE_MILLIS * parcel.carriers()), 0, 1000));
    }

    /** The receiver passes no request on while an equal one awaits its answer. */
    private void fill(Parcel parcel, List<RequestLog.Part> parts, List<Request> packed) {
        while (parsed.peek() instanceof Request request && !parcel.isFull()) {
            RequestLog.Part part = request.fill(parcel, log.savedRows(request.digest), Integer.MAX_VALUE);
            if (part.from() < part.to()) parts.add(part);
            if (!request.isPacked()) return;
            packed.add(parsed.remove());
        }
    }

    private void send(Parcel parcel, RequestLog.Open open) throws IOException, InterruptedException {
        try {
            log.begin(open);
        } catch (IOException e) {
            // The site is waiting for that span.
            Parcel.settle(open.label(), sender, listener::delayed);
            throw e;
        }
        try {
            parcel.sendRecent(listener);
        } catch (RefusedException refusal) {
            if (refusal.blamesContent())
                log.begin(new RequestLog.Open(open.label().unsent(), open.parts()));
            throw refusal;
        }
        parcel.sendLate(listener);
        log.finish(open);
    }
}
