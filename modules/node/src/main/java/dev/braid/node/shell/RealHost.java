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
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This machine, and the loops that a node has started on it for its shards. */
public final class RealHost implements Host, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RealHost.class);

    /** One loop holds about eight times as much, and shards take half a minute to get their share. */
    private static final int HEAVY_MICROS_PER_SECOND = 250_000;

    private static final Path UPTIME = Path.of("/proc/uptime"), SHARED_MEMORY = Path.of("/dev/shm");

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

    /** The file is written before it is mapped, since a full file system would otherwise end the process at the first store. */
    @Override
    public ByteBuffer bootMemory(String name, int bytes) {
        Path file = SHARED_MEMORY.resolve("braid-" + Digest.of(name));
        try (var channel = FileChannel.open(
                file,
                Set.of(
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        LinkOption.NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            if (channel.size() < bytes) channel.write(ByteBuffer.allocate(bytes), 0);
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
        } catch (IOException unusable) {
            LOG.warn(
                    "{} can't be used, so a restart of this node will need both of its trio's other members: {}",
                    file,
                    unusable.toString());
            return ByteBuffer.allocate(bytes);
        }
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
