package dev.braid.sink;

import dev.braid.client.Nodes;
import dev.braid.client.RefusedException;
import dev.braid.client.WindowReader;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies windows to a destination for ever. After any failure it asks the destination where to go on. */
final class Delivery {
    private static final Logger LOG = LoggerFactory.getLogger(Delivery.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

    private final Nodes nodes;
    private final String query;
    private final Destination.Opener opener;
    private final long earliest;

    /** Where to start while the destination has no window: fixed once read, so that a failed first write leaves no gap. */
    private long first;

    private long newestDelivered = Long.MIN_VALUE;
    private boolean hasGoneBack;
    private boolean wasRefusedByNodes;

    /** No window before {@code from} is delivered. It may be {@link WindowReader#NEWEST}. */
    Delivery(Nodes nodes, String query, long from, Destination.Opener opener) {
        this.nodes = nodes;
        this.query = query;
        this.opener = opener;
        earliest = first = from;
    }

    private record End(Delivery delivery, Throwable cause) {}

    /**
     * One query's end doesn't hold up the others, but is told again in each period. The nodes are then asked again, since a query
     * may have been mended. It throws when the last has ended.
     */
    static void runAll(List<Delivery> deliveries, Duration period) throws InterruptedException {
        var ends = new LinkedBlockingQueue<End>();
        for (Delivery each : deliveries) each.start(ends);
        var ended = new ArrayList<End>();
        while (true) {
            if (ends.poll(period.toMillis(), TimeUnit.MILLISECONDS) instanceof End end) {
                if (!(end.cause() instanceof MalformedException refusal))
                    throw new IllegalStateException("delivering " + end.delivery().query + " failed", end.cause());
                ended.add(end);
                if (ended.size() == deliveries.size()) throw refusal;
                tell(end);
                continue;
            }
            for (End end : List.copyOf(ended))
                if (end.delivery().wasRefusedByNodes) {
                    ended.remove(end);
                    end.delivery().start(ends);
                } else tell(end);
        }
    }

    private static void tell(End end) {
        LOG.error(
                "No longer delivering {}: {}", end.delivery().query, end.cause().getMessage());
    }

    private void start(Queue<End> ends) {
        wasRefusedByNodes = false;
        Thread.startVirtualThread(() -> {
            try {
                run();
            } catch (InterruptedException | RuntimeException | Error e) {
                ends.add(new End(this, e));
            }
        });
    }

    void run() throws InterruptedException {
        while (true) {
            try (Destination destination = opener.open()) {
                copyTo(destination);
            } catch (RefusedException e) {
                String cause = e.getMessage()
                        + (e.status() == 410 ? ". If the query is stopped, mend it. To leave a gap, give --from" : "");
                wasRefusedByNodes = !(e.status() == 410 && hasGoneBack);
                if (wasRefusedByNodes) throw new MalformedException(cause);
                LOG.warn("Waiting for a restore of the windows of {} that the destination has lost: {}", query, cause);
            } catch (IOException e) {
                LOG.warn("Can't deliver {}, and will try again: {}", query, e.getMessage());
            }
            Thread.sleep(RETRY_PAUSE);
        }
    }

    private void copyTo(Destination destination) throws IOException, InterruptedException {
        if (earliest != WindowReader.NEWEST) destination.skipBefore(earliest);
        OptionalLong last = destination.resume();
        long from = last.isPresent() ? Math.max(earliest, last.getAsLong() + 1) : first;
        hasGoneBack = from != WindowReader.NEWEST && from <= newestDelivered;
        LOG.info("Delivering {} from {}", query, from == WindowReader.NEWEST ? "its newest window" : from);
        try (var reader = destination.needsColumns()
                ? WindowReader.withColumns(nodes, query, from)
                : new WindowReader(nodes, query, from)) {
            while (true) {
                WindowReader.Window window = next(reader);
                first = first == WindowReader.NEWEST ? window.window() : Math.min(first, window.window());
                destination.write(window);
                newestDelivered = window.window();
                hasGoneBack = false;
            }
        }
    }

    /** It says so while no node can be reached, since the windows would otherwise expire unnoticed. */
    private WindowReader.Window next(WindowReader reader) throws IOException, InterruptedException {
        while (true) {
            if (reader.poll(LONGEST_SILENCE) instanceof WindowReader.Window window) return window;
            if (reader.trouble() instanceof IOException cause)
                LOG.warn("No node serves {}, and the sink goes on trying: {}", query, Nodes.explain(cause));
        }
    }
}
