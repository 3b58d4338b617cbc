package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.ClusterFile;
import dev.braid.world.World;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileWatchTest {
    @Test
    void aFileThatCouldNotBeReadIsTriedAgainThoughItHasNotChanged(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.key"), "new");
        var inUse = new AtomicReference<>("old");
        var world = new World(1);
        long readableAt = world.millis() + 10_000;
        Callable<String> load = () -> {
            if (world.millis() < readableAt) throw new AccessDeniedException("cluster.key");
            return Files.readString(file);
        };
        world.add("node", "node:1", platform -> new FileWatch<>(platform.loop(), List.of(file), load, inUse::set))
                .start();
        world.runFor(Duration.ofSeconds(15));
        assertThat(inUse).hasValue("new");
    }

    @Test
    void aChangeBetweenTheFirstReadAndTheWatchIsNoticed(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.key"), "old");
        var inUse = new AtomicReference<>(Files.readString(file));
        Files.writeString(file, "new");

        var world = new World(1);
        world.add(
                        "node",
                        "node:1",
                        platform -> new FileWatch<>(
                                platform.loop(), List.of(file), () -> Files.readString(file), inUse::set))
                .start();
        world.runFor(Duration.ofSeconds(5));
        assertThat(inUse).hasValue("new");
    }

    @Test
    void aRenewedTokenThatTheClusterFileNamesIsRead(@TempDir Path directory) throws IOException {
        Path token = Files.writeString(directory.resolve("token"), "old");
        Path file = Files.writeString(directory.resolve("cluster.yaml"), """
                sites: []
                alertmanager: {urls: ['http://127.0.0.1:9093'], queries: [q], token_file: token}
                """);
        var inUse = new AtomicReference<ClusterFile.Live>();
        var world = new World(1);
        world.add(
                        "node",
                        "node:1",
                        platform -> new FileWatch<>(
                                platform.loop(),
                                List.of(file),
                                ClusterFile.Live::files,
                                () -> ClusterFile.Live.read(file),
                                inUse::set))
                .start();
        world.runFor(Duration.ofSeconds(10));
        Files.writeString(token, "renewed");
        world.runFor(Duration.ofSeconds(5));
        assertThat(inUse.get().alertmanager().receivers().getFirst().authorization())
                .isEqualTo("Bearer renewed");
    }
}
