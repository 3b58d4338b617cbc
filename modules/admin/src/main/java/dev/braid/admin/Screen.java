package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints for people. */
final class Screen {
    private static final int MOST_ALIKE = 8;

    private Screen() {}

    static void print(String line) {
        System.out.println(clean(line));
    }

    /** Names and reasons may come from users, and must not be able to drive the terminal. */
    static String clean(String text) {
        return text.replaceAll("[\\p{Cc}&&[^\n]]", " ");
    }

    /** Such as {@code 1 site} or {@code 2 queries}. */
    static String count(long number, String noun) {
        return number + " " + (number == 1 ? noun : noun.replaceFirst("y$", "ie") + "s");
    }

    static String join(JsonNode texts) {
        return texts.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
    }

    /** One row for each item, in aligned columns. Prints nothing if there are no items. */
    static void table(JsonNode items, String headings, Function<JsonNode, List<String>> cells) {
        if (items.isEmpty()) return;
        var rows = new ArrayList<List<String>>();
        rows.add(List.of(headings.split(",")));
        for (JsonNode item : items) rows.add(cells.apply(item));
        grid(rows);
    }

    static void grid(List<List<String>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows)
            for (int i = 0; i < widths.length; i++)
                widths[i] = Math.max(widths[i], row.get(i).length());
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int i = 0; i < widths.length; i++)
                line.append(row.get(i)).repeat(' ', widths[i] + 2 - row.get(i).length());
            print(line.toString().stripTrailing());
        }
    }

    /** Says so if the node that answered can't see the cluster, and returns whether that is so. */
    static boolean blindness(JsonNode page) {
        boolean blind = page.hasNonNull("blind_because");
        if (blind) print(page.path("blind_because").asText() + ". Ask a node elsewhere with --at.");
        return blind;
    }

    static void problems(JsonNode page) {
        for (JsonNode problem : page.path("problems")) {
            JsonNode since = problem.path("since_ms");
            print("");
            print(problem.path("problem").asText() + "  ["
                    + problem.path("code").asText() + "]");
            if (since.isNumber())
                print("  since:   " + time(since.asLong()) + " ("
                        + age(page.path("time_ms").asLong() - since.asLong()) + " ago)");
            print("  affects: " + problem.path("affects").asText());
            print("  try:     " + problem.path("advice").asText());
        }
    }

    static void queryProgress(JsonNode page) {
        if (!page.path("queries").isEmpty()) grid(progressRows(page.path("queries")));
    }

    /** Many queries that are held up alike share a row, so that the cause below them stays on the screen. */
    static List<List<String>> progressRows(JsonNode queries) {
        List<List<String>> all = queries.valueStream().map(Screen::progress).toList();
        var rows = new ArrayList<>(List.of(List.of("QUERY", "STATE", "NOTE")));
        for (List<String> row : all) {
            List<List<String>> alike = all.stream()
                    .filter(other -> other.subList(1, 3).equals(row.subList(1, 3)))
                    .toList();
            if (row.getLast().isEmpty() || alike.size() <= MOST_ALIKE) rows.add(row);
            else if (row.equals(alike.getFirst()))
                rows.add(List.of(row.getFirst() + " and " + (alike.size() - 1) + " more", row.get(1), row.getLast()));
        }
        return rows;
    }

    private static List<String> progress(JsonNode query) {
        var notes = new ArrayList<String>();
        if (query.has("catching_up")) notes.add(catchingUp(query.path("catching_up")));
        else if (!query.path("stale_at").isEmpty())
            notes.add(count(query.path("windows_behind").asLong(), "window") + " behind at "
                    + join(query.path("stale_at")));
        if (!query.path("left_out_sites").isEmpty()) notes.add("leaves out " + join(query.path("left_out_sites")));
        return List.of(query.path("name").asText(), query.path("state").asText(), String.join("; ", notes));
    }

    private static String catchingUp(JsonNode progress) {
        JsonNode left = progress.path("seconds_left");
        return "catching up: " + progress.path("percent") + "%, at "
                + time(1000 * progress.path("next_window").asLong())
                + (left.isNumber() ? ", about " + age(1000 * left.asLong()) + " left" : "");
    }

    static String time(long epochMillis) {
        return Instant.ofEpochSecond(epochMillis / 1000).toString();
    }

    static String age(long millis) {
        long seconds = Math.max(0, millis / 1000);
        return seconds < 120 ? seconds + " s" : seconds < 7200 ? seconds / 60 + " min" : seconds / 3600 + " h";
    }

    /** A dash for what has not been measured. */
    static String bytes(JsonNode count) {
        if (!count.isNumber()) return "-";
        long bytes = count.asLong();
        return bytes < 10_000
                ? bytes + " B"
                : bytes < 10_000_000
                        ? bytes / 1000 + " kB"
                        : bytes < 10_000_000_000L ? bytes / 1_000_000 + " MB" : bytes / 1_000_000_000 + " GB";
    }

    /** A file's text, or the standard input's for {@code -}. */
    static String read(Path file) throws IOException {
        return textOf(file, bytesOf(file));
    }

    /** For a script, whose planner names the line of any letter that was lost. */
    static String readScript(Path file) throws IOException {
        return new String(bytesOf(file), StandardCharsets.UTF_8).replaceFirst("^\uFEFF", "");
    }

    static byte[] bytesOf(Path file) throws IOException {
        return file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
    }

    static String textOf(Path file, byte[] bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString()
                    .replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException _) {
            throw new MalformedException(
                    (file.toString().equals("-") ? "the standard input" : file) + " is not UTF-8; save it as that");
        }
    }
}
