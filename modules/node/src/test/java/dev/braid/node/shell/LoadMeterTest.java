package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadMeterTest {
    /** So long that the test's own thread counts for nothing. */
    private static final long SPAN_NANOS = 1_000_000_000_000L;

    @TempDir
    private Path root;

    private LoadMeter meter;

    @BeforeEach
    void describeTheMachine() throws IOException {
        meter = new LoadMeter(root);
        write("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
        write("proc/self/cgroup", "0::/system.slice/braid.service\n");
        write("proc/stat", "cpu  0\ncpu0 0 0 0 0 0 0 0 0 0 0\n");
    }

    @Test
    void allWorkOnTheAllowedProcessorsCountsAndNoneOnOthers() throws IOException {
        meter.sample(0);
        write("proc/stat", """
                cpu  0
                cpu0 30 0 30 4 0 0 26 10 0 0
                cpu1 0 0 0 100 0 0 0 0 0 0
                cpu2 96 0 0 2 2 0 0 0 0 0
                cpu3 96 0 0 4 0 0 0 0 0 0
                intr 5
                """);
        assertThat(meter.sample(SPAN_NANOS)).isCloseTo(0.96, within(1e-9));
    }

    @Test
    void aQuotaCountsOnAnIdleMachine() throws IOException {
        write("sys/fs/cgroup/system.slice/braid.service/cpu.max", "max 100000\n");
        write("sys/fs/cgroup/system.slice/cpu.max", "50000 100000\n");
        write("sys/fs/cgroup/system.slice/cpu.stat", "usage_usec 0\n");
        meter.sample(0);
        write("sys/fs/cgroup/system.slice/cpu.stat", "usage_usec 400000000\n");
        assertThat(meter.sample(SPAN_NANOS)).isCloseTo(0.8, within(1e-9));
    }

    @Test
    void soDoesAQuotaOfTheFirstVersion() throws IOException {
        write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "200000\n");
        write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
        write("sys/fs/cgroup/cpuacct/cpuacct.usage", "0\n");
        meter.sample(0);
        write("sys/fs/cgroup/cpuacct/cpuacct.usage", SPAN_NANOS + "\n");
        assertThat(meter.sample(SPAN_NANOS)).isCloseTo(0.5, within(1e-9));
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), text);
    }
}
