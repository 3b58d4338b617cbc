package dev.braid.control.placement;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.SharedJob;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Move;
import dev.braid.control.catalog.ReplicaId;
import dev.braid.operators.plan.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out the moves that a snapshot of the cluster calls for. Each takes the earlier ones as made. */
public final class MovePlanner {
    /** A smaller gain isn't worth a catch-up, and could be noise. */
    private static final double LEAST_GAIN_MILLIS = 6;

    private static final double LEAST_GAIN_SHARE = 0.03;

    /** A joiner fetches the state, and while it catches up its producers send its input once more. */
    private static final double MILLIS_PER_MEGABYTE_OF_STATE = 0.25, MILLIS_PER_MEGABYTE_OF_INPUT = 20;

    /** What a replica costs on a node that is short of CPU: windows wait for it, or for its trio's seals. */
    private static final double RELIEF_MILLIS = 200;

    /** A move, and by how much it would cut the cost of its slot. */
    public record Improvement(Move move, double gainMillis) {}

    private final PlacementInput facts;
    private final long nowMillis;
    private final WorkingPlacement layout;
    private final List<Query> running;
    private final Set<ReplicaId> joining = new HashSet<>();

    public MovePlanner(PlacementInput facts, long nowMillis) {
        this.facts = facts;
        this.nowMillis = nowMillis;
        layout = new WorkingPlacement(facts);
        running = Stream.concat(
                        facts.state().catalog().sharedJobs().stream().map(SharedJob::query),
                        facts.state().running().stream())
                .toList();
        facts.state().moves().forEach(this::note);
    }

    /** Moves off nodes that must be left, and those that make up for missing replicas. */
    public List<Move> repairs() {
        var moves = new ArrayList<Move>();
        for (Query query : running)
            for (Slot slot : layout.slotsOf(query)) {
                if (isBusy(slot) && !mustMoveBesideAJoiner(slot)) continue;
                var kept = new ArrayList<NodeId>();
                String reason = "it has too few replicas";
                boolean needed = layout.nodesIn(slot).size() < slot.copies();
                for (NodeId node : layout.nodesIn(slot)) {
                    String leaveBecause = facts.condition(node).leaveBecause();
                    if (facts.condition(node).cutOff() && outlivesTheCut(query)) {
                        leaveBecause = "is cut off";
                        needed = true;
                    }
                    if (leaveBecause == null
                            && !kept.isEmpty()
                            && slot.copies() > 1
                            && !areApart(slot, kept.getFirst(), node)) leaveBecause = "is at its twin's site";
                    if (leaveBecause == null) kept.add(node);
                    else reason = node + " " + leaveBecause;
                    needed |= facts.condition(node).mustLeave();
                }
                if (kept.size() >= slot.copies()) continue;
                List<NodeId> present = layout.takeOut(slot);
                var chooser = new NodeChooser(layout, slot, present);
                List<NodeId> leaving =
                        present.stream().filter(node -> !kept.contains(node)).toList();
                List<NodeId> chosen = needed
                        ? layout.withLastResort(
                                slot, present, chooser.choose(kept).nodes())
                        : chooser.chooseInPlaceOf(kept, leaving).nodes();
                // A repair is called off once its leavers are sound, and twins that share a site always were.
                boolean sound = !leaving.isEmpty() && leaving.stream().allMatch(layout::isUsable);
                settle(
                                slot,
                                present,
                                needed || chosen.size() == slot.copies() ? chosen : present,
                                sound ? Move.Cause.IMPROVEMENT : Move.Cause.REPAIR,
                                reason)
                        .ifPresent(moves::add);
            }
        return moves;
    }

    /** A move can take as long as a table looks back, and the repair of its twin must not wait for it. */
    private boolean mustMoveBesideAJoiner(Slot slot) {
        return layout.nodesIn(slot).stream()
                .allMatch(node -> joining.contains(new ReplicaId(slot.partition(), node))
                        ? layout.isUsable(node)
                        : facts.condition(node).mustLeave());
    }

    /**
     * Whether a version has its input on this side of a cut. Its replicas beyond the cut then serve nobody, and the rest
     * may not do without them, since a final replica reads no producer at its own site.
     */
    private boolean outlivesTheCut(Query version) {
        Query newest = Objects.requireNonNullElse(facts.state().newest(version.name()), version);
        return facts.state().triosOf(version).stream()
                .allMatch(trio -> newest.leftOutSites().contains(trio.site())
                        || trio.members().stream()
                                        .filter(member ->
                                                facts.condition(member).cutOff())
                                        .count()
                                < 2);
    }

    /** Moves replicas that are paused for memory, given what they held, to heaps with room. No slot gets two moves. */
    public List<Move> rehousings(Map<ReplicaId, Long> heldBytes) {
        var moves = new ArrayList<Move>();
        Loads loads = layout.loads();
        heldBytes.forEach((copy, bytes) -> {
            Partition slice = copy.partition();
            if (!(facts.state().findQuery(slice.query()) instanceof Query query)) return;
            for (Slot slot : layout.slotsOf(query, slice)) {
                if (!isSettled(slot) || !layout.nodesIn(slot).contains(copy.node())) continue;
                List<NodeId> present = layout.takeOut(slot);
                loads.expectMoreThan(bytes, slice, layout.slicesOf(slice.query(), slice.stage(), slice.zone()));
                var kept = new ArrayList<>(present);
                kept.remove(copy.node());
                // What a joiner will hold is only a guess, so no node gets two.
                List<NodeId> chosen = new NodeChooser(layout, slot, present)
                        .choose(
                                kept,
                                node -> !present.contains(node)
                                        && loads.hasHeap(node, slice)
                                        && !loads.isOutOfHeap(node)
                                        && joining.stream().map(ReplicaId::node).noneMatch(node::equals))
                        .nodes();
                String reason = copy.node() + " has no room for it";
                settle(
                                slot,
                                present,
                                chosen.size() == present.size() ? chosen : present,
                                Move.Cause.IMPROVEMENT,
                                reason)
                        .ifPresent(moves::add);
            }
        });
        return moves;
    }

    /** Moves that leave fewer {@link WeakPoints}. */
    public List<Move> reinforcements() {
        var moves = new ArrayList<Move>();
        for (Query query : running)
            for (Slot slot : layout.slotsOf(query)) {
                if (!query.isOpen() || !isSettled(slot)) continue;
                List<NodeId> present = layout.takeOut(slot);
                settle(
                                slot,
                                present,
                                NodeChooser.offWeakPoints(layout, slot, present),
                                Move.Cause.IMPROVEMENT,
                                "one crash could hold up its windows")
                        .ifPresent(moves::add);
            }
        return moves;
    }

    private boolean isSettled(Slot slot) {
        List<NodeId> present = layout.nodesIn(slot);
        return !isBusy(slot)
                && present.size() >= slot.copies()
                && present.stream().allMatch(layout::isUsable)
                && facts.state().moves().stream().noneMatch(move -> move.reslices(slot.partition()));
    }

    /** Moves that would cut the cost of a slot by enough to matter. */
    public List<Improvement> improvements() {
        var found = new ArrayList<Improvement>();
        for (Query query : running) {
            if (!query.isOpen()) continue;
            for (Slot slot : layout.slotsOf(query)) {
                if (!isSettled(slot)) continue;
                List<NodeId> present = layout.takeOut(slot);
                var chooser = new NodeChooser(layout, slot, present);
                NodeChooser.Choice best = chooser.chooseWithRoom(List.of());
                double gain = chooser.costOfPresent() - best.costMillis() - costOfMoving(slot);
                boolean worthIt = best.nodes().size() == slot.copies()
                        && gain >= Math.max(LEAST_GAIN_MILLIS, LEAST_GAIN_SHARE * Math.min(500, best.costMillis()));
                String reason = "it costs " + Math.round(gain) + " ms less there";
                settle(slot, present, worthIt ? best.nodes() : present, Move.Cause.IMPROVEMENT, reason)
                        .ifPresent(move -> found.add(new Improvement(move, gain)));
            }
        }
        return found;
    }

    /** Moves off nodes that are short of CPU, to those with room. The heaviest go first, and final replicas are too light to bother. */
    public List<Move> reliefs() {
        List<Slot> slots = facts.state().catalog().replicas().stream()
                .filter(replica -> isShort(replica.node()))
                .map(Replica::partition)
                .distinct()
                .sorted(Comparator.comparingDouble(
                        partition -> -layout.loads().demandOf(partition).cores()))
                .flatMap(partition -> running.stream()
                        .filter(query -> query.id() == partition.query()
                                && query.isOpen()
                                && partition.stage() != query.finalStage())
                        .flatMap(query -> layout.slotsOf(query, partition).stream()))
                .toList();
        var moves = new ArrayList<Move>();
        for (Slot slot : slots) {
            NodeId leaver = layout.nodesIn(slot).stream()
                    .filter(this::isShort)
                    .findFirst()
                    .orElse(null);
            if (leaver == null || !isSettled(slot) || isCovered(leaver, slot)) continue;
            List<NodeId> present = layout.takeOut(slot);
            List<NodeId> kept =
                    present.stream().filter(node -> !node.equals(leaver)).toList();
            NodeChooser.Choice best = new NodeChooser(layout, slot, kept).chooseWithRoom(kept);
            boolean worthIt = best.nodes().size() == present.size()
                    && best.costMillis() + costOfMoving(slot)
                            < new NodeChooser(layout, slot, present).costOfPresent() + RELIEF_MILLIS;
            settle(slot, present, worthIt ? best.nodes() : present, Move.Cause.IMPROVEMENT, leaver + " is short of CPU")
                    .ifPresent(moves::add);
        }
        return moves;
    }

    /** Whether its twin and both of its mates make up for it. A move's catch-up would then delay windows more than it does. */
    private boolean isCovered(NodeId weak, Slot slot) {
        Stream<NodeId> mates = layout.topology().siteOf(weak).trios().stream()
                .filter(trio -> trio.members().contains(weak))
                .flatMap(trio -> trio.members().stream());
        return Stream.concat(layout.nodesIn(slot).stream(), mates)
                .allMatch(other -> other.equals(weak) || !facts.condition(other).leavesWorkToOthers());
    }

    private boolean isShort(NodeId node) {
        return facts.condition(node).cpu() == PlacementInput.Cpu.SHORT;
    }

    private double costOfMoving(Slot slot) {
        Demand demand = layout.loads().demandOf(slot.partition());
        return MILLIS_PER_MEGABYTE_OF_STATE * demand.stateMegabytes()
                + MILLIS_PER_MEGABYTE_OF_INPUT * demand.inputMegabytes();
    }

    /** Replicas that no slot wants, because the console sites have changed, once the slots have theirs. */
    public List<ReplicaId> surplus() {
        var surplus = new ArrayList<ReplicaId>();
        for (Query query : running) {
            Partition last = query.finalPartition();
            List<Slot> slots = layout.slotsOf(query, last);
            if (slots.stream().anyMatch(this::isBusy)) continue;
            var wanted = new ArrayList<NodeId>();
            for (Slot slot : slots)
                layout.nodesIn(slot).stream()
                        .filter(node -> facts.condition(node).leaveBecause() == null)
                        .limit(slot.copies())
                        .forEach(wanted::add);
            if (wanted.stream().filter(layout::isUsable).count() < 2) continue;
            for (NodeId node : layout.nodesOf(last))
                if (!wanted.contains(node)
                        && (layout.isUsable(node) || facts.state().draining().contains(node)))
                    surplus.add(new ReplicaId(last, node));
        }
        return surplus;
    }

    /**
     * Gives a range of a zone's keys to so many new slices, or to half as many if only those fit. With one, the slices that it has are
     * merged. Null if nothing fits.
     */
    public @Nullable Move reslice(Query query, Partition keys, int parts, String reason, boolean needsRoom) {
        List<Partition> olds = layout.slicesOf(keys.query(), keys.stage(), keys.zone()).stream()
                .filter(keys::overlaps)
                .toList();
        var joiners = new ArrayList<ReplicaId>();
        var placed = new ArrayList<Slot>();
        List<NodeId> oldNodes =
                olds.stream().flatMap(old -> layout.nodesOf(old).stream()).toList();
        for (KeyRange range : keys.range().split(parts)) {
            Partition partition = keys.with(range);
            layout.loads().expect(partition, olds, oldNodes);
            Slot slot = layout.slotsOf(query, partition).getFirst();
            var chooser = new NodeChooser(layout, slot, List.of());
            List<NodeId> chosen = (needsRoom ? chooser.chooseToRelieve(oldNodes) : chooser.choose(List.of())).nodes();
            if (chosen.size() < slot.copies()) {
                placed.forEach(layout::takeOut);
                return parts / 2 > 1 ? reslice(query, keys, parts / 2, reason, needsRoom) : null;
            }
            placed.add(slot);
            layout.add(query, partition, chosen);
            for (NodeId node : chosen) joiners.add(new ReplicaId(partition, node));
        }
        return new Move(joiners, List.of(), Move.Cause.RESLICE, reason, nowMillis);
    }

    private Optional<Move> settle(
            Slot slot, List<NodeId> present, List<NodeId> chosen, Move.Cause cause, String reason) {
        List<ReplicaId> joiners = copies(slot, chosen, present);
        layout.add(slot.query(), slot.partition(), joiners.isEmpty() ? present : chosen);
        if (joiners.isEmpty()) return Optional.empty();
        var move = new Move(joiners, copies(slot, present, chosen), cause, reason, nowMillis);
        note(move);
        return Optional.of(move);
    }

    private static List<ReplicaId> copies(Slot slot, List<NodeId> nodes, List<NodeId> except) {
        return nodes.stream()
                .filter(node -> !except.contains(node))
                .map(node -> new ReplicaId(slot.partition(), node))
                .toList();
    }

    private boolean areApart(Slot slot, NodeId one, NodeId other) {
        return layout.mayHoldTwins(
                slot, layout.topology().siteOf(one), layout.topology().siteOf(other));
    }

    private void note(Move move) {
        joining.addAll(move.joiners());
    }

    private boolean isBusy(Slot slot) {
        return layout.nodesIn(slot).stream().anyMatch(node -> joining.contains(new ReplicaId(slot.partition(), node)));
    }
}
