package dev.braid.control.placement;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.SliceOrder;
import dev.braid.operators.plan.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How full each node is, from 0 to 1, and what more work would cost there. */
final class Loads {
    private static final double PER_TRIO = 0.05;
    /** A site is given several trios because it is hot, which is all that is known before loads have been measured. */
    private static final double PER_TRIO_OF_SEVERAL = 0.4;
    /** Consoles want their node at the moment when a stage does. A member that serves them too is among the busiest nodes. */
    private static final double PER_TRIO_WITH_CONSOLES = 0.25;
    /** Measured ingest counts in whole steps, so that its noise moves nothing. */
    private static final double INGEST_STEP = 0.2;

    /** The load of ingest and consoles from which a member takes no replica, and that from which it gives up those that it has. */
    private static final double TIGHT_TO_JOIN = 0.4, TIGHT_TO_STAY = 0.6;

    /** Two members take the probes and site stages of three, which their reports have yet to show when the third's replicas are placed. */
    private static final double WITHOUT_A_MATE = 1.5;

    /** The mean over a region's trios at which those with consoles are tight, since some sites get twice the mean. */
    private static final double TIGHT_ROWS_PER_CORE = 50_000;

    /** The placer's work grows with the cluster. In a small one, a takeover is no reason to move anything. */
    private static final double PLACER_PER_NODE = 0.0005;

    private static final double PLACER_AT_LEAST = 0.03;
    private static final double STATEFUL_STAGE = 0.25;
    private static final double STATELESS_STAGE = 0.12;
    private static final double FINAL_STAGE = 0.02;

    /** Stages on one node end their windows together, so two stateful ones cost each other about 15 ms. */
    private static final double SHARING_MILLIS = 250;

    /** Replicas leave an overloaded node only for one that stays below this, so none comes back. */
    private static final double ROOMY = 0.65;

    private static final double FULL = 0.9, HEAVY = 0.05;

    /** Queries may have half of a heap, and a window's tables and the site stages need theirs beside the states. */
    private static final double ROOMY_SHARE_OF_HEAP = 0.3;

    /** A heap with less in it is as good as any for a state that would fill it. */
    private static final double EMPTY_SHARE_OF_HEAP = 0.05;

    /** The weight of a state that takes a twentieth of a heap. */
    private static final double SMALL_STATE = 0.1;

    private static final double OVERFULL_MILLIS = 2000;

    /** A full heap pauses a stage, so a state of a twentieth of a heap would rather leave its region than go there. */
    private static final double MILLIS_PER_HEAP_LACKED = 20 * NodeChooser.OUTSIDE_ITS_REGION;

    /** One failure only breaks ties, so that it is not followed by a round of moves. */
    private static final double FIRST_FAILURE_MILLIS = 5;

    private static final double FAILURE_MILLIS = 25;
    private static final double MOST_FAILURES = 8;

    /** Final replicas take little work, but each has a stream to every console node nearby. */
    private static final int ROOMY_STREAMS = 400;

    private static final double MILLIS_PER_EXCESS_STREAM = 0.2;

    private final PlacementInput facts;
    private final Map<NodeId, Integer> streams = new HashMap<>();

    /** By region, about how many streams a final replica there has, in and out. */
    private final Map<String, Integer> streamsOfAFinal = new HashMap<>();

    private final Map<Partition, Demand> demands;
    private final Map<NodeId, Double> heapsUsed = new HashMap<>();

    /** By the weights of what is placed there. */
    private final Map<NodeId, Double> crowding = new HashMap<>();

    /** By what the node reported, ingest and all, and by the replicas that have come or gone since. */
    private final Map<NodeId, Double> busy = new HashMap<>();

    /** What all but their replicas will take of the members that have more to do than a share of ingest, now or at the declared peak. */
    private final Map<NodeId, Double> burdened = new HashMap<>();

    Loads(PlacementInput facts) {
        this.facts = facts;
        demands = new HashMap<>(facts.demands());
        facts.hosts().forEach((node, host) -> busy.put(node, host.load()));
        Topology topology = facts.state().topology();
        for (String region : topology.regions())
            streamsOfAFinal.put(region, 2 * topology.regions().size());
        for (Site site : topology.sites())
            if (site.consoles())
                streamsOfAFinal.merge(site.region(), site.nodes().size(), Integer::sum);
        for (Replica replica : facts.state().catalog().replicas())
            if (replica.serving()) discount(replica.node(), replica.partition());
        for (Site site : topology.sites()) {
            boolean spared = site.consoles() && hasSitesWithoutConsoles(topology, site.region());
            double guess = site.trios().size() > 1 ? PER_TRIO_OF_SEVERAL : spared ? PER_TRIO_WITH_CONSOLES : PER_TRIO;
            double rows = spared ? SliceOrder.rowsPerTrio(facts.state(), site.region()) : 0;
            for (Trio trio : site.trios())
                for (NodeId member : trio.members()) {
                    crowding.merge(member, guess, Double::sum);
                    if (!spared) continue;
                    boolean declared =
                            rows >= TIGHT_ROWS_PER_CORE * facts.host(member).cores();
                    burdened.put(member, declared ? 1 : busy.getOrDefault(member, 0.0));
                }
        }
        for (Trio trio : topology.trios())
            if (trio.members().stream()
                    .anyMatch(member -> facts.condition(member).leavesWorkToOthers()))
                for (NodeId member : trio.members())
                    burdened.merge(member, WITHOUT_A_MATE * busy.getOrDefault(member, 0.0), Math::max);
        // What is left of a trio member's load without its replicas is ingest, which a stage there would slow.
        crowding.replaceAll((member, guess) ->
                Math.max(guess, INGEST_STEP * Math.floor(busy.getOrDefault(member, 0.0) / INGEST_STEP)));
        crowding.merge(
                facts.state().placer(),
                PLACER_AT_LEAST
                        + PLACER_PER_NODE * facts.state().topology().nodes().size(),
                Double::sum);
    }

    /** Enough of them for a pair of twins. */
    private static boolean hasSitesWithoutConsoles(Topology topology, String region) {
        return topology.sites().stream()
                        .filter(site -> !site.consoles() && site.region().equals(region))
                        .count()
                >= 2;
    }

    /** Takes a running replica out of its node's reported load, so that adding it doesn't count it twice. */
    private void discount(NodeId node, Partition partition) {
        busy.merge(node, -busyOf(node, partition), Double::sum);
    }

    /** Gives a new slice its share of what the old ones that have its keys need. One with nothing to measure has outgrown its node. */
    void expect(Partition slice, List<Partition> olds, List<NodeId> oldNodes) {
        double heap = oldNodes.stream()
                .mapToDouble(node -> facts.host(node).heapMegabytes())
                .min()
                .orElse(0);
        Demand sum = Demand.NONE;
        for (Partition old : olds)
            sum = sum.plus(
                    Math.min(1, (double) old.slices() / slice.slices()),
                    demands.getOrDefault(old, new Demand(0, Demand.CAPACITY * heap, 0)));
        demands.put(slice, sum);
    }

    /** For a slice that is paused, and has been taken out. It needs more than it held then, and as much as the others of its zone. */
    void expectMoreThan(long heldBytes, Partition slice, List<Partition> zone) {
        double megabytes = zone.stream()
                .mapToDouble(other -> demandOf(other).stateMegabytes())
                .reduce(1.25e-6 * (double) heldBytes, Math::max);
        demands.put(slice, new Demand(demandOf(slice).cores(), megabytes, 0));
    }

    Demand demandOf(Partition partition) {
        return demands.getOrDefault(partition, Demand.NONE);
    }

    void add(NodeId node, Query query, Partition partition) {
        streams.merge(node, streamsOf(node, query, partition), Integer::sum);
        crowding.merge(node, shareOf(node, query, partition), Double::sum);
        busy.merge(node, busyOf(node, partition), Double::sum);
        heapsUsed.merge(node, heapShareOf(node, partition), Double::sum);
    }

    void remove(NodeId node, Query query, Partition partition) {
        streams.merge(node, -streamsOf(node, query, partition), Integer::sum);
        crowding.merge(node, -shareOf(node, query, partition), Double::sum);
        heapsUsed.merge(node, -heapShareOf(node, partition), Double::sum);
        discount(node, partition);
    }

    /** Whether its ingest and consoles leave a node little room. A replica's packets count as theirs, hence the two limits. */
    boolean isTight(NodeId node, boolean hasTheReplica) {
        double load = burdened.getOrDefault(node, 0.0);
        return hasTheReplica ? load >= TIGHT_TO_STAY : load >= TIGHT_TO_JOIN || wasShort(node);
    }

    private boolean wasShort(NodeId node) {
        return facts.condition(node).cpu() != PlacementInput.Cpu.ENOUGH;
    }

    boolean hasRoom(NodeId node, Partition partition) {
        return staysBelow(ROOMY, node, partition) && !wasShort(node);
    }

    /** Whether it has room, or would keep a whole core idle, or would be no busier than each of some others is now. */
    boolean hasACore(NodeId node, Partition partition, List<NodeId> others) {
        double idleCore = Math.min(1 - 1.0 / facts.host(node).cores(), PlacementInput.OVERLOADED);
        double theirs = others.stream()
                .mapToDouble(other -> facts.host(other).load())
                .min()
                .orElse(0);
        return staysBelow(Math.clamp(Math.max(idleCore, theirs), ROOMY, FULL), node, partition);
    }

    /** Whether the node would have next to no time left, and this replica would be a good part of the reason. */
    boolean wouldFill(NodeId node, Partition partition) {
        double added = busyOf(node, partition);
        return added >= HEAVY && busy.getOrDefault(node, 0.0) + added > FULL;
    }

    private boolean staysBelow(double load, NodeId node, Partition partition) {
        return busy.getOrDefault(node, 0.0) + busyOf(node, partition) <= load && hasHeap(node, partition);
    }

    /** How many slices like this a node can run at once. Those with much state each want a heap of their own. */
    int slicesAtOnce(NodeId node, Query query, Partition slice) {
        return stateWeightOf(node, query, slice) < SMALL_STATE
                ? Math.max(1, (int) (Demand.CAPACITY * facts.host(node).cores()))
                : 1;
    }

    /** While a zone is sliced anew, its old slices still hold their state too. */
    boolean hasHeap(NodeId node, Partition partition) {
        double used = heapsUsed.getOrDefault(node, 0.0);
        double share = heapShareOf(node, partition);
        return share == 0
                || (used < EMPTY_SHARE_OF_HEAP ? share <= Demand.CAPACITY : used + share <= ROOMY_SHARE_OF_HEAP);
    }

    boolean isOutOfHeap(NodeId node) {
        return facts.host(node).isOutOfHeap();
    }

    boolean isNoBusier(NodeId node, NodeId than) {
        return facts.host(node).load() <= facts.host(than).load() + PlacementInput.LOAD_NOISE;
    }

    /** The {@code fellows} are replicas like this one on the node, which it is no worse for being with. */
    double costMillis(NodeId node, Query query, Partition partition, int fellows) {
        double weight = weightOf(node, query, partition);
        double share = shareOf(node, query, partition);
        double load = Math.max(0, crowding.getOrDefault(node, 0.0) - fellows * share);
        // On a node that is full, a stage waits as long as it works, however many cores there are.
        double excess = facts.host(node).cores()
                * Math.max(
                        load + share - 1,
                        (busy.getOrDefault(node, 0.0) + busyOf(node, partition) - PlacementInput.OVERLOADED)
                                / Demand.CAPACITY);
        double failures = Math.min(MOST_FAILURES, facts.condition(node).failures());
        int added = streamsOf(node, query, partition);
        int excessStreams = added == 0 ? 0 : Math.max(0, streams.getOrDefault(node, 0) + added - ROOMY_STREAMS);
        return SHARING_MILLIS * load * share
                + MILLIS_PER_EXCESS_STREAM * excessStreams
                + OVERFULL_MILLIS * (hasHeap(node, partition) ? Math.clamp(excess, 0, weight) : weight)
                + (hasHeap(node, partition) ? 0 : MILLIS_PER_HEAP_LACKED * heapShareOf(node, partition))
                + FIRST_FAILURE_MILLIS * Math.min(1, failures)
                + FAILURE_MILLIS * Math.max(0, failures - 1);
    }

    /** How much of this node a replica takes. More cores make its work lighter, but not its state. */
    private double shareOf(NodeId node, Query query, Partition partition) {
        double weight = weightOf(node, query, partition);
        return Math.clamp(
                stateWeightOf(node, query, partition), weight / facts.host(node).cores(), weight);
    }

    /** A state that has not been measured may be large: it is new, or has outgrown its heap. */
    private double stateWeightOf(NodeId node, Query query, Partition partition) {
        if (demands.containsKey(partition)) return heapShareOf(node, partition) / Demand.CAPACITY;
        return weightOf(node, query, partition);
    }

    /** A guess from the plan, until the measured weight exceeds it. */
    private double weightOf(NodeId node, Query query, Partition partition) {
        Stage stage = query.plan().stages().get(partition.stage());
        double guess = stage.scope() == Stage.Scope.FINAL
                ? FINAL_STAGE
                : stage.historyWindows() > 0 ? STATEFUL_STAGE : STATELESS_STAGE;
        return demands.containsKey(partition) ? Math.max(guess / 2, measuredWeightOf(node, partition)) : guess;
    }

    private int streamsOf(NodeId node, Query query, Partition partition) {
        return partition.stage() == query.finalStage()
                ? streamsOfAFinal.getOrDefault(
                        facts.state().topology().siteOf(node).region(), 0)
                : 0;
    }

    private double heapShareOf(NodeId node, Partition partition) {
        return demandOf(partition).stateMegabytes() / facts.host(node).heapMegabytes();
    }

    /** How much it takes of what one core and this heap have for stages. */
    private double measuredWeightOf(NodeId node, Partition partition) {
        return Math.min(1, Math.max(demandOf(partition).cores(), heapShareOf(node, partition)) / Demand.CAPACITY);
    }

    private double busyOf(NodeId node, Partition partition) {
        return Demand.CAPACITY
                * measuredWeightOf(node, partition)
                / facts.host(node).cores();
    }
}
