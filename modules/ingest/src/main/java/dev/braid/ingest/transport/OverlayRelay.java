package dev.braid.ingest.transport;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Mailbox;
import dev.braid.platform.Platform;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a node's further loops use the overlay, which runs on its own. A message's first byte is the number of their loop. */
public final class OverlayRelay {
    private static final Logger LOG = LoggerFactory.getLogger(OverlayRelay.class);
    private static final long REFRESH_NANOS = 250_000_000;

    private record Way(long roundTripNanos, boolean jammed, long askedNanos) {}

    private final Loop nodeLoop;
    private final Messenger overlay;
    private final Map<Integer, End> ends = new HashMap<>();

    public OverlayRelay(Loop nodeLoop, Messenger overlay) {
        this.nodeLoop = nodeLoop;
        this.overlay = overlay;
        overlay.listen(Messenger.Channel.SHARDS, (from, message) -> {
            if (ends.get(new WireReader(message).u8()) instanceof End end)
                end.inbound.post(() -> end.deliver(from, message));
        });
    }

    /** On the node's loop. */
    public Messenger forLoop(Platform platform, int number) {
        return number == Shard.FIRST ? overlay : ends.computeIfAbsent(number, _ -> new End(platform.loop(), number));
    }

    private final class End implements Messenger {
        private final Loop loop;
        private final int number;
        private final Mailbox inbound;
        private final Mailbox outbound;
        private final Map<NodeId, Way> ways = new HashMap<>();
        private Handler handler = (_, _) -> {};

        End(Loop loop, int number) {
            this.loop = loop;
            this.number = number;
            inbound = new Mailbox(nodeLoop, loop, Mailbox.Pace.LIVE);
            outbound = new Mailbox(loop, nodeLoop, Mailbox.Pace.LIVE);
        }

        @Override
        public void listen(Channel channel, Handler listener) {
            handler = listener;
        }

        /** A message that the overlay refuses is lost, as any may be. */
        @Override
        public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
            byte[] numbered = new WireWriter(1).u8(number).toBytes(message, message.length);
            outbound.post(() -> overlay.send(to, Channel.SHARDS, priority, numbered));
            return true;
        }

        @Override
        public long roundTripNanos(NodeId peer) {
            return wayTo(peer).roundTripNanos;
        }

        @Override
        public boolean jammed(NodeId peer) {
            return wayTo(peer).jammed;
        }

        /** What the overlay said when it was last asked. */
        private Way wayTo(NodeId peer) {
            long now = loop.nanos();
            Way way = ways.computeIfAbsent(peer, _ -> new Way(0, false, now - REFRESH_NANOS));
            if (now - way.askedNanos < REFRESH_NANOS) return way;
            ways.put(peer, new Way(way.roundTripNanos, way.jammed, now));
            outbound.post(() -> {
                var fresh = new Way(overlay.roundTripNanos(peer), overlay.jammed(peer), now);
                inbound.post(() -> ways.put(peer, fresh));
            });
            return way;
        }

        private void deliver(NodeId from, byte[] numbered) {
            try {
                handler.receive(from, Arrays.copyOfRange(numbered, 1, numbered.length));
            } catch (MalformedException e) {
                LOG.debug("A message from {} is malformed", from, e);
            }
        }
    }
}
