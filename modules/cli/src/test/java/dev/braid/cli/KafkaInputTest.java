package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.braid.platform.FreePorts;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each row of a topic is saved once. The broker, the agents and the nodes are real, and each is killed. */
@Timeout(900)
class KafkaInputTest {
    /** A step that takes this long will never end. */
    private static final Duration HANG = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private String broker = "127.0.0.1:" + FreePorts.one();
    private final List<Process> started = new ArrayList<>();
    private final long[] ends = new long[3];
    private RealCluster site;
    private Admin admin;
    private KafkaProducer<String, String> producer;
    private String format = "jsonl";
    private int rows;
    private long first;

    @AfterEach
    void stopAll() {
        started.forEach(KafkaInputTest::kill);
    }

    @Test
    void eachRowIsSavedOnceThroughCrashesAndAMove() throws Exception {
        formatBroker();
        Process kafka = java("kafka.Kafka", "broker.properties");
        Map<String, Object> settings = Map.of("bootstrap.servers", broker);
        try (var _ = site = new RealCluster(directory, "");
                var _ = admin = Admin.create(settings);
                var _ = producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            site.startAll();
            Files.writeString(directory.resolve("token"), site.token("ingest"));
            admin.createTopics(List.of(new NewTopic("pings", 2, (short) 1)))
                    .all()
                    .get();
            first = System.currentTimeMillis() / 1000 - 60;

            produce(0, 5);
            send(1, "{\"target\": ");
            send(1, null);
            var random = new Random(39);
            for (int run = 0; run < 4; run++) {
                Process agent = agent("here", "--from-beginning");
                awaitSaved(agent);
                if (run == 1) site.kill(0);
                // With no receipts, the next run finds a parcel whose fate is open.
                if (run == 2) site.signal(1, "STOP");
                // One key takes a millisecond for each row, so batches end within these records.
                for (int record = 0; record < 4; record++) produce(record % 2, 300);
                Thread.sleep(300 + random.nextInt(500));
                kill(agent);
                if (run == 2) site.signal(1, "CONT");
                produce(0, 1);
            }
            assertThat(directory.resolve("here.log")).content().contains("pings-1, offset 0");

            Process ousted = agent("there");
            awaitSaved(ousted);
            Process agent = agent("here");
            for (long began = System.nanoTime(); ousted.isAlive() && System.nanoTime() - began < HANG.toNanos(); )
                produce(random.nextInt(2), 20);
            assertThat(ousted.exitValue()).isEqualTo(2);
            assertThat(directory.resolve("there.log")).content().contains("has taken over");
            assertThat(directory.resolve("here.log")).content().doesNotContain("has taken over");
            kill(kafka);
            java("kafka.Kafka", "broker.properties");
            admin.createPartitions(Map.of("pings", NewPartitions.increaseTo(3)))
                    .all()
                    .get();
            produce(2, 7);
            awaitSaved(agent);

            produce(0, 1000);
            Thread.sleep(400);
            agent.destroy();
            exitOf(agent);
            send(1, "{\"target\": \"192.0.2.7\", \"rtt_us\": 0}");
            admin.deleteRecords(Map.of(new TopicPartition("pings", 1), RecordsToDelete.beforeOffset(ends[1])))
                    .all()
                    .get();
            produce(1, 3);
            agent = agent("there");
            awaitSaved(agent);
            assertThat(directory.resolve("there.log")).content().contains("expired unread");

            var old = offsets();
            remakeTopicWhilePaused(agent);
            assertThat(exitOf(agent)).isEqualTo(2);
            // As from a commit that was on its way, or from a mirror.
            admin.alterConsumerGroupOffsets("braid", old).all().get();
            assertThat(exitOf(agent("there"))).isEqualTo(2);
            assertThat(directory.resolve("there.log")).content().contains("mirrored or made again");
            admin.deleteConsumerGroups(List.of("braid")).all().get();
            agent = agent("there");
            awaitSaved(agent);
            try (var _ = producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
                produce(0, 2000);
            }
            Thread.sleep(900);
            kill(agent);
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, "pings"),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("cleanup.policy", "compact,delete"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
            agent = agent("heir");
            awaitSaved(agent);
            agent.destroy();
            exitOf(agent);

            int inJson = rows;
            readAvroThroughAKill();

            assertThat(saved(inJson))
                    .isEqualTo(IntStream.rangeClosed(1, rows).boxed().toList());
        }
    }

    @Test
    void aGroupKeepsItsStartAndItsColumnsThroughAnOutageOfTheSite() throws Exception {
        formatBroker();
        java("kafka.Kafka", "broker.properties");
        Map<String, Object> settings = Map.of("bootstrap.servers", broker);
        try (var _ = site = new RealCluster(directory, "");
                var _ = admin = Admin.create(settings);
                var _ = producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            site.startAll();
            Files.writeString(directory.resolve("token"), site.token("ingest"));
            try (var http = HttpClient.newHttpClient()) {
                var request = HttpRequest.newBuilder(URI.create(site.url(0) + "v1/sql"))
                        .header("Authorization", "Bearer " + site.token("admin"))
                        .POST(HttpRequest.BodyPublishers.ofString("ALTER STREAM measurements ADD COLUMN v BIGINT"));
                assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .isEqualTo(200);
            }
            admin.createTopics(List.of(new NewTopic("pings", 1, (short) 1)))
                    .all()
                    .get();
            first = System.currentTimeMillis() / 1000;
            produce(0, 1);
            for (int node = 0; node < 3; node++) site.signal(node, "STOP");
            Process agent = agent("here");
            awaitSaved(agent);
            kill(agent);
            send(0, "{\"target\": \"192.0.2.7\", \"rtt_us\": 2, \"v\": 77}");
            agent = agent("there");
            // Longer than a feed's agent waits for the columns.
            Thread.sleep(12_000);
            for (int node = 0; node < 3; node++) site.signal(node, "CONT");
            awaitSaved(agent);
            long ahead = System.currentTimeMillis() + 60_000;
            String row = "{\"ts\": " + ahead + ", \"target\": \"192.0.2.7\", \"rtt_us\": 3}";
            producer.send(new ProducerRecord<>("pings", 0, ahead, null, row)).get();
            send(0, row);
            awaitSaved(agent);
            assertThat(saved(0))
                    .as("a row is bad only if it is ahead of its record too")
                    .containsExactly(2, 3);
            assertThat(directory.resolve("all.jsonl")).content().containsPattern("\"v\": ?77");
        }
    }

    @Test
    void aRunReadsAndCommitsToOneTopicWhereverItWaits() throws Exception {
        formatBroker();
        java("kafka.Kafka", "broker.properties");
        Map<String, Object> settings = Map.of("bootstrap.servers", broker);
        try (var _ = site = new RealCluster(directory, "");
                var _ = admin = Admin.create(settings)) {
            site.startAll();
            Files.writeString(directory.resolve("token"), site.token("ingest"));
            first = System.currentTimeMillis() / 1000 - 60;
            makeTopic(5);
            Process agent = agent("here", "--from-beginning");
            awaitSaved(agent);
            deleteTopic();
            await(agent, () -> Files.readString(directory.resolve("here.log")).contains("has no topic"));
            makeTopic(10);
            assertThat(exitOf(agent)).as("between two memberships").isEqualTo(2);
            assertThat(directory.resolve("here.log")).content().contains("deleted and made again");

            agent = agent("here");
            awaitSaved(agent);
            // With no records in the last parcel, the next run begins with a commit and not with a fetch.
            await(
                    agent,
                    () -> offsets().values().stream()
                            .allMatch(each -> each.metadata().contains("\"end\":null")));
            kill(agent);
            for (int node = 0; node < 3; node++) site.signal(node, "STOP");
            agent = agent("there");
            await(agent, () -> {
                try (Stream<Path> spools = Files.list(Files.createDirectories(directory.resolve("there")))) {
                    return spools.anyMatch(spool -> Files.exists(spool.resolve("checkpoint")));
                }
            });
            deleteTopic();
            makeTopic(15);
            for (int node = 0; node < 3; node++) site.signal(node, "CONT");
            assertThat(exitOf(agent)).as("before its first fetch").isEqualTo(2);
            assertThat(offsets()).as("the old topic's offsets").isEmpty();

            awaitSaved(agent("there"));
            assertThat(saved(rows))
                    .isEqualTo(IntStream.rangeClosed(1, rows).boxed().toList());
        }
    }

    @Test
    void anAgentWaitsForItsBrokersName() throws Exception {
        broker = "kafka-1:9092";
        Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
        try (var _ = site = new RealCluster(directory, "")) {
            Files.writeString(directory.resolve("token"), "t");
            ProcessBuilder builder = agentBuilder("here");
            builder.environment().put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
            Process agent = start(builder, "here");
            await(
                    agent,
                    () -> Files.readString(directory.resolve("here.log"))
                            .matches("(?s).*(No resolvable.*still trying.*){2}"));
        }
    }

    private void readAvroThroughAKill() throws Exception {
        String schema = """
                {"type": "record", "name": "Ping", "fields": [{"name": "to", "type": "string"},
                  {"name": "result", "type": {"type": "record", "name": "Result", "fields": [{"name": "rtt", "type": "long"}]}}]}""";
        var registry = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/schemas/ids/1", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            new ObjectMapper().writeValue(exchange.getResponseBody(), Map.of("schema", schema));
        });
        registry.start();
        format = "avro";
        try (var bytes = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", broker),
                new StringSerializer(),
                new ByteArraySerializer())) {
            for (int run = 0; run < 2; run++) {
                Process agent = agent(
                        "heir",
                        "--registry=http://127.0.0.1:" + registry.getAddress().getPort(),
                        "--field=target=to",
                        "--field=rtt_us=/result/rtt");
                for (int i = 0; i < 8; i++) {
                    var record = new ByteArrayOutputStream();
                    record.write(new byte[] {0, 0, 0, 0, 1});
                    var out = EncoderFactory.get().directBinaryEncoder(record, null);
                    out.writeString("192.0.2.7");
                    out.writeLong(++rows);
                    ends[0] = bytes.send(new ProducerRecord<>("pings", 0, "k" + rows, record.toByteArray()))
                                    .get()
                                    .offset()
                            + 1;
                    if (i == 5) awaitSaved(agent);
                }
                if (run == 0) kill(agent);
                else awaitSaved(agent);
                agent.destroy();
                exitOf(agent);
            }
        } finally {
            registry.stop(0);
        }
    }

    /** The new topic has more records than the old one's offsets. */
    private void remakeTopicWhilePaused(Process agent) throws Exception {
        new ProcessBuilder("sh", "-c", "kill -STOP " + agent.pid()).start().waitFor();
        long records = ends[0] + 5;
        deleteTopic();
        makeTopic(records);
        new ProcessBuilder("sh", "-c", "kill -CONT " + agent.pid()).start().waitFor();
    }

    private void deleteTopic() throws Exception {
        admin.deleteTopics(List.of("pings")).all().get();
        await(() -> offsets().isEmpty());
    }

    private void makeTopic(long records) throws Exception {
        admin.createTopics(List.of(new NewTopic("pings", 3, (short) 1))).all().get();
        Arrays.fill(ends, 0);
        try (var _ = producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker), new StringSerializer(), new StringSerializer())) {
            while (ends[0] < records) produce(0, 1);
        }
    }

    private List<Integer> saved(int inJson) throws Exception {
        long last = System.currentTimeMillis() / 1000 + 1;
        Thread.sleep(3000);
        site.outputOf("export", "measurements", "all.jsonl", "--from=" + first, "--to=" + last);
        var saved = new ArrayList<JsonNode>();
        for (String line : Files.readAllLines(directory.resolve("all.jsonl")))
            new ObjectMapper().readTree(line).findParents("rtt_us", saved);
        assertThat(saved)
                .filteredOn(row -> row.path("rtt_us").asInt() % 10 == 0
                        && row.path("rtt_us").asInt() <= inJson)
                .allMatch(row -> row.path("ts").asLong() < (first + 10) * 1000);
        return saved.stream().map(row -> row.path("rtt_us").asInt()).sorted().toList();
    }

    private void produce(int partition, int count) throws Exception {
        send(
                partition,
                Stream.generate(() -> ++rows)
                        .map(row -> "{%s\"target\": \"192.0.2.%d\", \"rtt_us\": %d}"
                                .formatted(
                                        row % 10 == 0 ? "\"ts\": " + oldTimeOf(row) + ", " : "",
                                        row % 10 == 0 ? 1 : 7,
                                        row))
                        .limit(count)
                        .collect(Collectors.joining("\n")));
    }

    /** Every tenth row is late, in one of a few windows. */
    private long oldTimeOf(int row) {
        return (first + row % 7) * 1000 + row / 10 % 1000;
    }

    private void send(int partition, String value) throws Exception {
        ends[partition] = producer.send(new ProducerRecord<>("pings", partition, null, value))
                        .get()
                        .offset()
                + 1;
    }

    private Map<TopicPartition, OffsetAndMetadata> offsets() throws Exception {
        return admin.listConsumerGroupOffsets("braid")
                .partitionsToOffsetAndMetadata()
                .get();
    }

    private void awaitSaved(Process agent) throws Exception {
        await(agent, () -> {
            var committed = new long[ends.length];
            offsets().forEach((partition, offset) -> committed[partition.partition()] = offset.offset());
            return Arrays.equals(committed, ends);
        });
    }

    private void await(Process agent, Callable<Boolean> condition) throws Exception {
        await(() -> {
            if (condition.call()) return true;
            assertThat(agent.isAlive()).as("see the logs in " + directory).isTrue();
            return false;
        });
    }

    private void await(Callable<Boolean> condition) throws Exception {
        for (long began = System.nanoTime(); !condition.call(); Thread.sleep(100))
            assertThat(Duration.ofNanos(System.nanoTime() - began))
                    .as("the wait; see the logs in " + directory)
                    .isLessThan(HANG);
    }

    private int exitOf(Process process) throws Exception {
        await(() -> !process.isAlive());
        return process.exitValue();
    }

    private Process agent(String name, String... more) throws Exception {
        return start(agentBuilder(name, more), name);
    }

    private ProcessBuilder agentBuilder(String name, String... more) throws Exception {
        ProcessBuilder agent = site.braid(
                "agent",
                "--format=" + format,
                "--key=target",
                "--token-file=token",
                "--to=" + site.url(0) + "," + site.url(1) + "," + site.url(2),
                "--source=" + name,
                "--spool=" + name,
                "--brokers=" + broker,
                "--topic=pings",
                "--group=braid");
        agent.command().addAll(List.of(more));
        return agent;
    }

    private void formatBroker() throws Exception {
        Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d
                controller.quorum.voters=1@127.0.0.1:%<d
                controller.listener.names=CONTROLLER
                log.dirs=kafka
                log.cleaner.dedupe.buffer.size=4194304
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                """.formatted(broker, FreePorts.one()));
        assertThat(java(
                                "kafka.tools.StorageTool",
                                "format",
                                "--cluster-id=" + Uuid.randomUuid(),
                                "-c",
                                "broker.properties")
                        .waitFor())
                .isZero();
    }

    private Process java(String... command) throws Exception {
        var java = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"));
        java.command().addAll(List.of(command));
        return start(java.directory(directory.toFile()), "kafka");
    }

    private Process start(ProcessBuilder builder, String name) throws Exception {
        var log = ProcessBuilder.Redirect.appendTo(
                directory.resolve(name + ".log").toFile());
        started.add(builder.redirectErrorStream(true).redirectOutput(log).start());
        return started.getLast();
    }

    private static void kill(Process process) {
        process.destroyForcibly().onExit().join();
    }
}
