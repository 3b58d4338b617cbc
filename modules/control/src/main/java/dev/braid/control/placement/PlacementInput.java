package dev.braid.control.placement;

import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.ClusterState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What placement goes by. Immutable, so that it can leave the loop.
 *
 * @param conditions nodes that are not listed are sound
 * @param demands what each partition needs, where known
 * @param hosts what each node has reported of itself
 */
public record PlacementInput(
        ClusterState state,
        Delays.Measured delays,
        Map<NodeId, Condition> conditions,
        Map<Partition, Demand> demands,
        Map<NodeId, Host> hosts) {
    /** The load above which a node sheds work. */
    public static final double OVERLOADED = 0.8;

    /** Loads that differ by less are alike. */
    public static final double LOAD_NOISE = 0.1;

    /** Whether a node's live work has had to wait for a core. */
    public enum Cpu {
        ENOUGH,
        LATELY_SHORT,
        SHORT
    }

    /**
     * A node's fitness.
     *
     * @param usable whether it may get new replicas
     * @param lastResort whether it may get those that a query can't do without, though it is not usable
     * @param leaveBecause why its replicas should go elsewhere, or null
     * @param mustLeave whether they should go even to nodes that have no room
     * @param cutOff whether it is beyond a cut, where it may still serve its side
     * @param failures its score of recent failures
     */
    public record Condition(
            boolean usable,
            boolean lastResort,
            @Nullable String leaveBecause,
            boolean mustLeave,
            boolean cutOff,
            double failures,
            Cpu cpu) {
        static final Condition SOUND = new Condition(true, false, null, false, false, 0, Cpu.ENOUGH);

        boolean leavesWorkToOthers() {
            return !usable || cpu == Cpu.SHORT;
        }
    }

    /**
     * @param load how busy it is, from 0 to 1
     * @param machine equal for the nodes on one machine
     * @param cores how many it has to itself
     * @param isOutOfHeap whether it has paused something for memory, and so is fuller than its states say
     */
    public record Host(double load, long machine, int cores, double heapMegabytes, boolean isOutOfHeap) {
        static final Host UNKNOWN = new Host(0, -1, 1, 10_000, false);
    }

    /** Before anything has been measured. */
    public static PlacementInput guess(ClusterState state) {
        return new PlacementInput(state, (_, _) -> Double.NaN, Map.of(), Map.of(), Map.of());
    }

    public PlacementInput of(ClusterState other) {
        return new PlacementInput(other, delays, conditions, demands, hosts);
    }

    Host host(NodeId node) {
        return hosts.getOrDefault(node, Host.UNKNOWN);
    }

    Condition condition(NodeId node) {
        return conditions.getOrDefault(node, Condition.SOUND);
    }
}
