package dev.braid.gateway;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.gateway.access.Quotas;
import dev.braid.gateway.access.Right;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.HttpServer;
import dev.braid.gateway.http.Json;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.gateway.inlet.Inlets;
import dev.braid.gateway.inlet.MovingConnections;
import dev.braid.gateway.metrics.NodeMetrics;
import dev.braid.history.ask.Questions;
import dev.braid.history.postgres.Logins;
import dev.braid.platform.Warning;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A node's HTTP interface: sends each request to the part that serves it, once its token allows that. */
public final class Gateway implements HttpServer.Handler {
    private final Backend backend;
    private final RefusedSenders refusedSenders = new RefusedSenders();
    private final Doorkeeper doorkeeper;
    private final Sessions sessions;
    private final BatchEndpoint batches;
    private final ClientGateways clientGateways;
    private final ExportEndpoint exports;
    private final EventStreams eventStreams;
    private final SelectEndpoint selects;
    private final ControlEndpoint control;
    private final Logins admission;
    private final MetricsPage metricsPage;
    private final ConsoleFiles consoleFiles;
    private final UnknownNames unknownNames;

    public Gateway(
            Backend backend,
            List<byte[]> secrets,
            Quotas quotas,
            NodeMetrics metrics,
            Questions questions,
            MovingConnections moves) {
        this.backend = backend;
        doorkeeper = new Doorkeeper(backend, secrets, refusedSenders);
        sessions = new Sessions(backend, doorkeeper);
        var largeParses = new LargeParses(backend.loop().heap());
        batches = new BatchEndpoint(backend, Inlet.direct(backend.ingest()), largeParses, doorkeeper, metrics);
        var inlets = new Inlets(backend.loop(), backend.ingest(), batches::oldestUntakenNanos, moves);
        metrics.gauge(
                "braid_http_queue_seconds",
                "How long the oldest batch has waited for ingest",
                () -> (double) Math.max(0, backend.loop().nanos() - inlets.oldestUntakenNanos()) / 1e9);
        clientGateways = new ClientGateways(backend, inlets, largeParses, refusedSenders, secrets, metrics);
        exports = new ExportEndpoint(backend, doorkeeper);
        control = new ControlEndpoint(backend, doorkeeper, quotas);
        unknownNames = new UnknownNames(backend);
        eventStreams = new EventStreams(backend, doorkeeper, quotas, unknownNames, metrics);
        Executor loop = backend.loop()::execute;
        selects = new SelectEndpoint(questions, doorkeeper, quotas, backend.loop(), loop);
        admission = new PostgresAdmission(doorkeeper, quotas, selects, control, loop);
        metricsPage = new MetricsPage(backend, metrics);
        consoleFiles = new ConsoleFiles(backend.loop());
    }

    /** Tokens and streams that none of these secrets signed stop working. */
    public void secrets(List<byte[]> secrets) {
        doorkeeper.secrets(secrets);
        clientGateways.secrets(secrets);
    }

    public List<Warning> warnings() {
        return refusedSenders.warnings(backend.loop().wallMillis());
    }

    public ClientGateways clientGateways() {
        return clientGateways;
    }

    /** The rule of {@code POST /v1/select}, for clients of another protocol. */
    public Logins admission() {
        return admission;
    }

    /** Sources that were refused must not be taken for silent. */
    @Override
    public void overloaded() {
        backend.loop().defer(backend.ingest()::turnedAway);
    }

    @Override
    public void turnedAway(Exchange exchange) {
        List<String> path = exchange.request().path();
        if (exchange.request().method().equals("POST")
                && !path.isEmpty()
                && (exchange.request().isHeadsUp || matches(path.subList(1, path.size()), "streams", "batches")))
            batches.turnedAway(exchange);
    }

    @Override
    public void serve(Exchange exchange) {
        List<String> path = exchange.request().path();
        switch (path.isEmpty() ? "" : path.getFirst()) {
            case "v1" -> serveApi(exchange, path.subList(1, path.size()));
            case "ready" -> serveReady(exchange);
            case "metrics" -> {
                doorkeeper.admit(exchange, Right.READ_CLUSTER);
                metricsPage.serve(exchange);
            }
            default -> consoleFiles.serve(exchange, path);
        }
    }

    static HttpError onlyMethods(Exchange exchange, String allowed) {
        exchange.header(HttpHeaderNames.ALLOW, allowed);
        return new HttpError(405, "this address takes only " + allowed);
    }

    /** Any page may call with a token of its own. Browsers never let this wildcard cover a cookie. */
    static void allowAnyOrigin(Exchange exchange) {
        if (exchange.request().header(HttpHeaderNames.ORIGIN) != null)
            exchange.header(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    }

    private void serveReady(Exchange exchange) {
        if (!backend.ready().getAsBoolean()) throw backend.notReady();
        exchange.reply(200, Json.CONTENT_TYPE, Json.object(out -> out.writeBooleanField("ready", true)));
    }

    private void serveApi(Exchange exchange, List<String> path) {
        String method = exchange.request().method();
        allowAnyOrigin(exchange);
        exchange.onNotFound(unknownNames::refuse);
        if (method.equals("OPTIONS")) {
            answerPreflight(exchange);
        } else if (matches(path, "streams", "batches")) {
            serveBatches(exchange, path.get(1));
        } else if (matches(path, "streams", "pending")) {
            if (!method.equals("POST")) throw onlyMethods(exchange, "POST");
            if (!exchange.request().isHeadsUp)
                throw new HttpError(404, "write this address as /v1/streams/STREAM/pending");
            batches.serve(exchange);
        } else if (matches(path, "streams", "site")) {
            serveSite(exchange, path.get(1));
        } else if (matches(path, "queries", "windows")) {
            eventStreams.serveOne(exchange, admitListener(exchange), path.get(1));
        } else if (path.equals(List.of("windows"))) {
            eventStreams.serveSeveral(exchange, admitListener(exchange));
        } else if (path.equals(List.of("select"))) {
            selects.serve(exchange, doorkeeper.admit(exchange, Right.READ_ROWS));
        } else if (path.equals(List.of("session"))) {
            sessions.serve(exchange);
        } else {
            control.serve(exchange, path);
        }
    }

    private Doorkeeper.Pass admitListener(Exchange exchange) {
        Doorkeeper.Pass pass = doorkeeper.admit(exchange, Right.READ_ROWS);
        if (!exchange.request().method().equals("GET")) throw onlyMethods(exchange, "GET");
        return pass;
    }

    private void serveBatches(Exchange exchange, String stream) {
        Function<Right, Doorkeeper.Pass> admit =
                needed -> doorkeeper.admit(exchange, needed).requireStream(stream);
        switch (exchange.request().method()) {
            case "POST" -> batches.serve(exchange);
            case String _
            when exchange.request().asksForWebSocket() -> share(exchange, admit.apply(Right.SEND_BATCHES), stream);
            case "GET" -> exports.serve(exchange, admit.apply(Right.EXPORT_BATCHES), stream);
            default -> throw onlyMethods(exchange, "GET, POST");
        }
    }

    private void serveSite(Exchange exchange, String stream) {
        Doorkeeper.Pass pass = doorkeeper.admit(exchange, Right.SEND_BATCHES).requireStream(stream);
        if (!exchange.request().method().equals("GET")) throw onlyMethods(exchange, "GET");
        exchange.request().parameters();
        IngestTarget.findStream(backend, stream);
        ObjectNode answer =
                JsonNodeFactory.instance.objectNode().put("site", backend.site().name());
        IngestTarget.borrowers(backend, pass).forEach(answer.putArray("lends_to")::add);
        exchange.reply(200, Json.CONTENT_TYPE, answer.toString().getBytes(StandardCharsets.UTF_8));
    }

    private void share(Exchange exchange, Doorkeeper.Pass pass, String stream) {
        BatchHeaders headers = BatchHeaders.of(exchange.request(), stream);
        if (headers.idempotencyKey() != null)
            throw new HttpError(400, "an Idempotency-Key names one request, and a WebSocket carries many");
        if (headers.site() != null) pass.requireSite(headers.site());
        IngestTarget.findStream(backend, stream);
        exchange.shareConnection(BatchHeaders.BINARY_TYPE, changed -> BatchHeaders.of(changed, stream));
    }

    private static void answerPreflight(Exchange exchange) {
        exchange.header(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, PUT, DELETE")
                .header(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "Authorization, Content-Type, Last-Event-ID")
                .header(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, "7200")
                .reply(200, Json.CONTENT_TYPE, Json.object(_ -> {}));
    }

    private static boolean matches(List<String> path, String collection, String part) {
        return path.size() == 3 && path.get(0).equals(collection) && path.get(2).equals(part);
    }
}
