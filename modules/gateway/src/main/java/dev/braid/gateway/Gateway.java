package dev.braid.gateway;

import dev.braid.control.Control;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpServer;
import dev.braid.gateway.http.Json;
import dev.braid.gateway.http.Refusal;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.gateway.inlet.Inlets;
import dev.braid.gateway.inlet.Moves;
import dev.braid.gateway.metrics.NodeMetrics;
import dev.braid.history.ask.Questions;
import dev.braid.history.postgres.Admission;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A node's HTTP interface: sends each request to the part that serves it, once its token allows that. */
public final class Gateway implements HttpServer.Handler {
    private static final Set<String> ANALYSTS_PATHS = Set.of("queries", "explain", "tables");

    private final Backend backend;
    private final Doorkeeper doorkeeper;
    private final Sessions sessions;
    private final BatchEndpoint batches;
    private final ClientGateways clientGateways;
    private final ExportEndpoint exports;
    private final EventStreams eventStreams;
    private final SelectEndpoint selects;
    private final MetricsPage metricsPage;
    private final ConsoleFiles consoleFiles;

    public Gateway(Backend backend, List<byte[]> secrets, NodeMetrics metrics, Questions questions, Moves moves) {
        this.backend = backend;
        doorkeeper = new Doorkeeper(backend, secrets);
        sessions = new Sessions(backend, doorkeeper);
        batches = new BatchEndpoint(backend, Inlet.direct(backend.ingest()), doorkeeper, metrics);
        var inlets = new Inlets(backend.loop(), backend.ingest(), batches::oldestUntakenNanos, moves);
        metrics.gauge(
                "braid_http_queue_seconds",
                "How long the oldest batch has waited for ingest",
                () -> (double) Math.max(0, backend.loop().nanos() - inlets.oldestUntakenNanos()) / 1e9);
        clientGateways = new ClientGateways(backend, inlets, secrets, metrics);
        exports = new ExportEndpoint(backend, doorkeeper);
        eventStreams = new EventStreams(backend, doorkeeper, metrics);
        selects = new SelectEndpoint(questions, backend.control(), doorkeeper, backend.loop()::execute);
        metricsPage = new MetricsPage(backend, metrics);
        consoleFiles = new ConsoleFiles(backend.loop());
    }

    /** Tokens and streams that none of these secrets signed stop working. */
    public void secrets(List<byte[]> secrets) {
        doorkeeper.secrets(secrets);
        clientGateways.secrets(secrets);
    }

    public ClientGateways clientGateways() {
        return clientGateways;
    }

    /** The rule of {@code POST /v1/select}, for clients of another protocol. */
    public Admission admission() {
        return selects;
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
                && matches(path.subList(1, path.size()), "streams", "batches")) batches.turnedAway(exchange);
    }

    @Override
    public void serve(Exchange exchange) {
        List<String> path = exchange.request().path();
        switch (path.isEmpty() ? "" : path.getFirst()) {
            case "v1" -> serveApi(exchange, path.subList(1, path.size()));
            case "ready" -> serveReady(exchange);
            case "metrics" -> {
                doorkeeper.admit(exchange).require(Role.READ).requireAllSites();
                metricsPage.serve(exchange);
            }
            default -> consoleFiles.serve(exchange, path);
        }
    }

    static Refusal onlyMethods(Exchange exchange, String allowed) {
        exchange.header(HttpHeaderNames.ALLOW, allowed);
        return new Refusal(405, "this address takes only " + allowed);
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
        if (method.equals("OPTIONS")) {
            answerPreflight(exchange);
        } else if (matches(path, "streams", "batches")) {
            serveBatches(exchange, path.get(1));
        } else if (matches(path, "queries", "windows")) {
            eventStreams.serveOne(exchange, admitListener(exchange), path.get(1));
        } else if (path.equals(List.of("windows"))) {
            eventStreams.serveSeveral(exchange, admitListener(exchange));
        } else if (path.equals(List.of("select"))) {
            selects.serve(exchange, doorkeeper.admit(exchange));
        } else if (path.equals(List.of("session"))) {
            sessions.serve(exchange);
        } else {
            passToControl(exchange, path);
        }
    }

    private Doorkeeper.Pass admitListener(Exchange exchange) {
        Doorkeeper.Pass pass = doorkeeper.admit(exchange).require(Role.READ).requireAllSites();
        if (!exchange.request().method().equals("GET")) throw onlyMethods(exchange, "GET");
        return pass;
    }

    private void serveBatches(Exchange exchange, String stream) {
        Doorkeeper.Pass pass = doorkeeper.admit(exchange);
        switch (exchange.request().method()) {
            case "POST" -> batches.serve(exchange);
            case String _
            when exchange.request().asksForWebSocket() -> share(exchange, pass.require(Role.INGEST), stream);
            case "GET" -> exports.serve(exchange, pass.require(Role.READ), stream);
            default -> throw onlyMethods(exchange, "GET, POST");
        }
    }

    private void share(Exchange exchange, Doorkeeper.Pass pass, String stream) {
        BatchHeaders headers = BatchHeaders.of(exchange.request(), stream);
        if (headers.idempotencyKey() != null)
            throw new Refusal(400, "an Idempotency-Key names one request, and a WebSocket carries many");
        if (headers.site() != null) pass.requireSite(headers.site());
        IngestTarget.findStream(backend, stream);
        exchange.shareConnection(BatchHeaders.BINARY_TYPE);
    }

    private void passToControl(Exchange exchange, List<String> path) {
        Doorkeeper.Pass pass = doorkeeper.admit(exchange);
        String method = exchange.request().method();
        String subject = path.isEmpty() ? "" : path.getFirst();
        if (!method.equals("GET"))
            pass.require(ANALYSTS_PATHS.contains(subject) ? Role.ANALYST : Role.ADMIN)
                    .requireAllSites();
        else if (!subject.equals("streams")) pass.require(Role.READ).requireAllSites();
        Map<String, String> parameters = exchange.request().parameters();
        exchange.header(HttpHeaderNames.CACHE_CONTROL, "no-store").readBody(Control.mostBodyBytes(path), body -> {
            var request = new Control.Request(
                    method, List.copyOf(path), parameters, body.take(), () -> doorkeeper.stillAdmits(pass));
            backend.loop().defer(() -> {
                // After a pause this may be a change that its caller has since reversed.
                if (exchange.abandoned())
                    exchange.refuse(new Refusal(503, "the client left before its request was served"));
                else if (!request.allowed().getAsBoolean())
                    exchange.refuse(new Refusal(401, "the token is no longer good"));
                else
                    backend.control()
                            .handle(
                                    request,
                                    response -> exchange.reply(response.status(), Json.CONTENT_TYPE, response.json()));
            });
        });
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
