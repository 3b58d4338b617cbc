package dev.braid.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A head is recognised whatever its length and mark, and by nothing less than all the rest. */
class RequestReaderTest {
    private static final String MARK_FIRST = "Braid-Mark: MARK\r\nContent-Length: LENGTH\r\nA: b",
            LENGTH_FIRST = "content-length:LENGTH\r\nA: b\r\nbraid-mark:MARK";

    private final RequestReader reader = new RequestReader(new KnownHeads());

    @ParameterizedTest
    @ValueSource(strings = {MARK_FIRST, LENGTH_FIRST})
    void aRepeatBringsItsOwnMark(String headers) {
        Request first = read(headers, "ams:1:a:b", 3);
        assertThat(reader.mark()).isNull();
        assertThat(first.header("braid-mark")).isEqualTo("ams:1:a:b");

        assertThat(read(headers, "ams:22:c-_:d=,ams+2:1::e", 120)).isSameAs(first);
        assertThat(reader.mark()).isEqualTo("ams:22:c-_:d=,ams+2:1::e");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a, b", "a\r\nAuthorization: other", "a\r\n folded", "\u00e9"})
    void anythingElseInItsPlaceIsDecodedAnew(String mark) {
        Request first = read(MARK_FIRST, "ams:1:a:b", 3);
        assertThat(read(MARK_FIRST, mark, 3)).isNotSameAs(first);
        assertThat(reader.mark()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {MARK_FIRST, LENGTH_FIRST})
    void aHeadThatComesInTwoPartsKeepsItsMark(String headers) {
        read(headers, "ams:1:a:b", 3);
        String head = head(headers, "ams:2:c:d", 0);
        for (int cut = 1; cut < head.length(); cut++) {
            ByteBuf input = Unpooled.buffer().writeBytes(head.substring(0, cut).getBytes(ISO_8859_1));
            assertThat(reader.head(input)).isNull();
            Request request = reader.head(input.writeBytes(head.substring(cut).getBytes(ISO_8859_1)));
            assertThat(request.header("braid-mark")).isEqualTo("ams:2:c:d");
            assertThat(reader.mark()).isNull();
            reader.piece(input).release();
        }
    }

    private Request read(String headers, String mark, int length) {
        ByteBuf input = Unpooled.copiedBuffer(head(headers, mark, length) + "x".repeat(length), ISO_8859_1);
        Request request = reader.head(input);
        reader.rememberHead();
        assertThat(reader.piece(input).toString(ISO_8859_1)).isEqualTo("x".repeat(length));
        assertThat(reader.isBetweenRequests()).isTrue();
        return request;
    }

    private static String head(String headers, String mark, int length) {
        return "POST /v1/streams/s/batches HTTP/1.1\r\n"
                + headers.replace("MARK", mark).replace("LENGTH", String.valueOf(length)) + "\r\n\r\n";
    }
}
