package dev.braid.lab.check;

import dev.braid.lab.plan.Plan;
import java.io.*;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One connection to customer_alerts. If it ends or is silent for 3 s, it resumes at the site's next node. */
final class Listener {
    record Arrival(long window, long delayMillis, long digest) {}

    /** Null for an analyst, who gets everyone's rows. */
    final String tenant;

    final Queue<Arrival> arrivals = new ConcurrentLinkedQueue<>();

    private String resume = "";

    Listener(String tenant, String token, List<Plan.Node> nodes, int first) {
        this.tenant = tenant;
        Thread.startVirtualThread(() -> {
            for (int turn = first; ; turn++) {
                try {
                    listen(nodes.get(turn % nodes.size()), token);
                } catch (IOException _) {
                    // The next node.
                }
                if (CustomersRun.isOver) return;
                CustomersRun.sleep(200);
            }
        });
    }

    static long digest(String rows) {
        return (long) rows.length() << 32 ^ rows.hashCode();
    }

    private void listen(Plan.Node node, String token) throws IOException {
        try (var socket = new Socket(node.host(), node.httpPort())) {
            socket.setSoTimeout(3000);
            String request = "GET /v1/queries/customer_alerts/windows%s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n";
            socket.getOutputStream().write(request.formatted(resume, token).getBytes(StandardCharsets.UTF_8));
            var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            for (String line; (line = in.readLine()) != null; ) {
                if (!line.startsWith("id: ")) continue;
                String data = in.readLine();
                if (in.readLine() == null) return;
                long window = Long.parseLong(line.substring(4));
                long delay = System.currentTimeMillis() - 1000 * (window + 1);
                arrivals.add(new Arrival(window, delay, digest(data.substring(data.indexOf("\"rows\":") + 7, data.length() - 1))));
                resume = "?from=" + (window + 1);
            }
        }
    }
}
