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

    /** No window before {@code from} is delivered. It may be {@link WindowReader#NEWEST}. */
    Delivery(Nodes nodes, String query, long from, Destination.Opener opener) {
        this.nodes = nodes;
        this.query = query;
        this.opener = opener;
        earliest = first = from;
    }

    /** One query's end doesn't hold up the others, but is told again each minute. It throws when the last has ended. */
    static void runAll(List<Delivery> deliveries) throws InterruptedException {
        record End(String query, Throwable cause) {}
        var ends = new LinkedBlockingQueue<End>();
        for (Delivery each : deliveries)
            Thread.startVirtualThread(() -> {
                try {
                    each.run();
                } catch (InterruptedException | RuntimeException | Error e) {
                    ends.add(new End(each.query, e));
                }
            });
        var ended = new ArrayList<End>();
        while (true) {
            if (ends.poll(1, TimeUnit.MINUTES) instanceof End end) {
                if (!(end.cause() instanceof MalformedException refusal))
                    throw new IllegalStateException("delivering " + end.query() + " failed", end.cause());
                ended.add(end);
                if (ended.size() == deliveries.size()) throw refusal;
            }
            for (End end : ended)
                LOG.error(
                        "No longer delivering {}: {}", end.query(), end.cause().getMessage());
        }
    }

    void run() throws InterruptedException {
        while (true) {
            try (Destination destination = opener.open()) {
                copyTo(destination);
            } catch (RefusedException e) {
                throw new MalformedException(
                        e.getMessage() + (e.status() == 410 ? ". To go on after a gap, give --from" : ""));
            } catch (IOException e) {
                LOG.warn("Can't deliver {}, and will try again: {}", query, e.getMessage());
            }
            Thread.sleep(RETRY_PAUSE);
        }
    }

    private void copyTo(Destination destination) throws IOException, InterruptedException {
        OptionalLong last = destination.resume();
        long from = last.isPresent() ? Math.max(earliest, last.getAsLong() + 1) : first;
        LOG.info("Delivering {} from {}", query, from == WindowReader.NEWEST ? "its newest window" : from);
        try (var reader = destination.needsColumns()
                ? WindowReader.withColumns(nodes, query, from)
                : new WindowReader(nodes, query, from)) {
            while (true) {
                WindowReader.Window window = next(reader);
                first = first == WindowReader.NEWEST ? window.window() : Math.min(first, window.window());
                destination.write(window);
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
