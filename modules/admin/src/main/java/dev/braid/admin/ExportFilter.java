package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.frame.StreamDefinition;
import dev.braid.wire.MalformedException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The conditions of {@code braid export --only}. */
final class ExportFilter {
    private final Map<String, Predicate<JsonNode>> ofColumns = new LinkedHashMap<>();
    private final Map<String, Predicate<JsonNode>> ofOrigin = new LinkedHashMap<>();
    private final Map<String, SortedSet<String>> columnValues = new TreeMap<>();

    /** The stream is as the control API describes it. */
    ExportFilter(JsonNode stream, List<String> conditions) {
        var types = new LinkedHashMap<String, String>();
        for (JsonNode column : stream.path("columns"))
            types.put(column.path("name").asText(), column.path("type").asText());
        for (String name : StreamDefinition.IMPLICIT_COLUMNS) types.put(name, "VARCHAR");
        for (String condition : conditions) {
            String[] parts = condition.split("=", 2);
            String type = types.get(parts[0]);
            if (parts.length < 2 || type == null)
                throw new MalformedException(
                        "--only takes COLUMN=VALUE, and the columns are " + String.join(", ", types.keySet()));
            (StreamDefinition.IMPLICIT_COLUMNS.contains(parts[0]) ? ofOrigin : ofColumns)
                    .merge(parts[0], test(type, parts[1]), Predicate::or);
            if (ofColumns.containsKey(parts[0]))
                columnValues.computeIfAbsent(parts[0], _ -> new TreeSet<>()).add(parts[1]);
        }
    }

    private static Predicate<JsonNode> test(String type, String text) {
        if (type.equals("VARCHAR"))
            return value -> !value.isNull() && value.asText().equals(text);
        if (type.equals("BOOLEAN")) {
            if (!text.matches("(?i)true|false"))
                throw new MalformedException("--only: " + text + " is neither true nor false");
            return value -> value.asText().equalsIgnoreCase(text);
        }
        if (type.equals("INET") || type.equals("CIDR")) {
            Net prefix = NetText.meaning(text);
            return value -> value.isTextual() && prefix.contains(NetText.meaning(value.asText()));
        }
        try {
            var number = new BigDecimal(text);
            return value -> value.isNumber() && value.decimalValue().compareTo(number) == 0;
        } catch (NumberFormatException _) {
            throw new MalformedException("--only: " + text + " is not a number");
        }
    }

    /** For each column that is filtered, its values as they were given. */
    Map<String, SortedSet<String>> columnValues() {
        return columnValues;
    }

    boolean admitsSite(JsonNode site) {
        return admits("site", site.path("name")) && admits("region", site.path("region"));
    }

    boolean admitsSource(JsonNode source) {
        return admits("source", source);
    }

    boolean admitsRow(JsonNode row) {
        for (Map.Entry<String, Predicate<JsonNode>> condition : ofColumns.entrySet())
            if (!condition.getValue().test(row.path(condition.getKey()))) return false;
        return true;
    }

    private boolean admits(String name, JsonNode value) {
        return ofOrigin.getOrDefault(name, _ -> true).test(value);
    }
}
