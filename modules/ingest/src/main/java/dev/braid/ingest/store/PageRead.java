package dev.braid.ingest.store;

import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a page, as it was when this began, on another thread. */
final class PageRead {
    private static final int ENTRIES_BETWEEN_YIELDS = 4096;

    /** It has neither page if the index was damaged, or its keys don't make the page's sum. */
    record Result(
            boolean isSound, @Nullable Page whole, @Nullable Page outline) {}

    final long number;
    /** Only the loop uses this. */
    final List<Entry> addedSince = new ArrayList<>();

    private final Loop loop;
    private final long salt;
    private final List<Segment.DetachedPart> parts;
    private final long keySum;
    private final boolean whole;
    private final @Nullable List<Label> subjects;

    PageRead(
            Loop loop,
            long number,
            long salt,
            List<Segment.Part> parts,
            long keySum,
            boolean whole,
            @Nullable List<Label> subjects) {
        this.loop = loop;
        this.number = number;
        this.salt = salt;
        this.parts = parts.stream().map(part -> part.segment.detach(part)).toList();
        this.keySum = keySum;
        this.whole = whole;
        this.subjects = subjects;
    }

    Result run() {
        var page = new Page(number, salt);
        boolean isIntact = true;
        for (Segment.DetachedPart part : parts)
            isIntact &= part.read(entry -> {
                page.put(entry);
                if (page.entries.size() % ENTRIES_BETWEEN_YIELDS == 0) loop.yieldCpu();
            });
        if (!isIntact || page.keySum() != keySum) return new Result(false, null, null);
        return new Result(true, whole ? page : null, subjects == null ? null : page.outline(salt, subjects));
    }

    void close() {
        parts.forEach(Segment.DetachedPart::close);
    }
}
