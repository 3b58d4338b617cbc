package dev.braid.ingest.store;

import java.util.ArrayDeque;

/** Keeps only a few finished segments' files open, since a log may have thousands. */
final class OpenSegments {
    private static final int MOST_OPEN = 4;

    private final ArrayDeque<Segment> opened = new ArrayDeque<>();

    /** Call before each read of a segment. */
    Segment use(Segment segment) {
        if (!segment.finished || opened.contains(segment)) return segment;
        if (opened.size() == MOST_OPEN) opened.remove().close();
        opened.add(segment);
        return segment;
    }

    void close(Segment segment) {
        opened.remove(segment);
        segment.close();
    }
}
