package dev.braid.replica.store;

import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file with the values of {@link #WINDOWS} consecutive windows, written in any order. It begins with a slot for each:
 * a position, a length and a checksum. Nothing is trusted until a read has checked it, so opening needs no scan, and a
 * torn or damaged value costs only itself.
 */
final class WindowSegment {
    static final int WINDOWS = 256;

    private static final int SLOT_BYTES = 16;
    private static final int HEADER_BYTES = WINDOWS * SLOT_BYTES;
    private static final byte[] NO_SLOT = new byte[SLOT_BYTES];

    /** Where a value is. Any thread may read it. */
    record Slot(long window, long position, int length, int checksum) {}

    private final DiskFile file;
    private final byte[] header = new byte[HEADER_BYTES];
    private long size;
    private int users = 1;

    WindowSegment(DiskFile file) {
        this.file = file;
        file.read(0, header, 0, HEADER_BYTES);
        size = Math.max(HEADER_BYTES, file.size());
        // A slot that outlasted its value would point at a later one as the file grew.
        for (int index = 0; index < WINDOWS; index++) if (slot(index) == null) clear(slotAt(index));
    }

    @Nullable
    Slot slot(long window) {
        var in = new WireReader(header, slotAt(window), SLOT_BYTES);
        var slot = new Slot(window, in.i64(), in.i32(), in.i32());
        return slot.length > 0 && slot.position >= HEADER_BYTES && slot.position <= size - slot.length ? slot : null;
    }

    void write(long window, byte[] value) {
        byte[] slot = new WireWriter(SLOT_BYTES)
                .i64(size)
                .i32(value.length)
                .i32(checksum(window, value))
                .toBytes();
        file.write(size, value, 0, value.length);
        size += value.length;
        file.write(slotAt(window), slot, 0, SLOT_BYTES);
        System.arraycopy(slot, 0, header, slotAt(window), SLOT_BYTES);
    }

    /** Null if the value is damaged. */
    byte @Nullable [] read(Slot slot) {
        byte[] value = new byte[slot.length];
        file.read(slot.position, value, 0, value.length);
        return checksum(slot.window, value) == slot.checksum ? value : null;
    }

    void forget(Slot slot) {
        if (slot.equals(slot(slot.window))) clear(slotAt(slot.window));
    }

    void sync(Runnable done) {
        file.sync(done);
    }

    /** Keeps the file open for a read on another thread. */
    void retain() {
        users++;
    }

    void release() {
        if (--users == 0) file.close();
    }

    /** On disk too: a window that came back unasked would seem served, and nobody would compute it again. */
    private void clear(int at) {
        if (Arrays.equals(header, at, at + SLOT_BYTES, NO_SLOT, 0, SLOT_BYTES)) return;
        System.arraycopy(NO_SLOT, 0, header, at, SLOT_BYTES);
        try {
            file.write(at, NO_SLOT, 0, SLOT_BYTES);
        } catch (DiskFullException _) {
            // Only a file system that copies on write needs room for this. The checksum still guards the value.
        }
    }

    private static int slotAt(long window) {
        return Math.floorMod(window, WINDOWS) * SLOT_BYTES;
    }

    private static int checksum(long window, byte[] value) {
        var crc = new CRC32C();
        crc.update(new WireWriter(Long.BYTES).i64(window).array());
        crc.update(value);
        return (int) crc.getValue();
    }
}
