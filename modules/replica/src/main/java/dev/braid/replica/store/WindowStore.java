package dev.braid.replica.store;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One value a window, on disk. Every value can be had again elsewhere, so one that is damaged, or that found the disk
 * full, is simply not held. The heap it needs doesn't depend on how much it holds.
 */
public final class WindowStore {
    private static final int OPEN_SEGMENTS = 3;
    private static final int READ_BYTES = 128 << 10;

    private static final int MOST_UNWRITTEN = 4;
    private static final long LEAST_ROOM_BYTES = 1 << 20;

    /** Files are synced every ten seconds. */
    private static final int UNSYNCED_WINDOWS = 16;

    private final Loop loop;
    private final Disk disk;
    private final String directory;
    private final String suffix;
    private final TreeSet<Long> segments = new TreeSet<>();
    private final TreeSet<Long> unsynced = new TreeSet<>();
    private final LinkedHashMap<Long, WindowSegment> open = new LinkedHashMap<>(8, 0.75f, true);
    private final TreeMap<Long, byte[]> unwritten = new TreeMap<>();
    private long writes;
    private boolean full;
    private boolean closed;

    public WindowStore(Platform platform, String directory) {
        this(platform, directory, 1);
    }

    /** @param format that of the values. It is in the files' names, so that those of another are passed over. */
    public WindowStore(Platform platform, String directory, int format) {
        suffix = ".w" + format;
        loop = platform.loop();
        disk = platform.disk();
        this.directory = directory;
        for (String name : disk.list(directory)) {
            String file = name.substring(directory.length() + 1);
            if (file.matches("[0-9]{1,15}\\" + suffix)) segments.add(Long.parseLong(file.replace(suffix, "")));
        }
        unsynced.addAll(segments.tailSet(segments.isEmpty() ? 0 : segments.last() - 1));
    }

    /** Deletes the files under {@code parent}, but for those in some of its directories. */
    public static void deleteAllBut(Disk disk, String parent, Set<String> directories) {
        for (String name : disk.list(parent))
            if (!directories.contains(name.substring(0, name.lastIndexOf('/')))) disk.delete(name);
    }

    /** The value must not be empty. It is written with the next {@link #flush}, which the owner calls at a quiet time. */
    public void put(long window, byte[] value) {
        if (closed) return;
        unwritten.put(window, value);
        if (unwritten.size() > MOST_UNWRITTEN) flush();
    }

    /** Whether it seems to be held. A read may yet find it damaged. */
    public boolean has(long window) {
        return unwritten.containsKey(window) || slot(window) != null;
    }

    /** The window after the highest that is held, or 0. */
    public long end() {
        flush();
        for (long segment : segments.descendingSet())
            for (long end = (segment + 1) * WindowSegment.WINDOWS; end > segment * WindowSegment.WINDOWS; end--)
                if (has(end - 1)) return end;
        return 0;
    }

    /** The end, or the first of the newest windows that a power loss has torn or taken. */
    public long soundEnd() {
        long end = end(), window = Math.max(0, end - UNSYNCED_WINDOWS);
        while (window < end && !has(window)) window++;
        while (slot(window) instanceof WindowSegment.Slot slot
                && segment(numberOf(window)).read(slot) != null) window++;
        return window;
    }

    /** Replies later with up to {@code most} consecutive values, or with none if the first is not held after all. */
    public void read(long from, int most, Consumer<List<byte[]>> reply) {
        List<WindowSegment.Slot> slots = slotsToRead(from, most);
        if (slots.isEmpty()) {
            loop.defer(() -> reply.accept(List.of()));
            return;
        }
        WindowSegment segment = segment(numberOf(from));
        segment.retain();
        // It takes next to no CPU, and must not wait behind a long replay.
        loop.offload(Loop.Priority.QUERY, () -> readIntact(segment, slots), values -> {
            if (values.size() < slots.size()) segment.forget(slots.get(values.size()));
            segment.release();
            reply.accept(values);
        });
    }

    /** How much {@link #read} would read now. */
    public long bytesToRead(long from, int most) {
        return slotsToRead(from, most).stream()
                .mapToLong(WindowSegment.Slot::length)
                .sum();
    }

    private List<WindowSegment.Slot> slotsToRead(long from, int most) {
        flush();
        var slots = new ArrayList<WindowSegment.Slot>();
        long bytes = 0;
        for (long window = from; slots.size() < most && bytes < READ_BYTES; window++) {
            WindowSegment.Slot slot = numberOf(window) == numberOf(from) ? slot(window) : null;
            if (slot == null) break;
            slots.add(slot);
            bytes += slot.length();
        }
        return slots;
    }

    /** Calls back once all that is held now is durable. */
    public void sync(Runnable done) {
        flush();
        syncEach(new ArrayDeque<>(unsynced), done);
    }

    /** Frees the room of earlier windows, a whole segment at a time. */
    public void dropBefore(long window) {
        while (!segments.isEmpty() && segments.first() < numberOf(window)) {
            long number = segments.removeFirst();
            unsynced.remove(number);
            WindowSegment segment = open.remove(number);
            if (segment != null) segment.release();
            disk.delete(nameOf(number));
        }
    }

    /** Whether the last write found no room. */
    public boolean full() {
        return full;
    }

    /** Lets writes be tried again once the disk has room, even if no new value comes to find that out. */
    public void checkRoom() {
        full = full && disk.freeBytes() < LEAST_ROOM_BYTES;
    }

    /** Closes its files until they are next needed. */
    public void rest() {
        open.values().forEach(WindowSegment::release);
        open.clear();
    }

    /** From now on it holds nothing and takes nothing. The files stay. */
    public void close() {
        flush();
        closed = true;
        rest();
        segments.clear();
        unsynced.clear();
    }

    private void syncEach(Deque<Long> numbers, Runnable done) {
        while (!numbers.isEmpty() && !segments.contains(numbers.getFirst())) numbers.removeFirst();
        if (numbers.isEmpty()) {
            loop.defer(done);
            return;
        }
        long number = numbers.removeFirst();
        long writesBefore = writes;
        segment(number).sync(() -> {
            if (writes == writesBefore) unsynced.remove(number);
            syncEach(numbers, done);
        });
    }

    private static List<byte[]> readIntact(WindowSegment segment, List<WindowSegment.Slot> slots) {
        var values = new ArrayList<byte[]>();
        for (WindowSegment.Slot slot : slots) {
            byte[] value = segment.read(slot);
            if (value == null) break;
            values.add(value);
        }
        return values;
    }

    /** After this, {@link #has} counts only what found room. */
    public void flush() {
        if (unwritten.isEmpty()) return;
        try {
            for (Map.Entry<Long, byte[]> entry : unwritten.entrySet()) {
                long number = numberOf(entry.getKey());
                segment(number).write(entry.getKey(), entry.getValue());
                unsynced.add(number);
                writes++;
            }
            full = false;
        } catch (DiskFullException e) {
            full = true;
        }
        unwritten.clear();
    }

    private WindowSegment.@Nullable Slot slot(long window) {
        return segments.contains(numberOf(window)) ? segment(numberOf(window)).slot(window) : null;
    }

    private WindowSegment segment(long number) {
        WindowSegment segment = open.get(number);
        if (segment != null) return segment;
        if (open.size() == OPEN_SEGMENTS) open.pollFirstEntry().getValue().release();
        segment = new WindowSegment(disk.open(nameOf(number)));
        open.put(number, segment);
        segments.add(number);
        return segment;
    }

    private String nameOf(long number) {
        return directory + "/" + number + suffix;
    }

    private static long numberOf(long window) {
        return Math.floorDiv(window, WindowSegment.WINDOWS);
    }
}
