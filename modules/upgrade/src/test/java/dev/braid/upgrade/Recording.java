package dev.braid.upgrade;

import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.AtomicFile;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.ZipInputStream;

/** The directories that a release's nodes left, as checks/released-data recorded them. */
final class Recording {
    static final Planner PLANNER = new SqlPlanner();
    private static final Path FOLDER = Path.of("../simulator/src/test/resources/released");

    private Recording() {}

    static List<String> all() throws IOException {
        try (var files = Files.list(FOLDER)) {
            return files.map(file -> file.getFileName().toString().replace(".zip", ""))
                    .sorted()
                    .toList();
        }
    }

    static Path unpack(String recording, String node, Path into) throws IOException {
        try (var zip = new ZipInputStream(Files.newInputStream(FOLDER.resolve(recording + ".zip")))) {
            for (var entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (entry.isDirectory() || !entry.getName().startsWith(node + "/")) continue;
                Path file = into.resolve(entry.getName().substring(node.length() + 1));
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        return into;
    }

    static Map<String, Digest> contents(Path directory) throws IOException {
        var contents = new TreeMap<String, Digest>();
        try (var files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList())
                contents.put(directory.relativize(file).toString(), Digest.of(Files.readAllBytes(file)));
        }
        return contents;
    }

    static StoredCatalog stored(Path directory) throws IOException {
        return StoredCatalog.read(directory.resolve("catalog/edition"), directory.resolve("catalog/steps"));
    }

    /** As a node reads it. */
    static EncodedCatalog converted(Path directory) throws IOException {
        return EncodedCatalog.apply(null, StoredValue.read(directory.resolve("catalog/edition")));
    }

    /** Stores a changed catalog, as 0.6 would have after opening the directory. */
    static void edit(Path directory, Consumer<Draft> edit) throws IOException {
        StoredCatalog stored = stored(directory);
        var draft = new Draft(stored.decode());
        edit.accept(draft);
        byte[] whole = EncodedCatalog.first(stored.clusterId(), draft.toState()).changesSince(0);
        Files.write(directory.resolve("catalog/edition"), AtomicFile.contentOf(whole));
    }
}
