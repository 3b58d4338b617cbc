package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Nodes;
import dev.braid.client.WindowReader;
import dev.braid.frame.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WindowColumnsTest {
    private static final String QUERY =
            "CREATE OR REPLACE QUERY q AS SELECT %s AS seen FROM measurements GROUP BY target;";
    private static final Map<String, Type.Kind> BEFORE = Map.of("seen", Type.Kind.TIMESTAMP);
    private static final Map<String, Type.Kind> AFTER = Map.of("seen", Type.Kind.BIGINT);

    @Test
    @Timeout(300)
    void aWindowHasTheColumnsOfItsOwnVersionEvenAfterADrop(@TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("before.sql"), QUERY.formatted("MAX(ts)"));
        Files.writeString(directory.resolve("after.sql"), QUERY.formatted("COUNT(*)"));
        try (var cluster = new RealCluster(directory, "")) {
            cluster.startAll();
            Nodes nodes = Nodes.of(cluster.token("read"), cluster.url(0), cluster.url(1), cluster.url(2));
            cluster.outputOf("query", "create", "before.sql");
            long switched;
            try (var reader = WindowReader.withColumns(nodes, "q", WindowReader.NEWEST)) {
                WindowReader.Window window = reader.take();
                assertThat(window.columns()).isEqualTo(BEFORE);
                cluster.outputOf("query", "create", "after.sql");
                while (window.columns().equals(BEFORE)) window = reader.take();
                switched = window.window();
            }
            cluster.outputOf("query", "drop", "q");
            try (var reader = WindowReader.withColumns(nodes, "q", switched - 1)) {
                assertThat(reader.take().columns()).isEqualTo(BEFORE);
                assertThat(reader.take().columns()).isEqualTo(AFTER);
            }
        }
    }
}
