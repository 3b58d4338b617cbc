package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.INGEST;
import static dev.braid.node.TestNode.batch;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bodies as collectors send them: compressed, or with no batch around the rows. */
class CollectorBodiesTest {
    private static final String GZIP = "Content-Encoding: gzip";
    private static final String BARE = BATCHES + "?source=vector";
    private static final String ONE = "{\"ts\":1799145600812,\"target\":\"192.0.2.7\",\"rtt_us\":9007199254740993}";
    private static final String TWO =
            "{\"ts\":1799145600813,\"target\":\"192.0.2.8\",\"rtt_us\":null,\"x\":[1],\"é\":0.10}";

    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        node = new TestNode(directory);
    }

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    @Test
    void aCompressedBatchIsThePlainOne() throws IOException {
        for (int rows : List.of(0, 3, 20_000)) {
            node.member.saved.clear();
            byte[] plain = batch(rows).getBytes(UTF_8);
            assertThat(post(BATCHES, plain).status()).isEqualTo(200);
            assertThat(post(BATCHES, gzip(plain), GZIP).json().get("saved").asInt())
                    .isEqualTo(rows);
            byte[] binary = gzip(node.member.saved.getFirst().bytes());
            assertThat(post(BATCHES, binary, GZIP, "Content-Type: application/vnd.braid.batch")
                            .status())
                    .isEqualTo(200);
            assertAllAlike(3);
        }
    }

    @Test
    void everyFormOfTheSameRowsIsOneRequest() throws IOException {
        String array = "[" + ONE + ",\n" + TWO + "]";
        assertThat(post(BATCHES, ("{\"source\":\"vector\",\"rows\":" + array + "}").getBytes(UTF_8))
                        .status())
                .isEqualTo(200);
        for (byte[] body : List.of(
                array.getBytes(UTF_8),
                (ONE + "\n" + TWO).getBytes(UTF_8),
                ("\uFEFF" + ONE + "\r\n\r\n" + TWO + "\r\n").getBytes(UTF_8),
                ("\uFEFF" + array).getBytes(UTF_16LE))) {
            assertThat(post(BARE, body).json().get("saved").asInt()).isEqualTo(2);
            assertThat(post(BARE, gzip(body), GZIP).json().get("saved").asInt()).isEqualTo(2);
        }
        assertAllAlike(9);
    }

    @Test
    void theSameLinesOfAnotherSourceAreItsOwn() throws IOException {
        byte[] lines = (ONE + "\n").repeat(100).getBytes(UTF_8);
        post(BARE, lines);
        post(BATCHES + "?source=other", lines);
        assertThat(node.member.saved).extracting(Batch::source).containsExactly("vector", "other");
    }

    @Test
    void aBadRowIsNamedAndLosesNoOther() throws IOException {
        var receipt = post(BARE, (ONE + "\n7\n" + TWO).getBytes(UTF_8)).json();
        assertThat(receipt.get("saved").asInt()).isEqualTo(2);
        assertThat(receipt.at("/rejected/0/row").asInt()).isEqualTo(1);
    }

    @Test
    void whatIsNotWholeIsRefusedWithItsCause() throws IOException {
        byte[] whole = gzip((ONE + "\n").repeat(100).getBytes(UTF_8));
        for (int length = 0; length < whole.length; length++)
            assertThat(post(BARE, Arrays.copyOf(whole, length), GZIP).status()).isIn(400, 413);
        byte[] joined = Arrays.copyOf(whole, 2 * whole.length);
        System.arraycopy(whole, 0, joined, whole.length, whole.length);
        assertRefused(post(BARE, joined, GZIP), 400, "several files joined");
        byte[] empties =
                new String(gzip(new byte[0]), ISO_8859_1).repeat(50_000).getBytes(ISO_8859_1);
        assertRefused(post(BARE, empties, GZIP), 400, "several files joined");
        assertRefused(post(BARE, whole), 400, "send Content-Encoding");
        whole[whole.length - 6] ^= 1;
        assertRefused(post(BARE, whole, GZIP), 400, "damaged");
        assertRefused(post(BARE, (ONE + "\n" + TWO.substring(0, 20)).getBytes(UTF_8)), 400, "line 2");
        assertRefused(post(BATCHES, ("[" + ONE + "]").getBytes(UTF_8)), 400, "?source=");
        assertRefused(post(BATCHES, (ONE + "\n" + TWO).getBytes(UTF_8)), 400, "?source=");
        assertRefused(post(BARE, whole, "Content-Encoding: br"), 415, "gzip");
        assertThat(node.member.saved).isEmpty();
    }

    @Test
    void aBombIsNotInflatedWhateverSizeItStates() throws IOException {
        byte[] bomb = gzip(new byte[100 << 20]);
        assertRefused(post(BATCHES, bomb, GZIP), 413, "16 MiB");
        bomb[bomb.length - 1] = 0;
        assertRefused(post(BATCHES, bomb, GZIP), 400, "cut short");
        assertThat(post(BATCHES, batch(1).getBytes(UTF_8)).status()).isEqualTo(200);
    }

    private void assertAllAlike(int count) {
        assertThat(node.member.saved)
                .hasSize(count)
                .extracting(Batch::digest)
                .containsOnly(node.member.saved.getFirst().digest());
    }

    private static void assertRefused(Wire.Reply reply, int status, String cause) throws IOException {
        assertThat(reply.json().get("error").asText()).contains(cause);
        assertThat(reply.status()).isEqualTo(status);
    }

    private Wire.Reply post(String path, byte[] body, String... headers) throws IOException {
        String[] all = Arrays.copyOf(headers, headers.length + 1);
        all[headers.length] = "Content-Length: " + body.length;
        try (Wire wire = node.connect()) {
            return wire.send(Wire.head("POST", path, INGEST, all))
                    .send(new String(body, ISO_8859_1))
                    .reply();
        }
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(plain);
        }
        return bytes.toByteArray();
    }
}
