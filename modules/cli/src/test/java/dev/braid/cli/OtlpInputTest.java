package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.platform.FreePorts;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.exporter.otlp.http.metrics.OtlpHttpMetricExporter;
import io.opentelemetry.sdk.metrics.SdkMeterProvider;
import io.opentelemetry.sdk.metrics.export.PeriodicMetricReader;
import io.opentelemetry.sdk.resources.Resource;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.xerial.snappy.Snappy;

/** OpenTelemetry's own exporter feeds real nodes through an agent with a small heap. */
@Timeout(600)
class OtlpInputTest {
    private static final String PROTOBUF = "application/x-protobuf";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final String address = "127.0.0.1:" + FreePorts.one();
    private Process agent;
    private String token;

    @AfterEach
    void stop() {
        if (agent != null) agent.destroyForcibly().onExit().join();
    }

    @Test
    void pointsBecomeRowsAndBadRequestsCostNoOthers() throws Exception {
        try (var site = new RealCluster(directory, "")) {
            site.startAll();
            token = site.token("ingest").strip();
            long first = System.currentTimeMillis() / 1000;
            start(site);

            assertThat(post("wrong", PROTOBUF, "identity", new byte[0])).isEqualTo(401);
            assertThat(post(token, "application/json", "identity", new byte[0])).isEqualTo(415);
            assertThat(post(token, PROTOBUF, "identity", new byte[] {10, 99})).isEqualTo(400);
            assertThat(post(token, PROTOBUF, "gzip", new byte[] {1, 2})).isEqualTo(400);
            assertThat(post(token, PROTOBUF, "gzip", gzip(new byte[1 << 20], 300)))
                    .isEqualTo(413);
            assertThat(post(token, PROTOBUF, "snappy", Snappy.compress(new byte[20 << 20])))
                    .isEqualTo(413);
            // Four million empty resources
            assertThat(post(token, PROTOBUF, "gzip", gzip(new byte[] {10, 0}, 4_000_000)))
                    .isEqualTo(400);

            export(1);
            agent.destroyForcibly().waitFor();
            site.kill(2);
            start(site);
            export(3);

            long last = System.currentTimeMillis() / 1000;
            Thread.sleep(3000);
            site.outputOf("export", "measurements", "all.jsonl", "--from=" + first, "--to=" + last);
            var saved = new ArrayList<String>();
            for (String line : Files.readAllLines(directory.resolve("all.jsonl"))) {
                JsonNode batch = new ObjectMapper().readTree(line);
                for (JsonNode row : batch.path("rows"))
                    saved.add(batch.path("source").asText() + " "
                            + row.path("target").asText() + " " + row.path("rtt_us"));
            }
            assertThat(saved)
                    .containsExactlyInAnyOrder("p7 192.0.2.1 1", "p7 192.0.2.2 2", "p7 192.0.2.3 3", "p7 192.0.2.4 4");
            assertThat(directory.resolve("agent.log"))
                    .content()
                    .contains("spread: only a gauge or a sum can be a row", "skipped target:");
        }
    }

    private void export(int number) {
        var exporter = OtlpHttpMetricExporter.builder()
                .setEndpoint("http://" + address + "/v1/metrics")
                .addHeader("Authorization", "Bearer " + token)
                .setCompression("gzip")
                .setTimeout(Duration.ofMinutes(1))
                .build();
        var meters = SdkMeterProvider.builder()
                .setResource(Resource.builder().put("host.name", "p7").build())
                .registerMetricReader(PeriodicMetricReader.create(exporter))
                .build();
        var meter = meters.get("test");
        meter.gaugeBuilder("gauge").build().set(0.5, of("192.0.2." + number, number));
        meter.counterBuilder("sum").build().add(1, of("192.0.2." + (number + 1), number + 1));
        meter.counterBuilder("bad").build().add(1, of("nowhere", 9));
        meter.histogramBuilder("spread").build().record(1, of("192.0.2.9", 9));
        assertThat(meters.shutdown().join(1, TimeUnit.MINUTES).isSuccess()).isTrue();
    }

    private static Attributes of(String target, long micros) {
        return Attributes.builder().put("target", target).put("rtt_us", micros).build();
    }

    private void start(RealCluster site) throws Exception {
        Path log = directory.resolve("agent.log");
        ProcessBuilder builder = site.braid(
                "agent",
                "--format=otlp",
                "--listen=" + address,
                "--columns=ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT",
                "--field=source=host.name",
                "--to=" + site.url(0) + "," + site.url(1) + "," + site.url(2),
                "--spool=spool");
        builder.environment().put("BRAID_TOKEN", token);
        builder.environment().put("BRAID_JAVA_OPTS", "-Xmx256m");
        agent = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        while (!Files.readString(log).contains("listening")) {
            assertThat(agent.isAlive()).as(Files.readString(log)).isTrue();
            Thread.sleep(100);
        }
    }

    private int post(String shown, String type, String encoding, byte[] body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/metrics"))
                .headers("Authorization", "Bearer " + shown, "Content-Type", type, "Content-Encoding", encoding)
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        try (var client = HttpClient.newHttpClient()) {
            int status;
            do
                status = client.send(request, HttpResponse.BodyHandlers.discarding())
                        .statusCode();
            while (status == 503);
            return status;
        }
    }

    private static byte[] gzip(byte[] part, int times) throws Exception {
        var packed = new ByteArrayOutputStream();
        try (var out = new BufferedOutputStream(new GZIPOutputStream(packed))) {
            for (int i = 0; i < times; i++) out.write(part);
        }
        return packed.toByteArray();
    }
}
