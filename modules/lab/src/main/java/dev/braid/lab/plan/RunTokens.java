package dev.braid.lab.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The bearer tokens of a run's cluster. */
public record RunTokens(String ingest, String read, String admin) {
    public static final String FILE = "tokens.json";

    public static RunTokens in(Path directory) throws IOException {
        return LabFiles.MAPPER.readValue(Files.readAllBytes(directory.resolve(FILE)), RunTokens.class);
    }
}
