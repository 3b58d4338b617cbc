package dev.braid.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.api.Api;
import dev.braid.gateway.access.Quotas;
import dev.braid.gateway.access.Right;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands the calls of the control API to this node's control, saying who makes them. */
record ControlEndpoint(Backend backend, Doorkeeper doorkeeper, Quotas quotas) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Api.Response REVOKED = refusal(401, "the token is no longer good");

    void serve(Exchange exchange, List<String> path) {
        String method = exchange.request().method();
        Doorkeeper.Pass pass = doorkeeper.admit(exchange, Right.toCall(method, path));
        Map<String, String> parameters = exchange.request().uncheckedParameters();
        exchange.header(HttpHeaderNames.CACHE_CONTROL, "no-store");
        quotas.readBody(exchange, pass.token(), Api.mostBodyBytes(path), (body, place) -> {
            var turn = new Api.Turn(exchange.connectionId(), exchange.waitedNanos());
            Api.Request request = request(pass, method, List.copyOf(path), parameters, body, turn, exchange::abandoned);
            Consumer<Api.Response> reply = made -> {
                place.release();
                boolean isWithheld = method.equals("GET") && !request.allowed().getAsBoolean();
                Api.Response response = isWithheld ? REVOKED : made;
                if (response.status() == 404) exchange.refuse(new HttpError(404, errorIn(response)));
                else exchange.reply(response.status(), Json.CONTENT_TYPE, response.json());
            };
            backend.loop().defer(() -> {
                // After a pause this may be a change that its caller has since reversed.
                if (exchange.abandoned()) reply.accept(refusal(503, "the client left before its request was served"));
                else if (!request.allowed().getAsBoolean()) reply.accept(REVOKED);
                else backend.api().handle(request, reply);
            });
        });
    }

    /** {@code POST /v1/sql}, for a client of another protocol. */
    CompletableFuture<Api.Response> runScript(String token, String script, Api.Turn turn) {
        List<String> path = List.of("sql");
        Doorkeeper.Pass pass = doorkeeper.admit(token, Right.toCall("POST", path));
        Quotas.Hold place = quotas.request(pass.token());
        Api.Request request =
                request(pass, "POST", path, Map.of(), script.getBytes(StandardCharsets.UTF_8), turn, null);
        var reply = new CompletableFuture<Api.Response>();
        backend.api().handle(request, response -> {
            place.release();
            reply.complete(response);
        });
        return reply;
    }

    private Api.Request request(
            Doorkeeper.Pass pass,
            String method,
            List<String> path,
            Map<String, String> parameters,
            byte[] body,
            Api.Turn turn,
            @Nullable BooleanSupplier abandoned) {
        return new Api.Request(
                method,
                path,
                parameters,
                body,
                quotas.callerOf(pass.token()),
                () -> doorkeeper.stillAdmits(pass),
                turn,
                abandoned);
    }

    static JsonNode bodyOf(Api.Response response) {
        try {
            return JSON.readTree(response.json());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String errorIn(Api.Response refusal) {
        return bodyOf(refusal).path("error").asText();
    }

    private static Api.Response refusal(int status, String error) {
        return new Api.Response(status, new HttpError(status, error).json());
    }
}
