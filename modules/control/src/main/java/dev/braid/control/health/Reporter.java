package dev.braid.control.health;

import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.platform.StallClock;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Beats to this node's group, sends its report to the group's head and, as the head, sends the group's to the placer. */
public final class Reporter {
    private static final long HEARD_NANOS = Seconds.nanos(2.5);
    /** Mates beat together, so this is the fourth beat after the last one that was heard. */
    private static final long DEAD_NANOS = Seconds.nanos(3.95);

    private static final long NEWS_NANOS = Seconds.nanos(8);
    private static final long GATHER_NANOS = Seconds.nanos(0.05);

    /** Ticks come a second apart, give or take. */
    private static final long SLACK_NANOS = Seconds.nanos(0.3);

    private static final class Mate {
        long heardNanos;
        boolean heard;
        long reportNanos;
        byte[] report = Liveness.NO_REPORT;
    }

    private final Loop loop;
    private final StallClock stalls;
    private final ControlChannel channel;
    private final ReportBuilder reportBuilder;
    private final SortedMap<NodeId, Mate> group = new TreeMap<>();
    private @Nullable ClusterState state;
    private long periodNanos;
    /** Whether the placer must hear of the group at every tick, to miss its site in time. */
    private boolean isBrisk;

    private long reportedNanos;
    private long detailedNanos;
    private long forwardedNanos;
    private boolean forwardingSoon;
    private boolean wasHead;
    private boolean watchingSeats;

    public Reporter(Loop loop, ControlChannel channel, ReportBuilder reportBuilder) {
        this.loop = loop;
        this.channel = channel;
        this.reportBuilder = reportBuilder;
        stalls = new StallClock(loop, HEARD_NANOS);
        detailedNanos = loop.nanos() - Seconds.nanos(3600);
        channel.onAny(this::notice);
        channel.on(
                MessageKind.NODE_REPORT,
                received -> keep(
                        received.from(), received.body().bool(), received.body().bytes()));
        channel.on(MessageKind.POLL, received -> {
            if (state == null) return;
            keep(channel.self(), false, ReportCodec.write(reportBuilder.report(true)));
            forward(received.from());
        });
    }

    public void follow(ClusterState newer) {
        boolean newPlacer = state == null || !state.placer().equals(newer.placer());
        long known = state == null ? 0 : state.catalog().version();
        // A drop may wait long for silent consoles, so it gets one prompt report, and not one at every beat.
        boolean isHeld =
                newer.handovers().stream().anyMatch(handover -> handover.urgent() && handover.sinceVersion() > known);
        state = newer;
        reportBuilder.follow(newer);
        periodNanos = ReportGroups.periodNanos(newer.topology());
        isBrisk = ReportGroups.patienceNanos(newer.catalog()) <= periodNanos + Seconds.nanos(1);
        List<NodeId> around = ReportGroups.around(channel.self(), newer.topology());
        group.keySet().retainAll(around);
        for (NodeId node : around) {
            if (group.containsKey(node)) continue;
            var mate = new Mate();
            mate.heardNanos = loop.nanos();
            group.put(node, mate);
        }
        if (newPlacer) {
            detailedNanos = loop.nanos() - 2 * periodNanos;
            reportBuilder.repeatAllLinks();
        }
        if (newPlacer || isHeld || reportBuilder.isAwaited()) loop.defer(() -> report(true));
        if (!watchingSeats) watchSeats();
    }

    /** A trio has only two members that count while a seat moves, so that mustn't wait for the next beat. */
    private void watchSeats() {
        watchingSeats = reportBuilder.isReseating();
        if (watchingSeats)
            loop.schedule(GATHER_NANOS, () -> {
                if (reportBuilder.hasNewsOfSeats()) report(true);
                watchSeats();
            });
    }

    public void tick() {
        long now = loop.nanos();
        if (stalls.tick() > 0) for (Mate mate : group.values()) mate.heardNanos = now;
        if (state == null) return;
        boolean reports = reportBuilder.isAwaited() || now - reportedNanos >= periodNanos - SLACK_NANOS;
        NodeId head = head();
        for (NodeId mate : group.keySet())
            if (!mate.equals(channel.self()) && !(reports && mate.equals(head)))
                channel.sendRoutine(mate, channel.start(MessageKind.HELLO));
        if (reports) report(reportBuilder.isAwaited());
        boolean isHead = head.equals(channel.self());
        if (isHead && (!wasHead || isBrisk || hasFreshLoss() || now - forwardedNanos >= periodNanos - SLACK_NANOS))
            forward(state.placer());
        wasHead = isHead;
    }

    public void reportSoon() {
        if (state != null) loop.defer(() -> report(true));
    }

    private void report(boolean urgent) {
        boolean detailed = loop.nanos() - detailedNanos >= 2 * periodNanos - SLACK_NANOS;
        if (detailed) detailedNanos = loop.nanos();
        reportedNanos = loop.nanos();
        byte[] report = ReportCodec.write(reportBuilder.report(detailed));
        NodeId head = head();
        WireWriter message = channel.start(MessageKind.NODE_REPORT).bool(urgent).bytes(report);
        if (head.equals(channel.self())) keep(head, urgent, report);
        else if (urgent) channel.send(head, message);
        else channel.sendRoutine(head, message);
    }

    private void keep(NodeId from, boolean urgent, byte[] report) {
        Mate mate = group.get(from);
        if (mate == null) return;
        // The report that would be overwritten may be the one with the details.
        if (mate.report.length > 0 && state != null && !from.equals(channel.self())) forward(state.placer());
        mate.report = report;
        mate.reportNanos = loop.nanos();
        if (!urgent || forwardingSoon) return;
        forwardingSoon = true;
        loop.schedule(GATHER_NANOS, () -> {
            forwardingSoon = false;
            if (state != null) forward(state.placer());
        });
    }

    private void forward(NodeId placer) {
        long now = loop.nanos();
        forwardedNanos = now;
        boolean awake = !stalls.isWaking();
        var statuses = new ArrayList<Liveness>();
        group.forEach((node, mate) -> {
            if (isAlive(node, mate))
                statuses.add(new Liveness(
                        node,
                        true,
                        mate.report.length == 0 ? 0 : Seconds.toMillis(now - mate.reportNanos),
                        mate.report));
            else if (awake && now - mate.heardNanos >= DEAD_NANOS)
                statuses.add(new Liveness(node, false, Seconds.toMillis(now - mate.heardNanos), Liveness.NO_REPORT));
            mate.report = Liveness.NO_REPORT;
        });
        channel.send(placer, channel.start(MessageKind.GROUP_REPORT).list(statuses, Liveness::write));
    }

    private void notice(ControlChannel.Message received) {
        Mate mate = group.get(received.from());
        if (mate == null || received.version() == 0) return;
        mate.heard = true;
        mate.heardNanos = loop.nanos();
    }

    private boolean hasFreshLoss() {
        for (var mate : group.entrySet()) {
            long silence = loop.nanos() - mate.getValue().heardNanos;
            if (!mate.getKey().equals(channel.self()) && silence >= DEAD_NANOS && silence < NEWS_NANOS) return true;
        }
        return false;
    }

    /** Whether this node itself hears another. It listens only to its group. */
    public boolean hears(NodeId node) {
        Mate mate = group.get(node);
        return mate != null && isAlive(node, mate);
    }

    private NodeId head() {
        for (var mate : group.entrySet()) if (isAlive(mate.getKey(), mate.getValue())) return mate.getKey();
        return channel.self();
    }

    private boolean isAlive(NodeId node, Mate mate) {
        return node.equals(channel.self()) || (mate.heard && loop.nanos() - mate.heardNanos < HEARD_NANOS);
    }
}
