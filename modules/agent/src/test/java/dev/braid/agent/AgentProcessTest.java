package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.braid.agent.formats.Measurements;
import dev.braid.agent.formats.RouteChanges;
import dev.braid.client.RowValues;
import dev.braid.client.SpoolSite;
import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Agents as processes, whose pipes stay open, and one mock node. In the texts, a tilde ends a line. */
@Timeout(180)
class AgentProcessTest {
    private static final String ANNOUNCEMENT = """
            {"type":"ris_message","data":{"timestamp":NOW,"peer":"::1","type":"UPDATE","path":[1],\
            "announcements":[{"prefixes":["10.0.0.0/8"]}]}}""";

    private static final String ARCHIVED = "BGP4MP|NOW|A|::1|1|10.0.0.0/8|1|IGP|::1|0|0||NAG||";

    @TempDir
    Path directory;

    private final List<Process> started = new ArrayList<>();
    private final Set<String> saved = ConcurrentHashMap.newKeySet();

    /** Of routes, by their own times and then their places. */
    private final Map<String, String> kindsInOrder = new ConcurrentSkipListMap<>();

    private volatile Schema schema = RouteChanges.SCHEMA;
    private volatile boolean tellsColumns = true;
    private volatile boolean isRevoked;
    private volatile boolean isDown;
    private volatile boolean holdsLast;
    private volatile int statusOfWithdrawals = 200;
    private final CountDownLatch lastIsHeld = new CountDownLatch(1);
    private Redirect input = Redirect.PIPE;
    private HttpServer node;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new AgentCommand()).execute(arguments));
    }

    @BeforeEach
    void listen() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        node.start();
    }

    @AfterEach
    void stopAll() {
        started.forEach(agent -> agent.destroyForcibly().onExit().join());
        node.stop(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonl | {"target":"::1","rtt_us":1,"ttl":57}~{"target":"::1","rtt_us":2,"other":1}
            csv   | ts,target,rtt_us,TTL~,::1,1,57~,::1,2,
            """)
    void aGainedColumnGetsItsValuesOrTheAgentStops(String format, String text) throws Exception {
        schema = gaining(Measurements.SCHEMA, "price DECIMAL(18, 2), ttl BIGINT");
        tellsColumns = false;
        Process unaware = agent(text, "--format=" + format);
        awaitSaved("\"rtt_us\":1");
        tellsColumns = true;
        assertThat(unaware.waitFor()).isEqualTo(2);
        assertThat(directory.resolve("log")).content().contains("column ttl");

        // On a busy machine, the answer may come too late again.
        int status = 2;
        while (status == 2) status = endInput(agent(text, "--format=" + format));
        assertThat(status).isZero();
        assertThat(saved).anyMatch(row -> row.contains("\"ttl\":57"));
    }

    @Test
    void soDoesOneThatRoutesGainedBeforeTheirPeer() throws Exception {
        schema = gaining(RouteChanges.WITHOUT_PEER, "note VARCHAR, PEER VARCHAR");
        String text = "{\"prefix\":\"10.0.0.0/8\",\"kind\":\"withdraw\",\"note\":\"n\",\"peer\":\"p\"}";
        assertThat(endInput(agent(text, "--format=jsonl", "--stream=route_changes")))
                .isZero();
        assertThat(saved).singleElement().asString().contains("\"note\":\"n\",\"PEER\":\"p\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPipesRoutesAreWithdrawnIfTheAgentStopsFirst(boolean killed) throws Exception {
        Process first = agent(ANNOUNCEMENT, "--format=ris-live");
        awaitSaved("announce");
        // Unlike the process, its handle leaves the pipe open.
        if (killed) first.toHandle().destroyForcibly();
        else first.toHandle().destroy();
        first.waitFor();
        if (killed) assertThat(endInput(agent("", "--format=ris-live"))).isZero();
        assertThat(saved).anyMatch(row -> row.contains("withdraw"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void suchAWithdrawalUndoesJustItsAnnouncementSoThatTheArchiveCanBeReadAgain(boolean killed) throws Exception {
        long second = System.currentTimeMillis() / 1000 - 300;
        String archive = ARCHIVED.replace("NOW", "" + second);
        String later = ARCHIVED.replace("NOW", "" + (second + 9)).replace("10.0.0.0", "11.0.0.0");
        Process first = agent(archive + "~" + later, "--format=bgpdump");
        awaitSaved("11.0.0.0");
        if (killed) first.toHandle().destroyForcibly();
        else first.toHandle().destroy();
        first.waitFor();
        endInput(agent(archive, "--format=bgpdump"));
        assertThat(kindsInOrder.values()).containsExactly("announce", "withdraw", "announce", "announce", "withdraw");
    }

    /** Each second of the archive is a file of the spool, and the reader waits once there are 500. */
    @Test
    void aSignalEndsAnAgentWhoseReaderWaitsForItsSite() throws Exception {
        Process agent = agent(ARCHIVED, "--format=bgpdump");
        awaitSaved("announce");
        isDown = true;
        long second = System.currentTimeMillis() / 1000 - 1000;
        for (int line = 0; line < 900; line++)
            agent.outputWriter().append(ARCHIVED.replace("NOW", "" + (second + line)) + "\n");
        agent.outputWriter().flush();
        while (spooledFiles() < 500) Thread.sleep(50);
        agent.toHandle().destroy();
        assertThat(agent.waitFor()).isEqualTo(143);
        isDown = false;
        endInput(agent("", "--format=bgpdump"));
        assertThat(kindsInOrder.values()).hasSizeGreaterThan(500).last().isEqualTo("withdraw");
    }

    private int spooledFiles() {
        return Arrays.stream(directory.toFile().listFiles(File::isDirectory))
                .mapToInt(spool -> spool.list().length)
                .sum();
    }

    @Test
    void orIfTheFeedsPipeEndsFirst() throws Exception {
        assertThat(endInput(agent(ANNOUNCEMENT, "--format=ris-live"))).isZero();
        assertThat(saved).anyMatch(row -> row.contains("withdraw"));
    }

    @Test
    void anArchivesPipeKeepsItsRoutes() throws Exception {
        assertThat(endInput(agent(ARCHIVED, "--format=bgpdump"))).isZero();
        assertThat(endInput(agent("", "--format=bgpdump"))).isZero();
        assertThat(saved).singleElement().asString().contains("announce");
    }

    @Test
    void soDoesAFileOnStandardInput() throws Exception {
        input = Redirect.from(Files.writeString(directory.resolve("recording"), present(ANNOUNCEMENT))
                .toFile());
        for (int run = 0; run < 2; run++)
            assertThat(start("--format=ris-live").waitFor()).isZero();
        assertThat(saved).isNotEmpty().allMatch(row -> row.contains("announce"));
    }

    /** A signal to a whole pipeline may show later than the end of the pipe that it has caused. */
    @Test
    void aSignalJustAfterThePipesEndCountsAsAStop() throws Exception {
        Process first = agent(ARCHIVED, "--format=bgpdump");
        awaitSaved("announce");
        holdsLast = true;
        first.outputWriter().close();
        lastIsHeld.await();
        first.toHandle().destroy();
        while (!Files.readString(directory.resolve("log")).contains("stopping")) Thread.sleep(10);
        holdsLast = false;
        first.waitFor();
        assertThat(endInput(agent("", "--format=bgpdump"))).isZero();
        assertThat(saved).anyMatch(row -> row.contains("withdraw"));
    }

    @Test
    void aWithdrawalWhoseBatchIsRefusedIsSentAgainByTheNextRun() throws Exception {
        statusOfWithdrawals = 503;
        Process first = agent(ANNOUNCEMENT, "--format=ris-live");
        awaitSaved("announce");
        first.outputWriter()
                .append(present(ANNOUNCEMENT).replaceFirst("\"announcements.*", "\"withdrawals\":[\"10.0.0.0/8\"]}}\n"))
                .flush();
        // Meanwhile, later batches get their receipts.
        Thread.sleep(4000);
        statusOfWithdrawals = 400;
        assertThat(first.waitFor()).isEqualTo(2);
        statusOfWithdrawals = 200;
        assertThat(endInput(agent("", "--format=ris-live"))).isZero();
        assertThat(saved).anyMatch(row -> row.contains("withdraw"));
    }

    @Test
    void anAgentWithAQuietInputExitsOnceItsTokenIsRefused() throws Exception {
        Process agent = agent(ANNOUNCEMENT, "--format=ris-live");
        awaitSaved("announce");
        isRevoked = true;
        assertThat(agent.waitFor()).isEqualTo(2);
        assertThat(directory.resolve("log")).content().contains("401");
    }

    @Test
    void aDamagedFileInTheSpoolEndsNoPipe() throws Exception {
        schema = Measurements.SCHEMA;
        List<URI> addresses =
                List.of(URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
        Path spool = new SpoolDirectories(directory, "measurements", "probe", addresses)
                .claim(new SpoolSite("ams", addresses, false));
        Files.writeString(spool.resolve("1-2.batch"), "torn");
        assertThat(endInput(agent("{\"target\":\"::1\",\"rtt_us\":77}", "--format=jsonl")))
                .isOne();
        assertThat(saved).singleElement().asString().contains("77");
        assertThat(directory.resolve("log")).content().contains("1-2.batch.refused", "1 batches set aside");
    }

    @Test
    void aRunSendsWhatAnotherSitesRunLeftToThatSite() throws Exception {
        schema = Measurements.SCHEMA;
        List<URI> addresses = List.of(
                URI.create("http://replaced:1"),
                URI.create("http://127.0.0.1:" + node.getAddress().getPort()));
        Path earlier = new SpoolDirectories(directory, "measurements", "probe", addresses)
                .claim(new SpoolSite("rtm", addresses, false));
        var rows = new Rows(schema);
        RowValues.append(rows, List.of(1L, "::1", 77L));
        Files.writeString(earlier.resolve("columns"), schema.describe());
        Path batch = Files.write(
                earlier.resolve("1-2.batch"),
                Batch.of("probe", 1, 2, false, rows).bytes());
        assertThat(endInput(start("--format=fping", "--site=ams"))).isZero();
        assertThat(saved).singleElement().asString().contains("77", "site=rtm");
        assertThat(batch).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonl | {"ts":1700000000123,"target":"::1","rtt_us":1}
            csv   | ts,target,rtt_us~1700000000123,::1,1
            fping | [1700000000.123] ::1 : [0], 64 bytes, 1.0 ms
            atlas | {"type":"ping","timestamp":1700000000.123,"dst_addr":"::1","result":[{"rtt":1}]}
            """)
    void anOldRowKeepsItsTimeUnlessItIsReplayed(String format, String text) throws Exception {
        schema = Measurements.SCHEMA;
        endInput(agent(text, "--format=" + format));
        assertThat(saved).singleElement().asString().contains("\"ts\":1700000000123");
        assertThat(directory.resolve("log")).content().contains("keep their times");
        saved.clear();
        assertThat(endInput(agent(text, "--format=" + format, "--speed=1"))).isZero();
        assertThat(saved).singleElement().asString().doesNotContain("\"ts\":1700000000");
    }

    private static String present(String text) {
        return text.replace("NOW", String.valueOf(System.currentTimeMillis() / 1000));
    }

    private static Schema gaining(Schema first, String columns) {
        var fields = new ArrayList<>(first.fields());
        for (Field gained : Schema.parse(columns).fields())
            fields.add(new Field(gained.name(), gained.type(), true, true));
        return new Schema(fields);
    }

    private Process agent(String text, String... options) throws IOException {
        Process agent = start(options);
        agent.outputWriter()
                .append(present(text).replace('~', '\n'))
                .append('\n')
                .flush();
        return agent;
    }

    private Process start(String... options) throws IOException {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                AgentProcessTest.class.getName(),
                "--source=probe",
                "--to=http://127.0.0.1:" + node.getAddress().getPort(),
                "--spool=" + directory,
                "--token-file=" + Files.writeString(directory.resolve("token"), "t")));
        command.addAll(List.of(options));
        Process agent = new ProcessBuilder(command)
                .redirectInput(input)
                .redirectError(directory.resolve("log").toFile())
                .start();
        started.add(agent);
        return agent;
    }

    private static int endInput(Process agent) throws IOException, InterruptedException {
        agent.outputWriter().close();
        return agent.waitFor();
    }

    private void awaitSaved(String text) throws InterruptedException {
        while (saved.stream().noneMatch(row -> row.contains(text))) Thread.sleep(10);
    }

    private void serve(HttpExchange exchange) throws IOException {
        String declared = exchange.getRequestHeaders().getFirst("Braid-Columns");
        byte[] body = exchange.getRequestBody().readAllBytes();
        if (isRevoked || isDown) reply(exchange, isDown ? 503 : 401, "{\"error\": \"no\"}");
        else if (exchange.getRequestMethod().equals("GET")) reply(exchange, 200, "{\"site\": \"ams\"}");
        else if (holdsLast && Batch.decode(body).last()) {
            lastIsHeld.countDown();
            reply(exchange, 503, "{}");
        } else if (schema.encodesLike(declared)) {
            var rows = new Rows(Schema.parse(declared));
            Batch.decode(body).appendTo(rows);
            var texts = new ArrayList<String>();
            for (int row = 0; row < rows.size(); row++)
                texts.add(new String(JsonRows.object(rows, row), StandardCharsets.UTF_8)
                        + exchange.getRequestURI().getQuery());
            int status = texts.toString().contains("withdraw") ? statusOfWithdrawals : 200;
            for (int row = 0; row < rows.size() && schema.equals(RouteChanges.SCHEMA); row++)
                kindsInOrder.put(
                        rows.order().ownMillis(row) + " " + rows.order().place(row),
                        rows.texts(2).get(row));
            if (status == 200) saved.addAll(texts);
            reply(exchange, status, "{\"saved\": " + rows.size() + ", \"open_from\": 0, \"error\": \"no\"}");
        } else if (tellsColumns)
            reply(
                    exchange,
                    400,
                    "{\"error\": \"Braid-Columns doesn't match the columns of s: " + schema.describe() + "\"}");
        else reply(exchange, 503, "{}");
    }

    private static void reply(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }
}
