package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * As much of a WebSocket's client as a node needs. The JDK's takes no {@link SSLSocketFactory}, which is what {@link Nodes}
 * has, and makes a system call for each message. One thread may read while another writes.
 */
final class WebSocketClient implements Closeable {
    private static final int TEXT = 1, BINARY = 2, FINAL = 0x80, MASKED = 0x80;
    private static final int LENGTH_IN_2_BYTES = 126, LENGTH_IN_8_BYTES = 127;
    private static final int MOST_HEAD_BYTES = 8 << 10, MOST_REPLY_BYTES = 16 << 20, BUFFER_BYTES = 64 << 10;
    private static final int IDLE_MILLIS = 60_000;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Socket plain = new Socket();
    private final DataInputStream in;
    private final DataOutputStream out;

    WebSocketClient(URI address, Map<String, String> headers, @Nullable SSLSocketFactory tls) throws IOException {
        boolean secure = address.getScheme().equals("https");
        int port = address.getPort() >= 0 ? address.getPort() : secure ? 443 : 80;
        // A URI has no host if the name has an underscore.
        String host = address.toURL().getHost().replaceAll("[\\[\\]]", "");
        try {
            plain.setTcpNoDelay(true);
            // What was still unsent at a close has gone another way, and must not follow later.
            plain.setSoLinger(true, 0);
            plain.setSoTimeout(Nodes.TIMEOUT_MILLIS);
            plain.connect(new InetSocketAddress(host, port), Nodes.TIMEOUT_MILLIS);
            Socket socket = secure ? encrypt(plain, host, tls) : plain;
            in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
            out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
            shakeHands(address, headers);
            plain.setSoTimeout(IDLE_MILLIS);
        } catch (IOException failure) {
            plain.close();
            throw failure;
        }
    }

    /** The message leaves at the next flush. */
    void write(byte[] message, boolean binary) throws IOException {
        out.write(FINAL | (binary ? BINARY : TEXT));
        if (message.length < LENGTH_IN_2_BYTES) out.write(MASKED | message.length);
        else {
            if (message.length > 0xffff) throw new IllegalArgumentException("only small messages go this way");
            out.write(MASKED | LENGTH_IN_2_BYTES);
            out.writeShort(message.length);
        }
        byte[] mask = randomBytes(4);
        byte[] masked = new byte[message.length];
        for (int i = 0; i < masked.length; i++) masked[i] = (byte) (message[i] ^ mask[i & 3]);
        out.write(mask);
        out.write(masked);
    }

    void flush() throws IOException {
        out.flush();
    }

    /** The next text message. A node sends each in one frame, and otherwise only a close. A minute's silence throws too. */
    byte[] read() throws IOException {
        if (in.readUnsignedByte() != (FINAL | TEXT)) throw new EOFException("it was closed");
        long length = in.readUnsignedByte();
        if (length == LENGTH_IN_2_BYTES) length = in.readUnsignedShort();
        else if (length == LENGTH_IN_8_BYTES) length = in.readLong();
        if (length < 0 || length > MOST_REPLY_BYTES) throw new IOException("a reply is too long");
        var message = new byte[(int) length];
        in.readFully(message);
        return message;
    }

    /** Never blocks, as closing the encrypted socket could. */
    @Override
    public void close() throws IOException {
        plain.close();
    }

    private static Socket encrypt(Socket plain, String host, @Nullable SSLSocketFactory tls) throws IOException {
        SSLSocketFactory factory = Objects.requireNonNullElseGet(tls, HttpsURLConnection::getDefaultSSLSocketFactory);
        var socket = (SSLSocket) factory.createSocket(plain, host, plain.getPort(), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        return socket;
    }

    private void shakeHands(URI address, Map<String, String> headers) throws IOException {
        var head = new StringBuilder("GET %s?%s HTTP/1.1\r\nHost: %s\r\n"
                .formatted(address.getRawPath(), address.getRawQuery(), address.getRawAuthority()));
        head.append("Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: ")
                .append(Base64.getEncoder().encodeToString(randomBytes(16)));
        headers.forEach((name, value) -> head.append("\r\n" + name + ": " + value));
        out.write(head.append("\r\n\r\n").toString().getBytes(UTF_8));
        out.flush();
        var reply = new StringBuilder();
        while (reply.length() < MOST_HEAD_BYTES && reply.indexOf("\r\n\r\n", reply.length() - 4) < 0)
            reply.append((char) in.readUnsignedByte());
        if (reply.indexOf("HTTP/1.1 101 ") != 0) throw new IOException(address.getAuthority() + " opens no WebSocket");
    }

    private static byte[] randomBytes(int count) {
        var bytes = new byte[count];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
