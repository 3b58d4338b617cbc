package dev.braid.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.RestoreProblems;
import dev.braid.catalog.RestoreSteps;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;

/** Takes and restores backups with a request for each table, so that no request's time or size limits them. See journal/restores.md. */
record Backups(Connection cluster) {
    /** A table that is made or made again meanwhile is read too. */
    JsonNode take() throws IOException {
        var read = new HashMap<JsonNode, JsonNode>();
        JsonNode tables = listTables();
        while (true) {
            for (JsonNode table : tables)
                if (!read.containsKey(table))
                    read.put(table, cluster.table(table.path("table").asText()));
            var backup = (ObjectNode) cluster.catalog();
            JsonNode after = listTables();
            if (after.equals(tables)) {
                for (JsonNode table : tables) backup.withArray("tables").add(read.get(table));
                return backup;
            }
            tables = after;
        }
    }

    JsonNode restore(String text) throws IOException {
        ObjectNode backup = parse(text);
        JsonNode tables = backup.path("tables");
        backup.remove("tables");
        if (tables.isEmpty()) return cluster.send("POST", "catalog/restore", backup);
        var answer = (ObjectNode) cluster.send("POST", "catalog/restore?without_queries=true", backup);
        answer.remove("problems");
        for (JsonNode table : tables) {
            String name = table.path("table").asText();
            if (answer.path("table_ids").path(name).textValue() instanceof String id) {
                JsonNode change = fill(
                        id,
                        table.path("rows").valueStream().map(JsonNode::toString).toList());
                answer.withArray("changes").add(change);
                answer.put(
                        "from_window",
                        Math.max(
                                answer.path("from_window").asLong(),
                                change.path("from_window").asLong()));
                int leftOut = change.path("left_out").asInt();
                if (leftOut > 0) answer.withArray("problems").add(RestoreProblems.rowsLeftOut(name, leftOut));
            } else answer.withArray("problems").add(RestoreProblems.tableLeftOut(name));
        }
        backup.set(RestoreSteps.RESTORED, answer.remove(RestoreSteps.RESTORED));
        backup.put(RestoreSteps.FILLED_FROM, answer.path("from_window").asLong());
        var last = (ObjectNode) cluster.send("POST", "catalog/restore", backup);
        last.withArray("problems").addAll(answer.withArray("problems"));
        return answer.setAll(last);
    }

    /** A part goes in only if the table has all the earlier ones, be they from this restore or from one that failed. */
    private JsonNode fill(String id, List<String> rows) throws IOException {
        int from = 0, inserted = 0, leftOut = 0;
        while (true) {
            int end = TableUpload.endOfRequest(rows, from);
            String path = "catalog/restore/" + Connection.escape(id) + "?continues=" + (from > 0 && leftOut == 0);
            var part = (ObjectNode)
                    cluster.changeRows("POST", path, "[" + String.join(",", rows.subList(from, end)) + "]");
            inserted += part.path("inserted").asInt();
            leftOut += part.path("left_out").asInt();
            if (end == rows.size()) return part.put("inserted", inserted).put("left_out", leftOut);
            from = end;
        }
    }

    private JsonNode listTables() throws IOException {
        return cluster.get("tables").path("tables");
    }

    private static ObjectNode parse(String text) {
        try {
            if (ControlClient.JSON.readTree(text) instanceof ObjectNode backup
                    && backup.path("tables")
                            .valueStream()
                            .allMatch(table -> table.path("rows").isArray())) return backup;
        } catch (JsonProcessingException _) {
            // Falls to the same refusal.
        }
        throw new MalformedException("this is not a backup made by `braid catalog backup`");
    }
}
