package dev.braid.node;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.SecretPermissions;
import dev.braid.gateway.http.Certificate;
import dev.braid.node.shell.HostPort;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node listens, and with which certificate. A start and a standby both find that here, so what would end the one refuses the other. */
record Endpoints(
        InetSocketAddress peer,
        InetSocketAddress http,
        @Nullable InetSocketAddress postgres,
        @Nullable Certificate certificate) {
    private static final Logger LOG = LoggerFactory.getLogger(Endpoints.class);

    static Endpoints of(ClusterFile cluster, NodeId self) throws IOException {
        ClusterFile.Bind bind = cluster.bind(self);
        InetSocketAddress peer = resolve(bind.peer()), http = resolveForTokens(cluster, "HTTP", bind.http());
        closeSecrets(cluster);
        return new Endpoints(
                peer,
                http,
                bind.postgres() instanceof String address ? resolveForTokens(cluster, "PostgreSQL", address) : null,
                cluster.tls() == null ? null : new Certificate(cluster.tls()));
    }

    static void closeSecrets(ClusterFile cluster) throws IOException {
        for (Path file : cluster.secretFiles())
            if (SecretPermissions.closeIfExposed(file))
                LOG.warn(
                        "Every user of this machine could read {}, so their access has been taken away."
                                + " If one of them may have read it, change it",
                        file);
    }

    private static InetSocketAddress resolveForTokens(ClusterFile cluster, String protocol, String address)
            throws IOException {
        InetSocketAddress resolved = lookUp(address);
        if (cluster.tls() == null
                && !cluster.plaintextHttp()
                && !resolved.getAddress().isLoopbackAddress())
            throw new MalformedException("plain " + protocol + " on " + address + " would show tokens to the"
                    + " network; set tls in the cluster file, or plaintext_http: true, or use a loopback address");
        return resolve(address);
    }

    /** A standby's node still has the port, so any other shows that the address is this machine's. */
    private static InetSocketAddress resolve(String address) throws IOException {
        InetSocketAddress resolved = lookUp(address);
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(resolved.getAddress(), 0));
        } catch (IOException cause) {
            throw new IOException("can't listen on " + address + ": " + cause.getMessage(), cause);
        }
        return resolved;
    }

    private static InetSocketAddress lookUp(String address) throws IOException {
        InetSocketAddress resolved = HostPort.resolve(address);
        if (resolved.isUnresolved()) throw new IOException("can't listen on " + address + ": the name is unknown");
        return resolved;
    }
}
