package dev.braid.gateway;

import dev.braid.frame.Batch;
import dev.braid.frame.ExportLine;
import dev.braid.frame.Schema;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.ReplyStream;
import dev.braid.ingest.ExportOutcome;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/streams/STREAM/batches}: saved batches, a line each, read only as fast as the client takes them. */
final class ExportEndpoint {
    /** They share the background's CPU, however many they are. */
    private static final int MOST_AT_ONCE = 16;

    private static final int STEP_BYTES = 256 << 10;

    private static final int HUGE_LINE_BYTES = 4 << 20;

    private static final long ROOM_RETRY_NANOS = 100_000_000;
    private static final int MOST_ROOM_RETRIES = 200;

    private final Backend backend;
    private final Doorkeeper doorkeeper;
    private final Loop loop;

    /**
     * A page's size is known only once it is here, and another trio's may be one batch of the largest size. Each site has its own places,
     * since a fetch keeps one for as long as it waits for a dead trio.
     */
    private final Map<String, ExportBudget> fetchesBySite = new HashMap<>();

    private final ExportBudget pageBytes = new ExportBudget(32 << 20);

    /** For the rows of the lines that take several steps. */
    private final ExportBudget rowBytes = new ExportBudget(16 << 20);

    /** Apart, so that a slow reader of a huge line holds up only others like it. */
    private final ExportBudget hugeRowBytes = new ExportBudget(16 << 20);

    /** Counts the pages and the rows. */
    private final Heap.Room room;

    private int running;

    ExportEndpoint(Backend backend, Doorkeeper doorkeeper) {
        this.backend = backend;
        this.doorkeeper = doorkeeper;
        loop = backend.loop();
        room = loop.heap().room(HeapUse.EXPORTS);
    }

    void serve(Exchange exchange, Doorkeeper.Pass pass, String streamName) {
        Map<String, String> parameters = exchange.request().parameters("site", "from", "to", "sealed", "arrivals");
        IngestTarget target =
                IngestTarget.find(backend, pass, IngestTarget.findStream(backend, streamName), parameters.get("site"));
        long first = WindowNumbers.parse("from", parameters.get("from"));
        long last = WindowNumbers.parse("to", parameters.get("to"));
        if (last < first) throw new HttpError(400, "to must not be before from");
        boolean sealed = Boolean.parseBoolean(parameters.get("sealed"));
        boolean withArrivals = Boolean.parseBoolean(parameters.get("arrivals"));
        if (running == MOST_AT_ONCE) throw new HttpError(429, "this node is running " + running + " exports already");
        ExportBudget fetches = fetchesBySite.computeIfAbsent(target.site(), _ -> new ExportBudget(2));
        var export = new Export(exchange, pass, target.stream().schema(), fetches, sealed);
        Consumer<ExportOutcome> begin = outcome -> export.begin(sealed ? ifSealed(outcome, last) : outcome);
        loop.defer(() -> backend.ingest().export(target.site(), streamName, first, last, withArrivals, begin));
    }

    private static ExportOutcome ifSealed(ExportOutcome outcome, long last) {
        return outcome instanceof ExportOutcome.Pages pages && pages.sealedBefore() <= last
                ? new ExportOutcome.NotYet(
                        "the windows from " + pages.sealedBefore()
                                + " on are still open at this site, or have late rows that are yet to arrive; `braid why-stale` says why")
                : outcome;
    }

    private final class Export implements ReplyStream.Listener {
        private final Doorkeeper.Pass pass;
        private final Schema schema;
        private final ExportBudget fetches;
        private final boolean sealed;
        private final ReplyStream reply;
        private final Queue<ExportOutcome.SavedBatch> page = new ArrayDeque<>();
        private ExportOutcome.@Nullable Pages pages;

        /** The parts of the batch under way whose lines have yet to begin. */
        private final Queue<ExportOutcome.SavedBatch> parts = new ArrayDeque<>();
        /** The rest of the line that is being sent. */
        private @Nullable ExportLine line;

        private long ownPageBytes;
        private long ownRowBytes;
        private int roomRetries;
        private ExportBudget ownRowBudget = rowBytes;
        private boolean working;
        private boolean closed;

        Export(Exchange exchange, Doorkeeper.Pass pass, Schema schema, ExportBudget fetches, boolean sealed) {
            this.sealed = sealed;
            this.fetches = fetches;
            this.pass = pass;
            this.schema = schema;
            running++;
            reply = exchange.stream("application/x-ndjson", this);
        }

        void begin(ExportOutcome outcome) {
            switch (outcome) {
                case ExportOutcome.NotYet(String reason) -> reply.fail(new HttpError(503, reason));
                case ExportOutcome.Gone(long oldest) ->
                    reply.fail(new HttpError(410, "a part of that range is no longer kept", "oldest_window", oldest));
                case ExportOutcome.Pages found -> pages = found;
            }
            step();
        }

        @Override
        public void drained() {
            loop.defer(this::step);
        }

        @Override
        public void closed() {
            closed = true;
            running--;
            step();
        }

        private void step() {
            if (working || !(closed || reply.ready())) return;
            if (closed) {
                page.clear();
                parts.clear();
                line = null;
            }
            working = true;
            giveBack();
            if (closed || pages == null) working = false;
            else if (!doorkeeper.stillAdmits(pass))
                fail(new HttpError(401, "the export is incomplete: the token is no longer valid"));
            else if (isInABatch()) encodeSome();
            else if (page.isEmpty()) fetch(pages);
            else beginLine();
        }

        private boolean isInABatch() {
            return line != null || !parts.isEmpty();
        }

        private void giveBack() {
            if (isInABatch()) return;
            long rows = ownRowBytes;
            long batches = page.isEmpty() ? ownPageBytes : 0;
            ownRowBytes = 0;
            ownPageBytes -= batches;
            room.add(-rows - batches);
            ownRowBudget.giveBack(rows);
            pageBytes.giveBack(batches);
        }

        private void fetch(ExportOutcome.Pages from) {
            if (!pageBytes.hasRoom(STEP_BYTES, this::carryOnSoon) || !fetches.hasRoom(1, this::carryOnSoon)) return;
            fetches.take(1);
            from.next(
                    batches -> {
                        fetches.giveBack(1);
                        onPage(batches);
                    },
                    reason -> {
                        fetches.giveBack(1);
                        fail(new HttpError(503, "the export is incomplete: " + reason));
                    });
        }

        private void beginLine() {
            long bytes = decodedBytes(page.element());
            if (bytes > STEP_BYTES) {
                ownRowBudget = bytes > HUGE_LINE_BYTES ? hugeRowBytes : rowBytes;
                if (!ownRowBudget.hasRoom(bytes, this::carryOnSoon) || !takeRoomOrRetry(bytes)) return;
                ownRowBudget.take(bytes);
                ownRowBytes = bytes;
            }
            encodeSome();
        }

        /** The exports' own turns bound their sum, so a line waits here only while the heap is short. */
        private boolean takeRoomOrRetry(long bytes) {
            if (room.limitBytes() >= Math.min(room.heldBytes() + bytes, room.mostBytes())
                    && loop.heap().couldHold(bytes)) {
                room.add(bytes);
                roomRetries = 0;
                return true;
            }
            if (++roomRetries < MOST_ROOM_RETRIES) loop.schedule(ROOM_RETRY_NANOS, this::carryOn);
            else
                fail(
                        new HttpError(
                                503,
                                "the export is incomplete: this node's heap has no room for a large batch; ask again, or ask another node"));
            return false;
        }

        private long decodedBytes(ExportOutcome.SavedBatch saved) {
            return saved.batch().decodedBytes(schema);
        }

        private void onPage(List<ExportOutcome.SavedBatch> batches) {
            if (sealed && batches.stream().anyMatch(ExportOutcome.SavedBatch::hasYetToArrive)) {
                fail(
                        new HttpError(
                                503,
                                "the export is incomplete: it has late rows that are yet to arrive; `braid why-stale` says why"));
                return;
            }
            ownPageBytes = batches.stream()
                    .mapToLong(saved ->
                            saved.batch().isOnDisk() ? 0 : saved.batch().size())
                    .sum();
            pageBytes.take(ownPageBytes);
            room.add(ownPageBytes);
            // A late try at stamping a one-off got no receipt, and another took its place.
            for (ExportOutcome.SavedBatch saved : batches)
                if (!saved.batch().isStamped() || saved.lateWindows().isEmpty()) page.add(saved);
            if (batches.isEmpty()) reply.end();
            carryOn();
        }

        /** The line is for clients behind a proxy, which may hide that the connection was reset. */
        private void fail(HttpError refusal) {
            if (reply.begun()) {
                if (line != null) reply.write(new byte[] {'\n'});
                reply.write(refusal.json());
                reply.flush();
            }
            reply.fail(refusal);
            pages = null;
            carryOn();
        }

        private void encodeSome() {
            var pieces = new ArrayList<byte[]>();
            loop.offload(Loop.Priority.EXPORT, () -> encode(pieces), problem -> {
                pieces.forEach(reply::write);
                if (problem.isPresent()) fail(new HttpError(503, "the export is incomplete: " + problem.get()));
                else {
                    reply.flush();
                    carryOn();
                }
            });
        }

        /** Off the loop, which leaves the page and the line alone while this export is working. Returns what stops the export. */
        private Optional<String> encode(List<byte[]> pieces) {
            int bytes = 0;
            do {
                Optional<String> problem = isInABatch() ? Optional.empty() : divide(page.remove());
                if (problem.isPresent()) return problem;
                ExportLine current = line;
                if (current == null) {
                    ExportOutcome.SavedBatch part = parts.remove();
                    current = new ExportLine(part.batch(), schema, part.lateWindows(), part.arrived());
                }
                pieces.add(current.next(STEP_BYTES));
                bytes += pieces.getLast().length;
                line = current.isDone() ? null : current;
            } while (bytes < STEP_BYTES
                    && (isInABatch() || (!page.isEmpty() && decodedBytes(page.element()) <= STEP_BYTES)));
            return Optional.empty();
        }

        private Optional<String> divide(ExportOutcome.SavedBatch saved) {
            try {
                Batch batch = saved.batch().inMemory();
                if (!batch.fits(schema)) return Optional.of("the stream has gained a column since this node began it");
                for (Batch part : batch.parts())
                    parts.add(new ExportOutcome.SavedBatch(part, saved.lateWindows(), saved.arrived()));
                return Optional.empty();
            } catch (Batch.Unreadable e) {
                return Optional.of(String.valueOf(e.getMessage()));
            }
        }

        private void carryOnSoon() {
            loop.defer(this::carryOn);
        }

        private void carryOn() {
            working = false;
            step();
        }
    }
}
