package dev.braid.lab.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.braid.lab.plan.Condition;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Step;
import dev.braid.lab.run.Faults;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Lets a web console cut the demo's cables and kill its nodes. It is on loopback only, and needs its own token. */
final class FaultPanel implements AutoCloseable {
    private static final int MOST_BODY_BYTES = 4096;
    private static final int USUAL_SECONDS = 20;
    private static final int MOST_SECONDS = 120;
    private static final int MOST_CUTS = 32;

    private final Plan plan;
    private final Predicate<Plan.Node> isRunning;
    private final Faults faults;
    private final HttpServer server;
    private final String token;

    private record Reply(int status, Object body) {
        static Reply error(int status, String cause) {
            return new Reply(status, Map.of("error", cause));
        }
    }

    FaultPanel(Plan plan, Predicate<Plan.Node> isRunning, Faults faults) throws IOException {
        this.plan = plan;
        this.isRunning = isRunning;
        this.faults = faults;
        var secret = new byte[16];
        new SecureRandom().nextBytes(secret);
        token = HexFormat.of().formatHex(secret);
        server = HttpServer.create(new InetSocketAddress(Hosts.LOOPBACK, 0), 0, "/", this::serve);
        server.start();
    }

    String url() {
        return "http://" + Hosts.LOOPBACK + ":" + server.getAddress().getPort();
    }

    String token() {
        return token;
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            // Any page may ask, because only one that was given the token gets an answer, and there are no cookies.
            exchange.getResponseHeaders().add("Access-Control-Allow-Origin", "*");
            exchange.getResponseHeaders().add("Access-Control-Allow-Headers", "Authorization, Content-Type");
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            Reply reply = answer(exchange);
            byte[] json = LabFiles.MAPPER.writeValueAsBytes(reply.body());
            exchange.sendResponseHeaders(reply.status(), json.length);
            exchange.getResponseBody().write(json);
        }
    }

    private Reply answer(HttpExchange exchange) {
        if (exchange.getRequestMethod().equals("OPTIONS")) return new Reply(200, Map.of());
        String given = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
        if (!MessageDigest.isEqual(
                given.getBytes(StandardCharsets.UTF_8), ("Bearer " + token).getBytes(StandardCharsets.UTF_8)))
            return Reply.error(401, "this needs the lab token that the demo printed");
        try {
            switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath()) {
                case "GET /faults" -> {}
                case "POST /cut" -> cut(body(exchange));
                case "POST /kill" -> kill(body(exchange));
                default -> {
                    return Reply.error(404, "there are GET /faults, POST /cut and POST /kill");
                }
            }
            return new Reply(200, inForce());
        } catch (IOException | InterruptedException e) {
            return Reply.error(400, String.valueOf(e.getMessage()));
        }
    }

    private void cut(JsonNode request) throws IOException, InterruptedException {
        List<String> places =
                request.path("between").valueStream().map(JsonNode::asText).toList();
        if (places.size() != 2) throw new IOException("between takes two regions, sites or nodes");
        if (faults.impairments().size() >= MOST_CUTS) throw new IOException("there are " + MOST_CUTS + " cuts already");
        faults.impair(Condition.cutBetween(places), seconds(request));
    }

    private void kill(JsonNode request) throws IOException, InterruptedException {
        faults.kill(request.path("node").asText(), seconds(request), Step.Disk.KEPT);
    }

    private Map<String, Object> inForce() {
        return Map.of(
                "cuts", faults.impairments().stream().map(Condition::between).toList(),
                "down",
                        plan.nodes().stream()
                                .filter(isRunning.negate())
                                .map(Plan.Node::name)
                                .toList());
    }

    private static JsonNode body(HttpExchange exchange) throws IOException {
        return LabFiles.MAPPER.readTree(exchange.getRequestBody().readNBytes(MOST_BODY_BYTES));
    }

    private static int seconds(JsonNode request) throws IOException {
        int seconds = request.path("seconds").asInt(USUAL_SECONDS);
        if (seconds < 1 || seconds > MOST_SECONDS) throw new IOException("seconds must be from 1 to " + MOST_SECONDS);
        return seconds;
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
