package dev.braid.gateway;

import dev.braid.gateway.http.Exchange;
import dev.braid.gateway.http.HttpError;
import dev.braid.gateway.http.Json;
import dev.braid.gateway.http.ReplyStream;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Serves the web console from the class path: {@code console/} at the root, and WebJars under {@code /webjars/}. */
final class ConsoleFiles {
    /** They need no token, so they get a limit of their own. */
    private static final int MOST_AT_ONCE = 256;

    private static final Pattern SAFE_PART = Pattern.compile("[\\w@-][\\w@.+-]*");

    /** The page may run only its own scripts, and may call other gateways. */
    private static final String POLICY =
            "default-src 'self'; img-src 'self' data: blob:; style-src 'self' 'unsafe-inline';"
                    + " connect-src http: https:; object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'";

    private static final Map<String, String> TYPES = Map.ofEntries(
            Map.entry("html", "text/html; charset=utf-8"),
            Map.entry("js", "text/javascript; charset=utf-8"),
            Map.entry("mjs", "text/javascript; charset=utf-8"),
            Map.entry("css", "text/css; charset=utf-8"),
            Map.entry("json", Json.CONTENT_TYPE),
            Map.entry("geojson", Json.CONTENT_TYPE),
            Map.entry("svg", "image/svg+xml"),
            Map.entry("png", "image/png"),
            Map.entry("ico", "image/x-icon"),
            Map.entry("woff2", "font/woff2"));

    private record File(byte[] content, String tag) {}

    private final Loop loop;

    /** Only files that exist, so the class path bounds it. */
    private final Map<String, Optional<File>> loaded = new HashMap<>();

    private int running;

    ConsoleFiles(Loop loop) {
        this.loop = loop;
    }

    void serve(Exchange exchange, List<String> path) {
        String name = path.isEmpty() ? "index.html" : String.join("/", path);
        String type = TYPES.get(name.substring(name.lastIndexOf('.') + 1));
        if (type == null || !path.stream().allMatch(SAFE_PART.asMatchPredicate())) throw notFound();
        if (!Set.of("GET", "HEAD").contains(exchange.request().method()))
            throw Gateway.onlyMethods(exchange, "GET, HEAD");
        if (running == MOST_AT_ONCE) throw new HttpError(429, "this node is sending too many files");
        running++;
        Optional<File> known = loaded.get(name);
        if (known != null) send(exchange, type, known.orElseThrow());
        else
            loop.offload(Loop.Priority.INGEST, () -> load(name), found -> {
                if (found.isPresent()) {
                    send(
                            exchange,
                            type,
                            loaded.computeIfAbsent(name, _ -> found).orElseThrow());
                } else {
                    running--;
                    exchange.refuse(notFound());
                }
            });
    }

    private void send(Exchange exchange, String type, File file) {
        exchange.header(HttpHeaderNames.ETAG, file.tag())
                .header(HttpHeaderNames.CACHE_CONTROL, "no-cache")
                .header(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
                .header("x-content-type-options", "nosniff")
                .header("referrer-policy", "no-referrer");
        if (file.tag().equals(exchange.request().header(HttpHeaderNames.IF_NONE_MATCH))) {
            running--;
            exchange.reply(304, type, new byte[0]);
            return;
        }
        ReplyStream reply = exchange.stream(type, () -> running--);
        reply.write(file.content());
        reply.end();
    }

    private static Optional<File> load(String name) {
        String resource = (name.startsWith("webjars/") ? "META-INF/resources/" : "console/") + name;
        try (InputStream in = ConsoleFiles.class.getClassLoader().getResourceAsStream(resource)) {
            if (in == null) return Optional.empty();
            byte[] content = in.readAllBytes();
            return Optional.of(new File(content, "\"" + Digest.of(content) + "\""));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static HttpError notFound() {
        return new HttpError(404, "there is nothing at this address");
    }
}
