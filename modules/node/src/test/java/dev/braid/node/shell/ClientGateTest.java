package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.braid.gateway.http.HttpLimits;
import dev.braid.gateway.http.HttpServer;
import dev.braid.gateway.metrics.NodeMetrics;
import dev.braid.platform.FreePorts;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Each test begins with a request that is held for an hour. */
@EnabledOnOs(OS.LINUX)
class ClientGateTest {
    private static final int FLOOD = 900;

    private final CompletableFuture<Integer> servedByThen = new CompletableFuture<>();
    private final NettyLoop loop = new NettyLoop(Sockets.EPOLL, servedByThen::completeExceptionally);
    private final InetSocketAddress address = new InetSocketAddress("127.0.0.1", FreePorts.one());
    private final Semaphore served = new Semaphore(0);
    private final Socket client = new Socket();
    private long workNanos;

    @BeforeEach
    void holdARequest() throws IOException {
        var server = new HttpServer(loop.eventLoop(), loop, HttpLimits.forThisProcess(), null, new NodeMetrics());
        server.serveWith(_ -> {
            LockSupport.parkNanos(workNanos);
            served.release();
        });
        loop.clientsUse(address.getPort());
        bind(() -> server.bind(loop.sockets().serverChannels(), address));
        client.connect(address);
        var held = new CompletableFuture<Void>();
        loop.execute(() -> loop.afterPendingInput(() -> {
            loop.holdClientsUntil(loop.nanos() + TimeUnit.HOURS.toNanos(1));
            held.complete(null);
        }));
        held.join();
        request(client);
    }

    private static void request(Socket socket) throws IOException {
        socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    }

    @AfterEach
    void close() throws IOException {
        loop.close();
        client.close();
    }

    @Test
    void aLaterDatagramOvertakesIt() throws IOException {
        var network = new UdpNetwork(loop, new NodeMetrics());
        network.listen((_, _, _) -> loop.schedule(20_000_000, this::count));
        bind(() -> network.bind(address));
        try (var node = new DatagramSocket()) {
            node.send(new DatagramPacket(new byte[10], 10, address));
        }
        assertThat(servedAfter(_ -> {})).isZero();
    }

    @Test
    void aMarkerNeverOvertakesIt() {
        assertThat(servedAfter(then -> {
                    loop.afterPendingInput(then);
                    loop.holdClientsUntil(loop.nanos() + TimeUnit.HOURS.toNanos(1));
                }))
                .isOne();
    }

    @Test
    void timersOvertakeAFloodOfRequestsAndAMarkerDoesNot() throws IOException {
        var flood = new ArrayList<Socket>();
        for (int i = 0; i < FLOOD; i++) flood.add(new Socket(address.getAddress(), address.getPort()));
        var accepted = new CompletableFuture<Void>();
        loop.execute(() -> loop.afterPendingInput(() -> accepted.complete(null)));
        accepted.join();

        var servedAtTimer = new CompletableFuture<Integer>();
        int servedAtMarker = servedAfter(then -> {
            workNanos = 200_000;
            for (Socket socket : flood) assertThatCode(() -> request(socket)).doesNotThrowAnyException();
            loop.schedule(5_000_000, () -> servedAtTimer.complete(served.availablePermits()));
            loop.afterPendingInput(then);
        });
        for (Socket socket : flood) socket.close();

        assertThat(servedAtTimer.join()).isLessThan(FLOOD / 2);
        assertThat(servedAtMarker).isEqualTo(FLOOD + 1);
    }

    @Test
    void theEndOfATickReadsIt() {
        assertThat(servedAfter(loop::readClients)).isOne();
    }

    @Test
    void aHoldEndsByItself() throws InterruptedException {
        loop.execute(() -> loop.holdClientsUntil(loop.nanos() + 1_000_000));
        assertThat(served.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
    }

    private int servedAfter(Consumer<Runnable> step) {
        loop.execute(() -> step.accept(this::count));
        return servedByThen.orTimeout(60, TimeUnit.SECONDS).join();
    }

    private void count() {
        servedByThen.complete(served.availablePermits());
    }

    private void bind(Supplier<Future<Void>> binding) {
        CompletableFuture.supplyAsync(binding, loop::execute).join().syncUninterruptibly();
    }
}
