package dev.braid.platform;

import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A checksummed value on disk that is replaced whole. After a crash it holds the old value or the new. */
public final class AtomicFile {
    public static final int MAX_BYTES = 64 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(AtomicFile.class);
    private static final int VERSION = 1;
    private static final int LEAST_ROOM_BYTES = 64 << 10, ROOM_STEP_BYTES = 4096;
    /** The version, the value's length, a spare word, the value's checksum, and a checksum of those. */
    private static final int HEADER_BYTES = 17, CHECKED_BYTES = 13;

    private final Disk disk;
    private final String name;
    private List<Consumer<Boolean>> waiting = new ArrayList<>();
    private byte[] next = new byte[0];
    private boolean writing;

    /** How much of the disk it holds back for the next value, or 0. */
    private int roomBytes;

    /** A file that can still be replaced when the disk is full, because it holds the room for that in a file of zeros. */
    public static AtomicFile withRoomOfItsOwn(Disk disk, String name) {
        var file = new AtomicFile(disk, name);
        file.roomBytes = LEAST_ROOM_BYTES;
        return file;
    }

    public AtomicFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
    }

    /** Null if there is no value. A damaged one is logged and counts as lost, like one on a disk that was swapped. */
    public byte @Nullable [] read() {
        if (!disk.exists(name)) return null;
        DiskFile file = disk.open(name);
        byte[] value = read(file);
        file.close();
        if (value != null) holdRoom(value.length);
        if (value == null) LOG.error("{} is damaged, and will be rebuilt from other nodes. Check this disk.", name);
        return value;
    }

    /** Calls back with true once this value or a later one is durable, or with false if the disk is full or the file was deleted. */
    public void write(byte[] value, Consumer<Boolean> done) {
        if (value.length > MAX_BYTES) throw new IllegalArgumentException("a value of " + value.length + " bytes");
        next = value;
        waiting.add(done);
        if (!writing) writeNext();
    }

    /** What a file holds that has this value. */
    public static byte[] contentOf(byte[] value) {
        return header(value).raw(value).toBytes();
    }

    /** The value in a file's content, or null if that is damaged. */
    public static byte @Nullable [] valueOf(String name, byte[] content) {
        int length = lengthIn(name, content);
        if (length < 0 || length > content.length - HEADER_BYTES) return null;
        return checked(content, Arrays.copyOfRange(content, HEADER_BYTES, HEADER_BYTES + length));
    }

    private byte @Nullable [] read(DiskFile file) {
        var header = new byte[HEADER_BYTES];
        int length = file.read(0, header, 0, HEADER_BYTES) < HEADER_BYTES ? -1 : lengthIn(name, header);
        if (length < 0) return null;
        var value = new byte[length];
        return file.read(HEADER_BYTES, value, 0, length) == length ? checked(header, value) : null;
    }

    /** Negative if the header is damaged. */
    private static int lengthIn(String name, byte[] header) {
        if (header.length < HEADER_BYTES) return -1;
        var in = new WireReader(header);
        int version = in.u8();
        int length = in.i32();
        in.i64();
        if (in.i32() != checksum(header, CHECKED_BYTES) || length < 0 || length > MAX_BYTES) return -1;
        if (version != VERSION)
            throw new IllegalStateException(name + " has format " + version + ", which needs a newer release of Braid");
        return length;
    }

    private static byte @Nullable [] checked(byte[] header, byte[] value) {
        int expected = new WireReader(header, CHECKED_BYTES - Integer.BYTES, Integer.BYTES).i32();
        return checksum(value, value.length) == expected ? value : null;
    }

    private static WireWriter header(byte[] value) {
        var header = new WireWriter(HEADER_BYTES).u8(VERSION).i32(value.length).i32(0);
        header.i32(checksum(value, value.length));
        return header.i32(checksum(header.array(), CHECKED_BYTES));
    }

    private void writeNext() {
        List<Consumer<Boolean>> callbacks = waiting;
        byte[] value = next;
        waiting = new ArrayList<>();
        next = new byte[0];
        writing = true;
        String draft = name + ".new";
        disk.delete(draft);
        Runnable synced = () -> publish(draft, callbacks);
        boolean written = writeDraft(draft, value, synced);
        if (!written && roomBytes > 0) {
            disk.delete(name + ".room");
            written = writeDraft(draft, value, synced);
        }
        if (written) holdRoom(value.length);
        else giveUp(draft, callbacks);
    }

    /** Takes what it can at once, before other writers do. */
    private void holdRoom(int valueBytes) {
        if (roomBytes == 0) return;
        roomBytes = Math.max(roomBytes, 2 * valueBytes);
        DiskFile room = null;
        try {
            room = disk.open(name + ".room");
            var zeros = new byte[ROOM_STEP_BYTES];
            // Or a value that grows by a byte would lose a whole step to other writers each time.
            for (int step = zeros.length; step > 0 && room.size() < roomBytes; )
                try {
                    room.write(room.size(), zeros, 0, step);
                } catch (DiskFullException _) {
                    step /= 2;
                }
        } catch (DiskFullException _) {
            // The rest is taken when the old value has gone.
        } finally {
            if (room != null) room.close();
        }
    }

    private boolean writeDraft(String draft, byte[] value, Runnable synced) {
        WireWriter header = header(value);
        DiskFile file = null;
        try {
            file = disk.open(draft);
            file.write(0, header.array(), 0, HEADER_BYTES);
            file.write(HEADER_BYTES, value, 0, value.length);
            file.sync(synced);
            return true;
        } catch (DiskFullException full) {
            return false;
        } finally {
            if (file != null) file.close();
        }
    }

    private void publish(String draft, List<Consumer<Boolean>> callbacks) {
        // The owner may have gone during the sync, and its directory with it.
        if (!disk.exists(draft)) {
            finish(callbacks, false);
            return;
        }
        try {
            disk.rename(draft, name);
        } catch (DiskFullException full) {
            giveUp(draft, callbacks);
            return;
        }
        holdRoom(0);
        DiskFile renamed = disk.open(name);
        renamed.sync(() -> finish(callbacks, true));
        renamed.close();
    }

    private void giveUp(String draft, List<Consumer<Boolean>> callbacks) {
        disk.delete(draft);
        holdRoom(0);
        finish(callbacks, false);
    }

    private void finish(List<Consumer<Boolean>> callbacks, boolean durable) {
        for (Consumer<Boolean> callback : callbacks) callback.accept(durable);
        writing = false;
        if (!waiting.isEmpty()) writeNext();
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
