package dev.braid.node.shell;

import dev.braid.platform.Hardware;
import dev.braid.platform.Host;
import dev.braid.platform.Metrics;
import dev.braid.platform.Network;
import dev.braid.platform.Platform;
import dev.braid.platform.Releases;
import dev.braid.platform.Uptime;
import dev.braid.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** This machine, and the loops that a node has started on it for its shards. */
public final class RealHost implements Host, AutoCloseable {
    /** One loop holds about eight times as much, and shards take half a minute to get their share. */
    private static final int HEAVY_MICROS_PER_SECOND = 250_000;

    private static final Path UPTIME = Path.of("/proc/uptime");

    private final NettyLoop own;
    private final TcpConnections connections;
    private final DataDirectory disk;
    private final Metrics metrics;
    private final Releases releases;
    private final Hardware hardware;
    private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();

    public RealHost(NettyLoop own, TcpConnections connections, DataDirectory disk, Metrics metrics, Releases releases) {
        this.releases = releases;
        this.own = own;
        this.connections = connections;
        this.disk = disk;
        this.metrics = metrics;
        hardware = survey(own.cores());
    }

    @Override
    public Hardware hardware() {
        return hardware;
    }

    @Override
    public Uptime uptime() {
        try {
            double seconds = Double.parseDouble(Files.readString(UPTIME).split(" ", 2)[0]);
            return new Uptime(hardware.machine(), (long) (seconds * 1000));
        } catch (IOException unreadable) {
            // As when the process is out of descriptors. It passes for another boot, so nothing is concluded from it.
            return new Uptime(own.random().nextLong(), 0);
        }
    }

    @Override
    public Releases releases() {
        return releases;
    }

    @Override
    public int heavyMicrosPerSecond() {
        return HEAVY_MICROS_PER_SECOND;
    }

    @Override
    public Platform startLoop(int number) {
        NettyLoop loop = own.startAnother("shard-" + number);
        loops.add(loop);
        return new Platform(
                loop,
                new Network.WithoutDatagrams(connections.forLoop(loop, number)),
                disk.forLoop(loop),
                metrics,
                this);
    }

    /** Call it once the node's loop has ended. */
    @Override
    public void close() {
        loops.forEach(NettyLoop::close);
    }

    /** Containers have their own names and addresses, but see their kernel's boot id. */
    private static Hardware survey(int cores) {
        boolean isTrial = "1".equals(System.getenv("BRAID_TRIAL"));
        try {
            String boot = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                    .getFirst();
            long all = Files.readAllLines(Path.of("/proc/stat")).stream()
                    .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
                    .count();
            return new Hardware(Digest.of(boot).low(), cores, (int) all, isTrial);
        } catch (IOException notLinux) {
            return new Hardware(new SecureRandom().nextLong(), cores, cores, isTrial);
        }
    }
}
