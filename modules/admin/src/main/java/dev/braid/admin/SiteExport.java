package dev.braid.admin;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.client.ExactJson;
import dev.braid.frame.BatchParser;
import dev.braid.frame.InputOrder;
import dev.braid.frame.RowOrder;
import dev.braid.frame.Schema;
import dev.braid.platform.Progress;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;

/** One site's part of {@code braid export}. It goes in pieces, so that a node's failure costs only the piece under way. */
final class SiteExport {
    private static final int PIECE_WINDOWS = 30;

    private static final ObjectMapper JSON = ExactJson.mapper()
            .disable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    /** All sites write to the one output, a whole piece at a time. */
    record Job(
            String stream,
            Schema schema,
            long first,
            long last,
            boolean compressed,
            OutputStream out,
            Progress progress) {
        /** Compressed pieces, one after the other, are one gzip file. */
        OutputStream packing(OutputStream piece) throws IOException {
            return new BufferedOutputStream(compressed ? new GZIPOutputStream(piece) : piece);
        }
    }

    private final String name;
    private final String region;
    private final ControlClient nodes;
    private final ExportFilter filter;

    SiteExport(JsonNode site, ControlClient nodes, ExportFilter filter) {
        name = site.path("name").asText();
        region = site.path("region").asText();
        this.nodes = nodes;
        this.filter = filter;
    }

    /** Returns the number of rows written. */
    long run(Job job) throws IOException {
        Path piece = Files.createTempFile("braid-export", null);
        piece.toFile().deleteOnExit();
        // Until the last window is sealed, an early piece can't say which of its late rows arrive within the span.
        if (job.last() - job.first() >= PIECE_WINDOWS) fetch(job, job.last(), job.last(), piece);

        long rows = 0;
        for (long first = job.first(); first <= job.last(); first += PIECE_WINDOWS) {
            long last = Math.min(job.last(), first + PIECE_WINDOWS - 1);
            rows += fetch(job, first, last, piece);
            synchronized (job.out()) {
                Files.copy(piece, job.out());
            }
            job.progress().add(last - first + 1);
        }
        return rows;
    }

    private long fetch(Job job, long first, long last, Path piece) throws IOException {
        String path = "streams/%s/batches?site=%s&from=%d&to=%d&sealed=true&arrivals=true"
                .formatted(Connection.escape(job.stream()), Connection.escape(name), first, last);
        try {
            return nodes.download(path, batches -> {
                try (OutputStream out = job.packing(Files.newOutputStream(piece))) {
                    return write(job, batches, first, last, out);
                }
            });
        } catch (IOException | MalformedException e) {
            throw new IOException(
                    "nothing was written, since " + name + " did not give windows " + first + " to " + last + ": "
                            + e.getMessage() + ". To do without it, add --without-site " + name,
                    e);
        }
    }

    private long write(Job job, InputStream batches, long first, long last, OutputStream out) throws IOException {
        var parser = new BatchParser(job.schema());
        long rows = 0;
        try (MappingIterator<ObjectNode> lines =
                JSON.readerFor(ObjectNode.class).readValues(exactly(batches))) {
            while (lines.hasNextValue()) {
                ObjectNode batch = lines.nextValue();
                if (batch.has("error"))
                    throw new IOException(batch.path("error").asText());
                if (!filter.admitsSource(batch.path("source"))) continue;
                List<ObjectNode> parts = parts(batch, job, first, last);
                if (parts.isEmpty()) continue;

                byte[] whole = JSON.writeValueAsBytes(batch);
                Digest identity = RowOrder.identity(
                        parser.json(whole, 0, whole.length, -1).batch(), job.schema());
                for (ObjectNode part : parts) {
                    write(part.put("part_of", identity.toString()), out);
                    rows += part.path("rows").size();
                }
            }
        }
        return rows;
    }

    private void write(ObjectNode batch, OutputStream out) throws IOException {
        out.write(JSON.writeValueAsBytes(batch.put("site", name).put("region", region)));
        out.write('\n');
    }

    /**
     * What a piece takes of a batch, so that no row is in two: the rows of its own windows, and the late rows from before the
     * whole span that arrived in them, which tables took.
     */
    private List<ObjectNode> parts(ObjectNode batch, Job job, long first, long last) {
        var parts = new ArrayList<ObjectNode>(List.of(cut(batch, first, last, _ -> true)));
        long arrived = batch.path("arrived").asLong(Long.MAX_VALUE);
        if (first <= arrived && arrived <= last) {
            Set<Long> late = batch.path("late_windows")
                    .valueStream()
                    .map(JsonNode::asLong)
                    .collect(Collectors.toSet());
            parts.add(cut(batch, 0, job.first() - 1, late::contains).put("before_span", true));
        }
        parts.removeIf(part -> part.path("rows").isEmpty());
        return parts;
    }

    /** Numbers become decimals, which keep every digit, except for the negative zero, which only a double has. */
    private static JsonParser exactly(InputStream json) throws IOException {
        return new JsonParserDelegate(JSON.createParser(json)) {
            @Override
            public NumberTypeFP getNumberTypeFP() throws IOException {
                return getText().equals("-0.0") ? NumberTypeFP.DOUBLE64 : NumberTypeFP.BIG_DECIMAL;
            }
        };
    }

    private ObjectNode cut(ObjectNode batch, long first, long last, LongPredicate chosenWindows) {
        ObjectNode part = JSON.createObjectNode().setAll(batch);
        part.put("from", Math.max(Windows.startMillis(first), batch.path("from").asLong()));
        part.put("until", Math.min(Windows.endMillis(last), batch.path("until").asLong()));
        ArrayNode kept = part.putArray("rows");
        ArrayNode keptOrder = JSON.createArrayNode();
        for (int position = 0; position < batch.path("rows").size(); position++) {
            JsonNode row = batch.path("rows").get(position);
            long window = Windows.of(row.elements().next().asLong());
            if (window < first || window > last || !chosenWindows.test(window) || !filter.admitsRow(row)) continue;
            kept.add(row);
            keptOrder.add(batch.path(InputOrder.FIELD).get(position));
        }
        return batch.has(InputOrder.FIELD) ? part.set(InputOrder.FIELD, keptOrder) : part;
    }
}
