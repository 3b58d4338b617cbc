package dev.braid.ingest.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import dev.braid.world.Machine;
import dev.braid.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerLinkTest implements PeerLink.Listener, Messenger {
    private final World world = new World(1);
    private final List<String> events = new ArrayList<>();
    private Loop loop;
    private final Machine machine =
            world.add("a", "a:1", platform -> loop = platform.loop()).start();
    private PeerLink link;
    private boolean refuses;

    /** Those who send are in the middle of lists that the end of a session empties. */
    @Test
    void aSendThatFailsEndsTheSessionOnlyAfterItHasReturned() {
        machine.run(() -> {
            link = new PeerLink(loop, this, new NodeId("a"), "ams", this);
            link.tick();
        });
        world.runFor(Duration.ofMillis(10));
        assertThat(events).containsExactly("opened");
        refuses = true;
        machine.run(() -> {
            link.send(new PeerClock(loop), Status.UNKNOWN, new WireWriter().u8(Item.PING.ordinal()), true, 0);

            events.add("returned");
        });
        world.runFor(Duration.ofMillis(10));
        assertThat(events).containsExactly("opened", "returned", "closed");
    }

    /** The link is its own peer. */
    @Override
    public boolean send(NodeId to, Channel channel, Priority priority, byte[] message) {
        if (refuses) return false;
        var in = new WireReader(message);
        Envelope.read(in);
        in.text();
        loop.schedule(1000, () -> link.receive(in));
        return true;
    }

    @Override
    public void listen(Channel channel, Handler handler) {}

    @Override
    public long roundTripNanos(NodeId peer) {
        return 0;
    }

    @Override
    public void opened() {
        events.add("opened");
    }

    @Override
    public void closed() {
        events.add("closed");
    }

    @Override
    public void received(WireReader content) {}
}
