package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.platform.Tool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code braid sql}. */
@Command(name = "sql", description = "Answers one SELECT over past results, raw rows and tables.")
public final class SqlCommand implements Tool {
    @Mixin
    Connection cluster;

    @Parameters(arity = "0..1", paramLabel = "SELECT", description = "By default it is read from the standard input.")
    @Nullable
    String statement;

    @Override
    public Integer call() throws IOException {
        String sql = statement != null ? statement : Screen.read(Path.of("-"));
        JsonNode answer;
        try {
            answer = cluster.select(sql, percent -> showOnTerminal(percent + "%"));
        } finally {
            showOnTerminal("");
        }
        cluster.show(answer, SqlCommand::print);
        return 0;
    }

    /** In the place of what it showed last. */
    @SuppressWarnings("SystemConsoleNull") // From JDK 25 on it is null again without a terminal.
    private static void showOnTerminal(String text) {
        if (System.console() != null) System.err.printf("%-4s\r", text);
    }

    private static void print(JsonNode answer) {
        List<String> names =
                answer.path("columns").valueStream().map(JsonNode::asText).toList();
        var lines = new ArrayList<List<String>>(List.of(names));
        for (JsonNode row : answer.path("rows")) {
            var cells = new ArrayList<String>();
            for (String name : names)
                cells.add(textOf(
                        row.path(name), answer.path("types").path(cells.size()).asText()));
            lines.add(cells);
        }
        Screen.grid(lines);
        for (JsonNode site : answer.path("left_out_sites"))
            System.err.println("Some of the windows left out the site " + site.asText() + ".");
        for (JsonNode query : answer.path("cut"))
            System.err.println("Some of the windows of " + query.asText() + " were cut, and lack their further rows.");
        for (JsonNode query : answer.path("partial"))
            System.err.println("Some of the windows of " + query.asText() + " were partial.");
        for (var end : answer.path("ends_at").properties())
            System.err.println(end.getKey() + " is stale, and its results end at "
                    + Instant.ofEpochMilli(end.getValue().asLong()) + ".");
    }

    private static String textOf(JsonNode value, String type) {
        if (value.isNull()) return "";
        return type.startsWith("timestamp")
                ? Instant.ofEpochMilli(value.asLong()).toString()
                : value.asText();
    }
}
