package dev.braid.cluster;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A YAML value that knows where it stands, so that every complaint can name the line. Scalars stay text. */
final class Setting {
    /** Text that is copied from a web page has no-break spaces in its layout, which YAML would take for letters. */
    private static final Pattern PASTED_SPACES = Pattern.compile("(?m)(?<=^|[:,-])[ \\u00A0]+");

    private final String file;
    private final int line;
    private final String name;
    private @Nullable String text;
    private @Nullable List<Setting> items;
    private @Nullable Map<String, Setting> fields;

    private Setting(String file, int line, String name) {
        this.file = file;
        this.line = line;
        this.name = name;
    }

    /** Uses the streaming parser alone, since an object mapper would add a third of a second to a node's start. */
    static Setting parse(Path file) throws IOException {
        String text = PASTED_SPACES
                .matcher(textOf(file))
                .replaceAll(spaces -> " ".repeat(spaces.group().length()));
        try (YAMLParser parser = new YAMLFactory().createParser(text)) {
            if (parser.nextToken() == null)
                throw new MalformedException(file + " is empty; `braid init` writes a cluster file");
            return parse(file.toString(), parser, "the file");
        } catch (JsonProcessingException e) {
            throw new MalformedException(file + " is not valid YAML: "
                    + e.getOriginalMessage().replace("in 'reader', ", "at ").strip());
        }
    }

    /** A file's text, without the byte-order mark that some editors add. */
    static String textOf(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        return text.startsWith("\uFEFF") ? text.substring(1) : text;
    }

    private static Setting parse(String file, YAMLParser parser, String name) throws IOException {
        var setting = new Setting(file, lineOf(parser), name);
        if (parser.isCurrentAlias()) throw setting.mistake("aliases are not supported; write the value out");
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            var items = new ArrayList<Setting>();
            while (parser.nextToken() != JsonToken.END_ARRAY) items.add(parse(file, parser, name));
            setting.items = items;
        } else if (parser.currentToken() == JsonToken.START_OBJECT) {
            var fields = new LinkedHashMap<String, Setting>();
            while (parser.nextToken() != JsonToken.END_OBJECT) {
                String key = parser.currentName();
                parser.nextToken();
                Setting field = parse(file, parser, key);
                if (fields.put(key, field) != null) throw field.mistake("it is given twice; keep one");
            }
            setting.fields = fields;
        } else if (parser.currentToken() != JsonToken.VALUE_NULL) setting.text = parser.getText();
        return setting;
    }

    private static int lineOf(JsonParser parser) {
        return parser.currentTokenLocation().getLineNr();
    }

    MalformedException mistake(String problem) {
        return new MalformedException(file + ", line " + line + ", " + name + ": " + problem);
    }

    /** Checks that this is a mapping with no other keys than these. */
    Setting allowing(String... keys) {
        if (fields == null) throw mistake("expected a mapping with the keys " + String.join(", ", keys));
        List<String> allowed = Arrays.asList(keys);
        for (var field : fields.entrySet())
            if (!allowed.contains(field.getKey()))
                throw field.getValue().mistake("there is no such setting here; choose from " + String.join(", ", keys));
        return this;
    }

    @Nullable
    Setting find(String key) {
        return fields == null ? null : fields.get(key);
    }

    Setting get(String key) {
        Setting field = find(key);
        if (field == null) throw mistake("`" + key + "` is missing; add it");
        return field;
    }

    String text() {
        if (text == null || text.isEmpty()) throw mistake("expected a single value");
        return text;
    }

    List<Setting> items() {
        if (items == null) throw mistake("expected a list, such as [a, b]");
        return items;
    }

    /** A list that may be left out. */
    List<Setting> items(String key) {
        Setting field = find(key);
        return field == null ? List.of() : field.items();
    }

    List<String> texts(String key) {
        var texts = new ArrayList<String>();
        for (Setting item : items(key)) texts.add(item.text());
        return List.copyOf(texts);
    }

    boolean isList() {
        return items != null;
    }

    /** A switch that is off when left out. */
    boolean flag(String key) {
        Setting field = find(key);
        if (field == null) return false;
        return switch (field.text().toLowerCase(Locale.ROOT)) {
            case "true", "yes" -> true;
            case "false", "no" -> false;
            default -> throw field.mistake("write true or false");
        };
    }

    double number(double least, double most) {
        try {
            double value = Double.parseDouble(text());
            if (value >= least && value <= most) return value;
        } catch (NumberFormatException _) {
            // Falls to the same complaint.
        }
        throw mistake("write a number from " + (long) least + " to " + (long) most);
    }
}
