package dev.braid.lab.run;

import dev.braid.lab.plan.Plan;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Findings;
import dev.braid.lab.record.OverlaySample;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One host's node processes, and a meter of what they use. */
public final class NodeProcesses implements AutoCloseable {
    /** The wrapper gives a command that runs a node, such as {@code nice}. */
    public record Setup(
            Launcher launcher, Path data, Path logs, Function<Plan.Node, List<String>> wrapper, String javaOptions) {}

    /** How far into a second a node is least busy: its last window is done, and its next batches have not come. */
    private static final int QUIET_MILLIS = 650;

    final Findings findings = new Findings();
    final Reaper reaper = new Reaper();

    private final Plan plan;
    private final String host;
    private final Path logs;
    private final Map<Plan.Node, NodeProcess> processes = new LinkedHashMap<>();
    private final ScheduledExecutorService meter = Executors.newSingleThreadScheduledExecutor();
    private final SortedMap<Long, ClusterRecord.Use> use = new TreeMap<>();
    private final List<Map<String, Long>> liveHeaps = new ArrayList<>();
    private final Queue<OverlaySample> overlay = new ConcurrentLinkedQueue<>();
    private final PlacementWatch placement = new PlacementWatch();
    private long regionBytes;

    public NodeProcesses(Plan plan, String host, Setup setup) throws IOException {
        this.plan = plan;
        this.host = host;
        logs = Files.createDirectories(setup.logs());
        for (Plan.Node node : plan.nodes())
            if (node.host().equals(host)) processes.put(node, new NodeProcess(node, setup, reaper, findings));
        meter.scheduleAtFixedRate(
                this::measureOrComplain, 1010 - System.currentTimeMillis() % 1000, 1000, TimeUnit.MILLISECONDS);
    }

    public void start() throws IOException {
        for (NodeProcess process : processes.values()) if (!process.node.spare()) process.start();
    }

    /** Waits for every running node. */
    void awaitReady() throws IOException, InterruptedException {
        for (NodeProcess process : processes.values()) if (process.isRunning()) awaitReady(process);
    }

    void awaitReady(NodeProcess process) throws IOException, InterruptedException {
        long deadline =
                System.currentTimeMillis() + 1000L * plan.scenario().cluster().readyWithin();
        while (!process.isReady()) {
            if (!process.isRunning() || System.currentTimeMillis() > deadline)
                throw new IOException(process.node.name() + " did not get ready; see its log in " + logs);
            Thread.sleep(200);
        }
    }

    List<NodeProcess> in(String places) throws IOException {
        return plan.nodesIn(places).stream()
                .map(node -> Objects.requireNonNull(processes.get(node)))
                .toList();
    }

    public boolean isRunning(Plan.Node node) {
        return Objects.requireNonNull(processes.get(node)).isRunning();
    }

    void measureHeaps() throws IOException, InterruptedException {
        var heaps = new TreeMap<String, Long>();
        for (NodeProcess process : processes.values())
            process.liveHeapBytes().ifPresent(bytes -> heaps.put(process.node.name(), bytes));
        synchronized (this) {
            liveHeaps.add(heaps);
        }
    }

    /** An exception would end the meter unnoticed, and the run would look cheap. */
    private void measureOrComplain() {
        try {
            measure();
        } catch (RuntimeException e) {
            findings.add(Promise.EVIDENCE, "the meter of " + host + " failed: " + e);
        }
    }

    private synchronized void measure() {
        long second = System.currentTimeMillis() / 1000 - 1;
        long cpuMillis = use.containsKey(second) ? use.get(second).cpuMillis() : 0;
        long resident = 0;
        for (NodeProcess process : processes.values()) {
            cpuMillis += process.takeCpuMillis();
            resident = Math.max(resident, process.residentBytes());
        }
        use.put(second, new ClusterRecord.Use(cpuMillis, resident >> 20, regionBytes));
        regionBytes = 0;
    }

    /** The wait for the next of the quiet moments that come once a period, which is whole seconds. */
    public static long millisUntilQuiet(long periodMillis) {
        return periodMillis - (System.currentTimeMillis() - QUIET_MILLIS) % periodMillis;
    }

    /** Samples every node's routes each second, on a thread each so that a paused node keeps no other waiting. */
    void watchOverlay(String token) {
        for (NodeProcess process : processes.values()) {
            Runnable sample = () -> process.sampleOverlay(token).ifPresent(overlay::add);
            meter.scheduleAtFixedRate(
                    () -> Thread.startVirtualThread(sample), millisUntilQuiet(1000), 1000, TimeUnit.MILLISECONDS);
        }
    }

    /** Asks where the replicas are, every ten seconds. Naming a site keeps most of the links off the page. */
    void watchPlacement(String token) {
        String page = "/v1/network?site=" + plan.sites().getFirst().name();
        Runnable sample = () -> getFromAny(page, token).ifPresent(placement::note);
        meter.scheduleAtFixedRate(
                () -> Thread.startVirtualThread(sample), millisUntilQuiet(1000), 10_000, TimeUnit.MILLISECONDS);
    }

    /** Asks the nodes what they have sent to other regions, for runs with no emulator to count it. */
    public void measureTraffic(String token) {
        long bytes = 0;
        for (NodeProcess process : processes.values()) bytes += process.takeRegionBytes(token);
        synchronized (this) {
            regionBytes += bytes;
        }
    }

    public synchronized ClusterRecord record(
            List<ClusterRecord.Fault> faults, SortedMap<Long, ClusterRecord.Traffic> traffic) {
        return new ClusterRecord(
                host,
                faults,
                new TreeMap<>(use),
                List.copyOf(liveHeaps),
                traffic,
                List.copyOf(overlay),
                placement.departures(),
                findings.list());
    }

    /** The page as the first node that answers has it. */
    public Optional<byte[]> getFromAny(String path, String token) {
        return processes.values().stream()
                .flatMap(process -> process.get(path, token).stream())
                .findFirst();
    }

    void saveMetrics(String token) throws IOException {
        for (NodeProcess process : processes.values()) process.saveMetrics(token);
    }

    void deleteDisks() throws IOException {
        for (NodeProcess process : processes.values()) process.deleteDisks();
    }

    @Override
    public void close() throws IOException {
        meter.shutdownNow();
        processes.values().forEach(NodeProcess::kill);
        reaper.close();
    }
}
