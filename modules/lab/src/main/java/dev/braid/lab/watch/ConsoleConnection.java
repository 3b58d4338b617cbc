package dev.braid.lab.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.Promise;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One of a console's two connections for some queries. When it ends, it resumes at the site's next node that the other is not at. */
final class ConsoleConnection implements EventStream.Listener {
    private static final int RECONNECT_MILLIS = 100;
    private static final int MOST_RECONNECT_MILLIS = 1000;

    /** After about 15 s the twin's node is taken for the only one left, so that these streams too can be checked to their end. */
    private static final int MOST_FAILURES_ALONE = 20;

    /** What the consoles of one host share. */
    record Desk(EventLoop loop, String token, Answers answers, Findings findings) {}

    private final Desk desk;
    private final List<ConsoleStream> streams;
    private final List<Plan.Node> nodes;
    private @Nullable ConsoleConnection twin;
    private int node;
    private int failures;
    private int failuresAlone;
    private boolean open;

    ConsoleConnection(Desk desk, List<ConsoleStream> streams, List<Plan.Node> nodes, int firstNode) {
        this.desk = desk;
        this.streams = streams;
        this.nodes = nodes;
        node = firstNode % nodes.size();
    }

    void pairWith(ConsoleConnection other) {
        twin = other;
        other.twin = this;
    }

    void connect() {
        HttpRequest request = streams.size() == 1 ? requestFor(streams.getFirst()) : requestForAll();
        request.headers().set("Host", nodes.get(node).host()).set("Authorization", "Bearer " + desk.token());
        EventStream.open(desk.loop(), nodes.get(node), request, this);
    }

    private static HttpRequest requestFor(ConsoleStream stream) {
        String path = "/v1/queries/" + stream.query + "/windows";
        if (stream.latest() < stream.from) return get(path + "?from=" + stream.from);
        HttpRequest request = get(path);
        request.headers().set("Last-Event-ID", stream.latest());
        return request;
    }

    private HttpRequest requestForAll() {
        return get(streams.stream()
                .map(stream -> stream.query + ":" + (stream.latest() + 1))
                .collect(Collectors.joining(",", "/v1/windows?queries=", "")));
    }

    private static HttpRequest get(String path) {
        return new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
    }

    @Override
    public void opened(int status) {
        if (status != 200) return;
        open = true;
        failures = 0;
        failuresAlone = 0;
        streams.forEach(stream -> stream.opened(nodes.get(node).name()));
    }

    @Override
    public void event(String type, String id, String data) {
        long now = System.currentTimeMillis();
        try {
            if (type.equals("window")) {
                Answers.Heard heard = desk.answers().hear(data);
                if (!id.equals(Long.toString(heard.answer().window()))) throw new IOException("it came as " + id);
                streamOf(heard.answer().query()).window(now, heard);
            } else if (type.equals("status")) {
                JsonNode status = LabFiles.MAPPER.readTree(data);
                streamOf(status.path("query").asText())
                        .status(now, status.path("stale").asBoolean());
            }
        } catch (IOException e) {
            desk.findings()
                    .add(Promise.EXACT, nodes.get(node).name() + " sent a bad event, " + e.getMessage() + ": " + data);
        }
    }

    private ConsoleStream streamOf(String query) throws IOException {
        for (ConsoleStream stream : streams) if (stream.query.equals(query)) return stream;
        throw new IOException("its query was not asked for");
    }

    @Override
    public void closed() {
        if (desk.loop().isShuttingDown()) return;
        long now = System.currentTimeMillis();
        if (open) streams.forEach(stream -> stream.status(now, false));
        open = false;
        node = (node + 1) % nodes.size();
        failuresAlone = twin != null && twin.open ? failuresAlone + 1 : 0;
        if (twin != null && twin.node == node && failuresAlone < MOST_FAILURES_ALONE) node = (node + 1) % nodes.size();
        failures++;
        long wait = Math.min(MOST_RECONNECT_MILLIS, RECONNECT_MILLIS * (1 + failures / nodes.size()));
        desk.loop().schedule(this::connect, wait, TimeUnit.MILLISECONDS);
    }
}
