package dev.braid.ingest.store;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/** A file that the disk had no room to create. It is empty, and full, until a write finds room for it. */
public final class DeferredFile implements DiskFile {
    private final Disk disk;
    private final Loop loop;
    private final String name;
    private volatile @Nullable DiskFile created;

    private DeferredFile(Disk disk, Loop loop, String name) {
        this.disk = disk;
        this.loop = loop;
        this.name = name;
    }

    public static DiskFile open(Disk disk, Loop loop, String name) {
        try {
            return disk.open(name);
        } catch (DiskFullException _) {
            return new DeferredFile(disk, loop, name);
        }
    }

    @Override
    public long size() {
        return created instanceof DiskFile file ? file.size() : 0;
    }

    @Override
    public int read(long position, byte[] buffer, int offset, int length) {
        return created instanceof DiskFile file ? file.read(position, buffer, offset, length) : 0;
    }

    @Override
    public void write(long position, byte[] buffer, int offset, int length) {
        if (length == 0) return;
        DiskFile file = created;
        if (file == null) created = file = disk.open(name);
        file.write(position, buffer, offset, length);
    }

    @Override
    public void truncate(long size) {
        if (created instanceof DiskFile file) file.truncate(size);
    }

    @Override
    public void sync(Runnable done) {
        if (created instanceof DiskFile file) file.sync(done);
        else loop.defer(done);
    }

    /** Only the loop may create the file, so the first writes run there. */
    @Override
    public void writeAndSync(Runnable writes, Runnable done) {
        if (created instanceof DiskFile file) file.writeAndSync(writes, done);
        else {
            writes.run();
            sync(done);
        }
    }

    @Override
    public void close() {
        if (created instanceof DiskFile file) file.close();
    }
}
