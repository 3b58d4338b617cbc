package dev.braid.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.agent.formats.Csv;
import dev.braid.agent.formats.TextInput;
import dev.braid.agent.formats.TextValues;
import dev.braid.client.RowValues;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid table}. */
@Command(name = "table", description = "Lists, loads and prints the tables that have a primary key.")
public final class TableCommand extends CommandGroup {
    private static final Pattern PRINTED = Pattern.compile("\uFEFF?\\s*\\{");
    private static final ObjectReader ONE_ROW = new ObjectMapper()
            .readerFor(ObjectNode.class)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    @Command(description = "Lists the tables.")
    int list(@Mixin Connection cluster) throws IOException {
        cluster.show(
                cluster.get("tables"),
                page -> Screen.table(
                        page.path("tables"),
                        "TABLE,PRIMARY KEY,COLUMNS",
                        table -> List.of(
                                table.path("table").asText(),
                                Screen.join(table.path("primary_key")),
                                String.join(", ", table.path("columns").findValuesAsText("name")))));
        return 0;
    }

    @Command(
            description =
                    "Inserts the rows of a CSV file, whose header names the columns, or those that `table rows` has printed. A bad row stops it before any is sent.")
    int load(
            @Mixin Connection cluster,
            @Parameters(paramLabel = "TABLE") String name,
            @Parameters(paramLabel = "FILE", description = "The file, or - for the standard input.") Path file,
            @Option(names = "--replace", description = "Also deletes the rows that the file lacks.") boolean replace,
            @Option(
                            names = "--time-pattern",
                            description =
                                    "The form of times that don't start with the year, such as 'dd/MM/yyyy HH:mm'.")
                    @Nullable
                    String timePattern,
            @Option(
                            names = "--zone",
                            defaultValue = "UTC",
                            description = "The zone of times that name none. Default: UTC.")
                    ZoneId zone)
            throws IOException {
        JsonNode table = cluster.get("tables/" + Connection.escape(name));
        List<String> key =
                table.path("primary_key").valueStream().map(JsonNode::asText).toList();
        byte[] bytes = Screen.bytesOf(file);
        List<String> objects =
                PRINTED.matcher(new String(bytes, 0, Math.min(bytes.length, 100), StandardCharsets.UTF_8))
                                .lookingAt()
                        ? printedRows(Screen.textOf(file, bytes), key)
                        : csvRows(file, bytes, columnsOf(table), key, new TextValues(timePattern, zone, true));
        cluster.show(
                TableUpload.send(cluster, name, objects, replace),
                answer -> Screen.print("Loaded " + Screen.count(objects.size(), "row") + " into " + name
                        + ", which counts from window " + answer.path("from_window") + "."));
        return 0;
    }

    private static List<String> csvRows(
            Path file, byte[] bytes, Schema columns, List<String> keyNames, TextValues values) throws IOException {
        List<Integer> key = keyNames.stream().map(columns::indexOf).toList();
        var firstWithKey = new HashMap<Digest, Integer>();
        var rows = new Rows(columns);
        TextInput.read(file.toString(), new ByteArrayInputStream(bytes), Csv.ofTable(columns, values), row -> {
            RowValues.append(rows, row);
            dropIfRepeated(rows, key, firstWithKey);
        });
        return IntStream.range(0, rows.size())
                .mapToObj(row -> new String(JsonRows.object(rows, row), StandardCharsets.UTF_8))
                .toList();
    }

    /** They are in the API's own form, so they go as they are. */
    static List<String> printedRows(String text, List<String> key) {
        var byKey = new LinkedHashMap<List<JsonNode>, String>();
        List<String> lines = text.lines().map(String::strip).toList();
        for (int at = 0; at < lines.size(); at++) {
            String line = lines.get(at);
            if (line.isEmpty()) continue;
            try {
                JsonNode row = ONE_ROW.readValue(line);
                if (byKey.putIfAbsent(key.stream().map(row::path).toList(), line) instanceof String earlier
                        && !earlier.equals(line))
                    throw new MalformedException("line " + (at + 1) + ": an earlier row has the same key: " + earlier);
            } catch (JsonProcessingException _) {
                throw new MalformedException("line " + (at + 1) + " is not one JSON object");
            }
        }
        return List.copyOf(byKey.values());
    }

    @Command(description = "Prints a table's rows, as a line of JSON each.")
    int rows(@Mixin Connection cluster, @Parameters(paramLabel = "TABLE") String name) throws IOException {
        for (JsonNode row : cluster.table(name).path("rows"))
            System.out.writeBytes((row + "\n").getBytes(StandardCharsets.UTF_8));
        System.out.flush();
        return 0;
    }

    /** Looks at the last row. One that differs from an earlier one with its key would replace that unnoticed, so it is refused. */
    static void dropIfRepeated(Rows rows, List<Integer> key, Map<Digest, Integer> firstWithKey) {
        int last = rows.size() - 1;
        if (!(firstWithKey.putIfAbsent(SameRows.digestOf(rows, last, key), last) instanceof Integer first)) return;
        byte[] earlier = JsonRows.object(rows, first);
        if (!Arrays.equals(earlier, JsonRows.object(rows, last)))
            throw new MalformedException(
                    "an earlier row has the same key: " + new String(earlier, StandardCharsets.UTF_8));
        rows.truncate(last);
    }

    private static Schema columnsOf(JsonNode table) {
        return new Schema(table.path("columns")
                .valueStream()
                .map(column -> new Field(
                        column.path("name").asText(),
                        Type.parse(column.path("type").asText()),
                        column.path("nullable").asBoolean()))
                .toList());
    }
}
