package dev.braid.gateway;

import dev.braid.cluster.Site;
import dev.braid.gateway.access.Right;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.util.List;

/**
 * {@code /v1/session}: a browser trades a token for a cookie that scripts can't read. A cookie doesn't reach a second
 * gateway, so the page also gets a token that can only read, to send there itself.
 */
final class Sessions {
    private static final long LIFETIME_MILLIS = Duration.ofDays(7).toMillis();

    private final Backend backend;
    private final Doorkeeper doorkeeper;

    Sessions(Backend backend, Doorkeeper doorkeeper) {
        this.backend = backend;
        this.doorkeeper = doorkeeper;
    }

    void serve(Exchange exchange) {
        switch (exchange.request().method()) {
            case "GET" -> describe(exchange, admit(exchange));
            case "POST" -> logIn(exchange);
            case "DELETE" -> logOut(exchange);
            default -> throw Gateway.onlyMethods(exchange, "GET, POST, DELETE");
        }
    }

    private Doorkeeper.Pass admit(Exchange exchange) {
        Doorkeeper.Pass shown = doorkeeper.admit(exchange, Right.READ_ROWS);
        Token token = shown.token();
        return doorkeeper.derive(
                shown, token.asSession(token.role(), backend.loop().wallMillis() + LIFETIME_MILLIS));
    }

    private void logIn(Exchange exchange) {
        Doorkeeper.Pass login = admit(exchange);
        setCookie(
                exchange,
                login.text(),
                (login.token().expiresMillis() - backend.loop().wallMillis()) / 1000);
        describe(exchange, login);
    }

    private static void logOut(Exchange exchange) {
        Doorkeeper.requireOwnPage(exchange.request());
        setCookie(exchange, "", 0);
        exchange.reply(200, Json.CONTENT_TYPE, Json.object(_ -> {}));
    }

    /** With no path, the cookie belongs to {@code /v1}, wherever a proxy has put that. */
    private static void setCookie(Exchange exchange, String value, long seconds) {
        boolean secure = exchange.secure() || "https".equals(exchange.request().header("x-forwarded-proto"));
        exchange.header(
                HttpHeaderNames.SET_COOKIE,
                Doorkeeper.COOKIE + "=" + value + "; Max-Age=" + seconds + "; HttpOnly; SameSite=Strict"
                        + (secure ? "; Secure" : ""));
    }

    private void describe(Exchange exchange, Doorkeeper.Pass login) {
        Token session = login.token();
        Site site = backend.site();
        List<String> others = site.nodes().stream()
                .filter(node -> !node.id().equals(backend.self()))
                .map(node -> (exchange.secure() ? "https://" : "http://") + node.http())
                .toList();
        exchange.header(HttpHeaderNames.CACHE_CONTROL, "no-store").reply(200, Json.CONTENT_TYPE, Json.object(out -> {
            out.writeStringField("name", session.name());
            out.writeStringField("role", session.role().toString());
            out.writeStringField("tenant", session.tenant());
            out.writeNumberField("expires", session.expiresMillis());
            out.writeStringField(
                    "read_token",
                    doorkeeper
                            .derive(login, session.asSession(Role.READ, Token.NEVER))
                            .text());
            out.writeStringField("node", backend.self().name());
            out.writeStringField("site", site.name());
            out.writeNumberField(
                    "regions",
                    backend.catalog().topology().sites().stream()
                            .filter(each -> !each.streams().isEmpty())
                            .map(Site::region)
                            .distinct()
                            .count());
            Json.texts(out, "other_gateways", others);
            out.writeNumberField("server_time", backend.loop().wallMillis());
        }));
    }
}
