package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Connections;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.FreePorts;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class ShellTest {
    private static final NodeId SELF = new NodeId("ams-1");

    @TempDir
    Path directory;

    private final BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
    private NettyLoop loop = new NettyLoop(Sockets.best(), seen::add);

    @AfterEach
    void stop() {
        loop.close();
        assertThat(seen).isEmpty();
    }

    @Test
    void everyEscapingExceptionIsFatal() throws InterruptedException {
        var broken = new IllegalStateException();
        Runnable failing = () -> {
            throw broken;
        };
        loop.execute(() -> {
            loop.defer(failing);
            loop.schedule(1, failing);
            loop.offload(Loop.Priority.PROTECTED_QUERY, () -> 1, _ -> failing.run());
            loop.offload(
                    Loop.Priority.BACKGROUND,
                    () -> {
                        throw broken;
                    },
                    _ -> {});
            failing.run();
        });
        for (int i = 0; i < 5; i++) assertThat(seen.take()).isSameAs(broken);
    }

    @Test
    void timersRunWhileATaskKeepsDeferringItselfAndBackgroundWorkIsStuck() throws InterruptedException {
        var stop = new CompletableFuture<Void>();
        loop.execute(() -> {
            deferUntil(stop);
            for (int i = 0; i < 20; i++) loop.offload(Loop.Priority.BACKGROUND, stop::join, _ -> {});
            loop.schedule(1000, () -> seen.add("cancelled")).cancel();
            loop.schedule(Long.MAX_VALUE, () -> seen.add("never"));
            loop.schedule(5_000_000, () -> loop.offload(Loop.Priority.PROTECTED_QUERY, () -> "live", seen::add));
        });
        assertThat(seen.take()).isEqualTo("live");
        stop.complete(null);
    }

    @ParameterizedTest
    @EnumSource
    void recordsCrossAConnectionWholeAndItsEndIsHeard(Sockets sockets) throws Exception {
        loop.close();
        loop = new NettyLoop(sockets == Sockets.EPOLL ? Sockets.best() : sockets, seen::add);
        int port = FreePorts.one();
        var listener = new Connections.Listener() {
            @Override
            public void received(byte[] buffer, int offset, int length) {
                seen.add(length + " ending in " + buffer[offset + length - 1]);
            }

            @Override
            public void closed() {
                seen.add("closed");
            }
        };
        List<Integer> sizes = List.of(1, 700_000, 5, Connections.MAX_RECORD_BYTES);
        var dialled = new CompletableFuture<Connections.Connection>();
        loop.execute(() -> {
            var connections = new TcpConnections(loop, new WorkerPool("dns", 1));
            connections.accept(_ -> listener);
            connections
                    .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                    .addListener(_ -> {
                        Connections.Connection connection = connections.connect("127.0.0.1:" + port, listener);
                        for (int size : sizes) {
                            var record = new byte[size];
                            record[size - 1] = 7;
                            connection.send(record, 0, size);
                        }
                        dialled.complete(connection);
                    });
        });
        for (int size : sizes) assertThat(seen.take()).isEqualTo(size + " ending in 7");
        loop.execute(dialled.join()::close);
        assertThat(seen.take()).isEqualTo("closed");
    }

    @ParameterizedTest
    @EnumSource
    void datagramsOfMixedSizesArriveWholeAndInOrder(Sockets sockets) throws Exception {
        loop.close();
        loop = new NettyLoop(sockets == Sockets.EPOLL ? Sockets.best() : sockets, seen::add);
        int port = FreePorts.one();
        var network = new UdpNetwork(loop, Metrics.NONE);
        network.listen((buffer, offset, length) -> seen.add(Arrays.copyOfRange(buffer, offset, offset + length)));
        CompletableFuture.supplyAsync(() -> network.bind(new InetSocketAddress("127.0.0.1", port)), loop::execute)
                .join()
                .sync();
        var random = new Random(1);
        for (int round = 0; round < 50; round++) {
            var datagrams = new ArrayList<byte[]>();
            for (int i = 0; i < 60; i++) {
                datagrams.add(new byte[random.nextInt(round + 1) == 0 ? random.nextInt(1, 1453) : 1452]);
                random.nextBytes(datagrams.getLast());
            }
            loop.execute(() -> datagrams.forEach(bytes -> network.send("127.0.0.1:" + port, bytes, 0, bytes.length)));
            for (byte[] sent : datagrams)
                assertThat(seen.poll(20, TimeUnit.SECONDS)).isEqualTo(sent);
        }
    }

    @Test
    void aSiteWhoseNamesGetNoAnswerHoldsUpNoOtherName() throws Exception {
        var own = new InetSocketAddress("127.0.0.1", FreePorts.one());
        var serversReturn = new CompletableFuture<InetSocketAddress>();
        var heard = new CompletableFuture<Void>();
        var network = new UdpNetwork(loop, Metrics.NONE, name -> name.startsWith("near") ? own : serversReturn.join());
        network.listen((_, _, _) -> heard.complete(null));
        CompletableFuture.supplyAsync(() -> network.bind(own), loop::execute)
                .join()
                .sync();
        for (int tries = 0; tries < 2000 && !heard.isDone(); tries++) {
            loop.execute(() -> {
                for (int far = 0; far < 9; far++) network.send("far-" + far + ":1", new byte[1], 0, 1);
                network.send("near:1", new byte[1], 0, 1);
            });
            Thread.sleep(10);
        }
        assertThat(heard).isDone();
        serversReturn.complete(own);
    }

    @Test
    void syncsAnswerInOrderThroughARenameAndAClose() throws Exception {
        byte[] content = new byte[1_000_000];
        new Random(1).nextBytes(content);
        try (var disk = new DataDirectory(directory, SELF, loop, Metrics.NONE)) {
            loop.execute(() -> {
                DiskFile file = disk.open("a/b/draft");
                file.write(0, content, 0, content.length);
                file.sync(() -> seen.add(1));
                disk.rename("a/b/draft", "a/c/kept");
                file.truncate(900_000);
                file.sync(() -> seen.add(2));
                file.sync(() -> seen.add(3));
                file.close();
            });
            assertThat(List.of(seen.take(), seen.take(), seen.take())).containsExactly(1, 2, 3);
            loop.execute(() -> {
                var read = new byte[content.length];
                seen.add(Arrays.copyOf(read, disk.open("a/c/kept").read(0, read, 0, read.length)));
            });
            assertThat(seen.take()).isEqualTo(Arrays.copyOf(content, 900_000));
            assertThat(disk.list("a")).containsExactly("a/c/kept");
            assertThat(disk.list("none")).isEmpty();
        }
    }

    @Test
    void aFilesBirthOutlivesChangesAndIsNotACopys() throws Exception {
        try (var disk = new DataDirectory(directory, SELF, loop, Metrics.NONE)) {
            Path log = Files.setLastModifiedTime(Files.createFile(directory.resolve("log")), FileTime.fromMillis(1000));
            long birth = disk.birth("log");
            assumeTrue(birth != 0, "the file system keeps creation times");
            Thread.sleep(50);
            Files.setLastModifiedTime(Files.writeString(log, "more"), FileTime.fromMillis(2000));
            Files.copy(log, directory.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
            assertThat(disk.birth("log")).isEqualTo(birth);
            assertThat(disk.birth("copy")).isNotIn(0L, birth);
            assertThat(disk.birth("none")).isZero();
        }
    }

    @Test
    void aVolumeThatGivesNoSizeIsNotFull() throws IOException {
        try (var disk = new DataDirectory(directory, SELF, loop, Metrics.NONE)) {
            assertThat(disk.freeBytes("unmeasurable")).isGreaterThan(1L << 30);
        }
    }

    @Test
    void aDirectoryGoesWithItsLastFileEvenDuringASync() throws Exception {
        try (var disk = new DataDirectory(directory, SELF, loop, Metrics.NONE)) {
            loop.execute(() -> {
                disk.open("a/kept").close();
                for (int i = 0; i < 50; i++) {
                    DiskFile file = disk.open("a/" + i + "/b/gone");
                    file.sync(() -> seen.add("synced"));
                    file.close();
                    disk.delete("a/" + i + "/b/gone");
                }
            });
            for (int i = 0; i < 50; i++) assertThat(seen.take()).isEqualTo("synced");
            assertThat(directory.resolve("a").toFile().list()).containsExactly("kept");
        }
    }

    @Test
    void aDirectoryThatIsALinkListsItsFiles(@TempDir Path volume) throws IOException {
        Files.createFile(volume.resolve("kept"));
        Files.createFile(Files.createDirectory(volume.resolve("lost+found")).resolve("#12"));
        Files.createSymbolicLink(Files.createDirectory(directory.resolve("a")).resolve("b"), volume);
        try (var disk = new DataDirectory(directory, SELF, loop, Metrics.NONE)) {
            assertThat(disk.list("a/b")).containsExactly("a/b/kept");
            assertThat(disk.list("a")).containsExactly("a/b/kept");
        }
    }

    @Test
    void aFullDiskIsNoOrdinaryError() throws IOException {
        try (var disk = new DataDirectory(directory, SELF, loop, Metrics.NONE)) {
            assertThat(disk.failure(directory, new IOException("No space left on device")))
                    .isInstanceOf(DiskFullException.class);
            assertThatThrownBy(() -> disk.open("lock/inside")).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void aDirectoryOfAnEarlierReleaseOpensAndOneOfALaterReleaseIsLeftAlone() throws IOException {
        Path owner = directory.resolve("owner");
        Files.writeString(owner, "Braid data, format 1, of the node " + SELF + "\n");
        new DataDirectory(directory, SELF, loop, Metrics.NONE).close();
        assertThat(owner).content().startsWith("Braid data, format 5, of the node " + SELF + "\n");

        Files.writeString(owner, "Braid data, format 6, of the node " + SELF + "\n");
        assertThatThrownBy(() -> new DataDirectory(directory, SELF, loop, Metrics.NONE))
                .hasMessageContaining("a later release");
        assertThat(owner).content().contains("format 6");
    }

    @Test
    void aDirectoryServesOneNodeAndOneProcess() throws IOException {
        try (var _ = new DataDirectory(directory, SELF, loop, Metrics.NONE)) {
            assertThatThrownBy(() -> new DataDirectory(directory, SELF, loop, Metrics.NONE))
                    .hasMessageContaining("in use");
        }
        assertThatThrownBy(() -> new DataDirectory(directory, new NodeId("ams-2"), loop, Metrics.NONE))
                .hasMessageContaining("ams-1");
        new DataDirectory(directory, SELF, loop, Metrics.NONE).close();
    }

    private void deferUntil(CompletableFuture<Void> stop) {
        if (!stop.isDone()) loop.defer(() -> deferUntil(stop));
    }
}
