package dev.braid.lab.plan;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The lab's files: JSON and YAML with snake-case keys. */
public final class LabFiles {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();
    public static final ObjectMapper YAML = new YAMLMapper();

    private LabFiles() {}

    /** The file is never seen half written. */
    public static void writeCompressed(Path file, Object value) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try (var out = new GZIPOutputStream(Files.newOutputStream(draft), 1 << 16)) {
            MAPPER.writeValue(out, value);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    public static <T> T readCompressed(Path file, Class<T> type) throws IOException {
        try (var in = new GZIPInputStream(Files.newInputStream(file), 1 << 16)) {
            return MAPPER.readValue(in, type);
        }
    }

    /** One of the files that ship inside the lab. */
    public static String resource(String name) {
        try (var in = Objects.requireNonNull(LabFiles.class.getResourceAsStream("/dev/braid/lab/" + name), name)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
