package dev.braid.platform;

/** An open file. Reads may come from any thread; the rest is for the loop. */
public interface DiskFile {
    long size();

    /** Reads up to the file's end, and returns how many bytes that gave. A sector that can't be read gives zeros. */
    int read(long position, byte[] buffer, int offset, int length);

    /** Writes to the page cache, or throws {@link DiskFullException} having perhaps written a part. */
    void write(long position, byte[] buffer, int offset, int length);

    void truncate(long size);

    /** Makes every earlier write durable, and the file's name too. Callbacks come in the order of the calls. */
    void sync(Runnable done);

    /**
     * Like {@link #sync}, after running {@code writes} on the thread that syncs, so that a stalled disk doesn't stall the
     * loop. It may call {@link #write} on this file, and must touch nothing that the loop uses meanwhile.
     */
    void writeAndSync(Runnable writes, Runnable done);

    /** Syncs that were already asked for still finish. */
    void close();
}
