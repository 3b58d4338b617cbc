package dev.braid.gateway;

import dev.braid.cluster.Shard;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.ParsedBatch;
import dev.braid.frame.Schema;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.Body;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Json;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.IngestCondition;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.Stub;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/streams/STREAM/batches}: from a body to a receipt. */
final class BatchIntake {
    private static final int MOST_BODY_BYTES = 16 << 20;
    private static final int MOST_REMEMBERED_COLUMNS = 64;

    /** Noting less JSON than this pays only while many requests are hedges, and noting a binary body never does. */
    private static final int LEAST_LOOKED_UP_BYTES = 4096;

    private static final int CATCH_UP_WINDOWS = 30;

    /** The shortest row is a pair of braces and a comma. */
    private static final int LEAST_ROW_BYTES = 3;

    private final Map<String, Schema> matchingColumns = new HashMap<>();
    private final NodeView backend;
    private final Inlet inlet;
    private final MarkEchoes marks;
    private final Loop loop;
    private final BatchDecoder decoder;
    private final BatchQueue queue;
    private final Metrics.Timing receiptTiming;
    private final Metrics.Counter savedRows;
    private final Metrics.Counter rejectedRows;
    private final Metrics.Counter repeatedBodies;
    private final LargeParses largeParses;

    BatchIntake(NodeView backend, Inlet inlet, MarkEchoes marks, LargeParses largeParses, Metrics metrics) {
        this.marks = marks;
        this.largeParses = largeParses;
        this.backend = backend;
        this.inlet = inlet;
        loop = backend.loop();
        decoder = new BatchDecoder(backend);
        Runtime runtime = Runtime.getRuntime();
        // Together, the client loops may keep no more backlog than one loop.
        int sharers = inlet.isDirect() ? 1 : Math.max(1, runtime.availableProcessors() - 1);
        queue = new BatchQueue(
                loop,
                runtime.availableProcessors(),
                loop.heap().bytes() / sharers,
                () -> inlet.condition().isStartingTogether());
        receiptTiming = metrics.timing("braid_http_receipt_seconds", "From a batch's last byte to its receipt");
        repeatedBodies = metrics.counter(
                "braid_http_repeated_bodies_total", "Bodies that were recognised, and not parsed again");
        savedRows = metrics.counter("braid_http_saved_rows_total", "Rows in receipts, repeats included");
        rejectedRows = metrics.counter("braid_http_rejected_rows_total", "Bad rows that receipts listed");
    }

    void serve(Exchange exchange, Doorkeeper.Pass pass, BatchHeaders headers, List<MarkEchoes.Echo> echoes) {
        StreamDefinition stream = IngestTarget.findStream(backend, headers.stream());
        boolean binary = headers.binary();
        if (binary) checkColumns(headers.columns(), stream);
        var sender = new RequestOwner(loop, inlet, stream.name(), binary, headers.source() != null);
        exchange.onBodyLost(sender::noteRefused, sender::noteBrokenOff);
        // A source that declares nothing may upload a refused batch again at once, so it hears only when that is of
        // use.
        if (headers.declaration().failoverMillis() == 0)
            exchange.onBodyDropped(bytes -> queue.refuseLast(bytes, () -> {
                sender.noteAnswered();
                exchange.refuse(tooManyBatches());
            }));
        exchange.readBody(
                MOST_BODY_BYTES, body -> enqueue(new Upload(sender, exchange, pass, stream, headers, echoes, body)));
    }

    long oldestUntakenNanos() {
        return queue.oldestNanos();
    }

    /** A body's size, or the number of its values if that is a large one's. A column that a row leaves out still takes memory. */
    private static int weightOf(Body body, int size, BatchHeaders headers, int columns) {
        if (headers.binary()
                || size > BatchQueue.LARGE_BYTES
                || size / LEAST_ROW_BYTES * columns <= BatchQueue.LARGE_BYTES) return size;
        int values = (headers.gzip() ? size / LEAST_ROW_BYTES : body.count((byte) '{')) * columns;
        return values > BatchQueue.LARGE_BYTES ? values : size;
    }

    /** Follows a request that the server has refused before it came here. */
    void turnedAway(Exchange exchange, String streamName) {
        String stream = IngestTarget.findStream(backend, streamName).name();
        new RequestOwner(loop, inlet, stream, BatchHeaders.isBinary(exchange.request()), false)
                .noteRefused(exchange.skipBody());
    }

    private HttpError tooManyBatches() {
        String reason = inlet.condition().isStartingTogether()
                ? "this node has just started, and its trio takes no batches yet"
                : "this node has more batches than it can parse";
        return new HttpError(429, reason + "; send it again, here or to another node");
    }

    /** Only an old body is looked at twice. */
    private void enqueue(Upload upload) {
        byte[] head = upload.body.head();
        long window = BodyPreview.firstWindow(head, upload.binary);
        long liveFrom =
                Math.min(Windows.of(loop.wallMillis()) - 1, inlet.condition().oldestOpenWindow());
        boolean isOld = window != BodyPreview.UNKNOWN_WINDOW && window < liveFrom;
        if (isOld && BodyPreview.source(head, upload.binary) instanceof String source)
            inlet.<Boolean>ask(
                    (ingest, answer) -> ingest.isCatchingUp(upload.stream.name(), source, window, answer),
                    isBacklog -> enqueue(upload, window, isBacklog));
        else enqueue(upload, window, false);
    }

    private void enqueue(Upload upload, long window, boolean isBacklog) {
        upload.isBacklog = isBacklog;
        if (isBacklog) queue.addBacklog(upload.weight, upload);
        else queue.add(upload.weight, turnOf(window), upload);
    }

    /** A new source may be a little behind, and awaited. A backfill gets in line with the newest. */
    private long turnOf(long window) {
        return window >= inlet.condition().oldestOpenWindow() - CATCH_UP_WINDOWS
                ? window
                : Windows.of(loop.wallMillis());
    }

    /** A binary batch names no columns, so a client with another idea of them could be misread without any error. */
    private void checkColumns(@Nullable String declared, StreamDefinition stream) {
        if (declared == null || stream.schema().equals(matchingColumns.get(declared))) return;
        // The header is UTF-8, and comes with a character for each byte. Clients read the columns from the refusal.
        if (!stream.schema()
                .encodesLike(new String(declared.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8)))
            throw new HttpError(
                    400,
                    "Braid-Columns doesn't match the columns of " + stream.name() + ": "
                            + stream.schema().describe());
        if (matchingColumns.size() == MOST_REMEMBERED_COLUMNS) matchingColumns.clear();
        matchingColumns.put(declared, stream.schema());
    }

    private final class Upload implements BatchQueue.Job {
        private final RequestOwner sender;
        private final Exchange exchange;
        private final Doorkeeper.Pass pass;
        private final StreamDefinition stream;
        private final BatchHeaders headers;
        private final List<MarkEchoes.Echo> echoes;
        private final @Nullable String siteInAddress;
        private final boolean binary;
        private final Body body;
        private final int bodyBytes;
        private final int inflatedBytes;
        private final int weight;
        private final String ownSite = backend.site().name();
        private final long startNanos = loop.nanos();
        private boolean isBacklog;

        Upload(
                RequestOwner sender,
                Exchange exchange,
                Doorkeeper.Pass pass,
                StreamDefinition stream,
                BatchHeaders headers,
                List<MarkEchoes.Echo> echoes,
                Body body) {
            this.sender = sender;
            this.exchange = exchange;
            this.pass = pass;
            this.stream = stream;
            this.headers = headers;
            this.echoes = echoes;
            siteInAddress = headers.site();
            binary = headers.binary();
            this.body = body;
            bodyBytes = body.size();
            inflatedBytes = headers.gzip() ? GzipBody.statedSize(body, MOST_BODY_BYTES) : bodyBytes;
            weight = Math.max(
                    bodyBytes,
                    weightOf(body, inflatedBytes, headers, stream.schema().size()));
        }

        @Override
        public void run(boolean offLoop, Runnable done) {
            IngestCondition condition = inlet.condition();
            if (exchange.abandoned() && isSuperfluous(condition)) {
                exchange.drop();
                done.run();
                return;
            }
            if (weight <= BatchQueue.LARGE_BYTES) start(condition, offLoop, done);
            else
                largeParses.enter(
                        loop,
                        () -> startLarge(() -> {
                            largeParses.leave();
                            done.run();
                        }));
        }

        private void startLarge(Runnable done) {
            long rows;
            if (headers.gzip()) rows = binary ? BatchParser.MAX_ROWS : inflatedBytes / LEAST_ROW_BYTES;
            else rows = binary ? BodyPreview.binaryRows(body.head(), bodyBytes) : body.countObjects();
            int copies = (headers.gzip() ? 1 : 0) + (headers.source() != null ? 2 : 0);
            long heapBytes =
                    BatchParser.heapBytes(stream.schema(), inflatedBytes, binary, rows) + (long) copies * inflatedBytes;
            largeParses.reserve(loop, heapBytes, giveBack -> {
                if (giveBack == null) {
                    refuse();
                    done.run();
                } else
                    start(inlet.condition(), true, () -> {
                        giveBack.run();
                        done.run();
                    });
            });
        }

        private void start(IngestCondition condition, boolean offLoop, Runnable done) {
            Runnable handedOver = isBacklog ? () -> inlet.whenBacklogHasRoom(done) : () -> inlet.whenTaken(done);
            // A question would cost the node's loop more than a small parse costs a client loop, and delays any
            // receipt.
            boolean isWorthNoting =
                    body.size() >= LEAST_LOOKED_UP_BYTES || (inlet.isDirect() && condition.isBeingHedged());
            Digest fingerprint = !binary && headers.source() == null && isWorthNoting ? body.digest() : null;
            String site = siteInAddress != null ? siteInAddress : ownSite;
            if (fingerprint != null && (inlet.isDirect() || condition.isBeingHedged()))
                inlet.<Optional<Batch>>ask(
                        (ingest, answer) -> ingest.findParsed(site, stream.name(), fingerprint, answer),
                        known -> take(known.orElse(null), site, fingerprint, offLoop, handedOver));
            else take(null, site, fingerprint, offLoop, handedOver);
        }

        /** Whether a request whose client has left has most likely been saved elsewhere. If not, its source will send it again. */
        private boolean isSuperfluous(IngestCondition condition) {
            // A pause leaves thousands, which are too old to show that their sources live.
            if (condition.hasJustWoken()) return true;
            boolean mayBeHedge = headers.declaration().failoverMillis() > 0 || condition.isBeingHedged();
            return mayBeHedge && sender.noteBrokenOff(body.head());
        }

        private void take(
                @Nullable Batch known, String site, @Nullable Digest fingerprint, boolean offLoop, Runnable done) {
            if (known != null) {
                repeatedBodies.add(1);
                body.release();
                save(new ParsedBatch(known, null, null, null, List.of(), List.of(), null));
                done.run();
                return;
            }
            decoder.decode(stream, body.take(), inflatedBytes, headers, offLoop, outcome -> {
                switch (outcome) {
                    case BatchDecoder.Outcome.Good(var parsed) -> {
                        if (fingerprint != null && parsed.isJustItsBatch())
                            inlet.tell(ingest -> ingest.noteParsed(site, stream.name(), fingerprint, parsed.batch()));
                        save(parsed);
                    }
                    case BatchDecoder.Outcome.Bad(var refusal) -> exchange.refuse(refusal);
                }
                done.run();
            });
        }

        @Override
        public void refuse() {
            sender.noteRefused(body.excerpt(true));
            exchange.refuse(tooManyBatches());
        }

        private void save(ParsedBatch parsed) {
            try {
                String named = parsed.site() == null ? siteInAddress : parsed.site();
                if (named == null
                        && headers.listsNodes()
                        && !IngestTarget.borrowers(backend, pass).isEmpty())
                    throw new HttpError(421, "Braid-Nodes doesn't show a sender's site; name the site, as with --site");
                IngestTarget target = IngestTarget.find(backend, pass, stream, named);
                String trio = Shard.trioOf(Ingest.shardOf(target.buckets(), parsed.batch()));
                List<String> ownTrio = target.addressesOf(
                        backend.catalog().topology(), backend.self(), trio, named != null, exchange.secure());
                exchange.header("braid-batch-format", "3");
                saveParts(
                        target,
                        parsed,
                        headers.declaration(),
                        isBacklog,
                        answerer(exchange, echoes, parsed, bodyBytes, ownTrio, startNanos));
            } catch (HttpError refusal) {
                exchange.refuse(refusal);
            }
        }
    }

    /** The rows with times go first, since only they can be refused for good. */
    private void saveParts(
            IngestTarget target,
            ParsedBatch parsed,
            Declaration declaration,
            boolean isBacklog,
            Consumer<SaveOutcome> reply) {
        String stream = target.stream().name();
        Batch untimed = parsed.untimed();
        Consumer<SaveOutcome> goOn = first -> {
            if (untimed == null || !(first instanceof SaveOutcome.Saved saved)) reply.accept(first);
            else
                loop.defer(() -> inlet.save(
                        target.site(),
                        stream,
                        untimed,
                        Declaration.NONE,
                        second -> reply.accept(
                                second instanceof SaveOutcome.Saved alsoSaved
                                        ? joined(parsed, saved, alsoSaved)
                                        : second)));
        };
        if (isBacklog) inlet.saveBacklog(target.site(), stream, parsed.batch(), declaration, goOn);
        else inlet.save(target.site(), stream, parsed.batch(), declaration, goOn);
    }

    private static SaveOutcome joined(ParsedBatch parsed, SaveOutcome.Saved timed, SaveOutcome.Saved untimed) {
        int timedRows = parsed.batch().rowCount();
        int rows = timed.earlierRows().orElse(timedRows) + untimed.earlierRows().orElse(parsed.rowCount() - timedRows);
        OptionalInt earlierRows = rows == parsed.rowCount() ? OptionalInt.empty() : OptionalInt.of(rows);
        return new SaveOutcome.Saved(timed.lateWindows(), timed.openFromMillis(), earlierRows, untimed.stub());
    }

    /** Made outside the upload, so that the wait for a receipt doesn't keep the body. */
    private Consumer<SaveOutcome> answerer(
            Exchange exchange,
            List<MarkEchoes.Echo> echoes,
            ParsedBatch parsed,
            int bodyBytes,
            List<String> ownTrio,
            long startNanos) {
        Runnable letGo = largeParses.hold(parsed, bodyBytes);
        return outcome -> {
            letGo.run();
            answer(exchange, echoes, parsed, ownTrio, outcome, startNanos);
        };
    }

    private void answer(
            Exchange exchange,
            List<MarkEchoes.Echo> echoes,
            ParsedBatch parsed,
            List<String> ownTrio,
            SaveOutcome outcome,
            long startNanos) {
        switch (outcome) {
            case SaveOutcome.Saved saved -> {
                String mark = saved.stub() instanceof Stub stub ? marks.give(stub, echoes) : null;
                exchange.noteMark(mark);
                exchange.reply(
                        200,
                        Json.CONTENT_TYPE,
                        ReceiptJson.of(parsed.rowCount(), parsed.rejected(), saved, mark, ownTrio));
                receiptTiming.record(loop.nanos() - startNanos);
                savedRows.add(parsed.rowCount());
                rejectedRows.add(parsed.rejected().size());
            }
            case SaveOutcome.Overlaps _
            when parsed.batch().kin().onlyIfSaved() ->
                exchange.refuse(new HttpError(400, ParsedBatch.allRejected(parsed.rejected())));
            case SaveOutcome.Overlaps(long coveredUntil) ->
                exchange.refuse(new HttpError(
                        409, "it overlaps a different batch of this source", "covered_until", coveredUntil));
            case SaveOutcome.OutOfTime(String reason, long serverTime) ->
                exchange.refuse(new HttpError(422, reason, "server_time", serverTime));
            case SaveOutcome.Overloaded(String reason) -> exchange.refuse(new HttpError(429, reason));
            case SaveOutcome.Unavailable(String reason) -> exchange.refuse(new HttpError(503, reason));
        }
    }
}
