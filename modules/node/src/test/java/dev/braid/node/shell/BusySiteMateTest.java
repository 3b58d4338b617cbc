package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.ingest.link.Envelope;
import dev.braid.ingest.transport.SiteMessenger;
import dev.braid.overlay.Messenger;
import dev.braid.platform.FreePorts;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Network;
import dev.braid.platform.Platform;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Real sockets, since the virtual ones take all that they are given at once. */
class BusySiteMateTest {
    private static final NodeId A = new NodeId("a"), B = new NodeId("b");
    private static final int MESSAGES = 80, MESSAGE_BYTES = 500_000;

    private final BlockingQueue<Object> received = new LinkedBlockingQueue<>();
    private final Map<NodeId, Messenger.Handler> overlayHandlers = new ConcurrentHashMap<>();
    private final AtomicLong overlayBytes = new AtomicLong();
    private final List<Node> nodes = Stream.of(A, B)
            .map(id -> new Node(id, "ams", "127.0.0.1:" + FreePorts.one(), ""))
            .toList();
    private final Topology topology =
            new Topology(List.of(new Site("ams", "europe", null, List.of(), false, nodes, List.of())));

    @Test
    void aSenderThatIsTooBusyToRefillItsSocketKeepsItsConnection() throws Exception {
        try (var sending = new NettyLoop(Sockets.best(), received::add);
                var receiving = new NettyLoop(Sockets.best(), received::add)) {
            Messenger sender = start(A, sending);
            start(B, receiving);
            do {
                overlayBytes.set(0);
                sending.execute(() -> send(sender));
                assertThat(received.take()).isEqualTo(MESSAGE_BYTES);
            } while (overlayBytes.get() >= MESSAGE_BYTES);

            var socketIsFull = new CompletableFuture<Void>();
            receiving.execute(socketIsFull::join);
            sending.execute(() -> {
                for (int i = 0; i < MESSAGES; i++) send(sender);
                sending.defer(() -> {
                    socketIsFull.complete(null);
                    sender.suspect(B);
                    LockSupport.parkNanos(2_000_000_000);
                });
            });
            for (int i = 0; i < MESSAGES; i++) assertThat(received.take()).isEqualTo(MESSAGE_BYTES);
            assertThat(overlayBytes.get()).isLessThan(MESSAGE_BYTES);
        }
    }

    private static void send(Messenger sender) {
        sender.send(
                B,
                Messenger.Channel.INGEST,
                Messenger.Priority.LIVE,
                Arrays.copyOf(Envelope.SESSION.alone(), MESSAGE_BYTES));
    }

    private Messenger start(NodeId self, NettyLoop loop) throws InterruptedException {
        var connections = new TcpConnections(loop, new WorkerPool("dns", 1));
        var platform = new Platform(loop, new Network.WithoutDatagrams(connections), null, Metrics.NONE, null);
        var messenger = new SiteMessenger(platform, self, topology, List.of(new byte[32]), overlay(self, loop));
        messenger.listen(Messenger.Channel.INGEST, (_, message) -> received.add(message.length));
        connections.bind(HostPort.resolve(topology.node(self).peer())).sync();
        return messenger;
    }

    /** It is so slow that the receiver has emptied its socket when a notice comes. */
    private Messenger overlay(NodeId self, Loop loop) {
        return new Messenger() {
            @Override
            public void listen(Channel channel, Handler handler) {
                overlayHandlers.put(
                        self,
                        (from, message) ->
                                loop.execute(() -> loop.schedule(300_000_000, () -> handler.receive(from, message))));
            }

            @Override
            public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
                overlayBytes.addAndGet(message.length);
                overlayHandlers.get(to).receive(self, message);
                return true;
            }

            @Override
            public long roundTripNanos(NodeId peer) {
                return 0;
            }
        };
    }
}
