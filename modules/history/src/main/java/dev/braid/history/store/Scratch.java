package dev.braid.history.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A directory for one task's files, which goes when the task ends or the node next starts. */
public record Scratch(Path directory) implements AutoCloseable {
    public Path file(String name) {
        return directory.resolve(name);
    }

    /** A new directory within it. */
    public Scratch inner(int number) throws IOException {
        return new Scratch(Files.createDirectory(file(Integer.toString(number))));
    }

    @Override
    public void close() throws IOException {
        deleteTree(directory);
    }

    public static void deleteTree(Path directory) throws IOException {
        if (!Files.exists(directory)) return;
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.toList().reversed()) Files.deleteIfExists(file);
        }
    }
}
