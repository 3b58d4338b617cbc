package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.platform.Connections;
import dev.braid.platform.FreePorts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TcpConnectionsTest {
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @EnumSource(Sockets.class)
    void aConnectionLeadsToTheLoopWithTheDiallersNumber(Sockets sockets) throws Exception {
        int port = FreePorts.one();
        try (var first = new NettyLoop(sockets, cause -> events.add(cause.toString()));
                var second = first.startAnother("second");
                var third = first.startAnother("third")) {
            var own = new TcpConnections(first, new WorkerPool("dns", 1));
            Connections ofSecond = own.forLoop(second, 2);
            Connections ofAnotherNode = new TcpConnections(first, new WorkerPool("dns", 1)).forLoop(third, 3);
            own.accept(_ -> new Noting());
            ofSecond.accept(_ -> new Noting());
            own.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                    .sync();

            assertThat(greet(first, own, port)).isEqualTo("3 bytes on loop");
            assertThat(greet(second, ofSecond, port)).isEqualTo("3 bytes on second");
            assertThat(greet(third, ofAnotherNode, port)).isEqualTo("closed on third");
        }
    }

    private String greet(NettyLoop loop, Connections connections, int port) throws InterruptedException {
        loop.execute(
                () -> connections.connect("127.0.0.1:" + port, new Noting()).send(new byte[3], 0, 3));
        return events.poll(30, TimeUnit.SECONDS);
    }

    private final class Noting implements Connections.Listener {
        @Override
        public void received(byte[] buffer, int offset, int length) {
            events.add(length + " bytes on " + Thread.currentThread().getName());
        }

        @Override
        public void closed() {
            events.add("closed on " + Thread.currentThread().getName());
        }
    }
}
