package dev.braid.ingest.store;

import org.jspecify.annotations.Nullable;

/** A record's label and its place on disk. */
public final class Entry {
    private final Label label;
    final Segment segment;
    final int position;

    /** The content, while it is young enough for a site stage to ask for it. */
    byte @Nullable [] cached;

    private boolean savedOnTime;

    Entry(Label label, Segment segment, int position) {
        this.label = label;
        this.segment = segment;
        this.position = position;
    }

    /** Whether some member is known to have given this batch a receipt with no late window. It is not stored. */
    public boolean isSavedOnTime() {
        return savedOnTime;
    }

    public void noteSavedOnTime() {
        savedOnTime = true;
    }

    public Label label() {
        return label;
    }
}
