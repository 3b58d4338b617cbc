package dev.braid.replica;

import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.platform.Heap;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.resources.WorkMeter;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the query that is about to end this process, so that the next start stops it instead of running it again.
 *
 * @param causeWindow as in {@link Failure}, for that stage
 */
public record CrashNote(String version, String reason, int stage, long causeWindow) {
    /** In the data directory. The dying process adds a line to it, since its loop may be past working. */
    public static final String FILE = "crash-note";

    private static final int MOST_BYTES = 1 << 20;
    private static final Pattern WITH_CAUSE = Pattern.compile("(.+)@([0-9]{1,4})@([0-9]{1,15})");

    public CrashNote(String version, String reason) {
        this(version, reason, 0, Query.OPEN);
    }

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

    static CrashNote ofExit(WorkMeter.Task task) {
        return new CrashNote(
                Dataflow.fileName(task.code().query()),
                "a Java function of it ended a node's process",
                task.stage(),
                task.window());
    }

    static List<CrashNote> read(Disk disk) {
        return pairsIn(disk, FILE).stream()
                .map(pair -> parse(pair.get(0), pair.get(1)))
                .toList();
    }

    private static CrashNote parse(String work, String reason) {
        Matcher cause = WITH_CAUSE.matcher(work);
        return cause.matches()
                ? new CrashNote(
                        cause.group(1), reason, Integer.parseInt(cause.group(2)), Long.parseLong(cause.group(3)))
                : new CrashNote(work, reason);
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

    Failure failureOfFinalStage(Query query, NodeId node) {
        long result = causeWindow == Query.OPEN || stage > query.finalStage()
                ? Query.OPEN
                : Horizons.firstResultNeeding(query.plan(), stage, causeWindow);
        return new Failure(Failure.Kind.BROKEN, reason + ": " + node, result);
    }

    /** It begins with the line break, since the line before may be torn. */
    public byte[] encode() {
        String work = causeWindow == Query.OPEN ? version : version + "@" + stage + "@" + causeWindow;
        return ("\n" + work + " " + reason).getBytes(StandardCharsets.UTF_8);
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
