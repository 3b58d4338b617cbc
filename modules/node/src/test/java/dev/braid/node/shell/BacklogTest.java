package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.http.HttpLimits;
import dev.braid.gateway.http.HttpServer;
import dev.braid.gateway.metrics.NodeMetrics;
import dev.braid.platform.FreePorts;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What queues up in the kernel while the loop is busy is taken in a few passes, since a busy loop makes few. */
class BacklogTest {
    private static final int WAITING = 100;

    private final CompletableFuture<Integer> passesTaken = new CompletableFuture<>();
    private final NettyLoop loop = new NettyLoop(Sockets.best(), passesTaken::completeExceptionally);
    private final List<AutoCloseable> clients = new ArrayList<>();
    private final InetSocketAddress address = new InetSocketAddress("127.0.0.1", FreePorts.one());
    private int passes;
    private int taken;

    @AfterEach
    void close() throws Exception {
        loop.close();
        for (AutoCloseable client : clients) client.close();
    }

    @Test
    void connections() {
        listen(_ -> take());
        assertTakenAtOnce(this::request);
    }

    @Test
    void aMarkerFollowsEveryRequestThatHadArrived() {
        listen(_ -> taken++);
        var takenAtMarker = new CompletableFuture<Integer>();
        loop.execute(() -> {
            try {
                for (int i = 0; i < 600; i++) clients.add(request());
            } catch (IOException e) {
                takenAtMarker.completeExceptionally(e);
            }
            loop.afterPendingInput(() -> takenAtMarker.complete(taken));
        });
        assertThat(takenAtMarker.orTimeout(60, TimeUnit.SECONDS).join()).isEqualTo(600);
    }

    @Test
    void datagrams() {
        var network = new UdpNetwork(loop, new NodeMetrics());
        network.listen((_, _, _) -> take());
        CompletableFuture.supplyAsync(() -> network.bind(address), loop::execute)
                .join()
                .syncUninterruptibly();
        assertTakenAtOnce(() -> {
            var client = new DatagramSocket();
            client.send(new DatagramPacket(new byte[10], 10, address));
            return client;
        });
    }

    private void listen(HttpServer.Handler handler) {
        var server = new HttpServer(loop.eventLoop(), loop, HttpLimits.forThisProcess(), null, new NodeMetrics());
        server.serveWith(handler);
        CompletableFuture.supplyAsync(() -> server.bind(loop.sockets().serverChannels(), address), loop::execute)
                .join()
                .syncUninterruptibly();
    }

    private Socket request() throws IOException {
        var client = new Socket(address.getAddress(), address.getPort());
        client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        return client;
    }

    private void assertTakenAtOnce(Callable<AutoCloseable> arrival) {
        loop.execute(() -> {
            try {
                for (int i = 0; i < WAITING; i++) clients.add(arrival.call());
            } catch (Exception e) {
                passesTaken.completeExceptionally(e);
            }
            loop.atEndOfPass(() -> passes++);
        });
        assertThat(passesTaken.orTimeout(60, TimeUnit.SECONDS).join()).isLessThan(8);
    }

    private void take() {
        if (++taken == WAITING) passesTaken.complete(passes);
    }
}
