package dev.braid.node.shell;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much of the CPU that this node may use is in use, by anyone: its threads, the collector and the compilers, the
 * kernel and other programs. Three things can run out, and the fullest counts: the processors that the node is allowed
 * on, its cgroup's quota, and its loop's one thread. Call it on the loop.
 */
final class LoadMeter {
    private static final int IDLE_FIELD = 4, IO_WAIT_FIELD = 5, STEAL_FIELD = 8;

    /** The affinity and the quota seldom change, and finding them costs more than the rest of a sample. */
    private static final int SAMPLES_PER_SURVEY = 30;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final Path root;
    private final Share processors = new Share();
    private final Share quota = new Share();
    private final Share loop = new Share();
    private final Share process = new Share();

    private BitSet allowed = new BitSet();
    private @Nullable Quota limit;
    private long samples;

    /** The cores that a cgroup may use, and the line of a file that counts its use. */
    private record Quota(double cores, Path file, String name, double nanosPerUnit) {}

    /** The growth of one counter over that of another. */
    private static final class Share {
        private double used;
        private double offered = Double.NaN;

        double since(double usedNow, double offeredNow) {
            double share = offeredNow > offered ? (usedNow - used) / (offeredNow - offered) : 0;
            used = usedNow;
            offered = offeredNow;
            return share;
        }
    }

    /** {@code root} holds {@code proc} and {@code sys}. */
    LoadMeter(Path root) {
        this.root = root;
    }

    /** How many cores this process has used since the last call. */
    double sampleOwnCores(long nowNanos) {
        return process.since((double) system.getProcessCpuTime(), (double) nowNanos);
    }

    /** The load since the last call, from 0 to 1. */
    double sample(long nowNanos) {
        double load = loop.since((double) threads.getCurrentThreadCpuTime(), (double) nowNanos);

        try {
            if (samples++ % SAMPLES_PER_SURVEY == 0) {
                allowed = allowedProcessors();
                limit = findQuota();
            }
            load = Math.max(load, Math.max(processorLoad(), quotaLoad(nowNanos)));
        } catch (IOException notLinux) {
            samples = 0;
            load = Math.max(load, system.getCpuLoad());
        }
        return Math.clamp(load, 0, 1);
    }

    /** The JDK's own figure ignores the affinity. Time that a hypervisor took counts as used. */
    private double processorLoad() throws IOException {
        long all = 0;
        long idle = 0;
        for (String line : Files.readAllLines(root.resolve("proc/stat"))) {
            if (!line.startsWith("cpu") || line.startsWith("cpu ")) continue;
            if (!allowed.get(Integer.parseInt(line, "cpu".length(), line.indexOf(' '), 10))) continue;
            String[] fields = line.split(" ", -1);
            for (int field = 1; field <= STEAL_FIELD; field++) all += Long.parseLong(fields[field]);
            idle += Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD]);
        }
        return processors.since((double) (all - idle), (double) all);
    }

    private BitSet allowedProcessors() throws IOException {
        var found = new BitSet();
        for (String range :
                value(root.resolve("proc/self/status"), "Cpus_allowed_list:").split(",", -1)) {
            String[] ends = range.split("-", -1);
            found.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
        return found;
    }

    private double quotaLoad(long nowNanos) throws IOException {
        if (limit == null) return 0;
        double usedNanos = limit.nanosPerUnit * Double.parseDouble(value(limit.file, limit.name));
        return quota.since(usedNanos / limit.cores, (double) nowNanos);
    }

    /** The quota of the nearest cgroup that has one. Under cgroups of version 1, a container sees its own at the top. */
    private @Nullable Quota findQuota() throws IOException {
        Path top = root.resolve("sys/fs/cgroup");
        if (Files.exists(top.resolve("cpu/cpu.cfs_quota_us"))) {
            double cores = number(top.resolve("cpu/cpu.cfs_quota_us")) / number(top.resolve("cpu/cpu.cfs_period_us"));
            return cores < 0 ? null : new Quota(cores, top.resolve("cpuacct/cpuacct.usage"), "", 1);
        }
        Path own = top.resolve(value(root.resolve("proc/self/cgroup"), "0::/"));
        for (Path group = own; group != null && group.startsWith(top); group = group.getParent()) {
            if (!Files.exists(group.resolve("cpu.max"))) continue;
            String[] most = value(group.resolve("cpu.max"), "").split(" ", -1);
            if (most[0].equals("max")) continue;
            double cores = Double.parseDouble(most[0]) / Double.parseDouble(most[1]);
            return new Quota(cores, group.resolve("cpu.stat"), "usage_usec", 1000);
        }
        return null;
    }

    private static double number(Path file) throws IOException {
        return Double.parseDouble(value(file, ""));
    }

    /** The rest of the first line that starts with the name. */
    private static String value(Path file, String name) throws IOException {
        List<String> lines = Files.readAllLines(file);
        for (String line : lines)
            if (line.startsWith(name)) return line.substring(name.length()).strip();
        throw new IOException(file + " has no " + name);
    }
}
