package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import dev.braid.agent.formats.BgpDump;
import dev.braid.agent.formats.RouteChanges;
import dev.braid.agent.formats.TextValues;
import dev.braid.agent.sessions.BgpRoute;
import dev.braid.agent.sessions.RouteTable;
import dev.braid.frame.Batch;
import dev.braid.frame.JsonRows;
import dev.braid.frame.NetText;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The agent on a live pipe. In the texts, a tilde ends a line. */
@Timeout(60)
class FeedsTest {
    private record Run(int status, List<JsonNode> rows, String log) {
        List<String> each(String... fields) {
            return rows.stream()
                    .map(row -> String.join(
                            " ",
                            Stream.of(fields)
                                    .map(name -> row.path(name).asText())
                                    .toList()))
                    .toList();
        }
    }

    @TempDir
    Path directory;

    private static Run pipe(String text, String... arguments) throws Exception {
        var out = new StringWriter();
        var log = new StringWriter();
        InputStream original = System.in;
        System.setIn(new ByteArrayInputStream(text.replace('~', '\n').getBytes(StandardCharsets.ISO_8859_1)));
        try {
            int status = new CommandLine(new AgentCommand())
                    .setOut(new PrintWriter(out))
                    .setErr(new PrintWriter(log))
                    .execute(arguments);
            var rows = new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(out.toString());
            return new Run(status, rows.readAll(), log.toString());
        } finally {
            System.setIn(original);
        }
    }

    private static Run print(String format, String text) throws Exception {
        return pipe(text, "--print", "--format=" + format);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"host": "rrc00"}                                   | 10.0.0.0/8 10.1.0.0/16 10.1.1.0/24 11.0.0.0/8
            {"prefix": "10.1.0.0/16"}                           | 10.1.0.0/16 10.1.1.0/24
            {"prefix": "10.1.0.0/16", "lessSpecific": true}     | 10.0.0.0/8 10.1.0.0/16 10.1.1.0/24
            {"prefix": ["10.1.0.0/16", "11.0.0.0/8"], "moreSpecific": false} | 10.1.0.0/16 11.0.0.0/8
            """)
    void noRouteIsAnnouncedWhoseWithdrawalTheSubscriptionLeavesOut(String filter, String routes) throws Exception {
        Run run = pipe("""
                {"type": "ris_message", "data": {"type": "UPDATE", "timestamp": 1700000000, "peer": "::1", "path": [1],
                 "announcements": [{"prefixes": ["10.0.0.0/8", "10.1.0.0/16", "10.1.1.0/24", "11.0.0.0/8"]}]}}
                """.replace("\n", "") + "~", "--format=ris-live", "--print", "--subscribe=" + filter);
        assertThat(run.each("prefix")).containsExactly(routes.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonl | {"target":"::1","rtt_us":1000}~{"target":"::1","rtt_us":4x00}~{"target":"::1","rtt_us":2000}~{"target":"::1","rtt_us":3000} | 2
            jsonl | {"target":"::1","rtt_us":1000}~{"target":~{"target":"::1","rtt_us":2000}~{"target":"::1","rtt_us":3000} | 2
            jsonl | {"target":"::1","rtt_us":1000}~~garbage~{"target":"::1","rtt_us":2000}~{~"target":"::1",~"rtt_us":3000}~ | 3
            jsonl | {"target":"::1","rtt_us":1000}~{"target":"\u00ff::1"}~{"target":"::1","rtt_us":2000}~{"target":"::1","rtt_us":3000} | 2
            jsonl | {"target":"::1","rtt_us":1000}~{"target":"::1","rtt_us":2000}~{"target":"::1","rtt_us":3000}~{"target":"::1 | 4
            jsonl | {"target":"::1","rtt_us":1000}~{"target":"::1","id":12e45678901234}~{"target":"::1","rtt_us":2000}~{"target":"::1","rtt_us":3000} | 2
            csv   | ts,target,rtt_us~,::1,1000~,"::1,7~,::1,2000~,::1,3000 | 3
            csv   | ts,target,rtt_us~,::1,1000~,::1~,::1,2000~,"::1",3000 | 3
            fping | ::1 : [0], 64 bytes, 1.0 ms~::1 : [1], 6~::1 : [2], 64 bytes, 2.0 ms~::1 : [3], 64 bytes, 3.0 ms | 2
            """)
    void aGarbledLineCostsOnlyItself(String format, String text, int line) throws Exception {
        Run run = print(format, text);
        assertThat(run.each("rtt_us")).containsExactly("1000", "2000", "3000");
        assertThat(run.log().lines()).singleElement().asString().contains("line " + line + ":");
        assertThat(run.status()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ` [<- ::9]::1 : [0], 64 bytes, 1.0 ms~ [<- ::9][1799145601.01000] ::1 : [1], 64 bytes, 2.0 ms [<- ::9]~ [<- ::9]` | 1000 2000
            ::1 : [0], 64 bytes, 1.0 ms~::1 : [0], 64 bytes, 2.0 ms~~::1 : xmt/rcv/%loss = 1/1/0%, min/avg/max = 1.0/1.0/1.0~::1 : xmt/rcv/%loss = 1/1/0%, min/avg/max = 2.0/2.0/2.0 | 1000 2000
            ::1 : [0], 64 bytes, 1.0 ms~::1 : [0], timed out~~::1 : 1.0~::1 : - | 1000 null
            [Tue Jan  5 10:40:00 2027] ::1 : [0], 64 bytes, 1.0 ms~[2027-01-05T11:40:01+0100] ::1 : [1], timed out~[2027-01-05 10:40:02] fe80::1%eth0 : [0], 64 bytes, 2.0 ms (2.0 avg, 0% loss) (TTL 64) | 1000 null 2000
            nowhere.invalid: No address associated with hostname~ICMP Host Unreachable from ::9 for ICMP Echo sent to ::1~received packet too short for ICMP (4 bytes from ::9)~::1 : [0], timed out~Not enough hosts reachable (required: 1, reachable: 0)~ 1 targets~ 0.000 ms (min round trip time) | null
            """)
    void everyLineThatFpingPrintsIsUnderstood(String text, String roundTrips) throws Exception {
        Run run = print("fping", text);
        assertThat(String.join(" ", run.each("rtt_us"))).isEqualTo(roundTrips);
        assertThat(run.status()).as(run.log()).isZero();
    }

    @Test
    void aRowKeepsItsOwnProbe() throws Exception {
        assertThat(print("csv", "ts,source,target,rtt_us~,a,::1,1~,,::1,2").each("source"))
                .containsExactly("a", "");
        assertThat(print("atlas", """
                ["atlas_subscribed",{"streamType":"result"}]
                ["atlas_result",{"type":"ping","prb_id":7,"timestamp":1799145600,"dst_addr":"::1","result":[{"x":"*"}]}]
                """).each("source")).containsExactly("atlas-7");
    }

    @Test
    void aTracerouteGivesARowForEachPacketThatWasSent() throws Exception {
        var printed = print("atlas-traceroute", """
                {"type":"traceroute","prb_id":7,"timestamp":1799145600,"endtime":1799145604,"dst_addr":"192.0.2.9","result":[
                 {"hop":1,"result":[{"from":"10.0.0.1","rtt":1.5},{"from":"10.0.0.1","rtt":1.6,"dup":true},{"x":"*"}]},
                 {"hop":2,"result":[{"from":"10.0.0.1","late":1},{},{"error":"sendto failed"},{"from":"10.0.0.2","err":"N","rtt":3}]},
                 {"hop":3,"error":"sendto failed: Network is unreachable"}]}
                {"type":"traceroute","prb_id":8,"timestamp":1799145600,"result":[{"error":"name resolution failed"}]}
                """);
        assertThat(printed.each("hop")).containsExactly("1", "1", "2");
        assertThat(printed.each("router")).containsExactly("10.0.0.1", "null", "10.0.0.2");
        assertThat(printed.each("rtt_us")).containsExactly("1500", "null", "3000");
        assertThat(printed.each("ts")).containsOnly("1799145604000");
        assertThat(printed.each("source")).containsOnly("atlas-7");
    }

    @Test
    void changesKeepTheirOrderAndASessionTakesOnlyItsOwnRoutesDown() throws Exception {
        Run run = print("bgpdump", """
                BGP4MP|1171158060|A|192.0.2.1|1|10.0.0.0/8|1 9|IGP
                BGP4MP|7|1171158060|A|192.0.2.2|2|10.0.0.0/8|2 9|IGP
                BGP|02/11/07 01:41:00|A|192.0.2.1|1|11.0.0.0/8|1 9|IGP
                BGP4MP_LOCAL|1171158060|W|192.0.2.1|1|10.0.0.0/8
                BGP4MP|1171158060|W|192.0.2.1|1|11.0.0.0/8
                BGP4MP|1171158060|STATE|192.0.2.2|2|3|1
                BGP4MP|1171158060|STATE|192.0.2.1|1|6|1
                """);
        assertThat(run.each("ts", "kind", "prefix", "peer"))
                .containsExactly(
                        "1171158060000 announce 10.0.0.0/8 192.0.2.1",
                        "1171158060000 announce 10.0.0.0/8 192.0.2.2",
                        "1171158060000 announce 11.0.0.0/8 192.0.2.1",
                        "1171158060001 withdraw 11.0.0.0/8 192.0.2.1",
                        "1171158060001 withdraw 10.0.0.0/8 192.0.2.1");
        String ris =
                "{\"type\":\"ris_message\",\"data\":{\"timestamp\":1799145600,\"host\":\"%s\",\"peer\":\"::1\",%s}}~";
        String update = "\"type\":\"UPDATE\",\"path\":[1],\"announcements\":[{\"prefixes\":[\"10.0.0.0/8\"]}]";
        String text = ris.formatted("rrc00", update)
                + ris.formatted("rrc01", update)
                + ris.formatted("rrc01.ripe.net", "\"type\":\"STATE\",\"state\":\"down\"");
        assertThat(print("ris-live", text).each("kind", "peer"))
                .containsExactly("announce rrc00/::1", "announce rrc01/::1", "withdraw rrc01/::1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anErrorOnAPipeWithdrawsTheRoutesAndFailsTheRun(boolean withPeer) throws Exception {
        String update = """
                {"type":"ris_message","data":{"timestamp":1799145600,"peer":"::1","type":"UPDATE","path":[1],\
                "announcements":[{"prefixes":["%s"]}]}}~""";
        String text = update.formatted("10.0.0.0/8") + "{\"type\":\"ris_error\",\"data\":{\"message\":\"too slow\"}}~"
                + update.formatted("11.0.0.0/8");
        Schema schema = withPeer ? RouteChanges.SCHEMA : RouteChanges.WITHOUT_PEER;
        Run run = pipe(text, "--print", "--format=ris-live", "--columns=" + schema.describe());
        assertThat(run.each("kind", "prefix"))
                .containsExactly("announce 10.0.0.0/8", "withdraw 10.0.0.0/8", "announce 11.0.0.0/8");
        assertThat(run.each("as_path")).containsExactly("1", "unknown", "1");
        assertThat(run.log()).contains("too slow", "withdrew 1 routes");
        assertThat(run.status()).isOne();
    }

    @Test
    void aTableOfRoutesNeedsNoPeer() throws Exception {
        Run run = pipe(
                "ts,prefix,kind,origin_as,as_path~,10.0.0.0/8,announce,1,1",
                "--print",
                "--format=csv",
                "--stream=route_changes");
        assertThat(run.each("prefix", "peer")).containsExactly("10.0.0.0/8 null");
    }

    /** The node's stream has no peer column, and its receipts are those of the function. */
    private Run sendRoutes(Function<Batch, String> receipts) throws Exception {
        String text = "BGP4MP|1171158060|A|192.0.2.1|1|10.0.0.0/8|1 9|IGP~BGP4MP|1171158060|W|192.0.2.2|2|10.0.0.0/8";
        return sendRoutes(RouteChanges.WITHOUT_PEER, receipts, List.of(text));
    }

    private final AtomicInteger columnsTold = new AtomicInteger();
    private volatile boolean tellsColumnsOnce;

    @Test
    void aRestartedAgentDoesNotWaitForTheSiteToTellItsColumns() throws Exception {
        tellsColumnsOnce = true;
        String text = "BGP4MP|1171158060|A|192.0.2.1|1|10.0.0.0/8|1 9|IGP";
        Run run = assertTimeoutPreemptively(
                Duration.ofSeconds(40),
                () -> sendRoutes(RouteChanges.SCHEMA, _ -> "{\"saved\": 1}", List.of(text, text)));
        assertThat(run.status()).as(run.log()).isZero();
    }

    /** Runs an agent for each text, all with one spool. A text that is a file's name has that file replayed. */
    private Run sendRoutes(Schema schema, Function<Batch, String> receipts, List<String> texts) throws Exception {
        var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            boolean matches = schema.encodesLike(exchange.getRequestHeaders().getFirst("Braid-Columns"));
            if (!matches && columnsTold.getAndIncrement() > 0 && tellsColumnsOnce) return;
            String body = matches
                    ? receipts.apply(Batch.decode(exchange.getRequestBody().readAllBytes()))
                    : "{\"error\": \"Braid-Columns doesn't match the columns of route_changes: " + schema.describe()
                            + "\"}";
            exchange.sendResponseHeaders(matches ? 200 : 400, 0);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        node.start();
        try {
            var runs = new ArrayList<Run>();
            for (String text : texts)
                runs.add(pipe(
                        text,
                        text.startsWith("/") ? text : "-",
                        "--format=bgpdump",
                        "--site=ams",
                        "--speed=1",
                        "--to=http://127.0.0.1:" + node.getAddress().getPort(),
                        "--spool=" + directory,
                        "--token-file=" + Files.writeString(directory.resolve("token"), "t")));
            return runs.getLast();
        } finally {
            node.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"6|1", "5|6"})
    void aRestartedAgentWithdrawsWhatAnEndedSessionHadAnnounced(String states) throws Exception {
        Set<String> saved = ConcurrentHashMap.newKeySet();
        Run run = sendRoutes(
                RouteChanges.SCHEMA,
                batch -> {
                    var rows = new Rows(RouteChanges.SCHEMA);
                    batch.appendTo(rows);
                    saved.add(new String(JsonRows.array(rows), StandardCharsets.UTF_8));
                    return "{\"saved\": " + rows.size() + ", \"open_from\": 0}";
                },
                List.of("""
                        BGP4MP|1171158060|A|192.0.2.1|1|10.0.0.0/8|1 9|IGP
                        BGP4MP|1171158060|A|192.0.2.1|1|11.0.0.0/8|1 9|IGP
                        BGP4MP|1171158060|A|192.0.2.2|1|12.0.0.0/8|1 9|IGP
                        BGP4MP|1171158060|W|192.0.2.1|1|11.0.0.0/8
                        """, "BGP4MP|1171158061|STATE|192.0.2.1|1|" + states));
        assertThat(run.log()).contains("1 rows sent, 1 saved");
        assertThat(saved).anyMatch(rows -> rows.contains("\"10.0.0.0/8\",\"kind\":\"withdraw\""));
    }

    /** The kind, prefix and peer of each row that the runs save. */
    private Set<String> savedRoutes(Schema schema, String... texts) throws Exception {
        Set<String> saved = ConcurrentHashMap.newKeySet();
        sendRoutes(
                schema,
                batch -> {
                    var rows = new Rows(schema);
                    batch.appendTo(rows);
                    for (int row = 0; row < rows.size(); row++)
                        saved.add(new String(JsonRows.object(rows, row), StandardCharsets.UTF_8)
                                .replaceAll(
                                        ".*\"prefix\":\"(.*?)\",\"kind\":\"(.*?)\".*\"(?i:peer)\":\"(.*?)\".*",
                                        "$2 $1 $3"));
                    return "{\"saved\": " + rows.size() + ", \"open_from\": 0}";
                },
                List.of(texts));
        return saved;
    }

    private String file(String text) throws Exception {
        return Files.writeString(directory.resolve("updates"), text).toString();
    }

    @ParameterizedTest
    @CsvSource({"peer", "PEER"})
    void aPeerColumnIsFoundAfterOtherAddedColumns(String peer) throws Exception {
        assertThat(savedRoutes(
                        Schema.parse(RouteChanges.WITHOUT_PEER.describe() + ", note VARCHAR, n BIGINT, " + peer
                                + " VARCHAR"),
                        "BGP4MP|1171158060|A|::1|1|10.0.0.0/8|1 9|IGP~BGP4MP|1171158060|STATE|::1|1|6|1"))
                .containsOnly("announce 10.0.0.0/8 ::1", "withdraw 10.0.0.0/8 ::1");
    }

    @Test
    void aSessionsEndInAnUnsortedFileWithdrawsWhatCameBeforeItInTime() throws Exception {
        String file = file("""
                BGP4MP|1171158060.2|A|::1|1|11.0.0.0/8|1 9|IGP
                BGP4MP|1171158060.1|STATE|::1|1|6|1
                BGP4MP|1171158060.0|A|::1|1|10.0.0.0/8|1 9|IGP
                """);
        assertThat(savedRoutes(RouteChanges.SCHEMA, file))
                .containsOnly("announce 10.0.0.0/8 ::1", "withdraw 10.0.0.0/8 ::1", "announce 11.0.0.0/8 ::1");
        assertThat(pipe("", "--print", "--format=bgpdump", file).each("kind", "prefix"))
                .containsExactly("announce 10.0.0.0/8", "withdraw 10.0.0.0/8", "announce 11.0.0.0/8");
    }

    @Test
    void aReplayForgetsARouteOnlyOnceItsWithdrawalIsPlayed() throws Exception {
        var sessions = new RouteTable();
        sessions.add("::1", new BgpRoute(NetText.prefix("10.0.0.0/8"), ""), RouteTable.UNTIMED);
        var replay = new Replay(_ -> {}, _ -> {}, 1);
        new BgpDump(new TextValues(null, ZoneOffset.UTC, false), new RouteChanges(sessions, true), false)
                .read(new BufferedReader(new StringReader("BGP4MP|1171158060|W|::1|1|10.0.0.0/8")), replay);
        assertThat(sessions.of("::1")).hasSize(1);
        replay.finish();
        assertThat(sessions.of("::1")).isEmpty();
    }

    @Test
    void aSessionThatEndsInAWholeSecondWithdrawsTheRoutesOfThatSecondAndNoLaterOnes() throws Exception {
        var sessions = new RouteTable();
        var changes = new RouteChanges(sessions, true);
        changes.keepTimes(true);
        var times = new ArrayList<Object>();
        new BgpDump(new TextValues(null, ZoneOffset.UTC, true), changes, false)
                .read(new BufferedReader(new StringReader("""
                        BGP4MP_ET|1171158060.500000|A|::1|1|10.0.0.0/8|1|IGP
                        BGP4MP|1171158099|A|::1|1|11.0.0.0/8|1|IGP
                        BGP4MP|1171158060|STATE|::1|1|6|1""")), row -> times.add(row.getFirst()));
        assertThat(times).endsWith(1171158060500L, 1171158060000L);
        assertThat(sessions.of("::1")).containsExactly(new BgpRoute(NetText.prefix("11.0.0.0/8"), ""));
    }

    @Test
    void aStreamWithoutPeersStillGetsItsChangesInOrder() throws Exception {
        Set<Long> stamps = ConcurrentHashMap.newKeySet();
        Run run = sendRoutes(batch -> {
            var rows = new Rows(RouteChanges.WITHOUT_PEER);
            batch.appendTo(rows);
            for (int row = 0; row < rows.size(); row++) stamps.add(rows.longs(0).get(row));
            return "{\"saved\": " + rows.size() + "}";
        });
        assertThat(run.status()).as(run.log()).isZero();
        assertThat(stamps).hasSize(2);
    }

    @Test
    void lateOrRejectedRowsFailTheRun() throws Exception {
        var runs = new ArrayList<Run>();
        runs.add(sendRoutes(batch ->
                "{\"saved\": 0, \"late_windows\": [" + batch.from() / 1000 + ", " + batch.until() / 1000 + "]}"));
        runs.add(sendRoutes(_ -> "{\"saved\": 0, \"rejected\": [{\"error\": \"no\"}]}"));
        assertThat(runs).extracting(Run::status).containsExactly(1, 1);
        assertThat(runs.getFirst().log()).contains("2 late");
    }
}
