package dev.braid.gateway.alerts;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;

/**
 * A result row that should fire. Thousands may come again in every window, so it is read only as far as it takes to recognise it.
 *
 * @param partial whether its window was
 */
record AlertRow(Identity identity, byte[] json, boolean partial) {
    private static final JsonFactory JSON = new JsonFactory();
    private static final String MUTED_COLUMN = "braid_muted";

    /** @param place tells apart a window's rows that differ only in numbers, such as that of an AS. It counts from 1. */
    record Identity(String texts, int place) {}

    /** Leaves out those that are muted. */
    static List<AlertRow> of(byte[] rowsJson, boolean partial) {
        var rows = new ArrayList<AlertRow>();
        var places = new HashMap<String, Integer>();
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
                String key = texts.toString();
                var identity = new Identity(key, places.merge(key, 1, Integer::sum));
                int end = (int) json.currentLocation().getByteOffset();
                if (!muted) rows.add(new AlertRow(identity, Arrays.copyOfRange(rowsJson, start, end), partial));
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return rows;
    }
}
