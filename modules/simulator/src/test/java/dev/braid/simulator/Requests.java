package dev.braid.simulator;
import java.time.Duration;
import java.util.Map;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import dev.braid.cluster.NodeId;
import java.util.List;
import java.nio.charset.StandardCharsets;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.control.Control;
import dev.braid.simulator.cluster.SimulatedCluster;
import static org.assertj.core.api.Assertions.assertThat;

/** An operator's requests in a scripted test. */
final class Requests {
private Requests() {}

/** The line is a method and a path. The answer must be a 200. */
static JsonNode ok(SimulatedCluster cluster, NodeId at, String line, String body) {
        String[] parts = line.split(" ");
        var request = new Control.Request(
                parts[0], List.of(parts[1].split("/")), Map.of(), body.getBytes(StandardCharsets.UTF_8));
        var responses = new ArrayList<Control.Response>();
        SimulatedCluster.Running node = cluster.running(at);
        node.loop().schedule(0, () -> node.member().control().handle(request, responses::add));
        cluster.world.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30));
        String json = new String(responses.getFirst().json(), StandardCharsets.UTF_8);
        assertThat(responses.getFirst().status()).as(json).isEqualTo(200);
        try {
            return new ObjectMapper().readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
