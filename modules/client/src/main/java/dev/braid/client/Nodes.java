package dev.braid.client;

import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP addresses of one site's nodes, and the token to show them.
 *
 * @param tls null to trust the system's certificates
 */
public record Nodes(
        List<URI> addresses, String token, @Nullable SSLSocketFactory tls) {
    /** After this long a silent node is left for another: well within the 5 s that a site allows a source for that. */
    static final int TIMEOUT_MILLIS = 3000;

    /** An address may be a proxy's, with several nodes behind it. So it takes this many refusals in a row to speak for all. */
    static final int REFUSALS_IN_A_ROW = 20;

    public Nodes {
        if (addresses.isEmpty()) throw new IllegalArgumentException("name at least one node");
        for (URI address : addresses)
            if (!"http".equals(address.getScheme()) && !"https".equals(address.getScheme()))
                throw new IllegalArgumentException(address + " must start with http:// or https://");
        // The JDK would quote the whole header in its complaint.
        if (!token.matches("\\p{Graph}*")) throw new IllegalArgumentException("the token must be one word on one line");
        addresses = List.copyOf(addresses);
    }

    public Nodes(List<URI> addresses, String token) {
        this(addresses, token, null);
    }

    public static Nodes of(String token, String... addresses) {
        return new Nodes(Stream.of(addresses).map(URI::create).toList(), token);
    }

    /** From a command's options. Without a file, the token is that in the variable BRAID_TOKEN. */
    public static Nodes fromOptions(List<URI> addresses, @Nullable Path tokenFile, @Nullable Path authority)
            throws IOException {
        String token = tokenFile != null
                ? new String(Files.readAllBytes(tokenFile), StandardCharsets.UTF_8)
                : System.getenv("BRAID_TOKEN");
        if (token == null) throw new MalformedException("give a token in BRAID_TOKEN or --token-file");
        try {
            var nodes = new Nodes(addresses, token.replace("\uFEFF", "").strip());
            return authority == null ? nodes : nodes.trusting(authority);
        } catch (IllegalArgumentException e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }

    /** The same nodes, whose certificates are in a PEM file or signed by one in it. */
    public Nodes trusting(Path pem) throws IOException {
        return new Nodes(addresses, token, Trust.only(pem).getSocketFactory());
    }

    /** Why a request failed, for the user of a command that takes {@link #fromOptions these options}. */
    public static String explain(IOException cause) {
        return cause instanceof SSLHandshakeException && cause.getCause() instanceof CertificateException
                ? "a node's certificate is not trusted; it must be current, name that host, and be signed by one in --ca"
                : String.valueOf(cause.getMessage());
    }

    int count() {
        return addresses.size();
    }

    HttpURLConnection open(URI node, String path) throws IOException {
        var connection = (HttpURLConnection) resolve(node, path).toURL().openConnection();
        if (tls != null && connection instanceof HttpsURLConnection secure) secure.setSSLSocketFactory(tls);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        return connection;
    }

    WebSocketClient openWebSocket(URI node, String path, Map<String, String> headers) throws IOException {
        URI address = resolve(node, path);
        ProxySelector proxies = ProxySelector.getDefault();
        if (proxies != null && !proxies.select(address).equals(List.of(Proxy.NO_PROXY)))
            throw new IOException("requests to " + node + " go through a proxy");
        var all = new HashMap<>(headers);
        all.put("Authorization", "Bearer " + token);
        return new WebSocketClient(address, all, tls);
    }

    private static URI resolve(URI node, String path) {
        return URI.create(node.toString().replaceFirst("/+$", "") + path);
    }

    @Override
    public String toString() {
        return addresses.toString();
    }
}
