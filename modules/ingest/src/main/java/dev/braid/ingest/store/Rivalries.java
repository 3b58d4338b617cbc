package dev.braid.ingest.store;

import dev.braid.wire.Windows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Chains a page's records by their {@link Label#rivalry}. Rivalries with the same hash share a chain, which only makes it longer. */
final class Rivalries {
    private final EntryTable entries;
    private final long multiplier;
    /** The newest place of each chain. */
    private final EntryIndex newest = new EntryIndex();
    /** By place: the one before it in its chain, and the latest end in the chain so far. */
    private final IntArrayList previous = new IntArrayList();

    private final LongArrayList reach = new LongArrayList();

    Rivalries(EntryTable entries, long salt) {
        this.entries = entries;
        multiplier = salt | 1;
    }

    /** Adds the record at the table's last place, and says whether it overlaps one of its rivalry. */
    boolean file(Label label, int place) {
        int hash = hash(label), slot = newest.first(hash), before = newest.place(slot);
        previous.size(place);
        previous.add(before);
        reach.size(place);
        reach.add(before == EntryIndex.NO_PLACE ? label.until() : Math.max(label.until(), reach.getLong(before)));
        newest.set(slot, hash, place);
        return !overlapping(label, before).isEmpty();
    }

    /** The records of a label's rivalry that overlap it, in the order of the log. */
    List<Entry> overlapping(Label label) {
        return overlapping(label, newest.place(newest.first(hash(label))));
    }

    long touch(List<Label> labels) {
        var hashes = new int[labels.size()];
        for (int i = 0; i < hashes.length; i++) hashes[i] = hash(labels.get(i));
        long sum = 0;
        for (int hash : hashes) sum += newest.touch(hash);
        return sum;
    }

    /** A source's batches that lie in a window, even if they span no time, in the order of the log. */
    List<Entry> batchesOf(SourceId source, long window) {
        var found = new ArrayList<Entry>();
        for (int place = newest.place(newest.first(hash(source)));
                place != EntryIndex.NO_PLACE && reach.getLong(place) >= Windows.startMillis(window);
                place = previous.getInt(place)) {
            Entry entry = entries.at(place);
            Label label = entry.label();
            boolean isInWindow = label.firstWindow() <= window && window <= label.lastWindow();
            if (isInWindow && label.kind() == Label.Kind.BATCH && label.source().equals(source)) found.add(entry);
        }
        return found.reversed();
    }

    /** A source that sends in order is answered without a search. */
    private List<Entry> overlapping(Label label, int from) {
        List<Entry> found = List.of();
        for (int place = from;
                place != EntryIndex.NO_PLACE && reach.getLong(place) > label.from();
                place = previous.getInt(place)) {
            Entry other = entries.at(place);
            if (!other.label().overlaps(label) || !other.label().rivalry().equals(label.rivalry())) continue;
            if (found.isEmpty()) found = new ArrayList<>();
            found.add(other);
        }
        return found.size() > 1 ? found.reversed() : found;
    }

    private int hash(Label label) {
        return (int) (label.rivalryHash(multiplier) >> Integer.SIZE);
    }

    private int hash(SourceId source) {
        return (int) (source.hash(multiplier) >> Integer.SIZE);
    }
}
