package dev.braid.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node is told at its start. The topology, scripts, peak and retention only seed the catalog, which wins once the
 * cluster has formed. The rest belongs to the machine and applies at every start.
 *
 * @param secrets the first is current, and the others are still accepted
 * @param relayBytesPerSecond the most that the node passes on for others, however much it could spare
 * @param binds only for the nodes that listen on other addresses than they advertise
 */
public record ClusterFile(
        Topology topology,
        List<byte[]> secrets,
        List<Script> scripts,
        Peak peak,
        long keepWindows,
        OptionalLong retentionBytes,
        long relayBytesPerSecond,
        boolean plaintextHttp,
        @Nullable Tls tls,
        Map<NodeId, Bind> binds,
        Live live,
        @Nullable Path file,
        @Nullable Path secretFile) {
    public static final long DEFAULT_KEEP_WINDOWS = 24 * 3600;
    public static final long LEAST_KEEP_WINDOWS = 60;

    /** A SQL file's name, for messages, and its text. */
    public record Script(String name, String text) {}

    /** The most rows that the cluster expects, and the queries that have so many keys that they need slices for those. */
    public record Peak(double rowsPerSecond, List<String> queries) {
        public static final Peak NONE = new Peak(0, List.of());
    }

    /** The settings that a running node takes from a changed file. */
    public record Live(@Nullable AlertmanagerSettings alertmanager, TenantQuotas tenantQuotas) {
        public static Live read(Path file) throws IOException {
            return new ClusterFileReader(file).readLive();
        }

        /** The further files that they come from. */
        public List<Path> files() {
            return alertmanager == null ? List.of() : alertmanager.files();
        }
    }

    /** PEM files. */
    public record Tls(Path certificate, Path key) {}

    /** The {@code host:port} addresses that a node listens on. Few serve PostgreSQL's protocol. */
    public record Bind(String peer, String http, @Nullable String postgres) {
        public Bind(String peer, String http) {
            this(peer, http, null);
        }
    }

    /** A cluster with default settings and no files. */
    public static ClusterFile of(Topology topology, byte[] secret, String sql) {
        return of(topology, secret, sql, Peak.NONE);
    }

    public static ClusterFile of(Topology topology, byte[] secret, String sql, Peak peak) {
        return new ClusterFile(
                topology,
                List.of(secret),
                List.of(new Script("script", sql)),
                peak,
                DEFAULT_KEEP_WINDOWS,
                OptionalLong.empty(),
                Long.MAX_VALUE,
                true,
                null,
                Map.of(),
                new Live(null, TenantQuotas.DEFAULT),
                null,
                null);
    }

    /** Reads the file and those that it names. A mistake is a {@code MalformedException} with its place and fix. */
    public static ClusterFile read(Path file) throws IOException {
        return new ClusterFileReader(file).read();
    }

    public Bind bind(NodeId id) {
        Node node = topology.node(id);
        return binds.getOrDefault(id, new Bind(node.peer(), node.http()));
    }

    /** The secret's file and the TLS key's, where there are any. */
    public List<Path> secretFiles() {
        return Stream.of(secretFile, tls == null ? null : tls.key())
                .filter(Objects::nonNull)
                .toList();
    }
}
