package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import dev.braid.agent.formats.AtlasPings;
import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.PrefixFilter;
import dev.braid.agent.formats.RisLive;
import dev.braid.agent.formats.RouteChanges;
import dev.braid.agent.formats.TextValues;
import dev.braid.agent.sessions.RouteTable;
import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.wire.WireWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class LiveSocketTest {
    private static final String WITHDRAWAL =
            "{\"type\":\"ris_message\",\"data\":{\"timestamp\":1799145600.5,\"type\":\"UPDATE\",\"withdrawals\":[\"10.%d.0.0/16\"]}}";

    private static final String ANNOUNCEMENT = """
            {"type":"ris_message","data":{"timestamp":1799145600.5,"host":"rrc01","peer":"::1","type":"UPDATE",\
            "path":[1],"announcements":[{"prefixes":["10.%d.0.0/16"]}]}}""";
    private static final String RIS_ERROR = "{\"type\":\"ris_error\",\"data\":{\"message\":\"no\"}}";
    private static final String PONG = "{\"type\":\"pong\"}";

    private static final TextValues VALUES = new TextValues(null, ZoneOffset.UTC, true);

    private final LinkedBlockingQueue<List<?>> rows = new LinkedBlockingQueue<>();
    private final LinkedBlockingQueue<String> log = new LinkedBlockingQueue<>();
    private final LinkedBlockingQueue<Boolean> connected = new LinkedBlockingQueue<>();
    private ServerSocket server;
    private Thread follower;

    private final RouteChanges routes = new RouteChanges(new RouteTable(), true);
    private final VouchedInput coverage = new VouchedInput(rows::add, connected::add, routes, log::add);
    private final LinkedBlockingQueue<Exception> ended = new LinkedBlockingQueue<>();

    @BeforeEach
    void listen() throws IOException {
        server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    }

    private void follow(LiveSocket.Dialect dialect, Duration pingInterval, Format format) {
        follow(URI.create("ws://127.0.0.1:" + server.getLocalPort()), Map.of(), dialect, pingInterval, format);
    }

    private void follow(
            URI feed, Map<String, String> variables, LiveSocket.Dialect dialect, Duration pingInterval, Format format) {
        var patience = new LiveSocket.Patience(pingInterval, 2, 4, Duration.ofMillis(10));
        var socket = new LiveSocket(feed, FeedProxy.clientFor(feed, variables), dialect, patience, log::add);
        Format.Sink sink = new SendProgress(log::add).reporting("a message", true, coverage);
        follower =
                Thread.startVirtualThread(() -> ended.add(catchException(() -> socket.follow(format, sink, coverage))));
    }

    private void followRis(String filter, Duration pingInterval) {
        follow(LiveSocket.Dialect.ris(filter), pingInterval, new RisLive(VALUES, routes, PrefixFilter.of(null)));
    }

    private String nextChange() throws InterruptedException {
        List<?> row = rows.take();
        return row.get(2) + " " + NetText.formatPrefix((Net) row.get(1));
    }

    @AfterEach
    void stop() throws IOException {
        follower.interrupt();
        server.close();
    }

    @Test
    void itSubscribesJoinsFragmentsSkipsNonsenseAndCoversOnlyConnectedTime() throws Exception {
        followRis("{\"host\": \"rrc01\"}", Duration.ofMinutes(1));
        for (int connection = 1; connection <= 2; connection++)
            try (Socket client = server.accept()) {
                assertThat(connected.take()).isFalse();
                assertThat(greet(client)).isEqualTo("{\"type\": \"ris_subscribe\", \"data\": {\"host\": \"rrc01\"}}");
                assertThat(receive(client)).contains("RIS_PEER_STATE");
                String update = WITHDRAWAL.formatted(connection);
                send(client, 0x81, "nonsense");
                send(client, 0x01, update.substring(0, 50));
                send(client, 0x80, update.substring(50));
                assertThat(NetText.formatPrefix((Net) rows.take().get(1))).isEqualTo("10." + connection + ".0.0/16");
                assertThat(connected.take()).isTrue();
                send(client, 0x88, "");
            }
        assertThat(log).anyMatch(line -> line.contains("skipped")).anyMatch(line -> line.contains("may be missed"));
    }

    @Test
    void aRouteThatIsWithdrawnBetweenTwoConnectionsDoesNotStay() throws Exception {
        followRis(null, Duration.ofMinutes(1));
        var table = new HashSet<String>();
        for (int connection = 1; connection <= 2; connection++)
            // The peer withdraws the first route between the two, when nobody listens.
            try (Socket client = server.accept()) {
                greet(client);
                announce(client, connection);
                while (!table.contains("10." + connection + ".0.0/16")) {
                    List<?> row = rows.take();
                    String prefix = NetText.formatPrefix((Net) row.get(1));
                    if (row.contains("withdraw")) table.remove(prefix);
                    else table.add(prefix);
                }
                send(client, 0x88, "");
            }
        assertThat(table).containsExactly("10.2.0.0/16");
    }

    @Test
    void pingsKeepAQuietFeedAndEndADeadOne() throws Exception {
        followRis(null, Duration.ofMillis(500));
        try (Socket client = server.accept()) {
            greet(client);
            for (int ping = 0; ping < 4; ping++) {
                assertThat(receive(client)).isEqualTo("{\"type\": \"ping\"}");
                send(client, 0x81, "{\"type\": \"pong\", \"data\": null}");
            }
            assertThat(List.of(connected.take(), connected.take(), connected.take()))
                    .containsExactly(false, true, false);
        }
    }

    @ParameterizedTest
    @CsvSource({"ris", "atlas"})
    void aRefusedSubscriptionCoversNoTimeAndEndsTheAgent(String feed) throws Exception {
        if (feed.equals("ris")) followRis(null, Duration.ofMinutes(1));
        else follow(LiveSocket.Dialect.atlas(null), Duration.ofMinutes(1), new AtlasPings(VALUES));
        try (Socket client = server.accept()) {
            greet(client);
            send(client, 0x8a, "");
            send(client, 0x81, feed.equals("ris") ? RIS_ERROR : "[\"atlas_error\",\"no\"]");
            assertThat(ended.take()).hasMessageContaining("refuses the subscription");
        }
        assertThat(connected).containsExactly(false);
    }

    @Test
    void aLaterErrorOrRefusalIsAGapUntilTheFeedAnswersAgain() throws Exception {
        followRis(null, Duration.ofMinutes(1));
        try (Socket first = server.accept()) {
            greet(first);
            announce(first, 1);
            send(first, 0x81, RIS_ERROR);
            assertThat(List.of(nextChange(), nextChange()))
                    .containsExactly("announce 10.1.0.0/16", "withdraw 10.1.0.0/16");
            try (Socket second = server.accept()) {
                greet(second);
                send(second, 0x81, RIS_ERROR);
                try (Socket third = server.accept()) {
                    greet(third);
                    assertThat(List.of(connected.take(), connected.take(), connected.take()))
                            .containsExactly(false, true, false);
                    assertThat(connected).isEmpty();
                    send(third, 0x81, PONG);
                    assertThat(connected.take()).isTrue();
                }
            }
        }
    }

    @Test
    void aStalledConnectionIsAGapThatKeepsItsRoutes() throws Exception {
        followRis(null, Duration.ofMillis(500));
        try (Socket client = server.accept()) {
            greet(client);
            announce(client, 1);
            assertThat(List.of(connected.take(), connected.take(), connected.take()))
                    .containsExactly(false, true, false);
            announce(client, 2);
            assertThat(List.of(nextChange(), nextChange()))
                    .containsExactly("announce 10.1.0.0/16", "announce 10.2.0.0/16");
            assertThat(connected.take()).isTrue();
        }
    }

    @Test
    void theRoutesOfAnEarlierRunAreWithdrawnAtTheStartAndThoseOfThisOneAtItsEnd() throws Exception {
        new RisLive(VALUES, routes, PrefixFilter.of(null))
                .read(new BufferedReader(new StringReader(ANNOUNCEMENT.formatted(1))), _ -> {});
        followRis(null, Duration.ofMinutes(1));
        assertThat(nextChange()).isEqualTo("withdraw 10.1.0.0/16");
        try (Socket client = server.accept()) {
            greet(client);
            announce(client, 2);
            assertThat(nextChange()).isEqualTo("announce 10.2.0.0/16");
            coverage.end();
            assertThat(nextChange()).isEqualTo("withdraw 10.2.0.0/16");
        }
    }

    @Test
    void theFeedIsReachedThroughTheProxyThatAVariableNames() throws Exception {
        URI feed = URI.create("ws://feed.test/v1/ws/");
        String proxy = "me:p%40ss@127.0.0.1:" + server.getLocalPort();
        follow(
                feed,
                Map.of("HTTP_PROXY", proxy, "no_proxy", "eed.test"),
                LiveSocket.Dialect.ris(null),
                Duration.ofMinutes(1),
                new RisLive(VALUES, routes, PrefixFilter.of(null)));
        try (Socket client = server.accept()) {
            assertThat(head(client).getFirst()).startsWith("CONNECT feed.test:80 ");
            write(
                    client,
                    "HTTP/1.1 407 Who\r\nProxy-Authenticate: Basic realm=\"p\"\r\nConnection: close\r\nContent-Length: 0");
        }
        try (Socket client = server.accept()) {
            assertThat(head(client)).contains("Proxy-Authorization: Basic bWU6cEBzcw==");
            write(client, "HTTP/1.1 200 OK");
            assertThat(greet(client)).contains("ris_subscribe");
        }
        for (String exempt : List.of("*", "a.example, .test", "FEED.test"))
            try (var direct = FeedProxy.clientFor(feed, Map.of("http_proxy", proxy, "NO_PROXY", exempt))
                    .build()) {
                assertThat(direct.proxy()).isEmpty();
            }
        assertThatThrownBy(() -> FeedProxy.clientFor(feed, Map.of("all_proxy", "socks5://me:hidden@proxy.test")))
                .hasMessageContaining("HTTP proxy")
                .hasMessageNotContaining("hidden");
    }

    @Test
    void atlassFeedGivesRowsWithTheirProbe() throws Exception {
        follow(LiveSocket.Dialect.atlas(null), Duration.ofMinutes(1), new AtlasPings(VALUES));
        try (Socket client = server.accept()) {
            assertThat(greet(client)).startsWith("[\"atlas_subscribe\", {");
            send(client, 0x81, "[\"atlas_subscribed\",{}]");
            send(
                    client,
                    0x81,
                    "[\"atlas_result\",{\"type\":\"ping\",\"prb_id\":7,\"timestamp\":1799145600,\"dst_addr\":\"::1\",\"result\":[{\"rtt\":4.1}]}]");
            assertThat(rows.take().subList(2, 4)).isEqualTo(List.of(4100L, "atlas-7"));
        }
    }

    @Test
    void aServerThatNeverAnswersTheHandshakeIsTriedAgain() throws Exception {
        followRis(null, Duration.ofMinutes(1));
        try (var _ = server.accept();
                Socket second = server.accept()) {
            assertThat(greet(second)).contains("ris_subscribe");
        }
    }

    /** Answers the handshake of RFC 6455, and returns the client's first message. */
    private static String greet(Socket client) throws Exception {
        String key = head(client).stream()
                .filter(line -> line.startsWith("Sec-WebSocket-Key: "))
                .findFirst()
                .orElseThrow()
                .split(" ")[1];
        byte[] proof = MessageDigest.getInstance("SHA-1")
                .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(StandardCharsets.US_ASCII));
        write(
                client,
                "HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
                        + Base64.getEncoder().encodeToString(proof));
        return receive(client);
    }

    private static List<String> head(Socket client) throws IOException {
        var text = new BufferedReader(new InputStreamReader(client.getInputStream(), StandardCharsets.ISO_8859_1));
        return text.lines().takeWhile(line -> !line.isEmpty()).toList();
    }

    private static void write(Socket client, String head) throws IOException {
        client.getOutputStream().write((head + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
    }

    private static void announce(Socket client, int number) throws IOException {
        String update = ANNOUNCEMENT.formatted(number);
        send(client, 0x01, update.substring(0, 100));
        send(client, 0x80, update.substring(100));
    }

    private static String receive(Socket client) throws IOException {
        byte[] header = client.getInputStream().readNBytes(6);
        byte[] text = client.getInputStream().readNBytes(header[1] & 127);
        for (int i = 0; i < text.length; i++) text[i] ^= header[2 + i % 4];
        return new String(text, StandardCharsets.UTF_8);
    }

    private static void send(Socket client, int kind, String text) throws IOException {
        client.getOutputStream().write(new WireWriter().u8(kind).text(text).toBytes());
    }
}
