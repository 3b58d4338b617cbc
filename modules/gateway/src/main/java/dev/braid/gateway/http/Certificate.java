package dev.braid.gateway.http;

import dev.braid.cluster.ClusterFile;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** The node's TLS certificate and key, which can be replaced while it runs. Open connections keep the old ones. */
public final class Certificate {
    private static final int MOST_HANDSHAKE_FLIGHTS = 8;

    /** What the files held. */
    public record Loaded(SslContext context, long expiresMillis) {}

    private final ClusterFile.Tls files;

    private volatile Loaded loaded;

    public Certificate(ClusterFile.Tls files) throws IOException {
        this.files = files;
        loaded = load(files);
    }

    public List<Path> files() {
        return List.of(files.certificate(), files.key());
    }

    /** Reads the files again, on any thread. */
    public Loaded load() throws IOException {
        Loaded renewed = load(files);
        if (renewed.expiresMillis < System.currentTimeMillis())
            throw new IOException(files.certificate() + " has expired");
        return renewed;
    }

    public void use(Loaded renewed) {
        loaded = renewed;
    }

    public long expiresMillis() {
        return loaded.expiresMillis;
    }

    /** For other protocols than HTTP. Any thread may ask. */
    public SSLContext context() {
        return ((JdkSslContext) loaded.context).context();
    }

    SslHandler newHandler(ByteBufAllocator allocator, Executor handshakes) {
        return loaded.context.newHandler(allocator, handshakes);
    }

    /** Throws unless the files hold a certificate and its own key. */
    public static Loaded load(ClusterFile.Tls files) throws IOException {
        try {
            SslContext context = SslContextBuilder.forServer(
                            files.certificate().toFile(), files.key().toFile())
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
            return new Loaded(
                    context, rehearse(context).getNotAfter().toInstant().toEpochMilli());
        } catch (IllegalArgumentException | SSLException | DecoderException cause) {
            throw new IOException(
                    files.certificate() + " and " + files.key() + " must hold a PEM certificate chain and its own"
                            + " unencrypted PKCS #8 key (`openssl pkey` converts one)",
                    cause);
        }
    }

    /** Shakes hands with itself in memory, since a key that belongs to another certificate loads without complaint. */
    private static X509Certificate rehearse(SslContext context) throws SSLException {
        SslHandler asking = SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT);
        var client = new EmbeddedChannel(asking);
        var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
        try {
            for (int i = 0; i < MOST_HANDSHAKE_FLIGHTS; i++) {
                for (Object bytes; (bytes = client.readOutbound()) != null; ) server.writeInbound(bytes);
                for (Object bytes; (bytes = server.readOutbound()) != null; ) client.writeInbound(bytes);
            }
            return (X509Certificate) asking.engine().getSession().getPeerCertificates()[0];
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }
}
