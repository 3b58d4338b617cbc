package dev.braid.node.release;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.cluster.ClusterFile;
import dev.braid.node.shell.DataDirectory;
import dev.braid.node.shell.Fatal;
import dev.braid.node.shell.HostPort;
import dev.braid.node.shell.NettyLoop;
import dev.braid.node.shell.Sockets;
import dev.braid.node.shell.WarmUp;
import dev.braid.platform.Loop;
import dev.braid.platform.Release;
import dev.braid.platform.Releases.Stage;
import dev.braid.platform.Releases.Standby;
import dev.braid.sql.CachingPlanner;
import dev.braid.upgrade.Upgrade;
import dev.braid.wire.Formats;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A standby's own side of a handover. It changes nothing until its node has ended in its favour. */
public final class Successor {
    private static final Logger LOG = LoggerFactory.getLogger(Successor.class);

    /** Names the release that {@code bin/braid} starts on a data directory. */
    private static final String MARK = "release";

    /** The variable that has the protocol of the node. */
    static final String PREDECESSOR = "BRAID_NODES_PROTOCOL";

    private static final int STOPPED = 143;
    private static final long LOOK_MILLIS = 200;
    private static final long MARK_AGAIN_NANOS = 10_000_000_000L;
    private static final int PORT_TRIES = 400;

    /** Does all that a start does with the cluster file, short of listening. */
    public interface Settings {
        ClusterFile.Bind read() throws IOException;
    }

    private record Checked(ClusterFile.Bind ports, Standby verdict) {}

    private final HandoverFiles files;
    private final Path data;

    public Successor(Path handover, Path data) {
        files = new HandoverFiles(handover);
        this.data = data;
    }

    /** Returns once the directory and the ports are this process's, with {@link dev.braid.platform.Releases#inherited}. */
    public Set<String> takeOver(Settings settings, WarmUp warmUp) throws IOException, InterruptedException {
        Thread.ofPlatform().daemon().name("keeper").start(this::endWithKeeper);
        var turn = new FutureTask<>(this::awaitTurn);
        Thread.ofPlatform().daemon().name("lock").start(turn);
        // The conversion then finds its plans made.
        var planner = new CachingPlanner();
        check(settings, planner);
        try (var loop = new NettyLoop(Sockets.best(), Fatal::halt)) {
            loop.execute(() -> warmUp.start(loop));
            while (!CompletableFuture.supplyAsync(warmUp::isOver, loop::execute).join()) Thread.sleep(LOOK_MILLIS);
        }
        try {
            if (!String.valueOf(Formats.PROTOCOL).equals(System.getenv(PREDECESSOR)))
                Rehearsal.run(files.directory().resolve("rehearsal"), planner);
        } catch (IOException | RuntimeException failure) {
            LOG.warn("The standby is less warm, since its rehearsal failed: {}", failure.toString());
        }
        // Warming up takes a while, in which files may have changed.
        Checked checked = check(settings, planner);
        files.writeVerdict(checked.verdict);
        while (!isOver(turn))
            if (!files.hasVerdict()) {
                checked = check(settings, planner);
                files.writeVerdict(checked.verdict);
            }
        try (var _ = turn.get()) {
            Set<String> merged = Set.copyOf(Objects.requireNonNull(files.readMerged()));
            files.delete();
            LOG.info("Braid {} takes over", Release.VERSION);
            Upgrade.run(data, planner, this::mark);
            awaitPorts(checked.ports);
            return merged;
        } catch (ExecutionException failure) {
            throw new IOException(failure.getCause());
        }
    }

    private Checked check(Settings settings, CachingPlanner planner) throws IOException {
        try {
            return new Checked(
                    settings.read(),
                    new Standby(Release.VERSION, Stage.READY, Formats.OWN, Upgrade.check(data, planner)));
        } catch (IOException | MalformedException refusal) {
            files.writeVerdict(Standby.refused(Release.VERSION, String.valueOf(refusal.getMessage())));
            throw refusal;
        }
    }

    private static boolean isOver(FutureTask<?> task) throws InterruptedException {
        try {
            task.get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // The caller reads the outcome.
        }
        return task.isDone();
    }

    /** A node that dies takes its standby with it, or its keeper would wait for that. */
    private FileChannel awaitTurn() throws IOException {
        var lock = FileChannel.open(data.resolve(DataDirectory.LOCK), WRITE);
        lock.lock();
        if (files.readMerged() == null) end();
        return lock;
    }

    /** Until then a restart goes back to the release before, unless the directory has been converted. */
    public void noteReady(Loop loop) {
        try {
            mark();
        } catch (IOException cause) {
            LOG.warn("A restart would go back to the release before, since {}", cause.toString());
            loop.schedule(MARK_AGAIN_NANOS, () -> noteReady(loop));
        }
    }

    private void mark() throws IOException {
        Path draft = Files.writeString(
                data.resolve(MARK + ".new"), Release.VERSION + "\n", CREATE, TRUNCATE_EXISTING, WRITE, DSYNC);
        Files.move(draft, data.resolve(MARK), StandardCopyOption.ATOMIC_MOVE);
        try (var directory = FileChannel.open(data)) {
            directory.force(true);
        }
    }

    private void endWithKeeper() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException cause) {
            LOG.debug("The keeper's pipe is broken", cause);
        }
        end();
    }

    private void end() {
        files.delete();
        System.exit(STOPPED);
    }

    /** The kernel may free the lock a moment before them. */
    private static void awaitPorts(ClusterFile.Bind ports) throws InterruptedException {
        for (int tries = 0; tries < PORT_TRIES; tries++)
            try {
                new DatagramSocket(HostPort.resolve(ports.peer())).close();
                for (String address : Stream.concat(
                                Stream.of(ports.peer(), ports.http()), Stream.ofNullable(ports.postgres()))
                        .toList())
                    try (var socket = new ServerSocket()) {
                        socket.bind(HostPort.resolve(address));
                    }
                return;
            } catch (IOException _) {
                Thread.sleep(5);
            }
    }
}
