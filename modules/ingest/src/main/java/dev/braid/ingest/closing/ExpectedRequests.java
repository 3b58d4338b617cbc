package dev.braid.ingest.closing;

import dev.braid.ingest.store.SourceId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/** Which sources a node expects to hear from, and when. One that has sent its backlog in a burst counts once. */
final class ExpectedRequests {
    private static final long SLOT_MILLIS = 20;

    /** Enough for the longest span that counts, which is a window's length. */
    private static final int SLOTS = 64;

    private static final class Slot {
        final List<SourceId> sources = new ArrayList<>();
        long number;
    }

    private final List<Slot> ring = Stream.generate(Slot::new).limit(SLOTS).toList();
    private final int mostSources;

    /** @param mostSources how many it must be able to count */
    ExpectedRequests(int mostSources) {
        this.mostSources = mostSources;
    }

    void add(SourceId source, long dueAt) {
        long number = dueAt / SLOT_MILLIS;
        Slot slot = slot(number);
        if (slot.number != number) slot.sources.clear();
        slot.number = number;
        if (slot.sources.size() < mostSources && !slot.sources.contains(source)) slot.sources.add(source);
    }

    /** When so many sources will have been due since one moment, or else the other moment. */
    long dueAt(int sources, long fromAt, long untilAt) {
        var due = new HashSet<SourceId>();
        long number = fromAt / SLOT_MILLIS;
        for (; number < untilAt / SLOT_MILLIS; number++) {
            if (slot(number).number == number) due.addAll(slot(number).sources);
            if (due.size() >= sources) break;
        }
        return number * SLOT_MILLIS;
    }

    private Slot slot(long number) {
        return ring.get((int) (number % SLOTS));
    }
}
