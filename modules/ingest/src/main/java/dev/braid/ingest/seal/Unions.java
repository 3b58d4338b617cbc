package dev.braid.ingest.seal;

import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
        return disputes.liveLosers().stream().anyMatch(set::contains);
    }

    boolean hasDamage() {
        return !store.damaged().isEmpty();
    }

    /** Whether this member may vote for a set. */
    boolean holdsAll(long window, BatchSet set) {
        return lacking(window, set.keys()).isEmpty() && !hasLoser(set);
    }

    List<Digest> lacking(long window, List<Digest> keys) {
        var lacking = new ArrayList<Digest>();
        for (Digest key : keys) if (!store.holds(window, key)) lacking.add(key);
        return lacking;
    }

    /**
     * Names the sources that either member gave up on, apart from those whose batches in the seal cover the window.
     *
     * @param beganEarlier false for a newcomer, which owes nothing before its first batch
     */
    Seal seal(
            long window,
            BatchSet batches,
            List<SourceId> first,
            List<SourceId> second,
            Predicate<SourceId> beganEarlier) {
        if (first.isEmpty() && second.isEmpty()) return new Seal(batches, List.of());
        List<SourceId> givenUpOn =
                Stream.concat(first.stream(), second.stream()).distinct().toList();
        var labels = new ArrayList<Label>();
        for (SourceId source : givenUpOn)
            for (Entry entry : store.batchesOf(source, window))
                if (batches.contains(entry.label().key())) labels.add(entry.label());
        return MissingSources.seal(window, batches, givenUpOn, labels, beganEarlier);
    }
}
