package dev.braid.overlay.congestion;

import dev.braid.overlay.datagram.Route;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.packet.Lane;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Alarm;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends all of a node's packets that aren't urgent: at each bottleneck by priority, and as fast as its rate allows. */
public final class Pacer {
    /** A detour's traffic comes on top of what its links carried before, so it starts with care. */
    private static final long DETOUR_SPREAD_NANOS = 350 * Nanos.MILLI;

    static final long DIRECT_SPREAD_NANOS = 100 * Nanos.MILLI;
    private static final long FORGET_NANOS = 120 * Nanos.SECOND;

    /** What one peer has for one path. */
    public interface Flow {
        /** The chunk that would go next, or null if this path can take none now. The flow then leaves the line. */
        @Nullable
        PacketChunk next();

        /** This path's part of what waits in a lane. */
        long waitingBytes(Lane lane);

        long newestWindow();

        SentPacket send(Lane lane, long now);
    }

    /** @param place the peer's region, or its site inside this region, or its name inside this site */
    private record Key(Route route, Nearness reach, String place) {
        boolean isStraightToRegion() {
            return route.isDirect() && reach == Nearness.WORLD;
        }
    }

    public final NodeConditions conditions;
    private final Loop loop;
    private final Metrics.Timing backlogs;
    private final Alarm alarm;
    private final Runnable runTask = this::run;
    private final Map<Key, Bottleneck> bottlenecks = new HashMap<>();
    private final Map<Integer, RelayShare> shares = new HashMap<>();
    private final List<Bottleneck> busy = new ArrayList<>();
    private boolean runDue;

    public Pacer(Loop loop, Metrics metrics) {
        this.loop = loop;
        backlogs = metrics.timing("braid_overlay_paced_seconds", "How long live bulk for one bottleneck took to leave");
        metrics.gauge(
                "braid_overlay_narrow_ways",
                "Bottlenecks that have lately been full, and so get no large guesses",
                () -> bottlenecks.values().stream()
                        .filter(way -> way.narrow(loop.nanos()))
                        .count());
        conditions = new NodeConditions(loop.nanos());

        alarm = new Alarm(loop, runTask);
    }

    public Bottleneck bottleneck(Route route, Nearness reach, String place) {
        return bottlenecks.computeIfAbsent(new Key(route, reach, place), _ -> {
            var relays = new ArrayList<RelayShare>();
            if (route.relays() > 0) relays.add(share(route.first()));
            if (route.relays() > 1) relays.add(share(route.second()));
            long spread = reach != Nearness.WORLD ? 0 : route.isDirect() ? DIRECT_SPREAD_NANOS : DETOUR_SPREAD_NANOS;
            return new Bottleneck(loop, reach, relays, spread, backlogs);
        });
    }

    /** Notes that the straight ways to some regions are full. */
    public void heardOfLimits(Predicate<String> regions) {
        bottlenecks.forEach((key, bottleneck) -> {
            if (key.isStraightToRegion() && regions.test(key.place)) bottleneck.heardOfLimit(loop.nanos());
        });
    }

    /** At most one for each node of the cluster. */
    public RelayShare share(int relay) {
        return shares.computeIfAbsent(relay, _ -> new RelayShare(loop.nanos()));
    }

    /** Puts a flow in line, once the others have had this pass of the loop to join it. */
    public void offer(Bottleneck bottleneck, Flow flow) {
        if (!bottleneck.flows.contains(flow)) bottleneck.flows.add(flow);
        if (!busy.contains(bottleneck)) busy.add(bottleneck);
        if (!runDue) loop.defer(runTask);
        runDue = true;
    }

    /** One packet for each bottleneck in turn, so that a flow with several paths uses them all. */
    private void run() {
        runDue = false;
        long now = loop.nanos();
        long wakeAt;
        do {
            wakeAt = now + Nanos.AGES;
            for (int i = 0; i < busy.size(); i++)
                wakeAt = Nanos.earlier(wakeAt, busy.get(i).sendNext(now));
        } while (wakeAt == now);
        busy.removeIf(bottleneck -> bottleneck.flows.isEmpty());
        if (!busy.isEmpty()) alarm.noLaterThan(wakeAt);
    }

    /** What is known of the straight way to a region is kept. */
    public void forgetUnused(long now) {
        bottlenecks
                .entrySet()
                .removeIf(entry ->
                        !entry.getKey().isStraightToRegion() && entry.getValue().unusedNanos(now) > FORGET_NANOS);
    }
}
