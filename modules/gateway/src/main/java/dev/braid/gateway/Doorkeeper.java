package dev.braid.gateway;

import dev.braid.cluster.TokenNames;
import dev.braid.gateway.access.Right;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Request;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds a request's token, and checks that it is still good. */
final class Doorkeeper {
    static final String COOKIE = "braid_session";

    /** A page of another origin can't add a header to a request that carries cookies. */
    private static final String CONSOLE_HEADER = "x-braid-console";

    private static final String BEARER = "Bearer ";
    private static final int MOST_REMEMBERED = 8192;

    /** A token that has been let in, with the text that proved it. */
    record Pass(Token token, String text) {
        void requireSite(String site) {
            if (!token.covers(site)) throw new HttpError(403, "the token is not for the site " + site);
        }

        Pass requireStream(String stream) {
            if (!token.coversStream(stream)) throw new HttpError(403, "the token is not for the stream " + stream);
            return this;
        }
    }

    private final NodeView backend;
    private final RefusedSenders refused;
    private final Map<String, Pass> verified = new HashMap<>();
    private Tokens tokens;
    private Set<String> revoked = Set.of();

    Doorkeeper(NodeView backend, List<byte[]> secrets, RefusedSenders refused) {
        this.backend = backend;
        this.refused = refused;
        tokens = new Tokens(secrets);
        backend.watch(catalog -> revoked = new HashSet<>(catalog.revokedTokens()));
    }

    void secrets(List<byte[]> secrets) {
        tokens = new Tokens(secrets);
        verified.clear();
    }

    Tokens tokens() {
        return tokens;
    }

    /** A token that stands in for one that has just been let in. */
    Pass derive(Pass shown, Token token) {
        return new Pass(token, tokens.signLike(shown.text(), token));
    }

    /** A tenant's connection is not trusted until it counts against a quota. */
    Pass admit(Exchange exchange, Right needed) {
        Request request = exchange.request();
        String authorization = request.header(HttpHeaderNames.AUTHORIZATION);
        boolean bearer = authorization != null && authorization.regionMatches(true, 0, BEARER, 0, BEARER.length());
        Pass pass = check(
                authorization != null && bearer
                        ? authorization.substring(BEARER.length()).strip()
                        : sessionCookie(request));
        if (pass.token().tenant() == null) exchange.trustClient();
        needed.require(pass.token());
        return pass;
    }

    /** For a client of another protocol. */
    Pass admit(String text, Right needed) {
        Pass pass = check(text);
        needed.require(pass.token());
        return pass;
    }

    /** For a request that shows the same token in the same way as one that was let in. */
    Pass admitAgain(Exchange exchange, Pass earlier) {
        Pass pass = check(earlier.text());
        exchange.trustClient();
        return pass;
    }

    /** For a stream that is already running. */
    boolean stillAdmits(Pass pass) {
        try {
            check(pass.text());
            return true;
        } catch (HttpError _) {
            return false;
        }
    }

    static void requireOwnPage(Request request) {
        String origin = request.header("sec-fetch-site");
        if (origin != null && !origin.equals("same-origin") && !origin.equals("none"))
            throw new HttpError(403, "a login counts only on this node's own pages; use a bearer token");
        if (!request.method().equals("GET") && request.header(CONSOLE_HEADER) == null)
            throw new HttpError(403, "a change made with a login needs the header X-Braid-Console");
    }

    private Pass check(String text) {
        Pass pass = verified.get(text);
        if (pass == null) pass = verify(text);
        Token token = pass.token();
        if (backend.loop().wallMillis() >= token.expiresMillis()) throw refusal(token, "has expired");
        if (revoked.contains(token.id())
                || revoked.contains(token.name())
                || (token.tenant() instanceof String tenant && revoked.contains(TokenNames.ofTenant(tenant))))
            throw refusal(token, "has been revoked");
        // The operator's commands hold the secret itself, and are needed most when a node is alone.
        if (!backend.isCurrent() && !token.name().equals(TokenNames.COMMAND_LINE)) throw backend.notReady();
        return pass;
    }

    private HttpError refusal(Token token, String reason) {
        refused.note(token, reason, backend.loop().wallMillis());
        return new HttpError(401, "the token " + reason);
    }

    private Pass verify(String text) {
        Token token = tokens.verify(text);
        if (token == null) throw new HttpError(401, "the token is not one of this cluster's");
        if (verified.size() >= MOST_REMEMBERED) verified.clear();
        var pass = new Pass(token, text);
        verified.put(text, pass);
        return pass;
    }

    private static String sessionCookie(Request request) {
        String header = Objects.requireNonNullElse(request.header(HttpHeaderNames.COOKIE), "");
        for (Cookie cookie : ServerCookieDecoder.LAX.decodeAll(header)) {
            if (!cookie.name().equals(COOKIE)) continue;
            requireOwnPage(request);
            return cookie.value();
        }
        throw new HttpError(401, "this needs the header Authorization: Bearer TOKEN; `braid token` makes one");
    }
}
