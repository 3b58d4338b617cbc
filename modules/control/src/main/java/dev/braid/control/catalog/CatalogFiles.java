package dev.braid.control.catalog;

import dev.braid.platform.AtomicFile;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The catalog on a node's disk: a snapshot, and a log of the steps since. A new version appends its step, and the snapshot
 * is written anew only once the log has grown as large. A damaged step ends the log, which leaves an older version, as
 * an old disk would.
 */
final class CatalogFiles {
    private static final String LOG = "catalog/steps";
    /** A step's length and checksum. */
    private static final int HEADER_BYTES = 8;

    private final Disk disk;
    private final AtomicFile snapshot;
    private @Nullable EncodedCatalog stored;
    private int snapshotBytes;
    private int logBytes;

    CatalogFiles(Disk disk) {
        this.disk = disk;
        snapshot = AtomicFile.withRoomOfItsOwn(disk, "catalog/edition");
        byte[] whole = snapshot.read();
        if (whole == null) return;
        stored = EncodedCatalog.apply(null, whole);
        snapshotBytes = whole.length;
        if (disk.exists(LOG)) replay();
    }

    @Nullable
    EncodedCatalog stored() {
        return stored;
    }

    /** One at a time. Calls back with true once the version is durable, or with false if the disk is full. */
    void write(EncodedCatalog encoded, Consumer<Boolean> done) {
        byte[] step = encoded.stepFrom(stored);
        if (stored != null && logBytes + step.length < snapshotBytes && append(step, () -> finish(encoded, done)))
            return;
        byte[] whole = encoded.changesSince(0);
        snapshot.write(whole, written -> {
            if (!written) {
                done.accept(false);
                return;
            }
            // The old steps may stay where they are, since none of them leads on from the new snapshot.
            snapshotBytes = whole.length;
            logBytes = 0;
            finish(encoded, done);
        });
    }

    private void finish(EncodedCatalog encoded, Consumer<Boolean> done) {
        stored = encoded;
        done.accept(true);
    }

    private boolean append(byte[] step, Runnable synced) {
        byte[] record =
                new WireWriter().i32(step.length).i32(checksum(step)).raw(step).toBytes();
        DiskFile file = null;
        try {
            file = disk.open(LOG);
            file.write(logBytes, record, 0, record.length);
            logBytes += record.length;
            file.sync(synced);
            return true;
        } catch (DiskFullException _) {
            return false;
        } finally {
            if (file != null) file.close();
        }
    }

    private void replay() {
        DiskFile file = disk.open(LOG);
        var bytes = new byte[(int) Math.min(file.size(), AtomicFile.MAX_BYTES)];
        var in = new WireReader(bytes, 0, file.read(0, bytes, 0, bytes.length));
        file.close();
        while (in.remaining() > HEADER_BYTES) {
            int length = in.i32();
            int expected = in.i32();
            if (length <= 0 || length > in.remaining()) return;
            byte[] step = in.raw(length);
            EncodedCatalog next = checksum(step) == expected ? EncodedCatalog.apply(stored, step) : null;
            if (next == null) return;
            stored = next;
            logBytes = in.position();
        }
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
