package dev.braid.sink;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves the windows before {@link #end}, and hangs up after every seven, as a node that restarts would. */
final class ScriptedNode implements AutoCloseable {
    static final long FIRST = 1000;

    volatile long end = FIRST;
    volatile boolean dropped;
    volatile long oldest;
    volatile int unservedRequests;
    volatile String padding = "";
    final AtomicInteger asked = new AtomicInteger();

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    ScriptedNode() throws IOException {
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/v1/queries/q/windows", this::serve);
        server.start();
    }

    /** With values that a double, or PostgreSQL's jsonb, would not keep. */
    static String rows(long window) {
        return "[{\"n\":%d,\"big\":9007199254740993,\"exact\":0.10,\"text\":\"it's \\u0000\"}]".formatted(window);
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        String query = exchange.getRequestURI().getQuery();
        long from = query == null ? end - 1 : Long.parseLong(query.substring("from=".length()));
        if (asked.incrementAndGet() <= unservedRequests) refuse(exchange, 503, "starting");
        else if (dropped) refuse(exchange, 410, "the query was dropped");
        else if (from < oldest) refuse(exchange, 410, "window " + from + " is no longer kept");
        else serveFrom(from, exchange);
    }

    private static void refuse(HttpExchange exchange, int status, String reason) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        try (OutputStream out = exchange.getResponseBody()) {
            out.write(("{\"error\":\"" + reason + "\"}").getBytes(StandardCharsets.UTF_8));
        }
    }

    private void serveFrom(long from, HttpExchange exchange) throws IOException {
        exchange.sendResponseHeaders(200, 0);
        try (OutputStream out = exchange.getResponseBody()) {
            for (long window = from; window < Math.min(end, from + 7); window++)
                out.write(("event: window\nid: %d\ndata: {\"query\":\"q\",\"window\":%<d,\"late\":true,"
                                + "\"missing_sources\":0,\"rows\":%s}%s\n\n")
                        .formatted(window, rows(window), padding)
                        .getBytes(StandardCharsets.UTF_8));
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
