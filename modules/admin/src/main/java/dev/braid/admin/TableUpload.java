package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Sends rows to a table, in as few requests as their size allows. */
final class TableUpload {
    /** What a request may have, less its brackets. */
    static final int MOST_BYTES = (16 << 20) - 2;

    private TableUpload() {}

    /** Gives the last answer. Each request takes effect whole, in a window of its own. */
    static JsonNode send(Connection cluster, String table, List<String> objects, boolean replace) throws IOException {
        String path = "tables/" + Connection.escape(table) + "/rows";
        for (int from = 0; ; ) {
            int end = endOfRequest(objects, from);
            String body = "[" + String.join(",", objects.subList(from, end)) + "]";
            try {
                JsonNode answer = cluster.changeRows(replace && from == 0 ? "PUT" : "POST", path, body);
                if (end == objects.size()) return answer;
            } catch (MalformedException | IOException e) {
                if (from == 0) throw e;
                throw new IOException(
                        e.getMessage() + ". The first " + from + " rows are in " + table
                                + "; loading them again does no harm",
                        e);
            }
            from = end;
        }
    }

    static int endOfRequest(List<String> objects, int from) {
        long bytes = 0;
        for (int end = from; end < objects.size(); end++) {
            bytes += objects.get(end).getBytes(StandardCharsets.UTF_8).length + 1;
            if (bytes > MOST_BYTES && end > from) return end;
        }
        return objects.size();
    }
}
