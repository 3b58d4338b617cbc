package dev.braid.lab.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.braid.lab.data.BatchEncoder;
import dev.braid.lab.data.RowMaker;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.Scenario;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.ReceiptTimes;
import dev.braid.lab.record.ScheduleLag;
import dev.braid.wire.Windows;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One thread of the load generator, and what its sources share. */
final class LoadLane {
    /** Half of the process's. If the probes took them all, the meter and the consoles would fail just as the nodes saturate. */
    private static final Semaphore DESCRIPTORS = new Semaphore(
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                    ? Math.clamp(unix.getMaxFileDescriptorCount() / 2, 0, 1 << 20)
                    : 1 << 20);

    final EventLoop loop;
    final Scenario.Probes settings;
    final Clock clock;
    final RowMaker maker;
    final BatchEncoder encoder;
    final Findings findings;
    final ScheduleLag lag;
    final ReceiptTimes receiptTimes = new ReceiptTimes();
    final List<Sender> senders = new ArrayList<>();
    /** By the second of their first receipt, counted from the end of the warm-up. */
    final Map<Long, Long> savedRows = new HashMap<>();

    long requests;
    long endMillis;

    private final String token;
    private final Map<String, NodeClient> clients = new HashMap<>();
    private byte[] lastReceiptJson = {};
    private @Nullable ReceiptBody lastReceipt;

    LoadLane(EventLoop loop, Scenario scenario, Clock clock, String token, Findings findings, ScheduleLag lag) {
        this.loop = loop;
        this.clock = clock;
        this.token = token;
        this.findings = findings;
        this.lag = lag;
        settings = scenario.probes();
        maker = new RowMaker(scenario, clock);
        encoder = new BatchEncoder(scenario, clock, maker);
        endMillis = clock.endMillis();
    }

    /** Most receipts of a second are the same bytes, which are parsed once. */
    ReceiptBody receiptOf(byte[] json) throws IOException {
        if (lastReceipt == null || !Arrays.equals(json, lastReceiptJson)) {
            lastReceipt = ReceiptBody.parse(json);
            lastReceiptJson = json;
        }
        return lastReceipt;
    }

    NodeClient clientOf(String url) {
        return clients.computeIfAbsent(
                url,
                _ -> settings.shared()
                        ? new SharedClient(loop, URI.create(url), token, spanMillis())
                        : new RequestClient(loop, URI.create(url), DESCRIPTORS));
    }

    NodeClient.Head requestHead(PlannedSource source, int failoverMillis) {
        return head(source, "batches", encoder.contentType(source), failoverMillis);
    }

    NodeClient.Head headsUpHead(PlannedSource source) {
        return head(source, "pending", "application/json", 0);
    }

    /** The probes that declare a failover time declare this too. */
    private int spanMillis() {
        return (int) Math.min(settings.batchMs(), Windows.LENGTH_MILLIS);
    }

    private NodeClient.Head head(PlannedSource source, String call, String type, int failoverMillis) {
        String declared = failoverMillis == NodeClient.UNDECLARED
                ? ""
                : "\r\nBraid-Failover-Ms: " + failoverMillis + "\r\nBraid-Span-Ms: " + spanMillis();
        byte[] bytes = ("POST /v1/streams/" + source.stream() + "/" + call + " HTTP/1.1\r\nHost: "
                        + source.site().name() + "\r\nAuthorization: Bearer " + token + declared + "\r\nContent-Type: "
                        + type + "\r\nContent-Length: ")
                .getBytes(StandardCharsets.US_ASCII);
        return new NodeClient.Head(source.stream(), !type.endsWith("json"), failoverMillis, bytes);
    }

    void at(long epochMillis, Runnable task) {
        loop.schedule(task, epochMillis - System.currentTimeMillis(), TimeUnit.MILLISECONDS);
    }
}
