package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.batch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node recognises a head that it has read before. That must change no answer. */
class RepeatedRequestsTest {
    private TestNode node;
    private Wire wire;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        node = new TestNode(directory);
        wire = node.connect();
        assertThat(status(INGEST)).isEqualTo(200);
    }

    @AfterEach
    void stop() throws IOException {
        wire.close();
        node.close();
    }

    @Test
    void everyRepeatHasItsTokenChecked() throws IOException {
        Token token = Token.create(Role.INGEST);
        String text = TestNode.token(token);
        for (int i = 0; i < 3; i++) assertThat(status(text)).isEqualTo(200);
        int middle = text.length() - 20;
        String forged =
                text.substring(0, middle) + (text.charAt(middle) == 'A' ? 'B' : 'A') + text.substring(middle + 1);
        for (int i = 0; i < 3; i++) assertThat(status(forged)).isEqualTo(401);
        for (int i = 0; i < 3; i++) assertThat(status(READ)).isEqualTo(403);
        node.onLoop(() -> node.member.revoke(token.id()));
        assertThat(status(text)).isEqualTo(401);
        assertThat(node.call("POST", BATCHES, text, batch(1)).status()).isEqualTo(401);
        assertThat(status(INGEST)).isEqualTo(200);
    }

    @Test
    void aPageOfAnotherOriginMayReadEveryReceipt() throws IOException {
        for (int i = 0; i < 3; i++)
            assertThat(wire.request("POST", BATCHES, INGEST, batch(1), "Origin: http://page.example")
                            .reply()
                            .headers())
                    .containsEntry("access-control-allow-origin", "*");
    }

    @Test
    void requestsMayBeCutAnywhere() throws Exception {
        var random = new Random(1);
        var all = new StringBuilder();
        for (int rows = 0; rows < 60; rows++)
            all.append(Wire.head(
                            "POST",
                            BATCHES,
                            INGEST,
                            "Content-Length: " + batch(rows).length())
                    + batch(rows));
        for (int at = 0, end; at < all.length(); at = end, Thread.sleep(1)) {
            end = Math.min(all.length(), at + 1 + random.nextInt(400));
            wire.send(all.substring(at, end));
        }
        for (int rows = 0; rows < 60; rows++) assertThat(wire.reply().body()).startsWith("{\"saved\":" + rows + ",");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-5", "+5", "5x", "5, 6", "0x10", "99999999999999999999"})
    void aBadLengthInAKnownHeadIsRefused(String length) throws IOException {
        Wire.Reply reply = wire.send(Wire.head("POST", BATCHES, INGEST, "Content-Length: " + length) + batch(1))
                .reply();
        assertThat(reply.status()).isEqualTo(400);
        assertThat(node.member.saved).hasSize(1);
    }

    @Test
    void aReplyToHeadHasNoBody() throws IOException {
        assertThat(wire.request("HEAD", "/ready", null, "").replyHead().status())
                .isEqualTo(200);
        assertThat(status(INGEST)).isEqualTo(200);
    }

    private int status(String token) throws IOException {
        return wire.request("POST", BATCHES, token, batch(1)).reply().status();
    }
}
