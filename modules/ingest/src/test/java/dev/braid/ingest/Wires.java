package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.wire.MalformedException;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Messengers that delay and reorder, hold a message back while its path is cut, and lose it if that lasts. */
final class Wires {
    private static final long RETRY_NANOS = 40_000_000, PATIENCE_NANOS = 3_000_000_000L;

    long delayNanos = 200_000;
    /** Above zero, each message waits for those ahead of it on its link. */
    long nanosPerByte;

    double lossShare;
    double garbleShare;
    long messages;
    long bytes;
    int largestSeenBytes;

    /** What some nodes' messages take more. */
    final Map<NodeId, Long> extraNanos = new HashMap<>();

    /** Which nodes' batches never arrive, although their smaller messages do. */
    final Map<NodeId, Integer> largestBytes = new HashMap<>();

    private record Address(NodeId node, Messenger.Channel channel) {}

    private final World world;
    private final SplittableRandom random;
    private final Map<Address, Messenger.Handler> handlers = new HashMap<>();
    private final Map<List<NodeId>, Long> busyUntilNanos = new HashMap<>();
    private final Set<List<NodeId>> cuts = new HashSet<>();

    Wires(World world) {
        this.world = world;
        random = world.forkRandom();
    }

    void cut(NodeId from, NodeId to) {
        cuts.add(List.of(from, to));
    }

    void heal() {
        cuts.clear();
    }

    Messenger messenger(NodeId self) {
        return new Messenger() {
            @Override
            public void listen(Channel channel, Handler handler) {
                handlers.put(new Address(self, channel), handler);
            }

            @Override
            public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
                messages++;
                bytes += message.length;
                largestSeenBytes = Math.max(largestSeenBytes, message.length);
                if (message.length > largestBytes.getOrDefault(self, Integer.MAX_VALUE)) return true;
                if (random.nextDouble() < lossShare) return true;
                if (nanosPerByte == 0) carry(self, to, channel, garbled(message), world.nanos());
                else queue(self, to, channel, message);
                return true;
            }

            @Override
            public long roundTripNanos(NodeId peer) {
                return 2 * delayNanos;
            }
        };
    }

    private void queue(NodeId from, NodeId to, Messenger.Channel channel, byte[] message) {
        long sentNanos = Math.max(world.nanos(), busyUntilNanos.getOrDefault(List.of(from, to), world.nanos()))
                + nanosPerByte * message.length;
        busyUntilNanos.put(List.of(from, to), sentNanos);
        world.afterNanos(sentNanos - world.nanos(), () -> carry(from, to, channel, message, sentNanos));
    }

    private byte[] garbled(byte[] message) {
        if (random.nextDouble() >= garbleShare) return message;
        return Arrays.copyOf(message, random.nextInt(message.length));
    }

    /** Unlike the overlay's, these messages outlive a restart of either end, which is the harder case. */
    private void carry(NodeId from, NodeId to, Messenger.Channel channel, byte[] message, long sentNanos) {
        world.afterNanos(extraNanos.getOrDefault(from, 0L) + delayNanos / 2 + random.nextLong(delayNanos), () -> {
            Machine machine = world.machine(to.name());
            if (machine.isUp() && !cuts.contains(List.of(from, to)))
                machine.run(() -> deliver(from, to, channel, message));
            else if (world.nanos() - sentNanos < PATIENCE_NANOS)
                world.afterNanos(random.nextLong(4 * RETRY_NANOS), () -> carry(from, to, channel, message, sentNanos));
        });
    }

    private void deliver(NodeId from, NodeId to, Messenger.Channel channel, byte[] message) {
        try {
            handlers.get(new Address(to, channel)).receive(from, message);
        } catch (MalformedException e) {
            if (garbleShare == 0) throw e;
        }
    }
}
