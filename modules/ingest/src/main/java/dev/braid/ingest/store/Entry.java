package dev.braid.ingest.store;

import org.jspecify.annotations.Nullable;

/** A record's label and its place on disk. The index keeps none of these objects, and makes one for whoever asks. */
public final class Entry {
    private final Label label;
    final Segment segment;
    final int position;
    /** Where the {@link ContentCache} had the content, if ever. */
    final long cachedAt;
    /** Where it is filed: in the first of its pages, unless it was found by another. */
    @Nullable
    EntryTable table;

    int place;

    Entry(Label label, Segment segment, int position, long cachedAt) {
        this.label = label;
        this.segment = segment;
        this.position = position;
        this.cachedAt = cachedAt;
    }

    /** Whether some member is known to have given this batch a receipt with no late window. It is not stored. */
    public boolean isSavedOnTime() {
        return table != null && table.isSavedOnTime(place);
    }

    public void noteSavedOnTime() {
        if (table != null) table.noteSavedOnTime(place);
    }

    public Label label() {
        return label;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Entry entry && position == entry.position && segment.number == entry.segment.number;
    }

    @Override
    public int hashCode() {
        return position;
    }
}
