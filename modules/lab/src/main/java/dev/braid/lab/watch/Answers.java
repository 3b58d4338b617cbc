package dev.braid.lab.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.record.RowsDigest;
import dev.braid.lab.record.WatchRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Digests the windows that consoles get. Many get the same text, which is parsed once. */
final class Answers {
    private static final int REMEMBERED_TEXTS = 2000;

    record Heard(WatchRecord.Answer answer, boolean late) {}

    private final Set<WatchRecord.Answer> distinct = new LinkedHashSet<>();
    private final LinkedHashMap<String, Heard> recent = new LinkedHashMap<>();
    private final Consumer<JsonNode> onNewAnswer;

    Answers(Consumer<JsonNode> onNewAnswer) {
        this.onNewAnswer = onNewAnswer;
    }

    Heard hear(String text) throws IOException {
        Heard heard = recent.get(text);
        if (heard != null) return heard;
        JsonNode event = LabFiles.MAPPER.readTree(text);
        if (!event.path("rows").isArray()
                || !event.path("late").isBoolean()
                || !event.path("missing_sources").isInt()) throw new IOException("it lacks a field");
        var rows = new ArrayList<SortedMap<String, String>>();
        for (JsonNode row : event.path("rows")) {
            var cells = new TreeMap<String, String>();
            row.forEachEntry((column, value) -> cells.put(column, value.toString()));
            rows.add(cells);
        }
        var answer = new WatchRecord.Answer(
                event.path("query").asText(),
                event.path("window").asLong(),
                RowsDigest.of(rows),
                rows.size(),
                event.path("missing_sources").asInt(),
                event.path("left_out_sites")
                        .valueStream()
                        .map(JsonNode::asText)
                        .sorted()
                        .toList());
        if (distinct.add(answer)) onNewAnswer.accept(event);
        heard = new Heard(answer, event.path("late").asBoolean());
        recent.put(text, heard);
        if (recent.size() > REMEMBERED_TEXTS) recent.pollFirstEntry();
        return heard;
    }

    List<WatchRecord.Answer> list() {
        return List.copyOf(distinct);
    }
}
