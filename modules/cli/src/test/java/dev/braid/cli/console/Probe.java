package dev.braid.cli.console;

import dev.braid.cli.RealCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;

/** Pings 16 prefixes, of which another loses half of its packets each second. So each window has one anomaly. */
final class Probe implements AutoCloseable {
    enum Mode {
        MEASURING,
        /** It covers time, with no rows. */
        IDLE,
        /** It sends nothing, and catches up afterwards. */
        STALLED
    }

    private static final int PREFIXES = 16;
    private static final int PINGS = 10;

    volatile Mode mode = Mode.MEASURING;

    private final HttpClient http = HttpClient.newHttpClient();
    private final RealCluster site;
    private final String token;
    private final Thread thread;
    private int node;

    Probe(RealCluster site, String token) {
        this.site = site;
        this.token = token;
        thread = Thread.startVirtualThread(() -> {
            try {
                for (long window = System.currentTimeMillis() / 1000; ; window++) {
                    while (mode == Mode.STALLED || System.currentTimeMillis() < 1000 * (window + 1)) Thread.sleep(20);
                    send("measurements", batch(window));
                }
            } catch (InterruptedException _) {
                // Closed.
            }
        });
    }

    static String lossyPrefix(long window) {
        return "198.18." + window % PREFIXES + ".0/24";
    }

    /** Tries the nodes in turn until one saves it. */
    synchronized void send(String stream, String batch) throws InterruptedException {
        while (!isSaved(stream, batch)) {
            node = (node + 1) % RealCluster.NODES;
            Thread.sleep(100);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        http.shutdownNow();
    }

    private String batch(long window) {
        var rows = new ArrayList<String>();
        for (int prefix = 0; prefix < PREFIXES && mode != Mode.IDLE; prefix++)
            for (int ping = 0; ping < PINGS; ping++) {
                boolean lost = prefix == window % PREFIXES && ping % 2 == 0;
                rows.add("{\"ts\": %d, \"target\": \"198.18.%d.1\", \"rtt_us\": %s}"
                        .formatted(1000 * window + ping, prefix, lost ? "null" : "20000"));
            }
        return "{\"source\": \"probe\", \"from\": %d, \"until\": %d, \"rows\": %s}"
                .formatted(1000 * window, 1000 * (window + 1), rows);
    }

    private boolean isSaved(String stream, String batch) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(site.url(node) + "v1/streams/" + stream + "/batches"))
                .header("Authorization", "Bearer " + token)
                .timeout(Duration.ofSeconds(2))
                .POST(HttpRequest.BodyPublishers.ofString(batch))
                .build();
        try {
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }
}
