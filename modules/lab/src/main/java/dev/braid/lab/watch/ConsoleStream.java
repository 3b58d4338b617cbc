package dev.braid.lab.watch;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.Promise;
import dev.braid.lab.record.WatchRecord;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of a console's two streams of a query. When its connection ends, it resumes at the site's next node that
 * the other stream is not at. */
final class ConsoleStream implements EventStream.Listener {
    private static final int RECONNECT_MILLIS = 100;
    private static final int MOST_RECONNECT_MILLIS = 1000;
    private static final int NOTABLE_SILENCE_MILLIS = 1200;
    /** After about 15 s the twin's node is taken for the only one left, so that this stream too can be checked to its end. */
    private static final int MOST_FAILURES_ALONE = 20;

    /** What the subscribers of one host share. */
    record Desk(EventLoop loop, String token, Answers answers, Findings findings) {}

    private final Desk desk;
    private final int console;
    private final String query;
    private final long from;
    private final List<Plan.Node> nodes;
    private final IntStream.Builder steps = IntStream.builder();
    private final IntStream.Builder delays = IntStream.builder();
    private final IntStream.Builder flags = IntStream.builder();
    private final List<WatchRecord.Connection> connections = new ArrayList<>();
    private final List<WatchRecord.Alarm> alarms = new ArrayList<>();
    private final List<WatchRecord.Silence> silences = new ArrayList<>();
    private @Nullable ConsoleStream twin;
    private int node;
    private int failures;
    private int failuresAlone;
    private boolean open;
    private long latest;
    private boolean stale;
    private long statusMillis;

    ConsoleStream(Desk desk, int console, String query, long from, List<Plan.Node> nodes, int firstNode) {
        this.desk = desk;
        this.console = console;
        this.query = query;
        this.from = from;
        this.nodes = nodes;
        node = firstNode % nodes.size();
        latest = from - 1;
    }

    void pairWith(ConsoleStream other) {
        twin = other;
        other.twin = this;
    }

    void connect() {
        boolean resuming = latest >= from;
        String path = "/v1/queries/" + query + "/windows" + (resuming ? "" : "?from=" + from);
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
        request.headers().set("Host", nodes.get(node).host()).set("Authorization", "Bearer " + desk.token());
        if (resuming) request.headers().set("Last-Event-ID", latest);
        EventStream.open(desk.loop(), nodes.get(node), request, this);
    }

    long latest() {
        return latest;
    }

    @Override
    public void opened(int status) {
        if (status != 200) return;
        open = true;
        failures = 0;
        failuresAlone = 0;
        stale = false;
        statusMillis = System.currentTimeMillis();
        connections.add(new WatchRecord.Connection(nodes.get(node).name(), statusMillis));
    }

    @Override
    public void event(String type, String id, String data) {
        long now = System.currentTimeMillis();
        try {
            if (type.equals("window")) window(now, id, desk.answers().hear(data));
            else if (type.equals("status"))
                status(now, LabFiles.MAPPER.readTree(data).path("stale").asBoolean());
        } catch (IOException e) {
            desk.findings()
                    .add(Promise.EXACT, nodes.get(node).name() + " sent a bad event, " + e.getMessage() + ": " + data);
        }
    }

    private void window(long now, String id, Answers.Heard heard) throws IOException {
        long window = heard.answer().window();
        if (!id.equals(Long.toString(window)) || !heard.answer().query().equals(query))
            throw new IOException("it came as " + id + " of " + query);
        steps.add(Math.clamp(window - latest, Integer.MIN_VALUE, Integer.MAX_VALUE));
        delays.add(Math.clamp(now - Clock.endOf(window), Integer.MIN_VALUE, Integer.MAX_VALUE));
        flags.add((heard.late() ? WatchRecord.LATE : 0) | (stale ? WatchRecord.WHILE_STALE : 0));
        latest = window;
    }

    private void status(long now, boolean saysStale) {
        if (saysStale && !stale) alarms.add(new WatchRecord.Alarm(now, latest + 1));
        if (now - statusMillis > NOTABLE_SILENCE_MILLIS) silences.add(new WatchRecord.Silence(statusMillis, now));
        stale = saysStale;
        statusMillis = now;
    }

    @Override
    public void closed() {
        if (desk.loop().isShuttingDown()) return;
        long now = System.currentTimeMillis();
        if (open) status(now, false);
        open = false;
        node = (node + 1) % nodes.size();
        failuresAlone = twin != null && twin.open ? failuresAlone + 1 : 0;
        if (twin != null && twin.node == node && failuresAlone < MOST_FAILURES_ALONE) node = (node + 1) % nodes.size();
        failures++;
        long wait = Math.min(MOST_RECONNECT_MILLIS, RECONNECT_MILLIS * (1 + failures / nodes.size()));
        desk.loop().schedule(this::connect, wait, TimeUnit.MILLISECONDS);
    }

    WatchRecord.Subscription record() {
        return new WatchRecord.Subscription(
                console,
                query,
                from,
                steps.build().toArray(),
                delays.build().toArray(),
                flags.build().toArray(),
                connections,
                alarms,
                silences);
    }
}
