package dev.braid.lab.load;

import dev.braid.client.SendSchedule;
import dev.braid.lab.plan.PlannedSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends as the Java client does, by the same {@link SendSchedule}. */
final class AdaptiveDispatcher implements BatchDispatcher {
    private final LoadLane lane;
    private final PlannedSource source;
    private final SendSchedule<NodeClient, Flight> schedule;
    private @Nullable Future<?> timer;

    AdaptiveDispatcher(LoadLane lane, PlannedSource source, List<NodeClient> nodes) {
        this.lane = lane;
        this.source = source;
        schedule = new SendSchedule<>(
                nodes,
                SendSchedule.MOST_IN_FLIGHT,
                lane.settings.hedgeMs(),
                lane.settings.failoverMs(),
                new SplittableRandom(source.index()));
    }

    @Override
    public void send(Flight flight) {
        long start = lane.clock.startMillis();
        schedule.add(flight, start + source.from(flight.batch()), start + source.until(flight.batch()), 0);
        sendWhatIsDue();
    }

    @Override
    public void redirect(List<NodeClient> trio) {
        schedule.use(trio);
    }

    private void sendWhatIsDue() {
        long now = nowMillis();
        while (schedule.next(now) instanceof SendSchedule.Offer<NodeClient, Flight> offer)
            offer.batch()
                    .post(
                            offer.node(),
                            offer.failoverMillis(),
                            (status, body, retryAfter) -> answered(offer, status, body, retryAfter));
        if (schedule.headsUp(now, System.currentTimeMillis()) instanceof SendSchedule.HeadsUp<NodeClient> headsUp)
            tell(headsUp);
        if (timer != null) timer.cancel(false);
        timer = schedule.wakeMillis() == SendSchedule.NEVER
                ? null
                : lane.loop.schedule(this::sendWhatIsDue, schedule.wakeMillis() - now, TimeUnit.MILLISECONDS);
    }

    private void tell(SendSchedule.HeadsUp<NodeClient> headsUp) {
        String body = "{\"source\":\"" + source.name() + "\",\"until\":" + headsUp.until() + ",\"failover_ms\":"
                + headsUp.failoverMillis() + "}";
        NodeClient.Head head = lane.headsUpHead(source);
        for (NodeClient node : headsUp.nodes()) node.tell(head, body);
    }

    private void answered(SendSchedule.Offer<NodeClient, Flight> offer, int status, byte[] body, long retryAfter) {
        if (status == 200) schedule.saved(offer, nowMillis());
        else schedule.failed(offer, nowMillis(), status == 429, retryAfter);
        if (status != 200 && Sender.isFinal(status)) schedule.remove(offer.batch());
        offer.batch().answered(offer.node(), status, body);
        sendWhatIsDue();
    }

    private static long nowMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
