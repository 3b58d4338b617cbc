package dev.braid.agent.push;

import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.Parcel;
import dev.braid.client.ParcelWriter;
import dev.braid.wire.Digest;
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

    /** While senders catch up, the rows of one may lead another's by this much, so that a parcel finishes more than one request. */
    private static final long MOST_LEAD_MILLIS = 1000;

    private static final long STOPPING_SECONDS = 30;

    private final Receiver receiver;
    private final RequestLog log;
    private final BlockingQueue<Request> arrivals = new LinkedBlockingQueue<>();
    private final Queue<Request> parsed = new ArrayDeque<>();
    private final CountDownLatch ended = new CountDownLatch(1);
    private final CatchUp catchUp = new CatchUp();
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
            packed.add(new PackedRequests(parcel, log, feed, 0));
            for (RequestLog.Part part : open.parts()) {
                Request request = new Request(part.message(), feed).parse();
                if (part.request().equals(request.sortedKey())) request.sortByTime();
                packed.getFirst().add(request, part.from(), part.to(), _ -> 0, 0);
            }
        });
        packed.getFirst().finish();
    }

    private void sendParcel(ParcelWriter writer, Feed feed) throws IOException, InterruptedException {
        if (!catchUp.isOn() && parsed.isEmpty()) parseArrivals(writer.untilDue(TICK_MILLIS));
        var load = new Load(feed);
        writer.ask(load);
        catchUp.note(writer.awaitedFrom(), System.currentTimeMillis());
        if (catchUp.isOn()) parseArrivals(Duration.ZERO);
        if (parsed.isEmpty()) catchUp.noteSilence(System.currentTimeMillis());
        if (parsed.isEmpty() && catchUp.isOn()) {
            parseArrivals(Duration.ofMillis(TICK_MILLIS));
            return;
        }
        writer.send(load);
        if (load.packed != null) load.packed.finish();
        List<Digest> turnedAway = load.whole.stream()
                .filter(Request::isTurnedAway)
                .map(each -> each.digest)
                .toList();
        catchUp.noteAnswers(load.whole.size() - turnedAway.size(), turnedAway, System.currentTimeMillis());
        for (Request request : load.whole)
            request.answer(log.progressOf(request.key()).skipped());
    }

    /** Waits so long for the first, and for any senders that are catching up. */
    private void parseArrivals(Duration patience) throws IOException, InterruptedException {
        int rows = parsedRows();
        for (long millis = patience.toMillis(); rows < ENOUGH_ROWS; millis = 0) {
            Request request = arrivals.poll(
                    Math.max(millis, catchUp.patienceMillis(System.currentTimeMillis())), TimeUnit.MILLISECONDS);
            if (request == null) return;
            catchUp.noteRequest(request.digest);
            parsed.add(request.parse());
            rows += request.samples().size();
        }
    }

    private int parsedRows() {
        return parsed.stream().mapToInt(each -> each.samples().size()).sum();
    }

    /** A backlog may come series by series, and the first would cover the time of the rest. A request keeps the order that it began in. */
    private void chooseOrder(Request request) {
        if (log.progressOf(request.digest).rows() > 0) return;
        if (catchUp.isOn() || log.progressOf(request.sortedKey()).rows() > 0) request.sortByTime();
    }

    private long arrivalOf(Request request, int row) {
        return catchUp.arrivalOf(request.ownMillis(row), request.arrivedMillis);
    }

    /** The requests of one parcel. */
    private final class Load implements ParcelWriter.Input {
        private final Feed feed;

        /** Those whose last rows it has. */
        final List<Request> whole = new ArrayList<>();

        /** Null if it has no request's rows. */
        @Nullable
        PackedRequests packed;

        /** Once it is filled, the earliest that any of those requests' senders has come to. */
        private long reached = Long.MAX_VALUE;

        Load(Feed feed) {
            this.feed = feed;
        }

        @Override
        public long readUntil() {
            // A stall since then has yet to be noted.
            long now = catchUp.notedMillis();
            if (catchUp.isOn()) return Math.min(reached, now);
            return (parsed.isEmpty() ? arrivals : parsed).peek() instanceof Request next ? next.arrivedMillis : now;
        }

        /** The receiver passes no request on while an equal one awaits its answer. */
        @Override
        public void fill(Parcel parcel) {
            parsed.forEach(Inbox.this::chooseOrder);
            long firstEnd = parsed.stream()
                    .mapToLong(each -> arrivalOf(each, Integer.MAX_VALUE))
                    .min()
                    .orElse(0);
            long until = catchUp.isOn() ? firstEnd + MOST_LEAD_MILLIS : Long.MAX_VALUE;
            var requests = new PackedRequests(parcel, log, feed, parsedRows());
            for (Request request : List.copyOf(parsed)) {
                int next = requests.add(
                        request,
                        log.progressOf(request.key()).rows(),
                        Integer.MAX_VALUE,
                        row -> arrivalOf(request, row),
                        until);
                catchUp.noteDelay(request.ownMillis(Integer.MAX_VALUE), request.arrivedMillis);
                reached = Math.min(reached, arrivalOf(request, next));
                if (next >= request.samples().size() && parsed.remove(request)) whole.add(request);
            }
            if (!requests.parts().isEmpty()) packed = requests;
        }

        @Override
        public void store(Parcel.Label label) throws IOException {
            if (packed != null) log.begin(new RequestLog.Open(label, packed.parts()));
        }
    }
}
