package dev.braid.gateway;

import dev.braid.frame.BareRows;
import dev.braid.frame.Batch;
import dev.braid.frame.BatchParser;
import dev.braid.frame.ParsedBatch;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.HttpError;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Parses request bodies, with parsers that are used again. */
final class BatchDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(BatchDecoder.class);

    /** For each stream. A parser keeps its columns, so a used one allocates little, and one that has grown is dropped. */
    private static final int MOST_IDLE_PARSERS = 8;

    private static final int MOST_KEPT_ROWS = 4096;

    private final Loop loop;
    private final long startNonce;
    private long requests;
    private final IdentityHashMap<StreamDefinition, Deque<BatchParser>> idleParsers = new IdentityHashMap<>();

    /** What a body turned out to be. */
    sealed interface Outcome {
        record Good(ParsedBatch parsed) implements Outcome {}

        record Bad(HttpError refusal) implements Outcome {}
    }

    BatchDecoder(NodeView backend) {
        loop = backend.loop();
        startNonce = loop.random().nextLong();
        backend.watch(_ -> idleParsers.clear());
    }

    void decode(
            StreamDefinition stream,
            byte[] sent,
            int inflatedBytes,
            BatchHeaders headers,
            boolean offLoop,
            Consumer<Outcome> done) {
        var nonce = new Digest(startNonce, ++requests);
        Deque<BatchParser> idle = idleParsers.computeIfAbsent(stream, _ -> new ArrayDeque<>());
        BatchParser parser = idle.isEmpty() ? new BatchParser(stream.schema()) : idle.pop();
        boolean isSmallBody = inflatedBytes <= BatchQueue.LARGE_BYTES;
        // The finished task is still referred to while the batch is saved, which may copy it. Large columns must be
        // gone by then.
        var held = new AtomicReference<>(parser);
        Consumer<Outcome> finish = outcome -> {
            if (idle.size() < MOST_IDLE_PARSERS && isSmallBody && isSmall(outcome))
                idle.push(Objects.requireNonNull(held.get()));
            held.set(null);
            done.accept(outcome);
        };
        Supplier<ParsedBatch> read = () -> {
            BatchParser its = Objects.requireNonNull(held.get());
            byte[] body = headers.gzip() ? GzipBody.inflate(sent, inflatedBytes) : sent;
            if (GzipBody.isGzip(body)) throw new MalformedException("the body is gzip, so send Content-Encoding: gzip");
            if (headers.source() instanceof String source) body = BareRows.asOneOff(source, body);
            return headers.binary() ? its.binary(body) : its.request(body, headers.idempotencyKey(), nonce);
        };
        if (offLoop) loop.offload(Loop.Priority.INGEST, () -> parse(read), finish);
        else finish.accept(parse(read));
    }

    private static boolean isSmall(Outcome outcome) {
        return outcome instanceof Outcome.Good(var parsed)
                && parsed.rowCount() + parsed.rejected().size() <= MOST_KEPT_ROWS;
    }

    /** A body that trips the parser must not stop the node, or its sender would go on to stop the other two. */
    private static Outcome parse(Supplier<ParsedBatch> read) {
        try {
            ParsedBatch parsed = read.get();
            if (parsed.storedBytes() > Batch.MAX_BYTES) throw new Batch.TooLarge();
            // The batch remembers it, which spares the loop.
            Objects.requireNonNull(parsed.batch().digest());
            return new Outcome.Good(parsed);
        } catch (Batch.TooLarge _) {
            return new Outcome.Bad(
                    new HttpError(
                            413,
                            "the batch would take over 30 MiB to store. A null takes as much as a value, so send fewer rows in each"));
        } catch (MalformedException bad) {
            return new Outcome.Bad(new HttpError(400, String.valueOf(bad.getMessage())));
        } catch (RuntimeException bug) {
            LOG.error("A batch could not be parsed, and no other is affected", bug);
            return new Outcome.Bad(new HttpError(400, "the batch could not be parsed"));
        }
    }
}
