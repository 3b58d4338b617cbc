package dev.braid.history.values;

import dev.braid.history.job.Unanswered;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text of an array with one dimension. */
public final class ArrayText {
    private static final Pattern ITEM = Pattern.compile(
            "\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\"\\\\{},]++))(?:,|}\\z)", Pattern.DOTALL);

    private ArrayText() {}

    public static String of(@Nullable Object[] items) {
        return Arrays.stream(items)
                .map(item -> item == null ? "NULL" : '"' + item.toString().replaceAll("[\"\\\\]", "\\\\$0") + '"')
                .collect(Collectors.joining(",", "{", "}"));
    }

    /** An empty one is NULL. */
    public static List<Optional<String>> items(String text) {
        String array = text.trim();
        var items = new ArrayList<Optional<String>>();
        if (array.equals("{}")) return items;
        for (Matcher item = ITEM.matcher(array.startsWith("{") ? array.substring(1) : ""); item.find(); ) {
            if (item.group(1) instanceof String quoted) items.add(Optional.of(quoted.replaceAll("(?s)\\\\(.)", "$1")));
            else items.add(Optional.of(item.group(2).trim()).filter(bare -> !bare.equalsIgnoreCase("null")));
            if (item.group().endsWith("}")) return items;
        }
        throw new Unanswered(Unanswered.Cause.BAD_SQL, "an array must have one dimension, as in {1,2}");
    }
}
