package dev.braid.lab.run;

import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Step;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.OverlaySample;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One node, through all its lives. The lab knows it only by its command, its signals and its HTTP interface. */
final class NodeProcess {
    private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s+(\\d+) kB");
    private static final Pattern HEAP_TOTAL = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");
    private static final Pattern OVERLAY_METRIC = Pattern.compile("(?m)^braid_overlay_(\\S+) (\\S+)");
    private static final int STOP_SECONDS = 30;

    final Plan.Node node;
    private final ProcessBuilder command;
    private final Reaper reaper;
    private final Findings findings;
    private final Path data;
    private final Path oldData;
    private final Path logs;
    private volatile @Nullable Process process;
    private volatile boolean paused;
    private long countedCpuMillis;
    private long countedRegionBytes;

    NodeProcess(Plan.Node node, NodeProcesses.Setup setup, Reaper reaper, Findings findings) {
        this.node = node;
        this.reaper = reaper;
        this.findings = findings;
        logs = setup.logs();
        data = setup.data().resolve(node.name()).toAbsolutePath();
        oldData = data.resolveSibling(node.name() + ".old");
        String file = node.spare() ? ClusterFiles.GROWN_CLUSTER : ClusterFiles.CLUSTER;
        List<String> arguments = List.of("node", "--cluster", file, "--name", node.name(), "--data", data.toString());
        command = setup.launcher()
                .child(setup.wrapper().apply(node), setup.javaOptions(), arguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        logs.resolve(node.name() + ".log").toFile()));
        command.environment().put("BRAID_TRIAL", "1");
    }

    synchronized void start() throws IOException {
        if (process != null) return;
        Process started = reaper.start(command);
        process = started;
        paused = false;
        countedCpuMillis = 0;
        started.onExit().thenRun(() -> exited(started));
    }

    private synchronized void exited(Process ended) {
        if (!ended.equals(process)) return;
        process = null;
        findings.add(Promise.NODES, node.name() + " exited by itself, with status " + ended.exitValue());
    }

    boolean isRunning() {
        return process != null;
    }

    private synchronized @Nullable Process disown() {
        Process running = process;
        process = null;
        return running;
    }

    void kill() {
        Process running = disown();
        if (running != null) running.destroyForcibly().onExit().join();
    }

    void stop() throws InterruptedException {
        Process running = disown();
        if (running == null) return;
        running.destroy();
        if (running.waitFor(STOP_SECONDS, TimeUnit.SECONDS)) return;
        findings.add(Promise.NODES, node.name() + " ignored a request to stop");
        running.destroyForcibly().waitFor();
    }

    void pause(boolean on) throws IOException, InterruptedException {
        Process running = process;
        if (running == null) return;
        paused = on;
        Launcher.finish(new ProcessBuilder("sh", "-c", "kill -" + (on ? "STOP " : "CONT ") + running.pid()));
    }

    void copyDisk() throws IOException, InterruptedException {
        Directories.delete(oldData);
        pause(true);
        try {
            Directories.copy(data, oldData);
        } finally {
            pause(false);
        }
    }

    void swapDisk(Step.Disk disk) throws IOException {
        if (disk != Step.Disk.KEPT) Directories.delete(data);
        if (disk == Step.Disk.OLD) Files.move(oldData, data);
    }

    void deleteDisks() throws IOException {
        Directories.delete(data);
        Directories.delete(oldData);
    }

    boolean isReady() {
        return get("/ready", "").isPresent();
    }

    /** Keeps the node's own counters beside its log, for whoever looks into the run. */
    void saveMetrics(String token) throws IOException {
        Optional<byte[]> metrics = isRunning() && !paused ? get("/metrics", token) : Optional.empty();
        if (metrics.isPresent()) Files.write(logs.resolve(node.name() + ".metrics"), metrics.get());
    }

    Optional<byte[]> get(String path, String token) {
        try {
            var request =
                    (HttpURLConnection) URI.create(node.url() + path).toURL().openConnection(Proxy.NO_PROXY);
            if (!token.isEmpty()) request.setRequestProperty("Authorization", "Bearer " + token);
            request.setRequestProperty("Connection", "close");
            request.setConnectTimeout(1000);
            request.setReadTimeout(3000);
            try (var body = request.getInputStream()) {
                return Optional.of(body.readAllBytes());
            } finally {
                request.disconnect();
            }
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** The CPU time used since the last call. */
    synchronized long takeCpuMillis() {
        Process running = process;
        if (running == null) return 0;
        long total = running.info().totalCpuDuration().map(Duration::toMillis).orElse(countedCpuMillis);
        long used = total - countedCpuMillis;
        countedCpuMillis = total;
        return used;
    }

    /** The bytes sent to other regions since the node last answered this call. */
    long takeRegionBytes(String token) {
        long before = countedRegionBytes;
        countedRegionBytes = overlayMetrics(token).getOrDefault("region_bytes_total", before);
        return Math.max(0, countedRegionBytes - before);
    }

    /** Empty if the node does not answer. */
    Optional<OverlaySample> sampleOverlay(String token) {
        long second = System.currentTimeMillis() / 1000;
        Map<String, Long> metrics = overlayMetrics(token);
        Optional<byte[]> routes = get("/v1/nodes/" + node.name() + "/routes", token);
        if (metrics.isEmpty() || routes.isEmpty()) return Optional.empty();
        try {
            List<OverlaySample.Flow> flows = LabFiles.MAPPER
                    .readerForListOf(OverlaySample.Flow.class)
                    .at("/flows")
                    .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                    .readValue(routes.get());
            return Optional.of(new OverlaySample(second, node.name(), metrics, flows));
        } catch (IOException e) {
            findings.add(Promise.EVIDENCE, "the routes of " + node.name() + " can't be read: " + e.getMessage());
            return Optional.empty();
        }
    }

    private Map<String, Long> overlayMetrics(String token) {
        return OVERLAY_METRIC
                .matcher(new String(get("/metrics", token).orElse(new byte[0]), StandardCharsets.UTF_8))
                .results()
                .collect(Collectors.toMap(line -> line.group(1), line -> (long) Double.parseDouble(line.group(2))));
    }

    /** 0 where the system has no {@code /proc}. */
    long residentBytes() {
        Process running = process;
        if (running == null) return 0;
        try {
            Matcher line = RESIDENT.matcher(Files.readString(Path.of("/proc", Long.toString(running.pid()), "status")));
            return line.find() ? 1024 * Long.parseLong(line.group(1)) : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    /** After a full collection. Empty for a node that is down or paused. */
    OptionalLong liveHeapBytes() throws IOException, InterruptedException {
        Process running = process;
        if (running == null || paused) return OptionalLong.empty();
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String output = Launcher.finish(new ProcessBuilder(jcmd, Long.toString(running.pid()), "GC.class_histogram")
                        .redirectErrorStream(true))
                .output();
        Files.writeString(
                logs.resolve(node.name() + "-" + System.currentTimeMillis() / 1000 + ".heap"),
                output.lines().limit(30).collect(Collectors.joining("\n")));
        Matcher total = HEAP_TOTAL.matcher(output);
        if (!total.find()) throw new IOException("jcmd could not measure " + node.name() + ": " + output);
        return OptionalLong.of(Long.parseLong(total.group(1)));
    }
}
