package dev.braid.control.witness;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.replica.flow.Horizons;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Notes the pledges of this node's mates, and testifies to them. */
public final class Witness {
    private static final long SILENT_NANOS = Seconds.nanos(2.5);

    /** Testimony takes room in every report, so a restarted mate's ends when any stall has long been dealt with. */
    static final long RESTARTED_NANOS = Seconds.nanos(3600);

    private static final class Mate {
        final long sinceNanos;
        final Map<Partition, Long> ofEarlierLives = new LinkedHashMap<>();
        Pledge newest;
        long heardNanos;
        long restartedNanos;

        Mate(Pledge first, long nanos) {
            newest = first;
            sinceNanos = nanos;
            restartedNanos = nanos - RESTARTED_NANOS;
        }

        Map<Partition, Long> highest() {
            var highest = new LinkedHashMap<>(ofEarlierLives);
            newest.ceilings().forEach((partition, window) -> highest.merge(partition, window, Math::max));
            return highest;
        }
    }

    private final Loop loop;
    private final ControlChannel channel;
    private final SortedMap<NodeId, Mate> heard = new TreeMap<>();
    private @Nullable Topology topology;
    private List<NodeId> mates = List.of();
    private Map<Long, Long> limits = Map.of();

    /** A mate with an older version may not know of a hold, and must learn of it before it goes on. */
    private long leastVersion;

    public Witness(Loop loop, ControlChannel channel) {
        this.loop = loop;
        this.channel = channel;
        channel.on(MessageKind.PLEDGE, this::note);
    }

    public void follow(ClusterState state) {
        // Which queries bind a mate, and who may note its pledges, both depend on the topology.
        if (!state.topology().equals(topology)) {
            topology = state.topology();
            mates = ReportGroups.matesOf(channel.self(), topology);
            heard.clear();
            leastVersion = state.catalog().version();
        }
        Map<Long, Long> newLimits = state.running().stream().collect(Collectors.toMap(Query::id, Horizons::limit));
        if (!newLimits.equals(limits)) leastVersion = state.catalog().version();
        limits = newLimits;
        for (Mate mate : heard.values())
            mate.ofEarlierLives.keySet().removeIf(partition -> !limits.containsKey(partition.query()));
    }

    /** Of the mates that can't speak for their own past. */
    public List<Testimony> testimonies() {
        long now = loop.nanos();
        var testimonies = new ArrayList<Testimony>();
        heard.forEach((node, mate) -> {
            if (now - mate.heardNanos >= SILENT_NANOS || now - mate.restartedNanos < RESTARTED_NANOS)
                testimonies.add(new Testimony(node, Seconds.toMillis(now - mate.sinceNanos), mate.highest()));
        });
        return testimonies;
    }

    private void note(ControlChannel.Message received) {
        if (!mates.contains(received.from()) || received.version() < leastVersion) return;
        Pledge pledge = Pledge.read(received.body());
        Mate mate = heard.computeIfAbsent(received.from(), _ -> new Mate(pledge, loop.nanos()));
        if (pledge.life() != mate.newest.life()) {
            mate.ofEarlierLives.putAll(mate.highest());
            mate.restartedNanos = loop.nanos();
        } else if (pledge.number() < mate.newest.number()) return;
        mate.newest = pledge;
        mate.heardNanos = loop.nanos();
        // A node that passes nothing on waits for no answer.
        if (pledge.ceilings().isEmpty()) return;
        channel.sendRoutine(
                received.from(),
                channel.start(MessageKind.PLEDGE_NOTED).i64(pledge.life()).varint(pledge.number()));
    }
}
