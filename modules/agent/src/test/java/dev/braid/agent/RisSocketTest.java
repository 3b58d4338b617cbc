package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.agent.formats.RisLive;
import dev.braid.agent.formats.TextValues;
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
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RisSocketTest {
    private static final String WITHDRAWAL =
            "{\"type\":\"ris_message\",\"data\":{\"timestamp\":1799145600.5,\"type\":\"UPDATE\",\"withdrawals\":[\"10.%d.0.0/16\"]}}";

    @Test
    void itSubscribesJoinsFragmentsSkipsNonsenseAndConnectsAgain() throws Exception {
        var prefixes = new LinkedBlockingQueue<String>();
        var log = new LinkedBlockingQueue<String>();
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var socket = new RisSocket(
                    URI.create("ws://127.0.0.1:" + server.getLocalPort()), "{\"host\": \"rrc01\"}", log::add);
            Thread follower = Thread.startVirtualThread(() -> assertThatThrownBy(() -> socket.follow(
                            new RisLive(new TextValues(null, ZoneOffset.UTC, true)),
                            row -> prefixes.add(NetText.formatPrefix((Net) row.get(1)))))
                    .isInstanceOf(InterruptedException.class));
            for (int connection = 1; connection <= 2; connection++)
                try (Socket client = server.accept()) {
                    assertThat(greet(client))
                            .isEqualTo("{\"type\": \"ris_subscribe\", \"data\": {\"host\": \"rrc01\"}}");
                    String update = WITHDRAWAL.formatted(connection);
                    send(client, 0x81, "nonsense");
                    send(client, 0x01, update.substring(0, 50));
                    send(client, 0x80, update.substring(50));
                    assertThat(prefixes.take()).isEqualTo("10." + connection + ".0.0/16");
                    send(client, 0x88, "");
                }
            follower.interrupt();
        }
        assertThat(log).anyMatch(line -> line.contains("skipped")).anyMatch(line -> line.contains("may be missed"));
    }

    @Test
    void aServerThatNeverAnswersTheHandshakeIsTriedAgain() throws Exception {
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            server.setSoTimeout(40_000);
            var socket = new RisSocket(URI.create("ws://127.0.0.1:" + server.getLocalPort()), "{}", _ -> {});
            Thread follower =
                    Thread.startVirtualThread(() -> assertThatThrownBy(() -> socket.follow((_, _) -> {}, _ -> {}))
                            .isInstanceOf(InterruptedException.class));
            try (var _ = server.accept();
                    Socket second = server.accept()) {
                assertThat(greet(second)).contains("ris_subscribe");
            } finally {
                follower.interrupt();
            }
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
        byte[] header = client.getInputStream().readNBytes(6);
        byte[] text = client.getInputStream().readNBytes(header[1] & 127);
        for (int i = 0; i < text.length; i++) text[i] ^= header[2 + i % 4];
        return new String(text, StandardCharsets.UTF_8);
    }

    private static void send(Socket client, int kind, String text) throws IOException {
        client.getOutputStream().write(new WireWriter().u8(kind).text(text).toBytes());
    }
}
