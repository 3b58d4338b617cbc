package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.agent.formats.AtlasPings;
import dev.braid.agent.formats.Format;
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
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class LiveSocketTest {
    private static final String WITHDRAWAL =
            "{\"type\":\"ris_message\",\"data\":{\"timestamp\":1799145600.5,\"type\":\"UPDATE\",\"withdrawals\":[\"10.%d.0.0/16\"]}}";

    private static final TextValues VALUES = new TextValues(null, ZoneOffset.UTC, true);

    private final LinkedBlockingQueue<List<?>> rows = new LinkedBlockingQueue<>();
    private final LinkedBlockingQueue<String> log = new LinkedBlockingQueue<>();
    private final LinkedBlockingQueue<Boolean> connected = new LinkedBlockingQueue<>();
    private ServerSocket server;
    private Thread follower;

    private void follow(LiveSocket.Dialect dialect, Duration pingInterval, Format format) throws IOException {
        server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var socket =
                new LiveSocket(URI.create("ws://127.0.0.1:" + server.getLocalPort()), dialect, pingInterval, log::add);
        Format.Sink sink = new SendProgress(log::add).reporting("a message", true, rows::add);
        follower = Thread.startVirtualThread(() -> assertThatThrownBy(() -> socket.follow(format, sink, connected::add))
                .isInstanceOf(InterruptedException.class));
    }

    private void followRis(String filter, Duration pingInterval) throws IOException {
        follow(LiveSocket.Dialect.ris(filter), pingInterval, new RisLive(VALUES, new RouteChanges(new RouteTable())));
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
                assertThat(connected.take()).isTrue();
                String update = WITHDRAWAL.formatted(connection);
                send(client, 0x81, "nonsense");
                send(client, 0x01, update.substring(0, 50));
                send(client, 0x80, update.substring(50));
                assertThat(NetText.formatPrefix((Net) rows.take().get(1))).isEqualTo("10." + connection + ".0.0/16");
                send(client, 0x88, "");
            }
        assertThat(log).anyMatch(line -> line.contains("skipped")).anyMatch(line -> line.contains("may be missed"));
    }

    @Test
    @ExpectedToFail("A feed doesn't repeat what it sent while the agent was away, and the agent has no other source")
    void aRouteThatIsWithdrawnBetweenTwoConnectionsDoesNotStay() throws Exception {
        String announcement = """
                {"type":"ris_message","data":{"timestamp":1799145600.5,"host":"rrc01","peer":"::1","type":"UPDATE",\
                "path":[1],"announcements":[{"prefixes":["10.%d.0.0/16"]}]}}""";
        followRis(null, Duration.ofMinutes(1));
        var table = new HashSet<String>();
        for (int connection = 1; connection <= 2; connection++)
            // The peer withdraws the first route between the two, when nobody listens.
            try (Socket client = server.accept()) {
                greet(client);
                String update = announcement.formatted(connection);
                send(client, 0x01, update.substring(0, 100));
                send(client, 0x80, update.substring(100));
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
        var head = new BufferedReader(new InputStreamReader(client.getInputStream(), StandardCharsets.ISO_8859_1));
        String key = head.lines().takeWhile(line -> !line.isEmpty()).toList().stream()
                .filter(line -> line.startsWith("Sec-WebSocket-Key: "))
                .findFirst()
                .orElseThrow()
                .split(" ")[1];
        byte[] proof = MessageDigest.getInstance("SHA-1")
                .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(StandardCharsets.US_ASCII));
        client.getOutputStream()
                .write(("HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
                                + Base64.getEncoder().encodeToString(proof) + "\r\n\r\n")
                        .getBytes(StandardCharsets.US_ASCII));
        return receive(client);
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
