package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.WINDOWS;
import static dev.braid.node.TestNode.batch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The last of these clients have their sockets on the second thread. */
class ManyClientsTest {
    private static final int CLIENTS = 400;

    private final List<Wire> clients = new ArrayList<>();
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) throws Exception {
        node = new TestNode(directory);
        Future<?> full = node.fillLoop();
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(node.connect());
            clients.getLast().request("POST", BATCHES, INGEST, batch(0)).reply();
        }
        full.cancel(false);
    }

    @AfterEach
    void stop() throws IOException {
        for (Wire client : clients) client.close();
        node.close();
    }

    @Test
    void pipelinedBatchesOfAnySizeGetTheirReceiptsInOrder() throws IOException {
        Wire client = clients.getLast();
        List<Integer> sizes = List.of(3, 300_000, 1, 5000, 2);
        for (int rows : sizes) client.request("POST", BATCHES, INGEST, batch(rows));
        for (int rows : sizes)
            assertThat(client.reply().json().get("saved").asInt()).isEqualTo(rows);
    }

    @Test
    void aConsoleGetsEveryWindow() throws IOException {
        long first = node.member.firstWindow;
        node.addWindows(500, "[\"" + "x".repeat(5000) + "\"]");
        try (Wire console = clients.getLast().request("GET", WINDOWS + "?from=" + first, READ, "")) {
            console.replyHead();
            for (int i = 0; i < 500; i++) assertThat(console.event("window")).startsWith("id: " + (first + i));
        }
    }

    @Test
    void clientsThatLeaveAreForgotten() throws Exception {
        for (Wire client : clients) client.close();
        TestNode.await("only the asker's connection", () -> node.metric("braid_http_connections") == 1);
    }
}
