package dev.braid.gateway;

import dev.braid.frame.ParsedBatch;
import dev.braid.gateway.http.Json;
import dev.braid.ingest.SaveOutcome;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a 200 to a batch. */
final class ReceiptJson {
    private ReceiptJson() {}

    /** {@code ownTrio} has the addresses of the source's trio if this node isn't in it, and is otherwise empty. */
    static byte[] of(
            int rows,
            List<ParsedBatch.Rejection> rejected,
            SaveOutcome.Saved saved,
            @Nullable String mark,
            List<String> ownTrio) {
        boolean savedEarlier = saved.earlierRows().isPresent();
        if (saved.lateWindows().isEmpty() && rejected.isEmpty() && ownTrio.isEmpty() && !savedEarlier)
            return ("{\"saved\":" + rows + ",\"late_windows\":[],\"open_from\":" + saved.openFromMillis()
                            + (mark == null ? "}" : ",\"mark\":\"" + mark + "\"}"))
                    .getBytes(StandardCharsets.ISO_8859_1);
        return Json.object(out -> {
            out.writeNumberField("saved", saved.earlierRows().orElse(rows));
            out.writeArrayFieldStart("late_windows");
            for (long window : saved.lateWindows()) out.writeNumber(window);
            out.writeEndArray();
            out.writeNumberField("open_from", saved.openFromMillis());
            if (mark != null) out.writeStringField("mark", mark);
            if (!ownTrio.isEmpty()) Json.texts(out, "ingest", ownTrio);
            if (savedEarlier)
                out.writeStringField(
                        "note",
                        "this request was saved before, and the columns of that time decided which rows were rejected");
            if (rejected.isEmpty() || savedEarlier) return;
            out.writeArrayFieldStart("rejected");
            for (ParsedBatch.Rejection rejection : rejected) {
                out.writeStartObject();
                out.writeNumberField("row", rejection.row());
                out.writeStringField("error", rejection.error());
                out.writeEndObject();
            }
            out.writeEndArray();
        });
    }
}
