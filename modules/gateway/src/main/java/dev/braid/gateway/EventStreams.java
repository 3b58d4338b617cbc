package dev.braid.gateway;

import dev.braid.cluster.Site;
import dev.braid.gateway.access.Quotas;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.ReplyStream;
import dev.braid.gateway.http.Request;
import dev.braid.gateway.live.LargeWindows;
import dev.braid.gateway.live.Subscription;
import dev.braid.gateway.live.WindowSubscriber;
import dev.braid.gateway.live.WindowSubscriptions;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Metrics;
import dev.braid.results.ResultSeries;
import dev.braid.results.ResultWindow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Queries' windows as server-sent events. */
final class EventStreams {
    private static final int MOST_QUERIES = 64;

    /** About what it takes to read history from the disk and check it. A tenant's replay reads everyone's rows. */
    private static final long REPLAY_NANOS_PER_BYTE = 4;

    private static final long LOCATING_POLL_NANOS = 100_000_000;

    /** Each try asks the catalog's members. */
    private static final long UNKNOWN_POLL_NANOS = 500_000_000;

    private final Backend backend;
    private final Quotas quotas;
    private final Doorkeeper doorkeeper;
    private final UnknownNames unknownNames;
    private final WindowSubscriptions subscriptions;
    private final LargeWindows largeWindows;
    private final Map<ResultSeries, EventEncoder> encoders = new WeakHashMap<>();
    private final Metrics.Counter windowsOnTime;
    private final Metrics.Counter windowsLate;

    EventStreams(Backend backend, Doorkeeper doorkeeper, Quotas quotas, UnknownNames unknownNames, Metrics metrics) {
        this.unknownNames = unknownNames;
        this.quotas = quotas;
        this.backend = backend;
        this.doorkeeper = doorkeeper;
        subscriptions = new WindowSubscriptions(backend.loop());
        metrics.gauge("braid_console_streams", "Open subscriptions to queries", subscriptions::size);
        largeWindows = new LargeWindows(backend.loop(), backend.loop().heap().room(HeapUse.UNREAD_WINDOWS));
        metrics.gauge(
                "braid_console_held_bytes", "Large windows that consoles have yet to take", largeWindows::heldBytes);
        String help = "Windows handed to consoles, replays included";
        windowsOnTime = metrics.counter("braid_console_windows_total", help, "late", "false");
        windowsLate = metrics.counter("braid_console_windows_total", help, "late", "true");
    }

    /** {@code GET /v1/queries/QUERY/windows}. */
    void serveOne(Exchange exchange, Doorkeeper.Pass pass, String query) {
        Map<String, String> parameters = exchange.request().parameters("from", "with");
        if (!parameters.getOrDefault("with", "columns").equals("columns"))
            throw new HttpError(400, "with can only be columns");
        Start start = start(pass, query, firstWindow(exchange.request(), parameters.get("from")));
        new EventStream(exchange, pass, true, parameters.containsKey("with")).subscribe(start);
    }

    /** {@code GET /v1/windows?queries=A,B:FROM}. A query that can't be served ends alone, and the others go on. */
    void serveSeveral(Exchange exchange, Doorkeeper.Pass pass) {
        var starts = new ArrayList<Start>();
        var refused = new LinkedHashMap<String, HttpError>();
        var unlocated = new ArrayList<String>();
        Map<String, OptionalLong> asked = askedQueries(exchange.request());
        asked.forEach((query, from) -> {
            try {
                starts.add(start(pass, query, from));
            } catch (HttpError refusal) {
                if (refusal.status() == 404 || refusal.status() == 410) refused.put(query, refusal);
                else if (refusal.status() == 503 && backend.isReady()) unlocated.add(query);
                else throw refusal;
            }
        });
        if (starts.isEmpty() && !unlocated.isEmpty()) throw backend.notReady();
        var stream = new EventStream(exchange, pass, false, false);
        starts.forEach(stream::subscribe);
        stream.unlocated.putAll(asked);
        starts.forEach(start -> stream.unlocated.remove(start.query()));
        for (String query : unlocated) stream.tryAgain(query, LOCATING_POLL_NANOS);
        refused.forEach(stream::refuse);
    }

    private record Start(String query, ResultSeries feed, long window) {}

    private Start start(Doorkeeper.Pass pass, String query, OptionalLong asked) {
        long openFrom = pass.token().tenant() == null
                ? Long.MIN_VALUE
                : TenantSeries.openFrom(backend.catalog(), query).orElseThrow(() -> noFeed(query));
        if (!(backend.results().feed(query) instanceof ResultSeries feed)) throw noFeed(query);
        if (asked.isEmpty() && !backend.results().ready(query)) throw backend.notReady();
        long from = asked.orElse(Math.max(openFrom, WindowSubscriptions.newest(feed)));
        long oldest = Math.max(openFrom, feed.oldestKeptFor(from));
        if (from < oldest) throw backend.onceReady(gone("window " + from + " is no longer kept", oldest));
        return new Start(query, feed, from);
    }

    private static Map<String, OptionalLong> askedQueries(Request request) {
        var asked = new LinkedHashMap<String, OptionalLong>();
        for (String item :
                request.parameters("queries").getOrDefault("queries", "").split(",", -1)) {
            String[] parts = item.split(":", 2);
            OptionalLong from = parts.length == 1
                    ? OptionalLong.empty()
                    : OptionalLong.of(WindowNumbers.parse("what follows a query's colon", parts[1]));
            if (parts[0].isEmpty() || asked.put(parts[0], from) != null)
                throw new HttpError(400, "queries must name each query once, as in queries=a,b:1799145600");
        }
        if (asked.size() > MOST_QUERIES)
            throw new HttpError(400, "a stream carries " + MOST_QUERIES + " queries at most");
        return asked;
    }

    /** A browser that reconnects repeats the address, so the header wins. */
    private static OptionalLong firstWindow(Request request, @Nullable String from) {
        String lastSeen = request.header("last-event-id");
        if (lastSeen != null && !lastSeen.isEmpty())
            return OptionalLong.of(WindowNumbers.parse("Last-Event-ID", lastSeen) + 1);
        return from == null ? OptionalLong.empty() : OptionalLong.of(WindowNumbers.parse("from", from));
    }

    private HttpError noFeed(String query) {
        Site site = backend.site();
        return backend.onceReady(
                site.consoles()
                        ? new HttpError(404, "there is no query named " + query)
                        : new HttpError(
                                421, "the site " + site.name() + " has no consoles; ask a node of one that has"));
    }

    private static HttpError gone(String reason, long oldestKept) {
        return new HttpError(410, reason, "oldest_window", oldestKept);
    }

    /** One reply, which its subscriptions share. It ends with the last of them. */
    private final class EventStream implements ReplyStream.Listener, LargeWindows.Client {
        private final Doorkeeper.Pass pass;
        private final Exchange exchange;
        private final boolean single;
        private final boolean withColumns;
        private final ReplyStream reply;
        private final SequencedMap<String, Subscription> open = new LinkedHashMap<>();
        /** The queries that have neither begun nor ended, and their first windows. */
        private final Map<String, OptionalLong> unlocated = new HashMap<>();

        private boolean flushDue;

        EventStream(Exchange exchange, Doorkeeper.Pass pass, boolean single, boolean withColumns) {
            this.pass = pass;
            this.single = single;
            this.withColumns = withColumns;
            this.exchange = exchange;
            exchange.onOver(quotas.connect(pass.token())::release);
            reply = exchange.stream("text/event-stream", this);
        }

        void subscribe(Start start) {
            exchange.trustClient();
            QuerySubscriber subscriber = pass.token().tenant() instanceof String tenant
                    ? new TenantSubscriber(start, tenant)
                    : new QuerySubscriber(start);
            open.put(start.query(), subscriptions.subscribe(start.feed(), start.window(), subscriber));
        }

        /** The node takes a moment to learn of a new query, and of its newest window. The stream's other queries don't wait for that. */
        void tryAgain(String query, long nanos) {
            backend.loop().schedule(nanos, () -> {
                if (!(unlocated.get(query) instanceof OptionalLong from)) return;
                try {
                    subscribe(start(pass, query, from));
                    unlocated.remove(query);
                } catch (HttpError refusal) {
                    if (refusal.status() == 503) tryAgain(query, LOCATING_POLL_NANOS);
                    else refuse(query, refusal);
                }
            });
        }

        void refuse(String query, HttpError refusal) {
            if (refusal.status() == 404) unknownNames.confirm(refusal, verdict -> settle(query, verdict));
            else settle(query, refusal);
        }

        private void settle(String query, HttpError verdict) {
            if (!unlocated.containsKey(query)) return;
            if (verdict.status() != 503) {
                unlocated.remove(query);
                tellEnd(query, verdict);
            } else if (open.isEmpty() && !reply.begun()) {
                unlocated.clear();
                reply.fail(verdict);
            } else tryAgain(query, UNKNOWN_POLL_NANOS);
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
            unlocated.clear();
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
            reply.fail(new HttpError(429, "this node holds too many windows that haven't been read"));
        }

        /** A write costs a packet and its acknowledgement, so all that the queries have to say in one pass shares one. */
        private void flushSoon() {
            if (!reply.begun() || !reply.ready()) reply.flush();
            else if (!flushDue) {
                flushDue = true;
                backend.loop().defer(this::flushWithStatuses);
            }
        }

        private void flushWithStatuses() {
            flushDue = false;
            for (Subscription subscription : open.values()) if (reply.ready()) subscription.addStatusIfDueSoon();
            boolean blocked = !reply.ready();
            reply.flush();
            if (blocked && reply.ready()) drained();
        }

        void tellEnd(String query, HttpError cause) {
            EventEncoder.end(query, cause, reply);
            if (open.isEmpty() && unlocated.isEmpty()) reply.end();
            else reply.flush();
        }

        private class QuerySubscriber implements WindowSubscriber {
            final String query;
            final ResultSeries feed;
            private final EventEncoder encoder;

            QuerySubscriber(Start start) {
                feed = start.feed();
                query = start.query();
                encoder = encoders.computeIfAbsent(feed, _ -> new EventEncoder(query));
            }

            @Override
            public boolean ready() {
                if (!reply.ready()) return false;
                largeWindows.release(EventStream.this);
                if (doorkeeper.stillAdmits(pass)) return true;
                finish(new HttpError(401, "the token is no longer valid"));
                return false;
            }

            @Override
            public void read(ResultSeries feed, long from, Consumer<List<ResultWindow>> reply, Runnable gone) {
                largeWindows.read(EventStream.this, feed, from, reply, gone);
            }

            @Override
            public void window(ResultWindow window, boolean late) {
                send(largeWindows.hold(EventStream.this, feed, window), late);
            }

            void send(ResultWindow held, boolean late) {
                encoder.window(held, late, withColumns, reply);
                (late ? windowsLate : windowsOnTime).add(1);
            }

            @Override
            public void status(boolean stale, List<String> waitingFor) {
                encoder.status(
                        stale,
                        waitingFor,
                        stale ? pausedBecause() : null,
                        feed.latenessWindows(feed.nextWindow()),
                        reply);
            }

            @Nullable
            String pausedBecause() {
                return feed.pausedBecause();
            }

            @Override
            public void flush() {
                flushSoon();
            }

            @Override
            public void end(String reason, long oldestKept) {
                finish(gone(reason, oldestKept));
            }

            void finish(HttpError cause) {
                Subscription subscription = open.remove(query);
                if (subscription == null) return;
                subscription.cancel();
                if (single && !reply.begun()) reply.fail(cause);
                else tellEnd(query, cause);
            }
        }

        private final class TenantSubscriber extends QuerySubscriber {
            private final String tenant;

            TenantSubscriber(Start start, String tenant) {
                super(start);
                this.tenant = tenant;
            }

            /** A replay slows down to its tenant's quota of work. Live windows are free. */
            @Override
            public void read(ResultSeries feed, long from, Consumer<List<ResultWindow>> windows, Runnable gone) {
                if (Subscription.isReplay(feed, from)) {
                    long waitNanos = quotas.waitNanos(pass.token());
                    if (waitNanos > 0) {
                        backend.loop().schedule(waitNanos, () -> {
                            if (!exchange.abandoned()) read(feed, from, windows, gone);
                        });
                        return;
                    }
                    quotas.charge(pass.token(), REPLAY_NANOS_PER_BYTE * feed.bytesToLoad(from));
                }
                super.read(feed, from, windows, gone);
            }

            @Override
            public void window(ResultWindow window, boolean late) {
                if (window.tenants() == null) finish(noFeed(query));
                else send(largeWindows.holdPart(EventStream.this, feed, window, tenant), late);
            }

            @Override
            @Nullable
            String pausedBecause() {
                return super.pausedBecause() == null ? null : TenantSeries.PAUSED;
            }

            @Override
            public void end(String reason, long oldestKept) {
                super.end(TenantSeries.ENDED, oldestKept);
            }
        }
    }
}
