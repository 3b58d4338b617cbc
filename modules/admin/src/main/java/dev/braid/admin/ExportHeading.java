package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.wire.Windows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The first lines of an export, which say what it covers whether or not rows follow. There is one for each site, and it is an
 * empty batch, so whatever reads batches reads it.
 */
final class ExportHeading {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final JsonNode stream;
    private final ExportFilter filter;
    private final long first;
    private final long last;
    private final List<ObjectNode> lines = new ArrayList<>();

    /** The stream is as the control API describes it. */
    ExportHeading(JsonNode stream, ExportFilter filter, long first, long last) {
        this.stream = stream;
        this.filter = filter;
        this.first = first;
        this.last = last;
    }

    void add(JsonNode site, boolean isLacking) {
        String name = site.path("name").asText();
        ObjectNode line = JSON.createObjectNode()
                .put("source", "braid export")
                .put("from", Windows.startMillis(first))
                .put("until", Windows.startMillis(first))
                .put("last", true);
        line.putArray("rows");
        line.putArray("late_windows");
        line.put("site", name).put("region", site.path("region").asText());
        line.putObject("span").put("from", first).put("to", last);
        if (isLacking) line.put("without_site", true);
        ArrayNode leftOut = spansLeftOut(name);
        if (!leftOut.isEmpty()) line.set("left_out", leftOut);
        if (lines.isEmpty()) {
            line.set("only", JSON.valueToTree(filter.columnValues()));
            for (String field : List.of("latest_from", "newest_latest_from")) line.set(field, stream.get(field));
        }
        lines.add(line);
    }

    byte[] bytes(SiteExport.Job job) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (OutputStream out = job.packing(bytes)) {
            for (ObjectNode line : lines) {
                out.write(JSON.writeValueAsBytes(line));
                out.write('\n');
            }
        }
        return bytes.toByteArray();
    }

    /** The export's windows that each query gave without a site. */
    private ArrayNode spansLeftOut(String site) {
        ArrayNode spans = JSON.createArrayNode();
        for (JsonNode version : stream.path("left_out")) {
            long from = Math.max(first, version.path("first_window").asLong());
            long to = Math.min(last, version.path("end_window").asLong(Long.MAX_VALUE) - 1);
            if (from <= to && version.path("sites").valueStream().anyMatch(name -> site.equals(name.asText())))
                spans.addObject()
                        .put("query", version.path("query").asText())
                        .put("from", from)
                        .put("to", to);
        }
        return spans;
    }
}
