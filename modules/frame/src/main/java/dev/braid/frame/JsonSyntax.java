package dev.braid.frame;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.util.regex.Pattern;

/** Says what is wrong with some JSON, without the parser's advice about options that no user can set. */
public final class JsonSyntax {
    private static final Pattern ADVICE = Pattern.compile(
            ": enable `.*| \\((not recognized as one|consider enabling) .*|, from `[^`]*`|Source: [^;]*; ");

    private JsonSyntax() {}

    public static String problem(JsonProcessingException e) {
        return "not valid JSON: " + ADVICE.matcher(e.getOriginalMessage()).replaceAll("");
    }
}
