package dev.braid.node;

import dev.braid.api.Api;
import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.SecretFile;
import dev.braid.control.Control;
import dev.braid.gateway.Backend;
import dev.braid.gateway.Gateway;
import dev.braid.gateway.access.Quotas;
import dev.braid.gateway.alerts.Alerts;
import dev.braid.gateway.http.Certificate;
import dev.braid.gateway.http.HttpLimits;
import dev.braid.gateway.http.HttpServer;
import dev.braid.gateway.metrics.NodeMetrics;
import dev.braid.history.History;
import dev.braid.history.ask.Tables;
import dev.braid.history.job.Caps;
import dev.braid.history.keep.LiveResults;
import dev.braid.history.postgres.PostgresServer;
import dev.braid.history.rows.LiveLogs;
import dev.braid.history.sites.LiveCluster;
import dev.braid.ingest.Ingest;
import dev.braid.node.shell.DataDirectory;
import dev.braid.node.shell.HeapToucher;
import dev.braid.node.shell.NettyLoop;
import dev.braid.node.shell.Niceness;
import dev.braid.node.shell.RealHost;
import dev.braid.node.shell.Sockets;
import dev.braid.node.shell.UdpNetwork;
import dev.braid.node.shell.UncountedHeap;
import dev.braid.node.shell.WarmUp;
import dev.braid.platform.Platform;
import dev.braid.platform.Releases;
import dev.braid.platform.Warning;
import dev.braid.tables.Caller;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member on real sockets and a real disk, with its gateway. */
public final class RunningNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);
    private static final long STOP_NOTE_MILLIS = 1000;

    /** What a node takes from its process. {@code fatal} gets any exception that escapes on the node's threads. */
    public record Shell(
            Sockets sockets, HttpLimits limits, WarmUp warmUp, Releases releases, Consumer<Throwable> fatal) {}

    private final ClusterFile cluster;
    private final NodeId self;
    private final Path data;
    private final NodeMetrics metrics = new NodeMetrics();
    private final WarmUp warmUp;
    private final @Nullable PostgresServer postgres;
    private final NettyLoop loop;
    private final DataDirectory disk;
    private final RealHost host;
    private final UncountedHeap uncounted;
    private final List<FileWatch<?>> watches = new ArrayList<>();
    private List<byte[]> secretsInUse;
    private @Nullable Alerts alerts;
    private @Nullable Gateway servedGateway;
    private volatile @Nullable History history;
    private volatile @Nullable Ingest ingest;
    private volatile @Nullable ClientLoops clientLoops;

    /** Returns once it listens. {@code boot} runs on the loop. */
    public RunningNode(ClusterFile cluster, NodeId self, Path data, Shell shell, Function<Platform, NodeCore> boot)
            throws IOException {
        this.cluster = cluster;
        this.self = self;
        this.data = data;
        secretsInUse = cluster.secrets();
        warmUp = shell.warmUp();
        Endpoints endpoints = Endpoints.of(cluster, self);
        InetSocketAddress peerAddress = endpoints.peer(), httpAddress = endpoints.http();
        Certificate certificate = endpoints.certificate();
        postgres = endpoints.postgres() instanceof InetSocketAddress address ? new PostgresServer(address) : null;
        loop = new NettyLoop(shell.sockets(), shell.fatal());
        uncounted = new UncountedHeap(loop.heap());
        try {
            disk = new DataDirectory(data, self, loop, metrics);
            var network = new UdpNetwork(loop, metrics);
            host = new RealHost(loop, network.connections(), disk, metrics, shell.releases());
            var server = new HttpServer(loop.eventLoop(), loop, shell.limits(), certificate, metrics);
            listen(peerAddress, () -> network.bind(peerAddress));
            loop.execute(
                    () -> start(boot.apply(new Platform(loop, network, disk, metrics, host)), server, certificate));
            loop.clientsUse(httpAddress.getPort());
            // Only now, since a probe that is refused moves on sooner than one that is kept waiting.
            listen(httpAddress, () -> server.bind(shell.sockets().serverChannels(), httpAddress));

            listenForSiteMates(network, peerAddress);
        } catch (IOException refusal) {
            loop.close();
            uncounted.close();
            if (postgres != null) postgres.close();
            throw refusal;
        }
        LOG.info(
                "{} listens for peers on {}, and for {} on {}",
                self,
                cluster.bind(self).peer(),
                certificate == null ? "HTTP" : "HTTPS",
                cluster.bind(self).http());
    }

    ClientLoops clientLoops() {
        return Objects.requireNonNull(clientLoops);
    }

    /** A shutdown hook. The node runs on meanwhile, and nothing but a move to new volumes needs the note. */
    void noteStop() {
        if (!(ingest instanceof Ingest running)) return;
        var synced = new CompletableFuture<Boolean>();
        loop.execute(() -> running.noteStop(() -> synced.complete(true)));
        if (!synced.completeOnTimeout(false, STOP_NOTE_MILLIS, TimeUnit.MILLISECONDS)
                .join()) LOG.warn("This node's logs have not noted its stop, so copies of them will count as backups");
    }

    public void awaitStop() {
        loop.awaitStop();
    }

    @Override
    public void close() throws IOException {
        loop.close();
        uncounted.close();
        host.close();
        if (clientLoops instanceof ClientLoops open) open.close();
        if (postgres != null) postgres.close();
        if (history instanceof History open) open.close();
        disk.close();
    }

    private void start(NodeCore member, HttpServer server, @Nullable Certificate certificate) {
        ingest = member.ingest();
        var backend = new Backend(
                loop,
                self,
                member.ingest(),
                member.results(),
                member.control(),
                member.api(),
                () -> warmUp.isOver() && member.ready(),
                () -> warnings(member));
        History past = startHistory(member);
        var quotas = new Quotas(loop, cluster.live().tenantQuotas(), metrics);
        var gateway = new Gateway(backend, cluster.secrets(), quotas, metrics, past.questions(), server.moves());
        servedGateway = gateway;
        server.serveWith(gateway);
        var clients = new ClientLoops(loop, server, gateway.clientGateways(), metrics);
        var heap = new HeapToucher();
        loop.afterEachSample(() -> {
            clients.review();
            heap.review();
            uncounted.fade();
        });
        clientLoops = clients;
        if (postgres != null)
            postgres.serve(loop.heap(), gateway.admission(), certificate == null ? null : certificate::context);
        warmUp.start(loop);
        var sender = new Alerts(
                loop,
                loop::execute,
                member.results(),
                () -> member.control().catalog() instanceof Catalog catalog
                        ? catalog.queries().stream().map(Query::name).toList()
                        : List.of(),
                metrics);
        alerts = sender;
        sender.use(cluster.live().alertmanager());
        if (cluster.file() instanceof Path file)
            watches.add(new FileWatch<>(
                    loop, List.of(file), ClusterFile.Live::files, () -> ClusterFile.Live.read(file), live -> {
                        sender.use(live.alertmanager());
                        quotas.use(live.tenantQuotas());
                    }));
        Path secretFile = cluster.secretFile();
        if (secretFile != null)
            watches.add(new FileWatch<>(
                    loop,
                    List.of(secretFile),
                    () -> {
                        Endpoints.closeSecrets(cluster);
                        return SecretFile.read(secretFile);
                    },
                    secrets -> {
                        // New keys end the connections inside the site.
                        if (Arrays.deepEquals(secrets.toArray(), secretsInUse.toArray())) return;
                        secretsInUse = secrets;
                        member.secrets(secrets);
                        gateway.secrets(secrets);
                    }));
        if (certificate != null) {
            watches.add(new FileWatch<>(
                    loop,
                    certificate.files(),
                    () -> {
                        Endpoints.closeSecrets(cluster);
                        return certificate.load();
                    },
                    certificate::use));
            metrics.gauge(
                    "braid_tls_expiry_timestamp_seconds",
                    "When the certificate expires",
                    () -> (double) certificate.expiresMillis() / 1000);
        }
    }

    private History startHistory(NodeCore member) {
        Control control = member.control();
        var live = new LiveResults(
                loop::execute, self, member.results(), control::catalog, control::isCurrent, loop.clock());
        var tables = new Tables(name -> {
            var page = new CompletableFuture<byte[]>();
            var request = new Api.Request(
                    "GET",
                    List.of("tables", name, "rows"),
                    Map.of(),
                    new byte[0],
                    Caller.NODE,
                    () -> true,
                    Api.Turn.ALONE,
                    page::isCancelled);
            loop.execute(() -> member.api().handle(request, response -> page.complete(response.json())));
            return page;
        });
        var logs = new LiveLogs(
                loop::execute,
                self,
                host.hardware()::machine,
                control::catalog,
                member.ingest()::sealedLog,
                trio -> control.isCurrent()
                        && member.ingest().trios().stream()
                                .anyMatch(state -> state.trio().equals(trio) && state.ready()),
                member.ingest()::standsApart,
                member.ingest()::mayAwaitArrivals,
                loop.clock(),
                Niceness::lowerThisThread);
        var started = new History(
                data.resolve("history"),
                live,
                logs,
                new LiveCluster(
                        loop::execute, control::confirmCatalog, member.ingest()::readSiteClock, control::readClock),
                tables,
                member.messenger(),
                Caps.forThisMachine(),
                loop.heap(),
                History.PAUSE);
        control.watch(catalog -> started.catalog(control.clusterId(), catalog));
        control.reportHistory(this::servicesWarnings, started::isCopyingRows, started::gaps);
        member.replicas().readHistoryFrom(started.expiredWindows());
        history = started;
        return started;
    }

    private List<Warning> warnings(NodeCore member) {
        var warnings = new ArrayList<>(member.warnings());
        if (alerts != null) warnings.addAll(alerts.warnings());
        warnings.addAll(servicesWarnings());
        return warnings;
    }

    /** Those from outside the node's core that `status` shows too. */
    private List<Warning> servicesWarnings() {
        var warnings = new ArrayList<Warning>();
        if (history instanceof History open) warnings.addAll(open.warnings());
        if (servedGateway != null) warnings.addAll(servedGateway.warnings());
        watches.forEach(watch -> warnings.addAll(watch.warnings()));
        return warnings;
    }

    /** A cluster file may give HTTP the same port number, and the node works without these connections. */
    private void listenForSiteMates(UdpNetwork network, InetSocketAddress address) {
        try {
            listen(address, () -> network.connections().bind(address));
        } catch (IOException taken) {
            LOG.warn("Site mates will send datagrams, at some cost in CPU: TCP {}", taken.getMessage());
        }
    }

    private void listen(InetSocketAddress address, Supplier<Future<Void>> bind) throws IOException {
        Future<Void> bound =
                CompletableFuture.supplyAsync(bind, loop::execute).join().awaitUninterruptibly();
        if (!bound.isSuccess())
            throw new IOException("can't listen on " + address.getHostString() + ":" + address.getPort() + ": "
                    + bound.cause().getMessage());
    }
}
