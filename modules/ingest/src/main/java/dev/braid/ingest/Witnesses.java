package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.ingest.store.DeferredFile;
import dev.braid.platform.AtomicFile;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.DiskFullException;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.Formats;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets nodes bear witness for trios whose senders echo nothing. Once a second each member {@linkplain Deposits leaves} the mark of its newest receipt with a node
 * outside its trio. That node lets go of a mark only for a member that names it, and shows it to any other. So a member that has gone back, with
 * or without its memory, meets the mark of a time that it has forgotten. The marks are on disk too, since their node may restart with the trio.
 */
final class Witnesses {
    private static final long GATHER_NANOS = 100_000_000;
    private static final int MOST_HELD = 4096;

    private static final String FILE = "witnessed";

    private final Loop loop;
    private final Disk disk;

    /** By member and trio. */
    private final LinkedHashMap<Map.Entry<NodeId, String>, Mark> held = new LinkedHashMap<>();

    /** The answers that wait for the next write, by member. */
    private final Map<NodeId, Runnable> owed = new LinkedHashMap<>();

    private @Nullable DiskFile file;
    private Loop.@Nullable Timer gathering;
    private boolean isSaving, isUnsaved;

    Witnesses(Platform platform) {
        loop = platform.loop();
        disk = platform.disk();
        if (disk.exists(FILE)) load();
    }

    /** The table trio's changes wait for the answer, which says that the mark is on disk. */
    void serve(NodeId member, String trio, WireReader in, Consumer<WireWriter> reply) {
        var key = Map.entry(member, trio);
        Mark accountedFor = read(in), newest = read(in), holding = held.get(key);
        if (newest != null && !newest.equals(holding) && (holding == null || holding.equals(accountedFor))) {
            held.putLast(key, newest);
            if (held.size() > MOST_HELD) held.pollFirstEntry();
            isUnsaved = true;
        }
        WireWriter answer = write(held.get(key), new WireWriter());
        if (trio.equals(Topology.TABLES) && (isUnsaved || isSaving)) owed.put(member, () -> reply.accept(answer));
        else reply.accept(answer);
        saveSoon();
    }

    private void load() {
        file = disk.open(FILE);
        var content = new byte[(int) Math.min(file.size(), AtomicFile.MAX_BYTES)];
        file.read(0, content, 0, content.length);
        if (!(AtomicFile.valueOf(FILE, content) instanceof byte[] value)) return;
        var in = new WireReader(value);
        if (in.varint() != Formats.PROTOCOL) return;
        while (in.remaining() > 0) {
            var member = new NodeId(in.text());
            Mark mark = Mark.read(new WireReader(in.bytes()));
            held.put(Map.entry(member, mark.trio()), mark);
        }
    }

    /** Members ask on the same beat, so one write serves them all. */
    private void saveSoon() {
        if (isSaving) return;
        if (!owed.isEmpty()) save();
        else if (isUnsaved && gathering == null) gathering = loop.schedule(GATHER_NANOS, this::save);
    }

    /** In place, since renaming a file could hold up the loop each second. */
    private void save() {
        if (gathering != null) gathering.cancel();
        gathering = null;
        isSaving = true;
        isUnsaved = false;
        List<Runnable> answers = List.copyOf(owed.values());
        owed.clear();
        var out = new WireWriter().varint(Formats.PROTOCOL);
        held.forEach((key, mark) ->
                out.text(key.getKey().name()).bytes(mark.write(new WireWriter()).toBytes()));
        byte[] content = AtomicFile.contentOf(out.toBytes());
        if (file == null) file = DeferredFile.open(disk, loop, FILE);
        DiskFile opened = file;
        opened.writeAndSync(
                () -> {
                    try {
                        opened.write(0, content, 0, content.length);
                    } catch (DiskFullException _) {
                        // They are still held in memory.
                    }
                },
                () -> {
                    isSaving = false;
                    answers.forEach(Runnable::run);
                    saveSoon();
                });
    }

    static @Nullable Mark read(WireReader in) {
        return in.bool() ? Mark.read(in) : null;
    }

    static WireWriter write(@Nullable Mark mark, WireWriter out) {
        return mark == null ? out.bool(false) : mark.write(out.bool(true));
    }
}
