package dev.braid.control.consensus;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.Fields;
import dev.braid.control.health.MedianClock;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node of the cluster file whether it knows a catalog. A cluster forms only when most nodes, and one of every
 * site and trio, have said no and have named the same members. So empty disks can't form a second cluster beside a living one.
 */
final class BootstrapPoll {
    /** An answer from long ago says little about a node now. */
    private static final long VALID_NANOS = Seconds.nanos(60);

    private static final long ASK_AGAIN_NANOS = Seconds.nanos(2);
    private static final long AGREEING_MILLIS = 5000;

    /** A running cluster that doesn't list this node ignores the roll call, and answers the overlay a little later. */
    private static final int CALLS_FOR_THE_SILENT = 5;

    /** The origin is what the node's clock would have said when this one's monotonic clock read zero. */
    private record Answer(long nanos, long originMillis) {}

    private final Loop loop;
    private final ControlChannel channel;
    private final Topology topology;
    private final Map<NodeId, Answer> answers = new HashMap<>();
    private final SortedSet<NodeId> dissenters = new TreeSet<>();
    private @Nullable String running;
    private long runningHeardNanos;
    private long calls;

    BootstrapPoll(Loop loop, ControlChannel channel, Topology topology, Supplier<List<NodeId>> founders) {
        this.loop = loop;
        this.channel = channel;
        this.topology = topology;

        channel.on(
                MessageKind.ROLL_CALL,
                received -> channel.send(
                        received.from(),
                        channel.start(MessageKind.PRESENT)
                                .varint(loop.wallMillis())
                                .list(founders.get(), Fields::writeNode)));
        channel.on(MessageKind.PRESENT, received -> {
            if (received.version() > 0 || !topology.contains(received.from())) return;
            var answer = new Answer(loop.nanos(), received.body().varint() - Seconds.toMillis(loop.nanos()));
            if (received.body().list(Fields::readNode).equals(founders.get())) {
                answers.put(received.from(), answer);
                dissenters.remove(received.from());
            } else dissenters.add(received.from());
        });
    }

    void unlistedBy(NodeId node) {
        noteRunning(node + " is in a running cluster that doesn't list " + channel.self() + "; run `braid nodes add "
                + channel.self() + "`");
    }

    void doubt(NodeId node) {
        noteRunning("no second node has confirmed the catalog of " + node
                + "; if this lasts, some node was started on another cluster's data");
    }

    private void noteRunning(String words) {
        running = words;
        runningHeardNanos = loop.nanos();
    }

    /** Null unless a node has lately said that it is in a cluster that this one can't join. */
    @Nullable
    String runningCluster() {
        return running == null || loop.nanos() - runningHeardNanos > VALID_NANOS ? null : running;
    }

    void call() {
        calls++;
        long freshNanos =
                answers.size() > topology.nodes().size() / 2 && !clocksAgree() ? ASK_AGAIN_NANOS : VALID_NANOS / 2;
        for (Node node : topology.nodes()) {
            Answer answer = answers.get(node.id());
            if (answer == null || loop.nanos() - answer.nanos() > freshNanos)
                channel.send(node.id(), MessageKind.ROLL_CALL);
        }
    }

    /** Why the cluster can't form yet, or null if it can. */
    @Nullable
    String obstacle() {
        String runningCluster = runningCluster();
        if (runningCluster != null) return runningCluster;
        answers.values().removeIf(answer -> loop.nanos() - answer.nanos() > VALID_NANOS);
        List<String> silent = topology.sites().stream()
                .filter(site -> site.nodes().stream().noneMatch(node -> answers.containsKey(node.id())))
                .map(Site::name)
                .toList();
        int nodes = topology.nodes().size();
        // The file of a cluster that is growing may list mostly new nodes, but it also lists the old trios.
        List<NodeId> silentTrio = topology.trios().stream()
                .map(Trio::members)
                .filter(members -> members.stream().noneMatch(answers::containsKey))
                .findFirst()
                .orElse(null);
        if (silent.isEmpty()
                && silentTrio == null
                && answers.size() > nodes / 2
                && (answers.size() == nodes || calls > CALLS_FOR_THE_SILENT))
            return clocksAgree()
                    ? null
                    : "the clocks of the nodes that have answered disagree; check their time service";
        if (!dissenters.isEmpty()) return dissenters.first() + " was started with other sites in its cluster file";
        if (silent.isEmpty() && silentTrio != null) return "no member of the trio " + silentTrio + " has answered";
        return silent.isEmpty()
                ? "only " + answers.size() + " of " + nodes + " nodes have answered"
                : "no node has answered at " + String.join(", ", silent);
    }

    /** The time by the median clock, so that one wrong clock can't set the first window. */
    long clusterMillis() {
        return Seconds.toMillis(loop.nanos()) + median().latest();
    }

    private boolean clocksAgree() {
        MedianClock median = median();
        return median.latest() - median.earliest() <= AGREEING_MILLIS;
    }

    private MedianClock median() {
        return MedianClock.of(
                answers.values().stream().mapToLong(Answer::originMillis),
                topology.nodes().size());
    }
}
