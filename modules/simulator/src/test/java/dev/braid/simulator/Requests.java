package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.Api;
import dev.braid.cluster.NodeId;
import dev.braid.simulator.cluster.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** An operator's requests in a scripted test. */
final class Requests {
    private Requests() {}

    /** The line is a method and a path, with any parameters. */
    static Api.Response send(SimulatedCluster cluster, NodeId at, String line, String body) {
        List<Api.Response> responses = begin(cluster, at, line, body);
        cluster.world.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(30));
        return responses.getFirst();
    }

    /** The same, without waiting. The list gets the answer. */
    static List<Api.Response> begin(SimulatedCluster cluster, NodeId at, String line, String body) {
        String[] parts = line.split("[ ?=&]");
        var parameters = new TreeMap<String, String>();
        for (int i = 2; i < parts.length; i += 2) parameters.put(parts[i], parts[i + 1]);
        var request = new Api.Request(
                parts[0], List.of(parts[1].split("/")), parameters, body.getBytes(StandardCharsets.UTF_8));
        var responses = new ArrayList<Api.Response>();
        SimulatedCluster.Running node = cluster.running(at);
        node.loop().schedule(0, () -> node.member().api().handle(request, responses::add));
        return responses;
    }

    /** The same, where the answer must be a 200. */
    static JsonNode ok(SimulatedCluster cluster, NodeId at, String line, String body) {
        Api.Response response = send(cluster, at, line, body);
        String json = new String(response.json(), StandardCharsets.UTF_8);
        assertThat(response.status()).as(json).isEqualTo(200);
        return json(response);
    }

    static JsonNode json(Api.Response response) {
        try {
            return new ObjectMapper().readTree(response.json());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
