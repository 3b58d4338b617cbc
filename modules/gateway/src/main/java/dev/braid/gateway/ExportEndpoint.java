package dev.braid.gateway;

import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Schema;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.Refusal;
import dev.braid.gateway.http.ReplyStream;
import dev.braid.ingest.ExportOutcome;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/streams/STREAM/batches}: saved batches, a line each, read only as fast as the client takes them. */
final class ExportEndpoint {
    /** Each holds a page of batches and some lines, under 1 MiB. They share the background's CPU, however many they are. */
    private static final int MOST_AT_ONCE = 16;

    private static final int STEP_BYTES = 256 << 10;
    private static final int GUESSED_JSON_BYTES_PER_ROW = 64;
    private static final long TURN_WAIT_NANOS = 50_000_000;

    /** For the lines larger than a step that exports hold together. One line may take 100 MiB, and is then held alone. */
    private static final long LARGE_LINES_BYTES = 16 << 20;

    private final Backend backend;
    private final Loop loop;
    private int running;
    private long heldBytes;

    ExportEndpoint(Backend backend) {
        this.backend = backend;
        loop = backend.loop();
    }

    void serve(Exchange exchange, Doorkeeper.Pass pass, String streamName) {
        Map<String, String> parameters = exchange.request().parameters();
        IngestTarget target =
                IngestTarget.find(backend, pass, IngestTarget.findStream(backend, streamName), parameters.get("site"));
        long first = WindowNumbers.parse("from", parameters.get("from"));
        long last = WindowNumbers.parse("to", parameters.get("to"));
        if (last < first) throw new Refusal(400, "to must not be before from");
        String sealed = parameters.getOrDefault("sealed", "false");
        if (!sealed.equals("true") && !sealed.equals("false")) throw new Refusal(400, "sealed must be true or false");
        if (running == MOST_AT_ONCE) throw new Refusal(429, "this node is running " + running + " exports already");
        var export = new Export(exchange, target.stream().schema());
        Consumer<ExportOutcome> begin =
                outcome -> export.begin(sealed.equals("true") ? ifSealed(outcome, last) : outcome);
        loop.defer(() -> backend.ingest().export(target.site(), streamName, first, last, begin));
    }

    private static ExportOutcome ifSealed(ExportOutcome outcome, long last) {
        return outcome instanceof ExportOutcome.Pages pages && pages.sealedBefore() <= last
                ? new ExportOutcome.NotYet("the windows from " + pages.sealedBefore()
                        + " on are still open at this site, and may gain rows; `braid why-stale` says why")
                : outcome;
    }

    private static long guessJsonBytes(ExportOutcome.SavedBatch saved) {
        return saved.batch().bytes().length + (saved.batch().rowCount() + 1L) * GUESSED_JSON_BYTES_PER_ROW;
    }

    private final class Export implements ReplyStream.Listener {
        private final Schema schema;
        private final ReplyStream reply;
        private final Queue<ExportOutcome.SavedBatch> page = new ArrayDeque<>();
        private ExportOutcome.@Nullable Pages pages;
        private long ownHeldBytes;
        private boolean working;
        private boolean closed;

        Export(Exchange exchange, Schema schema) {
            this.schema = schema;
            running++;
            reply = exchange.stream("application/x-ndjson", this);
        }

        void begin(ExportOutcome outcome) {
            switch (outcome) {
                case ExportOutcome.NotYet(String reason) -> reply.fail(new Refusal(503, reason));
                case ExportOutcome.Gone(long oldest) ->
                    reply.fail(new Refusal(410, "a part of that range is no longer kept", "oldest_window", oldest));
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
            heldBytes -= ownHeldBytes;
            ownHeldBytes = 0;
            if (closed || pages == null) return;
            working = true;
            if (page.isEmpty()) pages.next(this::onPage, this::onFailure);
            else if (hold(guessJsonBytes(page.element()))) encodeSome();
            else loop.schedule(TURN_WAIT_NANOS, this::carryOn);
        }

        private boolean hold(long bytes) {
            if (bytes <= STEP_BYTES) return true;
            if (heldBytes > 0 && heldBytes + bytes > LARGE_LINES_BYTES) return false;
            heldBytes += bytes;
            ownHeldBytes = bytes;
            return true;
        }

        private void onPage(List<ExportOutcome.SavedBatch> batches) {
            // A late try at stamping a one-off got no receipt, and another took its place.
            for (ExportOutcome.SavedBatch saved : batches)
                if (!saved.batch().isStamped() || saved.lateWindows().isEmpty())
                    for (Batch part : saved.batch().parts())
                        page.add(new ExportOutcome.SavedBatch(part, saved.lateWindows()));
            if (batches.isEmpty()) reply.end();
            carryOn();
        }

        /** The line is for clients behind a proxy, which may hide that the connection was reset. */
        private void onFailure(String reason) {
            var refusal = new Refusal(503, "the export is incomplete: " + reason);
            if (reply.begun()) {
                reply.write(refusal.json());
                reply.flush();
            }
            reply.fail(refusal);
            pages = null;
            carryOn();
        }

        private void encodeSome() {
            var batches = new ArrayList<ExportOutcome.SavedBatch>();
            long bytes = 0;
            do {
                bytes += guessJsonBytes(page.element());
                batches.add(page.remove());
            } while (!page.isEmpty() && bytes + guessJsonBytes(page.element()) <= STEP_BYTES);
            loop.offload(
                    Loop.Priority.BACKGROUND,
                    () -> batches.stream().map(this::line).toList(),
                    lines -> {
                        lines.forEach(reply::write);
                        reply.flush();
                        carryOn();
                    });
        }

        private byte[] line(ExportOutcome.SavedBatch saved) {
            return JsonRows.exportLine(saved.batch(), schema, saved.lateWindows());
        }

        private void carryOn() {
            working = false;
            step();
        }
    }
}
