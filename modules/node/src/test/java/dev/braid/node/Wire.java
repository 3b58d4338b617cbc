package dev.braid.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** An HTTP client that does exactly what it is told, which a library's won't: stall, pipeline, or send nonsense. */
final class Wire implements AutoCloseable {
    record Reply(int status, Map<String, String> headers, String body) {
        JsonNode json() throws IOException {
            return new ObjectMapper().readTree(body);
        }
    }

    final Socket socket;
    private final InputStream in;
    private boolean chunked;
    private long left;

    Wire(int port) throws IOException {
        this(new Socket(), port);
    }

    Wire(Socket socket, int port) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        in = new BufferedInputStream(socket.getInputStream(), 1024);
    }

    Wire send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
        return this;
    }

    static String head(String method, String path, String token, String... headers) {
        return method + " " + path + " HTTP/1.1\r\nHost: localhost\r\n"
                + (token == null ? "" : "Authorization: Bearer " + token + "\r\n")
                + Arrays.stream(headers).map(header -> header + "\r\n").collect(Collectors.joining()) + "\r\n";
    }

    Wire request(String method, String path, String token, String body, String... headers) throws IOException {
        String[] all = Arrays.copyOf(headers, headers.length + 1);
        all[headers.length] = "Content-Length: " + body.length();
        return send(head(method, path, token, all) + body);
    }

    /** Reads up to the body. */
    Reply replyHead() throws IOException {
        int status = Integer.parseInt(rawLine().split(" ")[1]);
        var headers = new HashMap<String, String>();
        for (String line; !(line = rawLine()).isEmpty(); )
            headers.put(line.split(":")[0].toLowerCase(Locale.ROOT), line.split(":", 2)[1].strip());
        chunked = headers.containsKey("transfer-encoding");
        left = chunked || status == 100 || status == 304
                ? 0
                : Long.parseLong(headers.getOrDefault("content-length", "-1"));
        return new Reply(status, headers, "");
    }

    Reply reply() throws IOException {
        Reply head = replyHead();
        return new Reply(head.status, head.headers, body());
    }

    String body() throws IOException {
        var body = new ByteArrayOutputStream();
        for (int next; (next = bodyByte()) >= 0; ) body.write(next);
        return body.toString(StandardCharsets.UTF_8);
    }

    /** The next server-sent event of a type, without its first line, or null at the stream's end. */
    String event(String type) throws IOException {
        var event = new StringBuilder();
        for (int next; (next = bodyByte()) >= 0; ) {
            event.append((char) next);
            if (next != '\n' || event.charAt(event.length() - 2) != '\n') continue;
            if (event.indexOf("event: " + type + "\n") == 0)
                return event.substring(event.indexOf("\n")).strip();
            event.setLength(0);
        }
        return null;
    }

    /** What one write of the node's held. */
    String chunk() throws IOException {
        var chunk = new StringBuilder();
        do chunk.append((char) bodyByte());
        while (left > 0);
        return chunk.toString();
    }

    /** Says that nothing more will come, and returns whether the answer to that was a reset. */
    boolean hangsUpIntoReset() throws IOException {
        socket.shutdownOutput();
        try {
            in.readAllBytes();
            return false;
        } catch (SocketException reset) {
            return true;
        }
    }

    boolean closedByPeer() {
        try {
            return in.read() < 0;
        } catch (IOException e) {
            return e instanceof SocketException;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private int bodyByte() throws IOException {
        if (left == 0 && chunked) {
            String size = rawLine();
            left = Long.parseLong(size.isEmpty() ? rawLine() : size, 16);
            chunked = left > 0;
            if (!chunked) rawLine();
        }
        if (left == 0) return -1;
        int next = in.read();
        if (next < 0 && left > 0) throw new EOFException("the reply was cut short");
        left--;
        return next;
    }

    private String rawLine() throws IOException {
        var line = new StringBuilder();
        for (int next; (next = in.read()) != '\n'; line.append((char) next)) if (next < 0) throw new EOFException();
        return line.toString().strip();
    }
}
