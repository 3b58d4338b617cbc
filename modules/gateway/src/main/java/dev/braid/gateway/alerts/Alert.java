package dev.braid.gateway.alerts;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.results.ResultWindow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A result row as Alertmanager sees it. Labels are an alert's identity, so they are the row's text and addresses;
 * its numbers, which change from window to window, are annotations.
 */
record Alert(SortedMap<String, String> labels, SortedMap<String, String> annotations) {
    private static final JsonFactory JSON = new JsonFactory();

    /** An alert, and the time for which it is asserted. */
    record Lease(Alert alert, long startsMillis, long endsMillis) {}

    /** The first {@code most} rows of a window. */
    static List<Alert> of(String query, ResultWindow window, int most) {
        var alerts = new ArrayList<Alert>();
        var rowsByLabels = new HashMap<Map<String, String>, Integer>();
        try (JsonParser json = JSON.createParser(window.rowsJson())) {
            json.nextToken();
            while (alerts.size() < most && json.nextToken() == JsonToken.START_OBJECT) {
                Alert alert = read(query, json);
                // Rows that differ only in numbers, such as that of an AS, would be taken for one alert.
                int place = rowsByLabels.merge(new TreeMap<>(alert.labels), 1, Integer::sum);
                if (place > 1) alert.labels.put("braid_row", Integer.toString(place));
                alerts.add(alert);
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return alerts;
    }

    /** The body of a POST to {@code /api/v2/alerts}. */
    static byte[] toJson(List<Lease> leases) {
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = JSON.createGenerator(bytes)) {
            out.writeStartArray();
            for (Lease lease : leases) {
                out.writeStartObject();
                write(out, "labels", lease.alert().labels());
                write(out, "annotations", lease.alert().annotations());
                out.writeStringField(
                        "startsAt", Instant.ofEpochMilli(lease.startsMillis()).toString());
                out.writeStringField(
                        "endsAt", Instant.ofEpochMilli(lease.endsMillis()).toString());
                out.writeEndObject();
            }
            out.writeEndArray();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return bytes.toByteArray();
    }

    private static Alert read(String query, JsonParser json) throws IOException {
        var alert = new Alert(new TreeMap<>(), new TreeMap<>());
        for (String column; (column = json.nextFieldName()) != null; ) {
            JsonToken value = json.nextToken();
            if (value == JsonToken.VALUE_NULL || json.getText().isEmpty()) continue;
            (value == JsonToken.VALUE_STRING ? alert.labels : alert.annotations).put(labelName(column), json.getText());
        }
        alert.labels.put("alertname", query);
        return alert;
    }

    /** Alertmanager refuses any other name. */
    private static String labelName(String column) {
        return column.replaceAll("\\W|^(?=\\d|$)", "_");
    }

    private static void write(JsonGenerator out, String name, Map<String, String> pairs) throws IOException {
        out.writeObjectFieldStart(name);
        for (var pair : pairs.entrySet()) out.writeStringField(pair.getKey(), pair.getValue());
        out.writeEndObject();
    }
}
