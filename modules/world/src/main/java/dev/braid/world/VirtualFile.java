package dev.braid.world;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A file's bytes, and what a power loss could turn them back into. */
final class VirtualFile {
    private static final int SECTOR_BYTES = 512;
    private static final byte[] EMPTY_SECTOR = new byte[SECTOR_BYTES];

    /** The writes since one sync began: the size then, and the old bytes of each sector that they touched. */
    private record Unsynced(long number, int size, Map<Integer, byte[]> sectors) {}

    private final Deque<Unsynced> unsynced = new ArrayDeque<>();

    /** What the disk holds of the sectors whose sync failed, and that have not been written since. */
    private final Map<Integer, byte[]> neverWritten = new TreeMap<>();

    /** May end before the file does. The rest is zeros, so room that 1,000 nodes hold back takes no memory. */
    private byte[] bytes;

    private int size;

    VirtualFile(byte[] content) {
        bytes = content.clone();
        size = content.length;
        unsynced.add(new Unsynced(0, size, new TreeMap<>()));
    }

    int size() {
        return size;
    }

    byte[] content() {
        return Arrays.copyOf(bytes, size);
    }

    int read(long position, byte[] buffer, int offset, int length) {
        int count = Math.clamp(size - position, 0, length);
        int held = Math.clamp(bytes.length - position, 0, count);
        if (held > 0) System.arraycopy(bytes, (int) position, buffer, offset, held);
        Arrays.fill(buffer, offset + held, offset + count, (byte) 0);
        return count;
    }

    void write(int position, byte[] buffer, int offset, int length) {
        if (position < bytes.length || !isZero(buffer, offset, length)) {
            remember(position, position + length);
            System.arraycopy(buffer, offset, bytes, position, length);
        }
        size = Math.max(size, position + length);
    }

    void truncate(int newSize) {
        if (newSize >= size) return;
        remember(newSize, size);
        Arrays.fill(bytes, newSize, size, (byte) 0);
        size = newSize;
    }

    /** Returns what makes the writes so far durable. */
    Runnable beginSync() {
        long number = unsynced.getLast().number() + 1;
        unsynced.add(new Unsynced(number, size, new TreeMap<>()));
        return () -> unsynced.removeIf(writes -> writes.number() < number);
    }

    void failSync() {
        for (Unsynced writes : unsynced) writes.sectors().forEach(neverWritten::putIfAbsent);
        beginSync().run();
    }

    /** Each unsynced sector goes back with the given chance, and so does the size. True if anything did. */
    boolean losePower(RandomGenerator random, double lossChance) {
        boolean lost = !neverWritten.isEmpty();
        neverWritten.forEach((sector, old) -> System.arraycopy(old, 0, bytes, sector * SECTOR_BYTES, SECTOR_BYTES));
        neverWritten.clear();
        for (Unsynced writes : unsynced.reversed()) {
            for (var sector : writes.sectors().entrySet())
                if (random.nextDouble() < lossChance) {
                    System.arraycopy(sector.getValue(), 0, bytes, sector.getKey() * SECTOR_BYTES, SECTOR_BYTES);
                    lost = true;
                }
            if (random.nextDouble() < lossChance) size = writes.size();
        }
        Arrays.fill(bytes, Math.min(size, bytes.length), bytes.length, (byte) 0);
        beginSync().run();
        return lost;
    }

    void flipBit(RandomGenerator random) {
        if (bytes.length < size) bytes = content();
        bytes[random.nextInt(size)] ^= (byte) (1 << random.nextInt(8));
    }

    private void remember(int from, int to) {
        int endSector = Math.ceilDiv(to, SECTOR_BYTES);
        if (bytes.length < endSector * SECTOR_BYTES)
            bytes = Arrays.copyOf(bytes, Math.max(endSector * SECTOR_BYTES, bytes.length + bytes.length / 2));
        for (int sector = from / SECTOR_BYTES; sector < endSector; sector++) {
            byte[] onDisk = neverWritten.isEmpty() ? null : neverWritten.remove(sector);
            if (onDisk != null) unsynced.getLast().sectors().put(sector, onDisk);
            else unsynced.getLast().sectors().computeIfAbsent(sector, this::copyOfSector);
        }
    }

    private byte[] copyOfSector(int sector) {
        int start = sector * SECTOR_BYTES;
        return start >= size ? EMPTY_SECTOR : Arrays.copyOfRange(bytes, start, start + SECTOR_BYTES);
    }

    private static boolean isZero(byte[] buffer, int offset, int length) {
        for (int i = offset; i < offset + length; i++) if (buffer[i] != 0) return false;
        return true;
    }
}
