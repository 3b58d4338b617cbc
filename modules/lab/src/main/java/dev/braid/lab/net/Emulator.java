package dev.braid.lab.net;

import dev.braid.lab.plan.Condition;
import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.record.ClusterRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The wide-area network, as a UDP forwarder. It listens on every node's advertised port, and passes packets on to the
 * port that the node has bound, from the sender's advertised one.
 */
public final class Emulator {
    public static final String READY = "ready";
    private static final int SOCKET_BYTES = 4 << 20;
    private static final int MOST_PACKETS_IN_FLIGHT = 200_000;
    private static final int READS_PER_TURN = 64;

    private record Packet(long arrivalNanos, long number, int from, int to, byte[] bytes)
            implements Comparable<Packet> {
        @Override
        public int compareTo(Packet other) {
            int order = Long.compare(arrivalNanos, other.arrivalNanos);
            return order != 0 ? order : Long.compare(number, other.number);
        }
    }

    private final Wan wan;
    private final SitePipes pipes = new SitePipes();
    private final List<Plan.Node> nodes;
    private final List<DatagramChannel> doors = new ArrayList<>();
    private final List<InetSocketAddress> bound = new ArrayList<>();
    private final Map<InetSocketAddress, Integer> senders = new HashMap<>();
    private final PriorityQueue<Packet> inFlight = new PriorityQueue<>();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 16);
    private final AtomicReference<Condition @Nullable []> newFaults = new AtomicReference<>();
    private volatile boolean ended;
    private long numbered;
    private long packets;
    private long dropped;
    private long lagNanos;

    public Emulator(Plan plan) {
        wan = new Wan(plan);
        nodes = plan.nodes();
    }

    /** Each line of orders is a JSON list of the faults in force. Reports each second, until the orders end. */
    public void run(BufferedReader orders, PrintStream reports) throws IOException {
        try (Selector selector = Selector.open()) {
            for (Plan.Node node : nodes) listen(node, selector);
            Thread.ofPlatform().daemon().start(() -> follow(orders));
            pipes.impair(wan.impairedSites());
            reports.println(READY);
            long second = System.currentTimeMillis() / 1000;
            while (!ended) {
                Packet next = inFlight.peek();
                long waitNanos = next == null ? 50_000_000 : next.arrivalNanos() - System.nanoTime();
                selector.select(Math.clamp(waitNanos / 1_000_000, 1, 50));
                Condition[] faults = newFaults.getAndSet(null);
                if (faults != null) {
                    wan.faults(List.of(faults));
                    pipes.impair(wan.impairedSites());
                }
                for (SelectionKey key : selector.selectedKeys()) receive((Integer) key.attachment());
                selector.selectedKeys().clear();
                deliver();
                if (System.currentTimeMillis() / 1000 == second) continue;
                report(second, reports);
                second = System.currentTimeMillis() / 1000;
            }
        } finally {
            for (DatagramChannel door : doors) door.close();
        }
    }

    private void listen(Plan.Node node, Selector selector) throws IOException {
        DatagramChannel door = DatagramChannel.open(StandardProtocolFamily.INET);
        pipes.listen(node);
        int index = doors.size();
        doors.add(door);
        door.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BYTES)
                .bind(new InetSocketAddress(Hosts.LOOPBACK, node.peerPort()))
                .configureBlocking(false)
                .register(selector, SelectionKey.OP_READ, index);
        bound.add(new InetSocketAddress(Hosts.LOOPBACK, node.bindPort()));
        senders.put(bound.getLast(), index);
    }

    private void follow(BufferedReader orders) {
        try {
            for (String line = orders.readLine(); line != null; line = orders.readLine())
                newFaults.set(LabFiles.MAPPER.readValue(line, Condition[].class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            ended = true;
        }
    }

    private void receive(int to) throws IOException {
        for (int i = 0; i < READS_PER_TURN; i++) {
            if (!(doors.get(to).receive(buffer.clear()) instanceof InetSocketAddress sender)) return;
            Integer from = senders.get(sender);
            if (from == null) continue;
            packets++;
            long arrival = wan.arrivalNanos(from, to, buffer.position(), System.nanoTime());
            if (arrival == Wan.DROPPED || inFlight.size() >= MOST_PACKETS_IN_FLIGHT) {
                dropped++;
                continue;
            }
            var bytes = new byte[buffer.position()];
            buffer.flip().get(bytes);
            inFlight.add(new Packet(arrival, numbered++, from, to, bytes));
        }
    }

    private void deliver() throws IOException {
        long now = System.nanoTime();
        while (!inFlight.isEmpty() && inFlight.element().arrivalNanos() <= now) {
            Packet packet = inFlight.remove();
            lagNanos = Math.max(lagNanos, now - packet.arrivalNanos());
            doors.get(packet.from()).send(buffer.clear().put(packet.bytes()).flip(), bound.get(packet.to()));
        }
    }

    private void report(long second, PrintStream reports) throws IOException {
        var traffic =
                new ClusterRecord.Traffic(second, wan.takeTraffic(), packets, dropped, (int) (lagNanos / 1_000_000));
        reports.println(LabFiles.MAPPER.writeValueAsString(traffic));
        packets = 0;
        dropped = 0;
        lagNanos = 0;
    }
}
