package dev.braid.gateway;

import dev.braid.cluster.Site;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.Refusal;
import dev.braid.gateway.http.ReplyStream;
import dev.braid.gateway.http.Request;
import dev.braid.gateway.live.LargeWindows;
import dev.braid.gateway.live.Subscription;
import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.platform.Metrics;
import dev.braid.results.ResultFeed;
import dev.braid.results.ResultWindow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.WeakHashMap;
import java.util.function.Consumer;

/** Queries' windows as server-sent events. */
final class EventStreams {
    private static final int MOST_QUERIES = 64;

    private final Backend backend;
    private final Doorkeeper doorkeeper;
    private final WindowSubscriptions subscriptions;
    private final LargeWindows largeWindows;
    private final Map<ResultFeed, EventEncoder> encoders = new WeakHashMap<>();
    private final Metrics.Counter windowsOnTime;
    private final Metrics.Counter windowsLate;

    EventStreams(Backend backend, Doorkeeper doorkeeper, Metrics metrics) {
        this.backend = backend;
        this.doorkeeper = doorkeeper;
        subscriptions = new WindowSubscriptions(backend.loop());
        metrics.gauge("braid_console_streams", "Open subscriptions to queries", subscriptions::size);
        largeWindows = new LargeWindows(backend.loop(), Runtime.getRuntime().maxMemory() / 16);
        metrics.gauge(
                "braid_console_held_bytes", "Large windows that consoles have yet to take", largeWindows::heldBytes);
        String help = "Windows handed to consoles, replays included";
        windowsOnTime = metrics.counter("braid_console_windows_total", help, "late", "false");
        windowsLate = metrics.counter("braid_console_windows_total", help, "late", "true");
    }

    /** {@code GET /v1/queries/QUERY/windows}. */
    void serveOne(Exchange exchange, Doorkeeper.Pass pass, String query) {
        Start start = start(query, firstWindow(exchange.request()));
        new EventStream(exchange, pass, true).subscribe(start);
    }

    /** {@code GET /v1/windows?queries=A,B:FROM}. A query that can't be served ends alone, and the others go on. */
    void serveSeveral(Exchange exchange, Doorkeeper.Pass pass) {
        var starts = new ArrayList<Start>();
        var refused = new LinkedHashMap<String, Refusal>();
        askedQueries(exchange.request()).forEach((query, from) -> {
            try {
                starts.add(start(query, from));
            } catch (Refusal refusal) {
                if (refusal.status() != 404 && refusal.status() != 410) throw refusal;
                refused.put(query, refusal);
            }
        });
        var stream = new EventStream(exchange, pass, false);
        starts.forEach(stream::subscribe);
        if (!refused.isEmpty()) stream.tellEnds(refused);
    }

    private record Start(String query, ResultFeed feed, long window) {}

    private Start start(String query, OptionalLong asked) {
        ResultFeed feed = findFeed(query);
        if (asked.isEmpty() && !backend.results().ready(query)) throw backend.notReady();
        long from = asked.orElse(WindowSubscriptions.newest(feed));
        long oldest = feed.oldestKeptFor(from);
        if (from < oldest) throw backend.onceReady(gone("window " + from + " is no longer kept", oldest));
        return new Start(query, feed, from);
    }

    private static Map<String, OptionalLong> askedQueries(Request request) {
        var asked = new LinkedHashMap<String, OptionalLong>();
        for (String item : request.parameters().getOrDefault("queries", "").split(",", -1)) {
            String[] parts = item.split(":", 2);
            OptionalLong from = parts.length == 1
                    ? OptionalLong.empty()
                    : OptionalLong.of(WindowNumbers.parse("what follows a query's colon", parts[1]));
            if (parts[0].isEmpty() || asked.put(parts[0], from) != null)
                throw new Refusal(400, "queries must name each query once, as in queries=a,b:1799145600");
        }
        if (asked.size() > MOST_QUERIES)
            throw new Refusal(400, "a stream carries " + MOST_QUERIES + " queries at most");
        return asked;
    }

    /** A browser that reconnects repeats the address, so the header wins. */
    private static OptionalLong firstWindow(Request request) {
        String lastSeen = request.header("last-event-id");
        if (lastSeen != null && !lastSeen.isEmpty())
            return OptionalLong.of(WindowNumbers.parse("Last-Event-ID", lastSeen) + 1);
        String from = request.parameters().get("from");
        return from == null ? OptionalLong.empty() : OptionalLong.of(WindowNumbers.parse("from", from));
    }

    private ResultFeed findFeed(String query) {
        ResultFeed feed = backend.results().feed(query);
        if (feed != null) return feed;
        Site site = backend.site();
        throw backend.onceReady(
                site.consoles()
                        ? new Refusal(404, "there is no query named " + query)
                        : new Refusal(421, "the site " + site.name() + " has no consoles; ask a node of one that has"));
    }

    private static Refusal gone(String reason, long oldestKept) {
        return new Refusal(410, reason, "oldest_window", oldestKept);
    }

    /** One reply, which its subscriptions share. It ends with the last of them. */
    private final class EventStream implements ReplyStream.Listener, LargeWindows.Client {
        private final Doorkeeper.Pass pass;
        private final boolean single;
        private final ReplyStream reply;
        private final SequencedMap<String, Subscription> open = new LinkedHashMap<>();

        EventStream(Exchange exchange, Doorkeeper.Pass pass, boolean single) {
            this.pass = pass;
            this.single = single;
            reply = exchange.stream("text/event-stream", this);
        }

        void subscribe(Start start) {
            var subscriber = new QuerySubscriber(
                    start.query(),
                    start.feed(),
                    encoders.computeIfAbsent(start.feed(), _ -> new EventEncoder(start.query())));
            open.put(start.query(), subscriptions.subscribe(start.feed(), start.window(), subscriber));
        }

        /** They take turns at being first, so that one query's replay can't starve the others. */
        @Override
        public void drained() {
            if (open.isEmpty()) return;
            open.values().forEach(Subscription::resume);
            open.putLast(open.firstEntry().getKey(), open.firstEntry().getValue());
        }

        @Override
        public void closed() {
            open.values().forEach(Subscription::cancel);
            largeWindows.closed(this);
        }

        @Override
        public boolean ready() {
            return reply.ready();
        }

        @Override
        public int unsentBytes() {
            return reply.unsentBytes();
        }

        @Override
        public void reset() {
            reply.fail(new Refusal(429, "this node holds too many windows that haven't been read"));
        }

        void tellEnds(Map<String, Refusal> causes) {
            causes.forEach((query, cause) -> EventEncoder.end(query, cause, reply));
            if (open.isEmpty()) reply.end();
            else reply.flush();
        }

        private final class QuerySubscriber implements WindowSubscriber {
            private final String query;
            private final ResultFeed feed;
            private final EventEncoder encoder;

            QuerySubscriber(String query, ResultFeed feed, EventEncoder encoder) {
                this.feed = feed;
                this.query = query;
                this.encoder = encoder;
            }

            @Override
            public boolean ready() {
                if (!reply.ready()) return false;
                largeWindows.release(EventStream.this);
                if (doorkeeper.stillAdmits(pass)) return true;
                finish(new Refusal(401, "the token is no longer valid"));
                return false;
            }

            @Override
            public void read(ResultFeed feed, long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
                largeWindows.read(EventStream.this, feed, from, reply, gone);
            }

            @Override
            public void window(ResultWindow window, boolean late) {
                encoder.window(largeWindows.hold(EventStream.this, feed, window), late, reply);
                (late ? windowsLate : windowsOnTime).add(1);
            }

            @Override
            public void status(boolean stale, List<String> waitingFor) {
                encoder.status(
                        stale,
                        waitingFor,
                        stale ? feed.pausedBecause() : null,
                        feed.latenessWindows(feed.nextWindow()),
                        reply);
            }

            @Override
            public void flush() {
                reply.flush();
            }

            @Override
            public void end(String reason, long oldestKept) {
                finish(gone(reason, oldestKept));
            }

            private void finish(Refusal cause) {
                Subscription subscription = open.remove(query);
                if (subscription == null) return;
                subscription.cancel();
                if (single && !reply.begun()) reply.fail(cause);
                else tellEnds(Map.of(query, cause));
            }
        }
    }
}
