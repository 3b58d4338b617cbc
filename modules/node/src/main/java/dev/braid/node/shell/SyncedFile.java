package dev.braid.node.shell;

import dev.braid.platform.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A real file. One sync runs at a time, and all who ask meanwhile share the next. */
final class SyncedFile implements DiskFile {
    /** The JDK copies through a native buffer of the call's size, which each thread then keeps. */
    private static final int MOST_BYTES_PER_CALL = 256 << 10;

    private final DataDirectory directory;
    private final FileChannel channel;
    private volatile Path path;
    private final AtomicLong size;
    private List<Runnable> writes = new ArrayList<>();
    private List<Runnable> waiting = new ArrayList<>();
    private boolean syncing;
    private boolean closed;

    /** False even for a file that was found there: the process that made it may have died before syncing its name. */
    private boolean nameSynced;

    SyncedFile(DataDirectory directory, Path path, FileChannel channel) throws IOException {
        this.directory = directory;
        this.path = path;
        this.channel = channel;
        size = new AtomicLong(channel.size());
    }

    @Override
    public long size() {
        return size.get();
    }

    @Override
    public int read(long position, byte[] buffer, int offset, int length) {
        int done = 0;
        try {
            while (done < length) {
                int count = Sectors.read(
                        channel::read,
                        this::touch,
                        size(),
                        piece(buffer, offset + done, length - done),
                        position + done);
                if (count < 0) break;
                done += count;
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(path.toString(), cause);
        }
        return done;
    }

    @Override
    public void write(long position, byte[] buffer, int offset, int length) {
        try {
            for (int done = 0; done < length; ) {
                done += channel.write(piece(buffer, offset + done, length - done), position + done);
                size.accumulateAndGet(position + done, Math::max);
            }
        } catch (IOException cause) {
            throw directory.failure(path, cause);
        }
    }

    @Override
    public void truncate(long newSize) {
        try {
            size.set(channel.truncate(newSize).size());
        } catch (IOException cause) {
            throw new UncheckedIOException(path.toString(), cause);
        }
    }

    @Override
    public void sync(Runnable done) {
        if (closed) throw new IllegalStateException(path + " is closed");
        waiting.add(done);
        advance();
    }

    @Override
    public void writeAndSync(Runnable moreWrites, Runnable done) {
        writes.add(moreWrites);
        sync(done);
    }

    @Override
    public void close() {
        closed = true;
        advance();
    }

    void renamed(Path from, Path to) {
        if (!path.equals(from)) return;
        path = to;
        nameSynced = false;
    }

    /** Needs no room, and leaves nothing behind. */
    private void touch() throws IOException {
        Files.setLastModifiedTime(path, FileTime.from(Instant.now()));
        channel.force(true);
    }

    private void advance() {
        if (syncing) return;
        if (!waiting.isEmpty()) startSync();
        else if (closed) release();
    }

    private void startSync() {
        List<Runnable> covered = waiting;
        waiting = new ArrayList<>();
        syncing = true;
        Path newName = nameSynced ? null : path;
        nameSynced = true;
        List<Runnable> first = writes;
        writes = new ArrayList<>();
        directory.sync(first, channel, newName, () -> {
            for (int i = 0; i < covered.size(); i++) covered.get(i).run();
            syncing = false;
            advance();
        });
    }

    private void release() {
        directory.closed(this);
        try {
            channel.close();
        } catch (IOException cause) {
            throw new UncheckedIOException(path.toString(), cause);
        }
    }

    private static ByteBuffer piece(byte[] buffer, int offset, int length) {
        return ByteBuffer.wrap(buffer, offset, Math.min(length, MOST_BYTES_PER_CALL));
    }
}
