package dev.braid.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A reply's headers, and the bytes of its head. Names are in lower case. */
final class ReplyHeaders {
    static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.ISO_8859_1);

    private static final List<String> ABOUT_CONTENT = List.of("content-encoding", "etag", "cache-control");

    private record Header(String name, String value) {}

    private final List<Header> headers = new ArrayList<>(2);

    void set(String name, String value) {
        if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0)
            throw new IllegalArgumentException("the value of " + name + " has a line break");
        if (!headers.isEmpty()) headers.removeIf(header -> header.name.equals(name));
        headers.add(new Header(name, value));
    }

    boolean has(String name) {
        return headers.stream().anyMatch(header -> header.name.equals(name));
    }

    void removeThoseAboutContent() {
        headers.removeIf(header -> ABOUT_CONTENT.contains(header.name));
    }

    /** The length is negative if it is unknown. */
    byte[] encode(int status, String contentType, int length, boolean keepAlive) {
        var head = new StringBuilder(128).append("HTTP/1.1 ");
        head.append(
                status == 200 ? "200 OK" : HttpResponseStatus.valueOf(status).toString());
        for (int i = 0; i < headers.size(); i++)
            head.append("\r\n").append(headers.get(i).name).append(": ").append(headers.get(i).value);
        if (status == 429 || status == 503) head.append("\r\nretry-after: 1");
        if (status == 401) head.append("\r\nwww-authenticate: Bearer");
        if (!keepAlive) head.append("\r\nconnection: close");
        if (status != Exchange.NO_CONTENT) {
            head.append("\r\ncontent-type: ").append(contentType);
            if (length >= 0) head.append("\r\ncontent-length: ").append(length);
        }
        return head.append("\r\n\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
    }
}
