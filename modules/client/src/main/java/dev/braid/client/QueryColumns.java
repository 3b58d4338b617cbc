package dev.braid.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Type;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** Asks for a query's columns, at whichever node answered last. */
public final class QueryColumns {
    /** The columns in their order. Windows before {@code firstWindow} are an earlier version's, and may have others. */
    public record Version(long firstWindow, Map<String, Type.Kind> columns) {}

    private final Nodes nodes;
    private final String path;
    private int node;

    public QueryColumns(Nodes nodes, String query) {
        this.nodes = nodes;
        path = "/v1/queries/" + URLEncoder.encode(query, StandardCharsets.UTF_8);
    }

    /** It throws {@link RefusedException} only if every node refuses. */
    public Version newest() throws IOException {
        IOException worst = null;
        for (int asked = 1; ; asked++, node = (node + 1) % nodes.count())
            try (InputStream body = Replies.bodyOf(nodes.open(nodes.addresses().get(node), path))) {
                return parse(Replies.JSON.readTree(body));
            } catch (IOException e) {
                if (worst == null || worst instanceof RefusedException) worst = e;
                if (asked == nodes.count()) throw worst;
            }
    }

    private static Version parse(JsonNode query) {
        var columns = new LinkedHashMap<String, Type.Kind>();
        for (JsonNode column : query.path("columns"))
            columns.put(
                    column.path("name").asText(),
                    Type.Kind.valueOf(column.path("type").asText().replaceFirst("\\(.*", "")));
        return new Version(query.path("first_window").asLong(), columns);
    }
}
