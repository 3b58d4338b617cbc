package dev.braid.upgrade;

import dev.braid.platform.AtomicFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads what an {@link AtomicFile} holds, without the writes that opening one makes. */
final class StoredValue {
    private StoredValue() {}

    /** Null if there is none, or it is damaged. */
    static byte @Nullable [] read(Path file) throws IOException {
        return Files.exists(file) ? AtomicFile.valueOf(file.toString(), Files.readAllBytes(file)) : null;
    }
}
