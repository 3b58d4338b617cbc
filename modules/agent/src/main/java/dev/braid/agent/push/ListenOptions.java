package dev.braid.agent.push;

import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import picocli.CommandLine.Option;

/** Where the agent takes requests. */
public final class ListenOptions {
    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "In place of any INPUT.")
    String listen;

    @Option(
            names = "--plaintext-http",
            description = "Allows another address than loopback, where the token can be overheard.")
    boolean allowsPlaintext;

    public Receiver receiver(Protocol protocol, String token) throws IOException {
        InetSocketAddress address = address();
        if (address.isUnresolved())
            throw new MalformedException("--listen: " + address.getHostString() + " is unknown");
        if (!allowsPlaintext && !address.getAddress().isLoopbackAddress())
            throw new MalformedException(
                    "--listen has no TLS, so give a loopback address. On a network that you trust, add --plaintext-http");
        return new Receiver(address, protocol, token);
    }

    private InetSocketAddress address() {
        try {
            var uri = new URI("http://" + listen);
            return new InetSocketAddress(uri.getHost(), uri.getPort());
        } catch (URISyntaxException | IllegalArgumentException _) {
            throw new MalformedException("--listen must be HOST:PORT, such as 127.0.0.1:9201");
        }
    }
}
