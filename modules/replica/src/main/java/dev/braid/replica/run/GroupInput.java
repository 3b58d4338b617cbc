package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.operators.plan.KeyRange;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.flow.Producer;
import dev.braid.replica.flow.TrioGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Has a run read a {@link TrioGroup} from its {@link Combiner}s while frames are small and on time, and otherwise from each trio. The
 * result is the same either way. The host's input then carries all the rows, and the others get {@link #NO_FRAME}.
 */
final class GroupInput {
    static final byte[] NO_FRAME = {};

    /** Above this for each trio, bytes cost more than flows, and a combiner would send and decode them once more. */
    private static final int SMALL_BYTES = 4000;

    /** After a combiner was of no use, the trios are read for so many windows at least. */
    private static final int DIRECT_WINDOWS = 10;

    private final Assignment assignment;
    private final TrioGroup group;
    private final List<ZoneInput> inputs;
    private long combinedFrom = Long.MAX_VALUE;
    private boolean combined;

    private GroupInput(Assignment assignment, TrioGroup group, List<ZoneInput> inputs) {
        this.assignment = assignment;
        this.group = group;
        this.inputs = inputs;
        for (ZoneInput input : inputs) input.belongTo(this);
    }

    /** Puts those of a run's inputs into groups that are worth it. */
    static List<GroupInput> among(List<ZoneInput> inputs, Assignment assignment) {
        var groups = new ArrayList<GroupInput>();
        List<Stage.Edge> edges = assignment.stage.inputs();
        for (int edge = 0; edge < edges.size(); edge++) {
            if (assignment.query().plan().stages().get(edges.get(edge).from()).scope() != Stage.Scope.SITE) continue;
            var byTrio = new LinkedHashMap<String, ZoneInput>();
            for (ZoneInput input : inputs) if (input.edgeIndex == edge) byTrio.put(input.zone, input);
            for (TrioGroup found : TrioGroup.among(
                    List.copyOf(byTrio.keySet()),
                    assignment.dataflow().catalog().topology())) {
                TrioGroup group = found.hostedFor(assignment.partition.slice());
                groups.add(new GroupInput(
                        assignment,
                        group,
                        group.trios().stream()
                                .map(trio -> Objects.requireNonNull(byTrio.get(trio)))
                                .toList()));
            }
        }
        return groups;
    }

    List<String> trios() {
        return group.trios();
    }

    boolean isCombined() {
        return combined;
    }

    /** What an input reads while the group is combined: the host's members, or nobody. */
    Producer sourceOf(ZoneInput input, Producer own, KeyRange range) {
        Partition all = own.partition().in(group.zone()).with(range);
        return isHost(input)
                ? new Producer(all, own.senders(), List.of(), List.of(), own.sites(), false)
                : new Producer(all, List.of(), List.of(), List.of(), List.of(), true);
    }

    /** Call at least every second. A run that nobody reviews could wait for a combiner for ever, so it uses none. */
    void review() {
        combinedFrom = Math.min(combinedFrom, awaited() + DIRECT_WINDOWS);
        if (combined
                && awaited() < assignment.liveEdge() - 1
                && inputs.getFirst().isAsking()) readEachTrio();
    }

    /** Right after the last frame of a window, there is most time for the new streams to open. */
    void trioGave() {
        long next = inputs.getFirst().fetchedBefore();
        if (awaited() < Math.max(combinedFrom, assignment.liveEdge())) return;
        if (!inputs.stream().allMatch(input -> input.fetchedBefore() == next && input.firstWindow < next)) return;
        if (inputs.stream().mapToLong(ZoneInput::lastFrameBytes).sum() <= smallBytes()) switchTo(true);
    }

    /** All inputs have the window before the run hears of any, since that may change what they read. */
    void combinerGave(byte[] frame) {
        long window = inputs.getFirst().fetchedBefore();
        if (inputs.stream().anyMatch(input -> input.fetchedBefore() != window)) {
            readEachTrio();
            return;
        }
        for (ZoneInput input : inputs) input.add(isHost(input) ? frame : NO_FRAME);
        if (frame.length > 2 * smallBytes()) readEachTrio();
        inputs.forEach(ZoneInput::announce);
    }

    void combinerGuessed(byte[] frame) {
        for (ZoneInput input : inputs) input.addGuess(isHost(input) ? frame : NO_FRAME);
    }

    void readEachTrio() {
        combinedFrom = awaited() + DIRECT_WINDOWS;
        switchTo(false);
    }

    private boolean isHost(ZoneInput input) {
        return input.equals(inputs.getFirst());
    }

    private void switchTo(boolean combining) {
        combined = combining;
        inputs.forEach(ZoneInput::subscribeAgain);
    }

    /** As the trios count windows. */
    private long awaited() {
        return inputs.getFirst().fetchedBefore() - inputs.getFirst().edge.lagWindows();
    }

    private long smallBytes() {
        return (long) SMALL_BYTES * inputs.size();
    }
}
