package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a log's entries by page. Memory holds the live pages and a few others, and the rest are read from the segments.
 * Backlogs add to many old pages at once, and reading a busy one takes as long as saving 500 batches. So those pages stay
 * as {@linkplain Page#outline outlines}, which is all that a new batch needs.
 */
final class PageIndex {
    private static final int CACHED_OLD_PAGES = 3;

    /** Some five minutes of a trio that takes 8,000 batches a second. */
    private static final long MOST_OUTLINE_BYTES = 24 << 20;

    private static final int MOST_OUTLINES = 512;

    /** Where one page's entries are listed. */
    private static final class Location {
        final List<Segment.Part> parts = new ArrayList<>(1);
        long keySum;
    }

    private final HeapShare heapShare;
    private final OpenSegments openSegments;
    private final LongSupplier salt;
    private final Runnable onDamage;
    private final TreeMap<Long, Location> locations = new TreeMap<>();
    private final TreeMap<Long, Page> pages = new TreeMap<>();
    private final TreeMap<Long, Page> outlines = new TreeMap<>();
    private long firstLivePage;
    private long uses;
    private long shrunkPages;
    private long hotNumber;
    private @Nullable Page hot;
    private long lastLocated;
    private @Nullable Location lastLocation;

    PageIndex(HeapShare heapShare, OpenSegments openSegments, LongSupplier salt, Runnable onDamage) {
        this.openSegments = openSegments;
        this.heapShare = heapShare;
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
            Location location = locationOf(number);
            if (location.parts.isEmpty() || location.parts.getLast().segment.number != entry.segment.number)
                location.parts.add(Objects.requireNonNull(entry.segment.parts.get(number)));
            if (isNew) location.keySum += Page.weight(label);
            Page page = number == hotNumber && hot != null ? hot : pages.get(number);
            if (page != null) {
                page.put(entry);
                page.hasGrownLate |= number < firstLivePage;
            } else if (outlines.get(number) instanceof Page outline) {
                if (outline.omitted.mayHave(label.key())) outlines.remove(number);
                else outline.put(entry);
            }
        }
    }

    /** A day's log has ten thousand pages, and nearly every entry goes to the same one as the last. */
    private Location locationOf(long number) {
        if (lastLocation == null || number != lastLocated)
            lastLocation = locations.computeIfAbsent(number, _ -> new Location());
        lastLocated = number;
        return lastLocation;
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
            page.hasGrownLate = outlines.remove(number) != null;
            pages.put(number, page);
        }
        page.lastUse = ++uses;
        hotNumber = number;
        hot = page;
        return page;
    }

    @Nullable
    Entry find(long number, Digest key) {
        Page page = loadOutline(number);
        return (page.omitted.mayHave(key) ? load(number) : page).entries.get(key);
    }

    /** The records of a label's source in a page that overlap it. */
    List<Entry> recordsAround(long number, Label label) {
        Page page = loadOutline(number);
        return (page.isOutline() && page.omitted.overlaps(label) ? load(number) : page).recordsAround(label);
    }

    /** A page, or its outline if only that is in memory. */
    Page loadOutline(long number) {
        if (outlines.isEmpty() || !(outlines.get(number) instanceof Page outline)) return load(number);
        outline.lastUse = ++uses;
        return outline;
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

    long heapBytes() {
        return Stream.concat(pages.values().stream(), outlines.values().stream())
                .mapToLong(Page::bytes)
                .sum();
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
        lastLocation = null;
        pages.headMap(number).clear();
        outlines.headMap(number).clear();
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
            long number = leastUsed(old);
            Page page = Objects.requireNonNull(old.remove(number));
            if (page.hasGrownLate) outlines.put(number, page.outline(salt.getAsLong()));
        }
        long bytes = outlines.values().stream().mapToLong(Page::bytes).sum();
        while (bytes > heapShare.of(MOST_OUTLINE_BYTES) || outlines.size() > MOST_OUTLINES) {
            bytes -=
                    Objects.requireNonNull(outlines.remove(leastUsed(outlines))).bytes();
        }
    }

    private static long leastUsed(Map<Long, Page> among) {
        return Collections.min(among.entrySet(), Comparator.comparingLong(page -> page.getValue().lastUse))
                .getKey();
    }
}
