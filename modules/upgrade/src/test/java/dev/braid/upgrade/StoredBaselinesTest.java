package dev.braid.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.catalog.Query;
import dev.braid.catalog.TableUse;
import dev.braid.control.catalog.Smile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A catalog of 0.6, with one version's table as a suspension would have left it. */
class StoredBaselinesTest {
    private StoredCatalog stored;
    private Query version;

    @BeforeEach
    void read(@TempDir Path folder) throws IOException {
        stored = Recording.stored(Recording.unpack("7e0386d6", "ams-0", folder));
        version = stored.decode().catalog().queries().stream()
                .filter(query -> query.isOpen() && query.tables().stream().anyMatch(use -> use.baseline() != null))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void theOneReserveIsTheFirstOfMany() {
        TableUse use = converted(old -> old.set("reserve", old.get("baseline").deepCopy()));
        assertThat(use.reserves()).containsExactly(use.baseline());
    }

    private TableUse converted(Consumer<ObjectNode> change) {
        var sections = new TreeMap<>(stored.sections());
        sections.compute("query/" + version.id(), (_, bytes) -> {
            JsonNode root = Smile.read(bytes, JsonNode.class);
            change.accept((ObjectNode) root.findParent("baseline"));
            return Smile.write(root);
        });
        return new StoredCatalog(stored.clusterId(), stored.version(), sections)
                .decode().findQuery(version.id()).tables().stream()
                        .filter(use -> use.baseline() != null)
                        .findFirst()
                        .orElseThrow();
    }
}
