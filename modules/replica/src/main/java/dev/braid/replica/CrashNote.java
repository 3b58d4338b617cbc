package dev.braid.replica;

import dev.braid.cluster.NodeId;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.Heap;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.QueryCode;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names the query that is about to end this process, so that the next start stops it instead of running it again. */
public record CrashNote(String version, String reason) {
    /** In the data directory. The dying process adds a line to it, since its loop may be past working. */
    public static final String FILE = "crash-note";

    private static final int MOST_BYTES = 1 << 20;

    /**
     * What a query holds between its tasks is within the budget, so only one at work can have outgrown that. But a function
     * may have filled the heap in an earlier call, so one that isn't running is a suspect too. Nobody is, if what the node counted fills most of the heap by itself.
     */
    static @Nullable CrashNote ofFullHeap(
            Heap heap, Collection<QueryCode> underWay, @Nullable QueryCode largest, List<QueryCode> running) {
        if (heap.countedBytes() > heap.bytes() / 3 * 2) return null;
        QueryCode suspect = leastImportantCaller(underWay);
        if (suspect == null && largest != null && underWay.contains(largest)) suspect = largest;
        if (suspect == null) suspect = leastImportantCaller(running);
        return suspect == null ? null : of(suspect, "it ran a node out of memory");
    }

    /** Release 0.5 added a stage and a window to the version, which other nodes may have got past. */
    static List<CrashNote> read(Disk disk) {
        return pairsIn(disk, FILE).stream()
                .map(pair -> new CrashNote(pair.get(0).replaceFirst("@[0-9]+@[0-9]+$", ""), pair.get(1)))
                .toList();
    }

    /** The first word and the rest of each line. */
    static List<List<String>> pairsIn(Disk disk, String name) {
        if (!disk.exists(name)) return List.of();
        DiskFile file = disk.open(name);
        var bytes = new byte[MOST_BYTES];
        var text = new String(bytes, 0, file.read(0, bytes, 0, bytes.length), StandardCharsets.UTF_8);
        file.close();
        return text.lines()
                .map(line -> List.of(line.split(" ", 2)))
                .filter(fields -> fields.size() == 2)
                .toList();
    }

    Failure failureAt(NodeId node) {
        return Failure.broken(reason + ": " + node);
    }

    /** It begins with the line break, since the line before may be torn. */
    public byte[] encode() {
        return ("\n" + version + " " + reason).getBytes(StandardCharsets.UTF_8);
    }

    private static @Nullable QueryCode leastImportantCaller(Collection<QueryCode> queries) {
        return queries.stream()
                .filter(QueryCode::callsJava)
                .min(QueryCode.LEAST_IMPORTANT_FIRST)
                .orElse(null);
    }

    private static CrashNote of(QueryCode code, String reason) {
        return new CrashNote(Dataflow.fileName(code.query()), reason);
    }
}
