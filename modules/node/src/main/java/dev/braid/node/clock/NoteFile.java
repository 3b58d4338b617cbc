package dev.braid.node.clock;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest {@link TimeNote} in two slots that take turns, so a torn write leaves the one before. It is written in place and
 * off the loop, since a stalled disk must not stall the node, and a backup must meet no file that vanishes.
 */
final class NoteFile {
    private static final String NAME = "time";
    private static final int SLOT_BYTES = 4096, CHECKED_BYTES = SLOT_BYTES - Integer.BYTES;

    private final Disk disk;
    private @Nullable DiskFile file;
    private @Nullable TimeNote waiting;
    private boolean isWriting;
    private long number;

    NoteFile(Disk disk) {
        this.disk = disk;
    }

    /** Call it once, before any write. Null if no slot is sound. */
    @Nullable
    TimeNote read() {
        TimeNote newest = null;
        for (int place = 0; place < 2; place++) {
            var slot = new byte[SLOT_BYTES];
            if (disk.read(NAME, (long) place * SLOT_BYTES, slot, 0, SLOT_BYTES) < SLOT_BYTES
                    || new WireReader(slot, CHECKED_BYTES, Integer.BYTES).i32() != checksumOf(slot)) continue;
            var in = new WireReader(slot);
            long found = in.i64();
            if (found <= number) continue;
            number = found;
            newest = TimeNote.read(in);
        }
        return newest;
    }

    /** On a full disk the earlier note stays, and carries the time just as well. */
    void write(TimeNote note) {
        waiting = note;
        if (isWriting) return;
        try {
            if (file == null) file = disk.open(NAME);
        } catch (DiskFullException _) {
            return;
        }
        writeWaiting(file);
    }

    private void writeWaiting(DiskFile open) {
        isWriting = waiting != null;
        if (waiting == null) return;
        var out = new WireWriter().i64(++number);
        waiting.write(out);
        waiting = null;
        byte[] slot = Arrays.copyOf(out.toBytes(), SLOT_BYTES);
        System.arraycopy(new WireWriter().i32(checksumOf(slot)).toBytes(), 0, slot, CHECKED_BYTES, Integer.BYTES);
        long position = (number + 1) % 2 * SLOT_BYTES;
        open.writeAndSync(
                () -> {
                    try {
                        open.write(position, slot, 0, SLOT_BYTES);
                    } catch (DiskFullException _) {
                        // The other slot is still sound.
                    }
                },
                () -> writeWaiting(open));
    }

    private static int checksumOf(byte[] slot) {
        var crc = new CRC32C();
        crc.update(slot, 0, CHECKED_BYTES);
        return (int) crc.getValue();
    }
}
