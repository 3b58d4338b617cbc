package dev.braid.replica.store;

import dev.braid.platform.AtomicFile;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A partition's states on disk, of any size. Each is written a piece at a time, so the loop never waits long for it. */
public final class Checkpoints {
    private static final int PIECE_BYTES = 256 << 10;

    /** The window, the state's length, and a checksum of both and the state. */
    private static final int HEADER_BYTES = 16;

    /** The state before a window. */
    public record Checkpoint(long window, byte[] state) {}

    private final Loop loop;
    private final Disk disk;
    private final String prefix;
    private final String draft;
    private final String formerName;

    /** The name of each window's file. */
    private final TreeMap<Long, String> files = new TreeMap<>();

    private boolean writing;
    private boolean closed;

    public Checkpoints(Platform platform, String directory) {
        loop = platform.loop();
        disk = platform.disk();
        formerName = directory + "/checkpoint";
        prefix = formerName + ".";
        draft = formerName + "-draft";
        for (String name : disk.list(directory))
            if (name.startsWith(prefix) && name.substring(prefix.length()).matches("[0-9]{1,15}"))
                files.put(Long.parseLong(name.substring(prefix.length())), name);
        if (readFormer() instanceof Checkpoint former) files.putIfAbsent(former.window(), formerName);
    }

    public NavigableSet<Long> windows() {
        return Collections.unmodifiableNavigableSet(files.navigableKeySet());
    }

    public void delete(long window) {
        if (files.remove(window) instanceof String name) disk.delete(name);
    }

    /** Null if there is none, or it is damaged, and then it is deleted. */
    public byte @Nullable [] read(long window) {
        String name = files.get(window);
        Checkpoint found =
                name == null || !disk.exists(name) ? null : name.equals(formerName) ? readFormer() : read(name);
        if (found != null && found.window() == window) return found.state();
        delete(window);
        return null;
    }

    /** Calls back once it is durable. It is skipped if the disk is full, or the last one is still being written. */
    public void write(Checkpoint checkpoint, Runnable durable) {
        if (writing || closed || files.containsKey(checkpoint.window())) return;
        disk.delete(draft);
        try {
            var write = new Write(disk.open(draft), checkpoint, durable);
            writing = true;
            write.next(0);
        } catch (DiskFullException full) {
            disk.delete(draft);
        }
    }

    /** Gives up what is being written. */
    public void close() {
        closed = true;
    }

    private @Nullable Checkpoint read(String name) {
        DiskFile file = disk.open(name);
        var header = new byte[HEADER_BYTES];
        file.read(0, header, 0, HEADER_BYTES);
        var in = new WireReader(header);
        long window = in.i64();
        var state = new byte[Math.clamp(in.i32(), 0, Math.clamp(file.size() - HEADER_BYTES, 0, Integer.MAX_VALUE))];
        file.read(HEADER_BYTES, state, 0, state.length);
        file.close();
        CRC32C checksum = startChecksum(window, state.length);
        checksum.update(state);
        return in.i32() == (int) checksum.getValue() ? new Checkpoint(window, state) : null;
    }

    /** As 0.2 wrote it: a version, the window and the state. */
    private @Nullable Checkpoint readFormer() {
        byte[] record = new AtomicFile(disk, formerName).read();
        if (record == null) return null;
        var in = new WireReader(record);
        return in.u8() == 1 ? new Checkpoint(in.varint(), in.raw(in.remaining())) : null;
    }

    private static CRC32C startChecksum(long window, int length) {
        var checksum = new CRC32C();
        checksum.update(new WireWriter().i64(window).i32(length).toBytes());
        return checksum;
    }

    private final class Write {
        private final DiskFile file;
        private final Checkpoint checkpoint;
        private final Runnable durable;
        private final CRC32C checksum;

        Write(DiskFile file, Checkpoint checkpoint, Runnable durable) {
            this.file = file;
            this.checkpoint = checkpoint;
            this.durable = durable;
            checksum = startChecksum(checkpoint.window(), checkpoint.state().length);
        }

        void next(int offset) {
            byte[] state = checkpoint.state();
            int length = Math.min(PIECE_BYTES, state.length - offset);
            attempt(() -> {
                file.write((long) HEADER_BYTES + offset, state, offset, length);
                checksum.update(state, offset, length);
                if (offset + length < state.length) {
                    loop.defer(() -> next(offset + length));
                    return;
                }
                var header = new WireWriter().i64(checkpoint.window()).i32(state.length);
                file.write(0, header.i32((int) checksum.getValue()).toBytes(), 0, HEADER_BYTES);
                file.sync(() -> attempt(this::publish));
            });
        }

        private void publish() {
            String name = prefix + checkpoint.window();
            disk.rename(draft, name);
            file.close();
            DiskFile renamed = disk.open(name);
            renamed.sync(() -> {
                writing = false;
                if (closed) return;
                files.put(checkpoint.window(), name);
                durable.run();
            });
            renamed.close();
        }

        private void attempt(Runnable step) {
            try {
                if (closed) file.close();
                else step.run();
            } catch (DiskFullException full) {
                file.close();
                disk.delete(draft);
                writing = false;
            }
        }
    }
}
