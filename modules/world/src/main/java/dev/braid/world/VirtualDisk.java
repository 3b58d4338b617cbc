package dev.braid.world;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine's disk, which outlives its programs. Replace its contents only while the machine is down. */
public final class VirtualDisk {
    private record NameChange(long number, Runnable undo) {}

    private final World world;
    private final SplittableRandom random;
    private final SortedMap<String, VirtualFile> files = new TreeMap<>();
    private final Deque<NameChange> unsyncedNames = new ArrayDeque<>();
    private long nameChanges;
    private long birth = 1;

    /** The room that the program has. */
    public long capacityBytes = 1L << 40;

    /** The longest that a sync takes. Each takes at least half of it. */
    public long syncNanos = 1_000_000;

    /** How many syncs have begun. */
    public long syncs;

    VirtualDisk(World world, SplittableRandom random) {
        this.world = world;
        this.random = random;
    }

    public List<String> names() {
        return List.copyOf(files.keySet());
    }

    public long usedBytes() {
        long used = 0;
        for (VirtualFile file : files.values()) used += file.size();
        return used;
    }

    /** Every file's present bytes, as a backup would take them. */
    public SortedMap<String, byte[]> copy() {
        return copy("");
    }

    public SortedMap<String, byte[]> copy(String prefix) {
        var copy = new TreeMap<String, byte[]>();
        files.forEach((name, file) -> {
            if (name.startsWith(prefix)) copy.put(name, file.content());
        });
        return copy;
    }

    public void restore(Map<String, byte[]> copy) {
        files.clear();
        unsyncedNames.clear();
        copy.forEach((name, content) -> files.put(name, new VirtualFile(content)));
    }

    /** Like {@link #restore}, but from a backup of the files, where that is a snapshot of the volume. */
    public void restoreFiles(Map<String, byte[]> copy) {
        restore(copy);
        birth++;
    }

    /** Like {@code cp -a backup/. data}, which writes into the files that are there, and removes none. */
    public void restoreInPlace(Map<String, byte[]> copy) {
        SortedMap<String, byte[]> all = copy();
        all.putAll(copy);
        restore(all);
    }

    public void wipe() {
        restore(Map.of());
    }

    /** Flips one bit in some file whose name starts so. False if all such files are empty. */
    public boolean flipBit(String prefix) {
        List<String> names = files.entrySet().stream()
                .filter(file ->
                        file.getKey().startsWith(prefix) && file.getValue().size() > 0)
                .map(Map.Entry::getKey)
                .toList();
        if (names.isEmpty()) return false;
        Objects.requireNonNull(files.get(names.get(random.nextInt(names.size()))))
                .flipBit(random);
        world.note(Effect.BIT_FLIPPED);
        return true;
    }

    /** Like a failed sync: what was not synced can still be read, but only writing it again gets it onto the disk. */
    public void failSyncs() {
        files.values().forEach(VirtualFile::failSync);
    }

    void losePower() {
        double lossChance = random.nextBoolean() ? 1 : random.nextDouble();
        while (!unsyncedNames.isEmpty() && random.nextDouble() < lossChance) {
            unsyncedNames.removeLast().undo().run();
            world.note(Effect.UNSYNCED_NAME_LOST);
        }
        unsyncedNames.clear();
        for (VirtualFile file : files.values())
            if (file.losePower(random, lossChance)) world.note(Effect.UNSYNCED_WRITE_LOST);
    }

    Disk mount(Loop loop) {
        return new Mount(loop);
    }

    /** Points a name at a file or at nothing, and returns what puts it back. */
    private Runnable link(String name, @Nullable VirtualFile file) {
        VirtualFile old = file == null ? files.remove(name) : files.put(name, file);
        return () -> link(name, old);
    }

    private void untilSynced(Runnable undo) {
        unsyncedNames.add(new NameChange(nameChanges++, undo));
    }

    private final class Mount implements Disk {
        private final Loop loop;

        Mount(Loop loop) {
            this.loop = loop;
        }

        @Override
        public DiskFile open(String name) {
            if (!exists(name) && freeBytes() == 0) throw new DiskFullException(name);
            if (!exists(name)) untilSynced(link(name, new VirtualFile(new byte[0])));
            return new Handle(name, Objects.requireNonNull(files.get(name)), loop);
        }

        @Override
        public int read(String name, long position, byte[] buffer, int offset, int length) {
            return files.get(name) instanceof VirtualFile file ? file.read(position, buffer, offset, length) : 0;
        }

        @Override
        public boolean exists(String name) {
            return files.containsKey(name);
        }

        @Override
        public long birth(String name) {
            return exists(name) ? birth : 0;
        }

        @Override
        public List<String> list(String directory) {
            String prefix = directory.isEmpty() || directory.endsWith("/") ? directory : directory + "/";
            return List.copyOf(
                    files.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
        }

        @Override
        public void delete(String name) {
            untilSynced(link(name, null));
        }

        @Override
        public void rename(String from, String to) {
            Runnable undoTo = link(to, Objects.requireNonNull(files.get(from), from));
            Runnable undoFrom = link(from, null);
            untilSynced(() -> {
                undoFrom.run();
                undoTo.run();
            });
        }

        @Override
        public long freeBytes(String directory) {
            return freeBytes();
        }

        @Override
        public long freeBytes() {
            return Math.max(0, capacityBytes - usedBytes());
        }
    }

    private final class Handle implements DiskFile {
        private final String name;
        private final VirtualFile file;
        private final Loop loop;
        private long syncedAtNanos;
        private boolean closed;

        Handle(String name, VirtualFile file, Loop loop) {
            this.name = name;
            this.file = file;
            this.loop = loop;
            syncedAtNanos = loop.nanos();
        }

        @Override
        public long size() {
            return open().size();
        }

        @Override
        public int read(long position, byte[] buffer, int offset, int length) {
            return open().read(position, buffer, offset, length);
        }

        @Override
        public void write(long position, byte[] buffer, int offset, int length) {
            long growth = position + length - open().size();
            if (growth > 0 && capacityBytes < 1L << 40 && growth > capacityBytes - usedBytes()) {
                world.note(Effect.WRITE_REFUSED);
                throw new DiskFullException(name);
            }
            file.write(Math.toIntExact(position), buffer, offset, length);
        }

        @Override
        public void truncate(long size) {
            open().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync(Runnable done) {
            syncs++;
            Runnable makeDurable = open().beginSync();
            long namesBefore = nameChanges;
            syncedAtNanos = Math.max(syncedAtNanos, loop.nanos() + random.nextLong(syncNanos / 2, syncNanos + 1));
            loop.schedule(syncedAtNanos - loop.nanos(), () -> {
                makeDurable.run();
                unsyncedNames.removeIf(change -> change.number() < namesBefore);
                done.run();
            });
        }

        @Override
        public void writeAndSync(Runnable writes, Runnable done) {
            writes.run();
            sync(done);
        }

        @Override
        public void close() {
            closed = true;
        }

        private VirtualFile open() {
            if (closed) throw new IllegalStateException(name + " is closed");
            return file;
        }
    }
}
