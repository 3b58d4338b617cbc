package dev.braid.control.report;

import dev.braid.cluster.NodeId;
import dev.braid.control.post.Groups;
import dev.braid.control.post.Kind;
import dev.braid.control.post.Post;
import dev.braid.control.post.Seconds;
import dev.braid.control.state.ClusterState;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Beats to this node's group, sends its report to the group's head and, as the head, sends the group's to the placer. */
public final class Reporter {
    private static final long HEARD_NANOS = Seconds.nanos(2.5);
    private static final long DEAD_NANOS = Seconds.nanos(4);
    private static final long NEWS_NANOS = Seconds.nanos(8);
    private static final long GATHER_NANOS = Seconds.nanos(0.05);

    /** Ticks come a second apart, give or take. */
    private static final long SLACK_NANOS = Seconds.nanos(0.3);

    private static final class Mate {
        long heardNanos;
        boolean heard;
        long reportNanos;
        byte[] report = Sighting.NO_REPORT;
    }

    private final Loop loop;
    private final Post post;
    private final Vitals vitals;
    private final SortedMap<NodeId, Mate> group = new TreeMap<>();
    private @Nullable ClusterState state;
    private long periodNanos;
    private long tickNanos;
    private long reportedNanos;
    private long detailedNanos;
    private long forwardedNanos;
    private boolean forwardingSoon;
    private boolean wasHead;

    public Reporter(Loop loop, Post post, Vitals vitals) {
        this.loop = loop;
        this.post = post;
        this.vitals = vitals;
        tickNanos = loop.nanos();
        detailedNanos = loop.nanos() - Seconds.nanos(3600);
        post.onAny(this::notice);
        post.on(
                Kind.NODE_REPORT,
                letter ->
                        keep(letter.from(), letter.body().bool(), letter.body().bytes()));
        post.on(Kind.POLL, letter -> {
            if (state == null) return;
            keep(post.self(), false, ReportCodec.write(vitals.report(true)));
            forward(letter.from());
        });
    }

    public void follow(ClusterState newer) {
        boolean newPlacer = state == null || !state.placer().equals(newer.placer());
        state = newer;
        vitals.follow(newer);
        periodNanos = Groups.periodNanos(newer.topology());
        List<NodeId> around = Groups.around(post.self(), newer.topology());
        group.keySet().retainAll(around);
        for (NodeId node : around) {
            if (group.containsKey(node)) continue;
            var mate = new Mate();
            mate.heardNanos = loop.nanos();
            group.put(node, mate);
        }
        if (newPlacer) detailedNanos = loop.nanos() - 2 * periodNanos;
        if (newPlacer || vitals.isAwaited()) loop.defer(() -> report(true));
    }

    public void tick() {
        long now = loop.nanos();
        // Silence during a pause of this node proves nothing about the others.
        if (now - tickNanos > HEARD_NANOS) for (Mate mate : group.values()) mate.heardNanos = now;
        tickNanos = now;
        if (state == null) return;
        boolean reports = vitals.isAwaited() || now - reportedNanos >= periodNanos - SLACK_NANOS;
        NodeId head = head();
        for (NodeId mate : group.keySet())
            if (!mate.equals(post.self()) && !(reports && mate.equals(head))) post.greet(mate);
        if (reports) report(vitals.isAwaited());
        boolean isHead = head.equals(post.self());
        if (isHead && (!wasHead || hasFreshLoss() || now - forwardedNanos >= periodNanos - SLACK_NANOS))
            forward(state.placer());
        wasHead = isHead;
    }

    private void report(boolean urgent) {
        boolean detailed = loop.nanos() - detailedNanos >= 2 * periodNanos - SLACK_NANOS;
        if (detailed) detailedNanos = loop.nanos();
        reportedNanos = loop.nanos();
        byte[] report = ReportCodec.write(vitals.report(detailed));
        NodeId head = head();
        if (head.equals(post.self())) keep(head, urgent, report);
        else post.send(head, post.start(Kind.NODE_REPORT).bool(urgent).bytes(report));
    }

    private void keep(NodeId from, boolean urgent, byte[] report) {
        Mate mate = group.get(from);
        if (mate == null) return;
        // The report that would be overwritten may be the one with the details.
        if (mate.report.length > 0 && state != null && !from.equals(post.self())) forward(state.placer());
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
        boolean awake = now - tickNanos <= HEARD_NANOS;
        var sightings = new ArrayList<Sighting>();
        group.forEach((node, mate) -> {
            if (isAlive(node, mate))
                sightings.add(new Sighting(
                        node,
                        true,
                        mate.report.length == 0 ? 0 : Seconds.toMillis(now - mate.reportNanos),
                        mate.report));
            else if (awake && now - mate.heardNanos >= DEAD_NANOS)
                sightings.add(new Sighting(node, false, Seconds.toMillis(now - mate.heardNanos), Sighting.NO_REPORT));
            mate.report = Sighting.NO_REPORT;
        });
        post.send(placer, post.start(Kind.GROUP_REPORT).list(sightings, Sighting::write));
    }

    private void notice(Post.Letter letter) {
        Mate mate = group.get(letter.from());
        if (mate == null || letter.version() == 0) return;
        mate.heard = true;
        mate.heardNanos = loop.nanos();
    }

    private boolean hasFreshLoss() {
        for (var mate : group.entrySet()) {
            long silence = loop.nanos() - mate.getValue().heardNanos;
            if (!mate.getKey().equals(post.self()) && silence >= DEAD_NANOS && silence < NEWS_NANOS) return true;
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
        return post.self();
    }

    private boolean isAlive(NodeId node, Mate mate) {
        return node.equals(post.self()) || (mate.heard && loop.nanos() - mate.heardNanos < HEARD_NANOS);
    }
}
