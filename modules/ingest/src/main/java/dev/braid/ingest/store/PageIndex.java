package dev.braid.ingest.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Finds a log's entries by page. Memory holds the live pages and a few others, and the rest are read from the segments. */
final class PageIndex {
    private static final int CACHED_OLD_PAGES = 3;

    /** Where one page's entries are listed. */
    private static final class Location {
        final List<Segment.Part> parts = new ArrayList<>(1);
        long keySum;
    }

    private final OpenSegments openSegments;
    private final LongSupplier salt;
    private final Runnable onDamage;
    private final TreeMap<Long, Location> locations = new TreeMap<>();
    private final TreeMap<Long, Page> pages = new TreeMap<>();
    private long firstLivePage;
    private long uses;
    private long shrunkPages;
    private long hotNumber;
    private @Nullable Page hot;

    PageIndex(OpenSegments openSegments, LongSupplier salt, Runnable onDamage) {
        this.openSegments = openSegments;
        this.salt = salt;
        this.onDamage = onDamage;
    }

    /** Takes in a segment that was found at the start. */
    void adopt(Segment segment) {
        for (Segment.Part part : segment.parts.values()) {
            Location location = locations.computeIfAbsent(part.page, _ -> new Location());
            location.parts.add(part);
            location.keySum += part.keySum;
        }
    }

    void add(Entry entry, boolean isNew) {
        Label label = entry.label();
        for (long number = Page.of(label.firstWindow()); number <= Page.of(label.lastWindow()); number++) {
            Location location = locations.computeIfAbsent(number, _ -> new Location());
            if (location.parts.isEmpty() || location.parts.getLast().segment.number != entry.segment.number)
                location.parts.add(Objects.requireNonNull(entry.segment.parts.get(number)));
            if (isNew) location.keySum += Page.weight(label);
            Page page = pages.get(number);
            if (page != null) page.put(entry);
        }
    }

    boolean contains(long number) {
        return locations.containsKey(number);
    }

    Page load(long number) {
        if (number == hotNumber && hot != null) return hot;
        Page page = pages.get(number);
        if (page == null) {
            trimOldPages();
            page = read(number);
            pages.put(number, page);
        }
        page.lastUse = ++uses;
        hotNumber = number;
        hot = page;
        return page;
    }

    long next(long number) {
        Long next = locations.ceilingKey(number);
        return next == null ? Long.MAX_VALUE : next;
    }

    long keySum(long number) {
        Location location = locations.get(number);
        return location == null ? 0 : location.keySum;
    }

    long shrunkPages() {
        return shrunkPages;
    }

    int liveEntries() {
        int count = 0;
        for (Page page : pages.tailMap(firstLivePage).values()) count += page.entries.size();
        return count;
    }

    void liveFrom(long number) {
        firstLivePage = number;
        trimOldPages();
    }

    void dropBefore(long number) {
        locations.headMap(number).clear();
        pages.headMap(number).clear();
        hot = null;
    }

    private Page read(long number) {
        var page = new Page(number, salt.getAsLong());
        Location location = locations.get(number);
        if (location == null) return page;
        for (Segment.Part part : location.parts)
            if (!openSegments.use(part.segment).readPart(part, page::put)) onDamage.run();
        long keySum = 0;
        for (Entry entry : page.entries.values()) keySum += Page.weight(entry.label());
        // A start counts a record that replaced another twice, which puts the sum off with nothing lost.
        if (keySum != location.keySum && location.parts.stream().anyMatch(part -> part.wasRebuilt)) shrunkPages++;
        location.keySum = keySum;
        return page;
    }

    private void trimOldPages() {
        hot = null;
        SortedMap<Long, Page> old = pages.headMap(firstLivePage);
        while (old.size() > CACHED_OLD_PAGES) {
            var oldest = Collections.min(old.entrySet(), Comparator.comparingLong(page -> page.getValue().lastUse));
            old.remove(oldest.getKey());
        }
    }
}
