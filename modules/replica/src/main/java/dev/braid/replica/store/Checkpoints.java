package dev.braid.replica.store;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.Rope;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A partition's states on disk, of any size: whole ones, and increments that each follow an earlier one. Each is written a piece at a time, so the loop never waits long for it. */
public final class Checkpoints {
    /** What a whole state has for the window of the checkpoint before it. */
    public static final long NONE = -1;

    private static final Pattern WINDOWS = Pattern.compile("([0-9]{1,15})\\.(-1|[0-9]{1,15})");
    private static final int MOST_INCREMENTS = 15;
    private static final int PIECE_BYTES = 256 << 10;

    /** The window, the state's length, and a checksum of both and the state. */
    private static final int HEADER_BYTES = 16;

    /** The state before a window. */
    public record Checkpoint(long window, byte[] state) {
        /** The name of a file that has it as a whole state. */
        public String nameIn(String directory) {
            return directory + "/checkpoint." + window + "." + NONE;
        }

        public byte[] toFile() {
            CRC32C checksum = startChecksum(window, state.length);
            checksum.update(state);
            return new WireWriter()
                    .i64(window)
                    .i32(state.length)
                    .i32((int) checksum.getValue())
                    .raw(state)
                    .toBytes();
        }
    }

    /** A file, which has the changes since the window {@code previous}. */
    private record Link(String file, long previous) {}

    private final Loop loop;
    private final Disk disk;
    private final String prefix;
    private final String draft;

    private final TreeMap<Long, Link> links = new TreeMap<>();

    private boolean writing;
    private boolean closed;

    public Checkpoints(Platform platform, String directory) {
        loop = platform.loop();
        disk = platform.disk();
        prefix = directory + "/checkpoint.";
        draft = directory + "/checkpoint-draft";
        var found = new TreeMap<Long, Link>();
        for (String name : disk.list(directory)) {
            Matcher matcher = WINDOWS.matcher(name.substring(Math.min(name.length(), prefix.length())));
            if (name.startsWith(prefix) && matcher.matches())
                found.put(Long.parseLong(matcher.group(1)), new Link(name, Long.parseLong(matcher.group(2))));
        }
        found.forEach((window, link) -> {
            if (link.previous() == NONE || links.containsKey(link.previous())) links.put(window, link);
            else disk.delete(link.file());
        });
    }

    public NavigableSet<Long> windows() {
        return Collections.unmodifiableNavigableSet(links.navigableKeySet());
    }

    /** Whether it is here, and its increments so far are few and weigh less than what they began with. */
    public boolean isWorthExtending(long window) {
        List<Long> chain = chain(window);
        if (chain.isEmpty() || chain.size() > MOST_INCREMENTS) return false;
        return chain.stream().mapToLong(this::size).sum() < 2 * size(chain.getFirst());
    }

    /** Deletes all but these and those that they need. */
    public void keepOnly(List<Long> windows) {
        var needed = new HashSet<Long>();
        for (long window : windows) needed.addAll(chain(window));
        for (long window : List.copyOf(windows().descendingSet()))
            if (!needed.contains(window))
                disk.delete(Objects.requireNonNull(links.remove(window)).file());
    }

    /** A whole state and its increments up to a window, in one array. Null if there is none, or it is damaged, and then it is deleted. */
    public byte @Nullable [] read(long window) {
        var all = new Rope();
        for (long part : chain(window)) {
            String name = Objects.requireNonNull(links.get(part)).file();
            Checkpoint found = disk.exists(name) ? read(name) : null;
            if (found == null || found.window() != part) {
                keepOnly(windows().stream()
                        .filter(other -> !chain(other).contains(part))
                        .toList());
                return null;
            }
            all.add(found.state());
        }
        return links.containsKey(window) ? all.toBytes() : null;
    }

    /** Calls back once it is durable. It is skipped if the disk is full, or the last one is still being written. */
    public void write(Checkpoint checkpoint, long previous, Runnable durable) {
        if (writing || closed || links.containsKey(checkpoint.window())) return;
        disk.delete(draft);
        try {
            var write = new Write(disk.open(draft), checkpoint, previous, durable);
            writing = true;
            write.next(0);
        } catch (DiskFullException full) {
            disk.delete(draft);
        }
    }

    boolean isWriting() {
        return writing;
    }

    /** Gives up what is being written. */
    public void close() {
        closed = true;
    }

    /** The windows whose files make up one's state, oldest first. */
    private List<Long> chain(long window) {
        var chain = new ArrayList<Long>();
        for (long at = window; links.get(at) instanceof Link link; at = link.previous()) chain.addFirst(at);
        return chain;
    }

    private long size(long window) {
        DiskFile file = disk.open(Objects.requireNonNull(links.get(window)).file());
        long size = file.size();
        file.close();
        return size;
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

    private static CRC32C startChecksum(long window, int length) {
        var checksum = new CRC32C();
        checksum.update(new WireWriter().i64(window).i32(length).toBytes());
        return checksum;
    }

    private final class Write {
        private final DiskFile file;
        private final Checkpoint checkpoint;
        private final long previous;
        private final Runnable durable;
        private final CRC32C checksum;

        Write(DiskFile file, Checkpoint checkpoint, long previous, Runnable durable) {
            this.previous = previous;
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
            String name = prefix + checkpoint.window() + "." + previous;
            disk.rename(draft, name);
            file.close();
            DiskFile renamed = disk.open(name);
            renamed.sync(() -> {
                writing = false;
                if (closed) return;
                if (previous != NONE && !links.containsKey(previous)) disk.delete(name);
                else {
                    links.put(checkpoint.window(), new Link(name, previous));
                    durable.run();
                }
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
