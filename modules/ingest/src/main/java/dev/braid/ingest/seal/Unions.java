package dev.braid.ingest.seal;

import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Works out sets of batches from a member's store. */
final class Unions {
    private final Store store;

    private final Disputes disputes;

    Unions(Store store, Disputes disputes) {
        this.disputes = disputes;
        this.store = store;
    }

    /** An upper bound on the size of the on-time set, which is cheap to know. */
    int held(long window) {
        return store.batchesIn(window).size();
    }

    BatchSet onTime(long window) {
        var keys = new ArrayList<Digest>();
        for (Entry entry : store.batchesIn(window))
            if (entry.label().marks().countsFrom() <= window
                    && !disputes.isLiveLoser(entry.label().key()))
                keys.add(entry.label().key());
        return BatchSet.of(keys);
    }

    /** The size of the on-time set before any of its batches lost a dispute. */
    int storedOnTime(long window) {
        int count = 0;
        for (Entry entry : store.batchesIn(window)) if (entry.label().marks().countsFrom() <= window) count++;
        return count;
    }

    /** Whether a set has a batch that has lost a dispute, in which case no seal is or will be that set. */
    boolean hasLoser(BatchSet set) {
        return set.keys().stream().anyMatch(disputes::isLiveLoser);
    }

    /** Whether this member may vote for a set. */
    boolean holdsAll(long window, BatchSet set) {
        return lacking(window, set).isEmpty() && !hasLoser(set);
    }

    List<Digest> lacking(long window, BatchSet set) {
        var lacking = new ArrayList<Digest>();
        for (Digest key : set.keys()) if (!store.holds(window, key)) lacking.add(key);
        return lacking;
    }

    /**
     * The sources that either member gave up on, apart from those whose batches in the seal cover the window.
     *
     * @param beganEarlier false for a newcomer, which owes nothing before its first batch
     */
    List<SourceId> missing(
            long window,
            BatchSet batches,
            List<SourceId> first,
            List<SourceId> second,
            Predicate<SourceId> beganEarlier) {
        if (first.isEmpty() && second.isEmpty()) return List.of();
        var labels = new TreeMap<SourceId, List<Label>>();
        for (SourceId source : first) labels.put(source, new ArrayList<>());
        for (SourceId source : second) labels.put(source, new ArrayList<>());
        for (Digest key : batches.keys()) {
            Label label = Objects.requireNonNull(store.find(window, key)).label();
            List<Label> ofSource = labels.get(label.source());
            if (ofSource != null) ofSource.add(label);
        }
        labels.entrySet().removeIf(each -> covers(each.getValue(), window, beganEarlier.test(each.getKey())));
        return List.copyOf(labels.keySet());
    }

    private static boolean covers(List<Label> labels, long window, boolean fromStart) {
        labels.sort(Comparator.comparingLong(Label::from));
        long until = fromStart || labels.isEmpty()
                ? Windows.startMillis(window)
                : labels.getFirst().from();
        for (Label label : labels) {
            if (label.from() > until) return false;
            until = label.last() ? Long.MAX_VALUE : Math.max(until, label.until());
        }
        return until >= Windows.endMillis(window);
    }
}
