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
import dev.braid.frame.RowOrder;
import dev.braid.frame.Schema;
import dev.braid.platform.Progress;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
            JsonNode leftOut,
            long first,
            long last,
            boolean compressed,
            OutputStream out,
            Progress progress) {}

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
        String path = "streams/%s/batches?site=%s&from=%d&to=%d&sealed=true"
                .formatted(Connection.escape(job.stream()), Connection.escape(name), first, last);
        try {
            return nodes.download(path, batches -> {
                OutputStream file = Files.newOutputStream(piece);
                // Compressed pieces, one after the other, are one gzip file.
                try (var out = new BufferedOutputStream(job.compressed() ? new GZIPOutputStream(file) : file)) {
                    return write(job, batches, Windows.startMillis(first), Windows.endMillis(last), out);
                }
            });
        } catch (IOException | MalformedException e) {
            throw new IOException(
                    "nothing was written, since " + name + " did not give windows " + first + " to " + last + ": "
                            + e.getMessage() + ". To do without it, add --without-site " + name,
                    e);
        }
    }

    private long write(Job job, InputStream batches, long from, long until, OutputStream out) throws IOException {
        Schema schema = job.schema();
        ArrayNode leftOut = spansLeftOut(job);
        var parser = new BatchParser(schema);
        long rows = 0;
        try (MappingIterator<ObjectNode> lines =
                JSON.readerFor(ObjectNode.class).readValues(exactly(batches))) {
            while (lines.hasNextValue()) {
                ObjectNode batch = lines.nextValue();
                if (batch.has("error"))
                    throw new IOException(batch.path("error").asText());
                if (!filter.admitsSource(batch.path("source"))) continue;
                byte[] whole = JSON.writeValueAsBytes(batch);
                int kept = trim(batch, from, until);
                if (kept == 0) continue;
                batch.put(
                        "part_of",
                        RowOrder.identity(
                                        parser.json(whole, 0, whole.length, -1).batch(), schema)
                                .toString());
                if (rows == 0 && !leftOut.isEmpty()) batch.set("left_out", leftOut);
                out.write(JSON.writeValueAsBytes(batch.put("site", name).put("region", region)));
                out.write('\n');
                rows += kept;
            }
        }
        return rows;
    }

    /** The job's windows that each query gave without this site. */
    private ArrayNode spansLeftOut(Job job) {
        ArrayNode spans = JSON.createArrayNode();
        for (JsonNode version : job.leftOut()) {
            long from = Math.max(job.first(), version.path("first_window").asLong());
            long to = Math.min(job.last(), version.path("end_window").asLong(Long.MAX_VALUE) - 1);
            if (from <= to && version.path("sites").valueStream().anyMatch(site -> name.equals(site.asText())))
                spans.addObject()
                        .put("query", version.path("query").asText())
                        .put("from", from)
                        .put("to", to);
        }
        return spans;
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

    /** Cuts a batch down to this piece's time, so that no row is in two pieces. Returns how many rows stay. */
    private int trim(ObjectNode batch, long from, long until) {
        ArrayNode kept = JSON.createArrayNode();
        for (JsonNode row : batch.path("rows")) {
            long time = row.elements().next().asLong();
            if (time >= from && time < until && filter.admitsRow(row)) kept.add(row);
        }
        batch.put("from", Math.max(from, batch.path("from").asLong()))
                .put("until", Math.min(until, batch.path("until").asLong()))
                .set("rows", kept);
        return kept.size();
    }
}
