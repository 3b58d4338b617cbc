package dev.braid.ingest.store;

import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a log's entries by page. Memory holds the live pages and a few others. Backlogs add to many old pages at once, so those
 * stay as {@linkplain Page#outline outlines}, which is all that a new batch needs.
 *
 * <p>Reading a busy page takes as long as saving 500 batches, so callers have {@link OldPages} bring it first. One that is
 * missing all the same is read on the loop: answers never depend on what is in memory.
 */
final class PageIndex {
    static final int CACHED_OLD_PAGES = 3;

    /** Some ten minutes of a trio that takes 8,000 batches a second. */
    private static final long MOST_OUTLINE_BYTES = 24 << 20;

    /** Those of the longest batch must fit, whatever their size, or each look at it would read them all again. */
    private static final long LEAST_OUTLINES = Label.MAX_SPAN_MILLIS / Windows.LENGTH_MILLIS / Page.WINDOWS + 3;

    private static final int MOST_OUTLINES = 512;

    /** Where one page's entries are listed. */
    private static final class Location {
        final List<Segment.Part> parts = new ArrayList<>(1);
        long keySum;
        /** How many readers need the page to stay in memory. */
        int pins;
    }

    private final HeapShare heapShare;
    private final OpenSegments openSegments;
    private final LongSupplier salt;
    private final Runnable onDamage;
    /** Hears how many entries the loop has waited for. */
    private final LongConsumer onRead;

    private final TreeMap<Long, Location> locations = new TreeMap<>();
    private final TreeMap<Long, Page> pages = new TreeMap<>();
    private final TreeMap<Long, Page> outlines = new TreeMap<>();
    private final List<PageRead> reads = new ArrayList<>();
    private long firstLivePage;
    private long uses;
    private long shrunkPages;
    private long hotNumber;
    private @Nullable Page hot;
    private long lastLocated;
    private @Nullable Location lastLocation;

    PageIndex(
            HeapShare heapShare, OpenSegments openSegments, LongSupplier salt, Runnable onDamage, LongConsumer onRead) {
        this.onRead = onRead;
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
                page.needsOutline |= number < firstLivePage;
            }
            if (!outlines.isEmpty()) addToOutline(number, entry);
            for (int i = 0; i < reads.size(); i++)
                if (reads.get(i).number == number) reads.get(i).addedSince.add(entry);
        }
    }

    private void addToOutline(long number, Entry entry) {
        if (!(outlines.get(number) instanceof Page outline)) return;
        if (outline.omitted.mayHave(entry.label().key())) outlines.remove(number);
        else outline.put(entry);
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
        Entry entry = page.entries.get(key);
        return entry == null && page.omitted.mayHave(key) ? load(number).entries.get(key) : entry;
    }

    /** The records of a label's source in a page that overlap it. */
    List<Entry> recordsAround(long number, Label label) {
        Page page = loadOutline(number);
        return (page.omitted.mayOverlap(label) ? load(number) : page).recordsAround(label);
    }

    /** A page, or its outline if only that is in memory. */
    Page loadOutline(long number) {
        if (number >= firstLivePage) return load(number);
        Page outline = outlines.get(number);
        if (outline != null) outline.lastUse = ++uses;
        if (pages.containsKey(number)) return load(number);
        if (outline != null) return outline;
        Page page = load(number);
        page.needsOutline = true;
        return page;
    }

    /** Whether {@link #load} has no old page to read. */
    boolean hasWhole(long number) {
        return number >= firstLivePage || pages.containsKey(number) || !contains(number);
    }

    boolean hasOutline(long number) {
        return hasWhole(number) || outlines.containsKey(number);
    }

    /** Whether memory has the page's record with this label's key, if any, and those that overlap it. */
    boolean hasAround(long number, Label label) {
        return hasWhole(number)
                || (outlines.get(number) instanceof Page outline
                        && !outline.omitted.mayHave(label.key())
                        && !outline.omitted.mayOverlap(label));
    }

    /** Keeps a page in memory until the result is run. */
    Runnable pin(long number) {
        if (!(locations.get(number) instanceof Location location)) return () -> {};
        location.pins++;
        return () -> location.pins--;
    }

    /** @param subjects null if no outline is wanted */
    PageRead beginRead(Loop loop, long number, boolean whole, @Nullable List<Label> subjects) {
        Location location = Objects.requireNonNull(locations.get(number));
        if (subjects != null && outlines.get(number) instanceof Page former)
            subjects =
                    Stream.concat(subjects.stream(), former.subjects.stream()).toList();
        var read = new PageRead(loop, number, salt.getAsLong(), location.parts, location.keySum, whole, subjects);
        reads.add(read);
        return read;
    }

    void endRead(PageRead read, PageRead.Result result) {
        read.close();
        if (!reads.remove(read)) return;
        long number = read.number;
        // Only the loop may mend a page's index or its sum.
        if (!result.isSound()) load(number).needsOutline = true;
        if (result.whole() instanceof Page page && !pages.containsKey(number)) {
            read.addedSince.forEach(page::put);
            page.lastUse = ++uses;
            pages.put(number, page);
        }
        if (result.outline() instanceof Page outline) {
            outline.lastUse = ++uses;
            outlines.put(number, outline);
            for (Entry entry : read.addedSince) addToOutline(number, entry);
        }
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
        reads.removeIf(read -> read.number < number);
        hot = null;
    }

    private Page read(long number) {
        var page = new Page(number, salt.getAsLong());
        Location location = locations.get(number);
        if (location == null) return page;
        for (Segment.Part part : location.parts)
            if (!openSegments.use(part.segment).readPart(part, page::put)) onDamage.run();
        onRead.accept(page.entries.size());
        long keySum = page.keySum();
        boolean wasRebuilt = location.parts.stream().anyMatch(part -> part.wasRebuilt);
        // A start counts a record that replaced another twice, which puts the sum off with nothing lost.
        if (keySum != location.keySum && wasRebuilt) shrunkPages++;
        if (wasRebuilt) {
            outlines.remove(number);
            reads.removeIf(read -> read.number == number);
        }
        location.keySum = keySum;
        return page;
    }

    void trimOldPages() {
        hot = null;
        SortedMap<Long, Page> old = pages.headMap(firstLivePage);
        List<Long> loose = leastUsedFirst(old);
        for (long number : loose.subList(0, Math.max(0, loose.size() - CACHED_OLD_PAGES))) {
            Page page = Objects.requireNonNull(old.remove(number));
            if (page.needsOutline && !outlines.containsKey(number))
                outlines.put(number, page.outline(salt.getAsLong(), List.of()));
        }
        long bytes = outlines.values().stream().mapToLong(Page::bytes).sum();
        if (!hasTooManyOutlines(bytes)) return;
        for (long number : leastUsedFirst(outlines))
            if (hasTooManyOutlines(bytes))
                bytes -= Objects.requireNonNull(outlines.remove(number)).bytes();
    }

    private boolean hasTooManyOutlines(long bytes) {
        long most = heapShare.of(MOST_OUTLINE_BYTES);
        return outlines.size() > MOST_OUTLINES || bytes > (outlines.size() > LEAST_OUTLINES ? most : 2 * most);
    }

    /** Leaves out those that are pinned. */
    private List<Long> leastUsedFirst(Map<Long, Page> among) {
        return among.entrySet().stream()
                .filter(page -> !(locations.get(page.getKey()) instanceof Location location && location.pins > 0))
                .sorted(Comparator.comparingLong(page -> page.getValue().lastUse))
                .map(Map.Entry::getKey)
                .toList();
    }
}
