package dev.braid.node.shell;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Metrics;
import dev.braid.sql.SqlPlanner;
import dev.braid.upgrade.OwnerMark;
import dev.braid.upgrade.Upgrade;
import dev.braid.wire.Formats;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The real disk: a directory that belongs to one node, and to one process at a time. */
public final class DataDirectory implements Disk, AutoCloseable {
    public static final String LOCK = "lock";

    /** So that one big file's sync doesn't hold up receipts. */
    private static final int SYNC_THREADS = 3;

    /** File systems refuse writes a little before they report no room at all. */
    private static final long NEARLY_FULL_BYTES = 1 << 20;

    /** The room of a volume that reports no size, or fails to. Its writes tell when it is full. */
    private static final long UNMEASURED_BYTES = 1L << 50;

    /** A directory that links to a volume's root has this one, which only root may read. */
    private static final String LOST_AND_FOUND = "lost+found";

    private final Path root;
    private final NettyLoop loop;
    private final FileChannel lock;
    private final WorkerPool syncThreads = new WorkerPool("sync", SYNC_THREADS);
    private final Metrics.Timing syncTiming;
    private final Set<SyncedFile> openFiles = new LinkedHashSet<>();
    private final List<DataDirectory> views = new CopyOnWriteArrayList<>();

    public DataDirectory(Path directory, NodeId owner, NettyLoop loop, Metrics metrics) throws IOException {
        root = Files.createDirectories(directory).toRealPath();
        this.loop = loop;
        syncTiming = metrics.timing("braid_disk_sync_seconds", "From the start of a file's sync to its end");
        metrics.gauge("braid_disk_free_bytes", "Room left for the data directory", this::freeBytes);
        lock = FileChannel.open(root.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock()) throw new IOException(root + " is in use by another node that is still running");
            claim(owner);
        } catch (IOException refusal) {
            lock.close();
            throw refusal;
        }
    }

    private DataDirectory(DataDirectory owned, NettyLoop loop) {
        root = owned.root;
        lock = owned.lock;
        syncTiming = owned.syncTiming;
        this.loop = loop;
    }

    /** The same directory for another loop, with threads of its own to sync. No two loops may write one file. */
    Disk forLoop(NettyLoop other) {
        var view = new DataDirectory(this, other);
        views.add(view);
        return view;
    }

    @Override
    public DiskFile open(String name) {
        Path path = root.resolve(name);
        try {
            Files.createDirectories(path.getParent());
            var channel = FileChannel.open(
                    path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            var file = new SyncedFile(this, path, channel);
            openFiles.add(file);
            return file;
        } catch (IOException cause) {
            throw failure(path, cause);
        }
    }

    @Override
    public int read(String name, long position, byte[] buffer, int offset, int length) {
        Path path = root.resolve(name);
        try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
            return new SyncedFile(this, path, channel).read(position, buffer, offset, length);
        } catch (NoSuchFileException _) {
            return 0;
        } catch (IOException cause) {
            throw new UncheckedIOException(path.toString(), cause);
        }
    }

    @Override
    public boolean exists(String name) {
        return Files.exists(root.resolve(name));
    }

    @Override
    public long birth(String name) {
        try {
            var file = Files.readAttributes(root.resolve(name), BasicFileAttributes.class);
            // Java gives the time of the last change where a file system keeps no other.
            return file.creationTime().equals(file.lastModifiedTime())
                    ? 0
                    : file.creationTime().toMillis();
        } catch (IOException _) {
            return 0;
        }
    }

    @Override
    public List<String> list(String directory) {
        Path start = root.resolve(directory);
        if (!Files.isDirectory(start)) return List.of();
        var names = new ArrayList<String>();
        var collector = new SimpleFileVisitor<Path>() {
            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes file) {
                if (file.isRegularFile())
                    names.add(root.relativize(path).toString().replace(File.separatorChar, '/'));
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
                return path.endsWith(LOST_AND_FOUND) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            /** Another thread may have deleted it meanwhile. */
            @Override
            public FileVisitResult visitFileFailed(Path path, IOException cause) throws IOException {
                if (cause instanceof NoSuchFileException || path.endsWith(LOST_AND_FOUND))
                    return FileVisitResult.CONTINUE;
                throw cause;
            }
        };
        try {
            Files.walkFileTree(start, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, collector);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        return names.stream().sorted().toList();
    }

    @Override
    public void delete(String name) {
        Path path = root.resolve(name);
        try {
            if (Files.deleteIfExists(path)) deleteEmptyParents(path);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    @Override
    public void rename(String from, String to) {
        Path source = root.resolve(from);
        Path target = root.resolve(to);
        try {
            Files.createDirectories(target.getParent());
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException cause) {
            throw failure(target, cause);
        }
        for (SyncedFile file : openFiles) file.renamed(source, target);
    }

    @Override
    public long freeBytes() {
        return freeBytes("");
    }

    @Override
    public long freeBytes(String directory) {
        File volume = root.resolve(directory).toFile();
        long free = volume.getUsableSpace();
        return free == 0 && volume.getTotalSpace() == 0 ? UNMEASURED_BYTES : free;
    }

    /** Call once the loop has stopped. */
    @Override
    public void close() throws IOException {
        syncThreads.close();
        for (DataDirectory view : views) view.syncThreads.close();
        lock.close();
    }

    /**
     * Syncs a file on another thread, and with it the directories that lead to {@code newName}. A failed sync stops the
     * node: the kernel may have dropped the pages, and a second try would claim success.
     */
    void sync(List<Runnable> writes, FileChannel channel, @Nullable Path newName, Runnable done) {
        Supplier<Long> work = () -> {
            writes.forEach(Runnable::run);
            return force(channel, newName);
        };
        loop.offload(syncThreads, work, nanos -> {
            syncTiming.record(nanos);
            done.run();
        });
    }

    void closed(SyncedFile file) {
        openFiles.remove(file);
    }

    /** Java hides the error number, and its text follows the locale, so the room that is left counts too. */
    RuntimeException failure(Path file, IOException cause) {
        String reason = String.valueOf(cause.getMessage());
        boolean full = reason.contains("No space left on device")
                || reason.contains("quota exceeded")
                || freeBytes() < NEARLY_FULL_BYTES;
        return full ? new DiskFullException(file.toString()) : new UncheckedIOException(file.toString(), cause);
    }

    /** Every replica and query version has a directory, so they would pile up. */
    private void deleteEmptyParents(Path path) {
        Path parent = Objects.requireNonNull(path.getParent());
        if (!parent.equals(root)
                && !Files.isSymbolicLink(parent)
                && parent.toFile().delete()) deleteEmptyParents(parent);
    }

    private long force(FileChannel channel, @Nullable Path newName) {
        long start = System.nanoTime();
        try {
            channel.force(false);
            for (Path path = newName; path != null && !path.equals(root); path = path.getParent())
                forceDirectoryOf(path);
        } catch (NoSuchFileException deletedMeanwhile) {
            if (!Files.isDirectory(root)) throw new UncheckedIOException(deletedMeanwhile);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        return System.nanoTime() - start;
    }

    private static void forceDirectoryOf(Path path) throws IOException {
        try (var directory = FileChannel.open(path.getParent(), StandardOpenOption.READ)) {
            directory.force(true);
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    /** Another node's votes and copies would count twice if this one took them for its own. */
    private void claim(NodeId owner) throws IOException {
        Path marker = root.resolve(OwnerMark.FILE);
        var own = new OwnerMark(Formats.STORAGE, owner.name());
        if (Files.exists(marker)) {
            OwnerMark found = OwnerMark.read(marker);
            if (!found.node().equals(own.node()))
                throw new IOException(root + " belongs to " + found.node() + ", but this is " + owner
                        + "; give it its own directory or an empty one");
            if (found.format() > own.format())
                throw new IOException(root + " was written by a later release of Braid; start " + owner + " with that");
            Upgrade.run(root, new SqlPlanner());
            return;
        }
        Path draft = root.resolve("owner.new");
        Files.writeString(
                draft,
                own.text(),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.DSYNC);
        Files.move(draft, marker, StandardCopyOption.ATOMIC_MOVE);
        forceDirectoryOf(marker);
        if (root.getParent() != null && Files.isReadable(root.getParent())) forceDirectoryOf(root);
    }
}
