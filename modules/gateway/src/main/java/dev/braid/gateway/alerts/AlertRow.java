package dev.braid.gateway.alerts;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.braid.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;

/**
 * A row of an alerting query. Thousands may come again in every window, so it is read only as far as it takes to recognise it.
 *
 * @param partial whether its window was
 * @param muted whether it must not fire
 */
record AlertRow(Identity identity, byte[] json, boolean partial, boolean muted) {
    private static final JsonFactory JSON = new JsonFactory();
    private static final String MUTED_COLUMN = "braid_muted";

    /** @param place tells apart a window's rows that differ only in numbers, such as that of an AS. It counts from 1. */
    record Identity(Digest texts, int place) {}

    static List<AlertRow> of(byte[] rowsJson, boolean partial) {
        var rows = new ArrayList<AlertRow>();
        var places = new HashMap<Digest, Integer>();
        var texts = new StringBuilder();
        try (JsonParser json = JSON.createParser(rowsJson)) {
            json.nextToken();
            while (json.nextToken() == JsonToken.START_OBJECT) {
                int start = (int) json.currentTokenLocation().getByteOffset();
                boolean muted = false;
                texts.setLength(0);
                while (json.nextFieldName() instanceof String column) {
                    JsonToken value = json.nextToken();
                    muted |= value == JsonToken.VALUE_TRUE && column.equalsIgnoreCase(MUTED_COLUMN);
                    if (value == JsonToken.VALUE_STRING && json.getTextLength() > 0)
                        texts.append(column)
                                .append('=')
                                .append(json.getTextLength())
                                .append(':')
                                .append(json.getText());
                }
                Digest key = Digest.of(texts.toString());
                var identity = new Identity(key, places.merge(key, 1, Integer::sum));
                int end = (int) json.currentLocation().getByteOffset();
                rows.add(new AlertRow(identity, Arrays.copyOfRange(rowsJson, start, end), partial, muted));
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return rows;
    }
}
