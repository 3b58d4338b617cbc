package dev.braid.lab.load;

import dev.braid.lab.plan.PlannedSource;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends as a careless probe does, which ignores {@code Retry-After} and the receipt's trio. A blind one offers a batch to
 * one more node every {@code hedge_ms}. A naive one moves on only when its node fails.
 */
final class BlindDispatcher implements BatchDispatcher {
    private static final int RETRY_MILLIS = 50;
    private static final int MOST_RETRY_MILLIS = 400;

    private final LoadLane lane;
    private final List<NodeClient> nodes;
    private final boolean hedges;
    private int favourite;

    BlindDispatcher(LoadLane lane, PlannedSource source, List<NodeClient> nodes) {
        this.lane = lane;
        this.nodes = nodes;
        hedges = source.manner() == PlannedSource.Manner.BLIND;
        favourite = source.index() % nodes.size();
    }

    @Override
    public void send(Flight flight) {
        new Attempts(flight).offer();
    }

    private final class Attempts {
        private final Flight flight;
        private int nextNode = favourite;
        private int askedNodes;
        private int failures;
        private @Nullable Future<?> nextOffer;

        Attempts(Flight flight) {
            this.flight = flight;
        }

        void offer() {
            if (Integer.bitCount(askedNodes) == nodes.size()) return;
            while ((askedNodes & (1 << nextNode)) != 0) nextNode = (nextNode + 1) % nodes.size();
            int node = nextNode;
            askedNodes |= 1 << node;
            nextNode = (node + 1) % nodes.size();
            flight.post(nodes.get(node), NodeClient.UNDECLARED, (status, body, _) -> answered(node, status, body));
            if (hedges) offerAfter(lane.settings.hedgeMs());
        }

        private void offerAfter(int millis) {
            if (nextOffer != null) nextOffer.cancel(false);
            nextOffer = lane.loop.schedule(this::offer, millis, TimeUnit.MILLISECONDS);
        }

        private void answered(int node, int status, byte[] body) {
            askedNodes &= ~(1 << node);
            if (status == 200 && !flight.isSettled()) favourite = node;
            flight.answered(nodes.get(node), status, body);
            if (!flight.isSettled()) offerAfter(Math.min(MOST_RETRY_MILLIS, ++failures / nodes.size() * RETRY_MILLIS));
            else if (nextOffer != null) nextOffer.cancel(false);
        }
    }
}
