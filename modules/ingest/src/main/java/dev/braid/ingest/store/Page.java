package dev.braid.ingest.store;

import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The entries that touch a run of windows: the unit in which the index is read, and compared between members. */
public final class Page {
    public static final int WINDOWS = 8;

    /** Members compare a page by slices of time, since what one of them lacks nearly always came within a moment. */
    public static final int SLICES = 64;

    private static final long SLICE_MILLIS = WINDOWS * Windows.LENGTH_MILLIS / SLICES;

    private static final int ENTRY_BYTES = 120;
    private static final int OUTLINED_LATE_RECORDS = 8192, MOST_SUBJECTS = 64;

    final EntryTable entries;
    final List<Digest> endorsements = new ArrayList<>();
    /** By the late batch's key, in the order of the log. */
    final Map<Digest, List<Label>> mentions = new LinkedHashMap<>();

    final long[] sliceSums = new long[SLICES];
    long lastUse;

    /** What it leaves out, if it is an {@link #outline}. */
    Omitted omitted = Omitted.NONE;

    /** The batches for whose sake an outline has all that overlaps them. */
    List<Label> subjects = List.of();

    /** Whether it has taken a record since it stopped being live, or was read for want of an outline. Either is likely to happen again. */
    boolean needsOutline;

    private final long firstWindow;
    /** The places of each window's batches. */
    private final IntList[] batchesByWindow = new IntList[WINDOWS];

    private final Rivalries rivalries;

    /** Whether any two records of one source may overlap. */
    boolean hasOverlaps;

    Page(long number, long salt) {
        entries = new EntryTable(salt);
        firstWindow = number * WINDOWS;
        rivalries = new Rivalries(entries, salt);
        Arrays.setAll(batchesByWindow, _ -> new IntArrayList());
    }

    public static long of(long window) {
        return Math.floorDiv(window, WINDOWS);
    }

    /** What a record adds to its pages' sums. */
    static long weight(Label label) {
        return label.kind() == Label.Kind.VOTE ? 0 : label.key().low();
    }

    /** The slice of a page in which a record begins. */
    public static int slice(long page, Label label) {
        return Math.clamp((label.from() - Windows.startMillis(page * WINDOWS)) / SLICE_MILLIS, 0, SLICES - 1);
    }

    /**
     * A copy without the batches and endorsements that it has so far. It takes new records as this one would. The newest
     * late batches stay, since their hedges and receipts are about to look for them. So do the first few subjects, and what overlaps them.
     */
    Page outline(long salt, List<Label> wanted) {
        var outline = new Page(of(firstWindow), salt);
        outline.subjects = wanted.stream().distinct().limit(MOST_SUBJECTS).toList();
        var kept = new BitSet();
        for (Label subject : outline.subjects) {
            if (entries.get(subject.key()) instanceof Entry entry) kept.set(entry.place);
            for (Entry entry : recordsAround(subject)) kept.set(entry.place);
        }
        var left = new IntArrayList();
        int newer = entries.size();
        for (Entry entry : entries.values()) {
            Label label = entry.label();
            boolean isNewest = newer-- <= OUTLINED_LATE_RECORDS;
            boolean stays = switch (label.kind()) {
                case BATCH -> isNewest && label.marks().countsFrom() > label.firstWindow();
                case ENDORSEMENT -> false;
                default -> true;
            };
            if (stays || kept.get(entry.place)) outline.put(entry);
            else left.add(entry.place);
        }
        outline.omitted = new Omitted(of(firstWindow), salt, entries.at(left));
        outline.hasOverlaps = hasOverlaps;
        outline.lastUse = lastUse;
        return outline;
    }

    long keySum() {
        return Arrays.stream(sliceSums).sum();
    }

    long bytes() {
        return (long) ENTRY_BYTES * entries.size() + omitted.bytes();
    }

    void put(Entry entry) {
        Label label = entry.label();
        int size = entries.size();
        // A record that replaces another differs only in its marks and its place on disk.
        if (entries.put(entry) < size) return;
        sliceSums[slice(of(firstWindow), label)] += weight(label);
        if (Label.hasSource(label.kind()) && label.mayHaveRivals())
            hasOverlaps = rivalries.file(label, size) || hasOverlaps || omitted.mayOverlap(label);
        switch (label.kind()) {
            case ENDORSEMENT -> endorsements.add(label.key());
            case MENTION ->
                mentions.computeIfAbsent(Mention.of(label).batch(), _ -> new ArrayList<>(1))
                        .add(label);
            case BATCH -> {
                long last = Math.min(label.lastWindow(), firstWindow + WINDOWS - 1);
                for (long window = Math.max(label.firstWindow(), firstWindow); window <= last; window++)
                    batchesByWindow[(int) (window - firstWindow)].add(size);
            }
            case SEAL, VOTE, DISPUTE -> {}
        }
    }

    long touch(List<Label> labels) {
        long sum = 0;
        for (int i = 0; i < labels.size(); i++)
            sum += entries.touch(labels.get(i).key());
        return sum + rivalries.touch(labels);
    }

    List<Entry> batchesIn(long window) {
        return entries.at(batchesByWindow[(int) (window - firstWindow)]);
    }

    List<Entry> batchesOf(SourceId source, long window) {
        return rivalries.batchesOf(source, window);
    }

    /** The source's records that overlap this one, in the order of the log. */
    List<Entry> recordsAround(Label label) {
        return rivalries.overlapping(label);
    }
}
