package dev.braid.simulator.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.Api;
import dev.braid.simulator.check.TextCheck;
import dev.braid.simulator.cluster.Census;
import dev.braid.simulator.cluster.Dice;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends an operator's requests, each to any node. A request may fail or stay open: only the catalog counts. */
final class SimulatedAdmin {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedAdmin.class);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration INSISTING = Duration.ofSeconds(4);

    final SimulatedCluster cluster;
    final SplittableRandom random;
    final Dice dice;
    final TextCheck texts;

    SimulatedAdmin(SimulatedCluster cluster, TextCheck texts) {
        this.cluster = cluster;
        this.texts = texts;
        random = cluster.world.forkRandom();
        dice = new Dice(random);
    }

    void within(Duration time, Runnable action) {
        cluster.world.afterNanos(random.nextLong(time.toNanos()), action);
    }

    /** Asks again every few seconds until the catalog shows the change. */
    void insist(String operation, String line, String body, BooleanSupplier achieved, Runnable then) {
        if (achieved.getAsBoolean()) {
            then.run();
            return;
        }
        request(operation, line, body);
        within(INSISTING, () -> insist(operation, line, body, achieved, then));
    }

    void request(String operation, String line, String body) {
        request(operation, line, body, _ -> {});
    }

    /** The line is a method and a path, with one parameter at most: {@code POST queries?from=-3}. */
    void request(String operation, String line, String body, Consumer<JsonNode> confirmed) {
        request(operation, line, body, confirmed, _ -> {});
    }

    void request(String operation, String line, String body, Consumer<JsonNode> confirmed, Consumer<String> refused) {
        SimulatedCluster.Running node =
                cluster.running(dice.one(cluster.topology.nodes()).id());
        if (node == null) return;
        String[] parts = line.split("[ ?=]", -1);
        var request = new Api.Request(
                parts[0],
                List.of(parts[1].split("/")),
                parts.length > 2 ? Map.of(parts[2], parts[3]) : Map.of(),
                body.getBytes(StandardCharsets.UTF_8));
        cluster.census.add("asked", operation);
        boolean isScript = line.startsWith("POST queries") || line.startsWith("POST sql");
        Consumer<JsonNode> acknowledged = isScript ? texts.sent(body) : _ -> {};
        var answered = new boolean[1];
        node.loop().schedule(0, () -> {
            LOG.info("{} {}", line, body);
            node.member().api().handle(request, response -> {
                JsonNode answer = parse(response.json());
                LOG.info("{}: {} {}", line, response.status(), answer);
                if (answered[0] || response.status() == 500)
                    throw new Violation("bad-answer", line + " at " + node.id() + " got, or got again, " + answer);
                answered[0] = true;
                if (response.status() >= 300) {
                    refused.accept(answer.path("error").asText());
                    return;
                }
                acknowledged.accept(answer);
                cluster.census.add(parts[0].equals("GET") ? "read" : Census.CONFIRMED, operation);
                cluster.world.afterNanos(0, () -> confirmed.accept(answer));
            });
        });
    }

    private static JsonNode parse(byte[] json) {
        try {
            return JSON.readTree(json);
        } catch (IOException e) {
            throw new Violation("bad-answer", "not JSON: " + new String(json, StandardCharsets.UTF_8));
        }
    }
}
