package dev.braid.control.placement;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.operators.plan.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the best nodes for one slot, with all else as it stands. Costs are in milliseconds: the delay at the worst
 * console, healthy and with either twin lost, plus penalties for traffic, crowding, past failures and twins too close.
 */
final class NodeChooser {
    private static final double WORST_HEALTHY = 0.8;
    private static final double WORST_AFTER_FAILURE = 0.17;
    private static final double MEAN_HEALTHY = 0.03;

    /** Input takes up the network for as far as it travels. A large frame also comes half from each twin, so it waits for both. */
    private static final double PER_MILLI_OF_INPUT = 0.02, PER_MILLI_OF_A_MEGABYTE = 0.3;

    /** More than any slowness costs. A region's input would cross an ocean for each twin, so a slow stage at home is better. */
    static final double OUTSIDE_ITS_REGION = 10_000;

    /** A node that has no time left delays its site's seals too. So then one twin of a heavy stage may leave, but never both. */
    private static final double ON_A_FULL_NODE = 1.1 * OUTSIDE_ITS_REGION, BOTH_OUTSIDE = 0.5 * OUTSIDE_ITS_REGION;

    /** A query that avoids a site's rows should also outlive that site's loss. */
    private static final double AT_AN_AVOIDED_SITE = 1.75 * OUTSIDE_ITS_REGION;

    /** The loss of one site would hold up every final replica until a repair. */
    private static final double STARVING_THE_FINALS = 3 * OUTSIDE_ITS_REGION;

    /** Nothing makes up for a node whose crash would hold windows until a repair. */
    private static final double ON_A_WEAK_POINT = 100 * OUTSIDE_ITS_REGION;

    /** How many nodes of each site are tried when its least loaded one would be a weak point. */
    private static final int MOST_TRIED_AT_A_SITE = 4;

    private static final double AWAY_FROM_CONSOLES = 30;

    /** A member that fills delays its trio's seals, and so every query. That is worth a hop. */
    private static final double ON_A_TIGHT_NODE = 3 * AWAY_FROM_CONSOLES;

    private static final double TWINS_IN_ONE_REGION = 15;

    /** A site that holds both twins does so on two machines if it has them. */
    private static final double TWINS_ON_ONE_MACHINE = ON_A_WEAK_POINT;

    /**
     * A final replica that dies with one of its producers can't stand in for the final beside the other. So they share a
     * node only if its site has no other.
     */
    private static final double FINAL_WITH_PRODUCER = 20;

    /** Slices that take turns at a core, or fill one heap, undo their split. */
    private static final double WITH_ANOTHER_SLICE = 100;

    /** When few nodes have room, more slices than this on a core add streams at every producer and no speed. */
    private static final int MOST_SLICES_ON_A_CORE = 2;

    /** The final replicas of one job have the same producers and consumers, so on one node they share their packets. */
    private static final double BESIDE_ITS_JOBS_FINALS = -5;

    /** A busy site's frames then cross no network. */
    private static final double BESIDE_ITS_INPUT = -15;

    /** Among near equals, a replica stays where it is. */
    private static final double STAYING = 3;

    /** Some nodes, and what they would cost together. */
    record Choice(List<NodeId> nodes, double costMillis) {}

    private record Candidate(
            NodeId node,
            Site site,
            boolean abroad,
            double[] throughMillis,
            int consoleUnserved,
            double ownMillis,
            double bonus) {}

    private final WorkingPlacement layout;
    private final Slot slot;
    private final DelayModel paths;
    private final List<NodeId> present;
    private final Set<NodeId> neighbours;
    private final Set<NodeId> otherInputs;
    private final List<NodeId> otherSlices;
    private final Map<NodeId, Integer> fellowFinals;
    private final Map<String, String> starvingPairs;
    private final WeakPoints weakPoints;
    private final BusyInput busyInput;
    private final boolean isGlobalSlice;

    /** The slot's present replicas must already have been taken out of the loads. */
    NodeChooser(WorkingPlacement layout, Slot slot, List<NodeId> present) {
        this.layout = layout;
        this.slot = slot;
        this.present = present;
        paths = layout.pathsOf(slot.query());
        neighbours = layout.acrossTheLastHop(slot);
        fellowFinals = layout.finalsOfTheSameJob(slot);
        otherSlices = layout.nodesOfOtherSlices(slot.partition());
        otherInputs = layout.otherInputsOfTheFinal(slot);
        starvingPairs = layout.starvingPairs(slot);
        weakPoints = new WeakPoints(layout, slot);
        busyInput = layout.busyInputOf(slot);
        isGlobalSlice =
                slot.stage().scope() == Stage.Scope.GLOBAL && slot.partition().slices() > 1;
    }

    /** Nodes for a slot that has been taken out, with fewer {@link WeakPoints} than its present ones, or else those. */
    static List<NodeId> offWeakPoints(WorkingPlacement layout, Slot slot, List<NodeId> present) {
        var weakPoints = new WeakPoints(layout, slot);
        int before = weakPoints.with(present);
        if (before == 0) return present;
        List<NodeId> chosen = new NodeChooser(layout, slot, present)
                .chooseAmong(List.of(), node -> layout.loads().hasHeap(node, slot.partition()))
                .nodes();
        return chosen.size() == present.size() && weakPoints.with(chosen) < before ? chosen : present;
    }

    double costOfPresent() {
        return cost(candidate(present.getFirst()), candidate(present.getLast())) + weakness(present);
    }

    /** The kept nodes, and the best others to go with them: as many as the slot wants, if there are enough. */
    Choice choose(List<NodeId> kept) {
        return choose(kept, _ -> true);
    }

    /** The same for a move that can be done without: it never goes to a node that is busy. */
    Choice chooseWithRoom(List<NodeId> kept) {
        return chooseAmong(kept, node -> layout.loads().hasRoom(node, slot.partition()));
    }

    /** For replicas that had better leave their nodes. A node that is no busier than those will do, if none has room. */
    Choice chooseInPlaceOf(List<NodeId> kept, List<NodeId> leaving) {
        Choice roomy = chooseWithRoom(kept);
        if (roomy.nodes().size() == slot.copies()) return roomy;
        Loads loads = layout.loads();
        return chooseAmong(
                kept,
                node -> loads.hasHeap(node, slot.partition())
                        && leaving.stream().anyMatch(left -> loads.isNoBusier(node, left)));
    }

    /** For a new slice of what was too much for one core of these nodes. */
    Choice chooseToRelieve(List<NodeId> old) {
        return chooseAmong(List.of(), node -> layout.loads().hasACore(node, slot.partition(), old));
    }

    /** None, rather than nodes that are abroad only because those at home are busy. */
    private Choice chooseAmong(List<NodeId> kept, Predicate<NodeId> fits) {
        Choice choice = choose(
                kept,
                node -> present.contains(node)
                        || (fits.test(node)
                                && !layout.loads().isOutOfHeap(node)
                                && slicesOnItsCore(node) < MOST_SLICES_ON_A_CORE));
        return abroad(choice) > 0 && abroad(choice) > abroad(choose(kept))
                ? new Choice(kept, Double.MAX_VALUE)
                : choice;
    }

    private long abroad(Choice choice) {
        return choice.nodes().stream().filter(this::isAbroad).count();
    }

    private boolean isAbroad(NodeId node) {
        return slot.stage().scope() == Stage.Scope.REGION
                && !layout.topology()
                        .siteOf(node)
                        .region()
                        .equals(slot.partition().zone());
    }

    Choice choose(List<NodeId> kept, Predicate<NodeId> allowed) {
        Choice usual = best(kept, candidates(allowed, false));
        if (usual.nodes().isEmpty() || weakPoints.with(usual.nodes()) == 0) return usual;
        Choice wider = best(kept, candidates(allowed, true));
        return weakness(wider.nodes()) < weakness(usual.nodes()) ? wider : usual;
    }

    private double weakness(List<NodeId> nodes) {
        return ON_A_WEAK_POINT * weakPoints.with(nodes);
    }

    private Choice best(List<NodeId> kept, List<Candidate> candidates) {
        List<Candidate> firsts = kept.isEmpty() ? candidates : List.of(candidate(kept.getFirst()));
        var best = new Choice(kept, Double.MAX_VALUE);
        double least = Double.MAX_VALUE;
        for (int i = 0; i < firsts.size() && slot.copies() > 1; i++) {
            Candidate one = firsts.get(i);
            for (Candidate other : candidates.subList(kept.isEmpty() ? i + 1 : 0, candidates.size())) {
                if (one.node().equals(other.node()) || !layout.mayHoldTwins(slot, one.site(), other.site())) continue;
                double cost = cost(one, other);
                if (cost - one.bonus() - other.bonus() >= least) continue;
                cost += weakness(List.of(one.node(), other.node()));
                if (cost - one.bonus() - other.bonus() >= least) continue;
                least = cost - one.bonus() - other.bonus();
                best = new Choice(List.of(one.node(), other.node()), cost);
            }
        }
        if (best.nodes().size() > 1) return best;
        return firsts.stream()
                .min(Comparator.comparingDouble(one -> costAlone(one) - 2 * one.bonus()))
                .map(one -> new Choice(List.of(one.node()), costAlone(one)))
                .orElse(best);
    }

    private double costAlone(Candidate one) {
        return cost(one, one) + weakness(List.of(one.node()));
    }

    private List<Candidate> candidates(Predicate<NodeId> allowed, boolean wide) {
        List<List<NodeId>> usableBySite = new ArrayList<>();
        for (int index = slot.sites().nextSetBit(0);
                index >= 0;
                index = slot.sites().nextSetBit(index + 1)) {
            var usable = new ArrayList<NodeId>();
            for (Node node : layout.delays().sites().get(index).nodes())
                if (layout.isUsable(node.id())
                        && !layout.isLeaving(slot.partition(), node.id())
                        && allowed.test(node.id())) usable.add(node.id());
            // A lone site has to hold both twins, so it can't spare any node.
            if (!wide && !layout.hasOneSite()) {
                spare(usable, neighbours);
                spare(usable, otherInputs);
            }
            if (!usable.isEmpty()) usableBySite.add(usable);
        }
        usableBySite = atHome(usableBySite);
        int perSite = wide || busyInput.home() != null
                ? MOST_TRIED_AT_A_SITE
                : usableBySite.size() > 1 ? 1 : Integer.MAX_VALUE;
        var candidates = new ArrayList<Candidate>();
        for (List<NodeId> usable : usableBySite) {
            usable.sort(Comparator.<NodeId>comparingDouble(this::loadMillis).thenComparing(node -> node));
            for (int i = 0; i < usable.size(); i++)
                if (i < perSite || present.contains(usable.get(i))) candidates.add(candidate(usable.get(i)));
        }
        return candidates;
    }

    /** Does without some of a site's nodes, if another has a heap and a core for it. */
    private void spare(List<NodeId> usable, Set<NodeId> some) {
        if (usable.stream()
                .anyMatch(node -> !some.contains(node)
                        && slicesOnItsCore(node) == 0
                        && layout.loads().hasHeap(node, slot.partition()))) usable.removeAll(some);
    }

    /** A region with heaps at sites enough needs no others, which spares the search most of the world. */
    private List<List<NodeId>> atHome(List<List<NodeId>> usableBySite) {
        List<List<NodeId>> home = usableBySite.stream()
                .filter(nodes -> !isAbroad(nodes.getFirst()))
                .toList();
        long withHeap = home.stream()
                .filter(nodes -> nodes.stream().anyMatch(node -> layout.loads().hasHeap(node, slot.partition())))
                .count();
        return withHeap >= 3 ? home : usableBySite;
    }

    private double loadMillis(NodeId node) {
        int fellows = fellowFinals.getOrDefault(node, 0);
        return layout.loads().costMillis(node, slot.query(), slot.partition(), fellows)
                + (layout.loads().wouldFill(node, slot.partition()) ? ON_A_FULL_NODE : 0)
                + (layout.loads().isTight(node, present.contains(node)) ? ON_A_TIGHT_NODE : 0)
                + (fellows > 0 ? BESIDE_ITS_JOBS_FINALS : 0)
                + (busyInput.makers().contains(node) ? BESIDE_ITS_INPUT : 0)
                + (neighbours.contains(node) ? FINAL_WITH_PRODUCER : 0)
                + WITH_ANOTHER_SLICE * slicesOnItsCore(node);
    }

    private int slicesOnItsCore(NodeId node) {
        return Collections.frequency(otherSlices, node)
                / layout.loads().slicesAtOnce(node, slot.query(), slot.partition());
    }

    private Candidate candidate(NodeId node) {
        Site site = layout.topology().siteOf(node);
        int index = layout.delays().indexOf(site.name());
        double megabytes = Math.min(1, layout.loads().demandOf(slot.partition()).inputMegabytes());
        double own = loadMillis(node)
                + (PER_MILLI_OF_INPUT + PER_MILLI_OF_A_MEGABYTE * megabytes)
                        * paths.meanInputMillis(slot.partition(), index)
                + (isAbroad(node) ? OUTSIDE_ITS_REGION : 0);
        Stage.Scope scope = slot.stage().scope();
        if (scope != Stage.Scope.FINAL
                && !site.trios().isEmpty()
                && !slot.query().trios().contains(site.trios().getFirst().name())) own += AT_AN_AVOIDED_SITE;
        if (scope == Stage.Scope.FINAL && !site.consoles()) own += AWAY_FROM_CONSOLES;
        return new Candidate(
                node,
                site,
                isAbroad(node),
                paths.through(slot.partition(), index),
                paths.consoleUnserved(slot.partition(), index),
                own,
                present.contains(node) ? STAYING : 0);
    }

    private double cost(Candidate one, Candidate other) {
        double worstHealthy = 0;
        double worstAfterFailure = 0;
        double sumHealthy = 0;
        for (int console : slot.consoles()) {
            double a = one.throughMillis()[console];
            double b = other.throughMillis()[console];
            double healthy =
                    console == one.consoleUnserved() ? b : console == other.consoleUnserved() ? a : Math.min(a, b);
            worstHealthy = Math.max(worstHealthy, healthy);
            worstAfterFailure = Math.max(worstAfterFailure, Math.max(a, b));
            sumHealthy += healthy;
        }
        // A window waits for every global slice, and often for the worse twin of one. So each pays for the longest
        // path.
        return (isGlobalSlice
                        ? 2 * worstAfterFailure
                        : WORST_HEALTHY * worstHealthy + WORST_AFTER_FAILURE * worstAfterFailure)
                + MEAN_HEALTHY * sumHealthy / slot.consoles().length
                + one.ownMillis()
                + other.ownMillis()
                + (one.abroad() && other.abroad() ? BOTH_OUTSIDE : 0)
                + (slot.copies() == 1 ? 0 : closeness(one, other));
    }

    private double closeness(Candidate first, Candidate second) {
        Site one = first.site();
        Site other = second.site();
        if (one.name().equals(other.name()) && layout.shareAMachine(first.node(), second.node()))
            return TWINS_ON_ONE_MACHINE;
        if (other.name().equals(starvingPairs.get(one.name())) || one.name().equals(starvingPairs.get(other.name())))
            return STARVING_THE_FINALS;
        return slot.stage().scope() == Stage.Scope.GLOBAL && one.region().equals(other.region())
                ? TWINS_IN_ONE_REGION
                : 0;
    }
}
