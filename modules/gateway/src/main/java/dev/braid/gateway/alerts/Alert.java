package dev.braid.gateway.alerts;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.wire.Digest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A result row as Alertmanager sees it. Labels are an alert's identity, so they are the row's text and addresses;
 * its numbers, which change from window to window, are annotations.
 */
record Alert(SortedMap<String, String> labels, SortedMap<String, String> annotations) {
    private static final JsonFactory JSON = new JsonFactory();
    private static final String NAME_LABEL = "alertname";
    private static final String PLACE_LABEL = "braid_row";
    private static final String PARTIAL_ANNOTATION = "braid_partial";

    /** An alert, and the time for which it is asserted. */
    record Lease(Alert alert, long startsMillis, long endsMillis) {}

    static Alert of(String query, AlertRow row) {
        try (JsonParser json = JSON.createParser(row.json())) {
            json.nextToken();
            Alert alert = read(query, json, labelNames(columns(row)));
            if (row.identity().place() > 1)
                alert.labels.put(PLACE_LABEL, Integer.toString(row.identity().place()));
            if (row.partial()) alert.annotations.put(PARTIAL_ANNOTATION, "true");
            return alert;
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    /** What Alertmanager knows it by. */
    Digest fingerprint() {
        var text = new StringBuilder();
        labels.forEach((name, value) ->
                text.append(name).append('=').append(value.length()).append(':').append(value));
        return Digest.of(text.toString());
    }

    /** Reads the answer to a GET of {@code /api/v2/alerts}, which may be large: when the wanted alerts' leases end. */
    static Map<Digest, Long> leaseEnds(InputStream answer, Set<Digest> wanted) throws IOException {
        var ends = new HashMap<Digest, Long>();
        try (JsonParser json = JSON.createParser(answer)) {
            if (json.nextToken() != JsonToken.START_ARRAY) throw new IOException("it is no list of alerts");
            while (json.nextToken() == JsonToken.START_OBJECT) {
                var alert = new Alert(new TreeMap<>(), new TreeMap<>());
                long endsMillis = 0;
                while (json.nextFieldName() instanceof String field) {
                    json.nextToken();
                    switch (field) {
                        case "labels" -> {
                            while (json.nextFieldName() instanceof String name)
                                alert.labels.put(name, json.nextTextValue());
                        }
                        case "endsAt" ->
                            endsMillis = Instant.parse(json.getText()).toEpochMilli();
                        default -> json.skipChildren();
                    }
                }
                Digest fingerprint = alert.fingerprint();
                if (wanted.contains(fingerprint)) ends.put(fingerprint, endsMillis);
            }
        }
        return ends;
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

    private static Alert read(String query, JsonParser json, List<String> names) throws IOException {
        var alert = new Alert(new TreeMap<>(), new TreeMap<>());
        for (int column = 0; json.nextFieldName() != null; column++) {
            JsonToken value = json.nextToken();
            if (value == JsonToken.VALUE_NULL || json.getText().isEmpty()) continue;
            (value == JsonToken.VALUE_STRING ? alert.labels : alert.annotations).put(names.get(column), json.getText());
        }
        alert.labels.put(NAME_LABEL, query);
        return alert;
    }

    private static List<String> columns(AlertRow row) throws IOException {
        var columns = new ArrayList<String>();
        try (JsonParser json = JSON.createParser(row.json())) {
            json.nextToken();
            for (String column; (column = json.nextFieldName()) != null; json.nextToken()) columns.add(column);
        }
        return columns;
    }

    /** A name for each column that Alertmanager accepts, and that nothing else has. A column that can keep its own does. */
    private static List<String> labelNames(List<String> columns) {
        var names = new ArrayList<String>();
        var taken = new HashSet<>(List.of(NAME_LABEL, PLACE_LABEL));
        for (String column : columns) {
            String plain = column.replaceAll("\\W|^(?=\\d|$)", "_");
            String name = plain;
            for (int n = 2; (!name.equals(column) && columns.contains(name)) || !taken.add(name); n++)
                name = plain + "_" + n;
            names.add(name);
        }
        return names;
    }

    private static void write(JsonGenerator out, String name, Map<String, String> pairs) throws IOException {
        out.writeObjectFieldStart(name);
        for (var pair : pairs.entrySet()) out.writeStringField(pair.getKey(), pair.getValue());
        out.writeEndObject();
    }
}
