package dev.braid.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Json;
import dev.braid.gateway.http.ReplyStream;
import dev.braid.results.ResultWindow;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns one query's windows and statuses into server-sent events, once for all connections that are up to date. */
final class EventEncoder {
    private final String query;
    private @Nullable ResultWindow lastWindow;
    private boolean lastLate;
    private byte[] windowHead = new byte[0];
    private @Nullable List<String> lastWaitingFor;
    private @Nullable String lastPausedBecause;
    private boolean lastStale;
    private long lastLateness;
    private byte[] status = new byte[0];

    private static final byte[] WINDOW_TAIL = "}\n\n".getBytes(StandardCharsets.US_ASCII);

    EventEncoder(String query) {
        this.query = query;
    }

    /** The rows are never copied: every connection writes the same array. */
    void window(ResultWindow window, boolean late, boolean withColumns, ReplyStream out) {
        out.write(sharedHead(window, late));
        out.write(window.rowsJson());
        out.write(withColumns ? tailWith(window.columns()) : WINDOW_TAIL);
    }

    private static byte[] tailWith(Schema columns) {
        byte[] object = Json.object(json -> {
            json.writeObjectFieldStart("columns");
            for (Field column : columns.fields())
                json.writeStringField(column.name(), column.type().toString());
            json.writeEndObject();
        });
        String unopened = new String(object, 1, object.length - 1, StandardCharsets.UTF_8);
        return ("," + unopened + "\n\n").getBytes(StandardCharsets.UTF_8);
    }

    byte[] sharedHead(ResultWindow window, boolean late) {
        // Tenants' parts of one window differ, so the head is made from nothing but its key.
        ResultWindow key = window.withoutRows();
        if (!key.equals(lastWindow) || lastLate != late) {
            lastWindow = key;
            lastLate = late;
            windowHead = head(key, late);
        }
        return windowHead;
    }

    void status(
            boolean stale, List<String> waitingFor, @Nullable String pausedBecause, long lateness, ReplyStream out) {
        if (stale != lastStale
                || lateness != lastLateness
                || !waitingFor.equals(lastWaitingFor)
                || !Objects.equals(pausedBecause, lastPausedBecause)) {
            lastPausedBecause = pausedBecause;
            lastStale = stale;
            lastLateness = lateness;
            lastWaitingFor = List.copyOf(waitingFor);
            status = event("status", Json.object(json -> {
                json.writeStringField("query", query);
                json.writeBooleanField("stale", stale);
                Json.texts(json, "waiting_for", waitingFor);
                if (pausedBecause != null) json.writeStringField("paused_because", pausedBecause);
                writeLateness(json, lateness);
            }));
        }
        out.write(status);
    }

    static void end(String query, HttpError cause, ReplyStream out) {
        out.write(event("end", Json.object(json -> {
            cause.writeFields(json);
            json.writeStringField("query", query);
        })));
    }

    private byte[] head(ResultWindow window, boolean late) {
        byte[] fields = Json.object(json -> {
            json.writeStringField("query", query);
            json.writeNumberField("window", window.window());
            json.writeBooleanField("late", late);
            json.writeNumberField("missing_sources", window.missingSources());
            if (window.partial()) json.writeBooleanField("partial", true);
            writeLateness(json, window.latenessWindows());
            if (!window.leftOutSites().isEmpty()) Json.texts(json, "left_out_sites", window.leftOutSites());
            if (window.moreRows() > 0) json.writeNumberField("more_rows", window.moreRows());
        });
        String unclosed = new String(fields, 0, fields.length - 1, StandardCharsets.UTF_8);
        return ("event: window\nid: " + window.window() + "\ndata: " + unclosed + ",\"rows\":")
                .getBytes(StandardCharsets.UTF_8);
    }

    private static void writeLateness(JsonGenerator json, long windows) throws IOException {
        if (windows > 0) json.writeNumberField("allowed_lateness_ms", windows * Windows.LENGTH_MILLIS);
    }

    private static byte[] event(String type, byte[] json) {
        return ("event: " + type + "\ndata: " + new String(json, StandardCharsets.UTF_8) + "\n\n")
                .getBytes(StandardCharsets.UTF_8);
    }
}
