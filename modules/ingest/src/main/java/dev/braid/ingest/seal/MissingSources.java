package dev.braid.ingest.seal;

import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Tells which of the sources that were given up on a window really lacks. */
public final class MissingSources {
    private MissingSources() {}

    /**
     * Those of the sources whose batches don't cover the window, in order.
     *
     * @param beganEarlier false for a newcomer, which owes nothing before its first batch
     */
    public static List<SourceId> among(
            List<SourceId> givenUpOn, List<Label> batches, long window, Predicate<SourceId> beganEarlier) {
        var labels = new TreeMap<SourceId, List<Label>>();
        for (SourceId source : givenUpOn) labels.put(source, new ArrayList<>());
        for (Label label : batches) if (labels.get(label.source()) instanceof List<Label> ofSource) ofSource.add(label);
        labels.entrySet().removeIf(each -> covers(each.getValue(), window, beganEarlier.test(each.getKey())));
        return List.copyOf(labels.keySet());
    }

    private static boolean covers(List<Label> labels, long window, boolean fromStart) {
        labels.sort(Comparator.comparingLong(Label::from));
        long until = fromStart || labels.isEmpty()
                ? Windows.startMillis(window)
                : labels.getFirst().from();
        // A source owes nothing between its last batch and its next run.
        boolean hasStopped = false;
        for (Label label : labels) {
            if (label.from() > until && !hasStopped) return false;
            until = Math.max(until, label.until());
            hasStopped = label.last();
        }
        return hasStopped || until >= Windows.endMillis(window);
    }
}
