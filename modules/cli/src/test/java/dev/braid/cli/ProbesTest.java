package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Nodes;
import dev.braid.client.WindowReader;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The agent and the reference probe, as processes that feed real nodes. Each is its site's only source. */
@Timeout(240)
class ProbesTest {
    private static final String ROW = "{\"target\": \"192.0.2.7\", \"rtt_us\": 18250}\n";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Process> probes = new ArrayList<>();
    private RealCluster site;
    private List<String> urls;
    private String token;
    private WindowReader reader;

    @BeforeEach
    void startSite() throws Exception {
        site = new RealCluster(directory, "");
        site.startAll();
        urls = IntStream.range(0, RealCluster.NODES).mapToObj(site::url).toList();
        token = site.token("ingest");
        reader = new WindowReader(
                Nodes.of(site.token("read"), urls.toArray(String[]::new)),
                "region_health",
                Windows.of(System.currentTimeMillis()));
    }

    @AfterEach
    void stop() {
        probes.forEach(Process::destroyForcibly);
        reader.close();
        site.close();
    }

    /** Without word of the killed run, the site would wait at its gap for five minutes, which is past the timeout. */
    @Test
    void aKilledAgentHoldsNothingUpOnceItIsBack() throws Exception {
        ProcessBuilder agent =
                site.braid("agent", "--format=jsonl", "--spool=spool", "--source=a", "--to=" + String.join(",", urls));
        Process killed = start(agent);
        sendAndAwait(killed, 3);
        killed.destroyForcibly().waitFor();

        Process second = start(agent);
        sendAndAwait(second, 5);
        assertEndsWell(second);
    }

    @Test
    void thePythonProbesRowsCountOnceWhileEachNodeFreezesInTurn() throws Exception {
        Assumptions.assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v python3").start().waitFor() == 0);
        var command = new ArrayList<>(List.of(
                "python3", Installation.ROOT.resolve("examples/probe.py").toString(), "p", "measurements"));
        command.addAll(urls);
        Process probe = start(new ProcessBuilder(command));
        sendAndAwait(probe, 10);
        for (int node = 0; node < RealCluster.NODES; node++) {
            site.signal(node, "STOP");
            sendAndAwait(probe, 100);
            site.signal(node, "CONT");
            sendAndAwait(probe, 10);
        }
        assertEndsWell(probe);
    }

    private Process start(ProcessBuilder builder) throws IOException {
        builder.environment().put("BRAID_TOKEN", token);
        probes.add(builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("probe.log").toFile())
                .start());
        return probes.getLast();
    }

    private void sendAndAwait(Process probe, int rows) throws Exception {
        Writer input = probe.outputWriter();
        input.write(ROW.repeat(rows));
        input.flush();
        int counted = 0;
        while (counted < rows)
            counted += reader.take().rows().path(0).path("sent").asInt();
        assertThat(counted).isEqualTo(rows);
    }

    private void assertEndsWell(Process probe) throws Exception {
        probe.outputWriter().close();
        assertThat(probe.waitFor())
                .as(Files.readString(directory.resolve("probe.log")))
                .isZero();
    }
}
