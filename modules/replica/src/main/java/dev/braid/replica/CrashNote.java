package dev.braid.replica;

import dev.braid.platform.Disk;
import dev.braid.platform.DiskFile;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.QueryCode;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names the query that is about to end this process, so that the next start stops it instead of running it again. */
public record CrashNote(String version, String reason) {
    /** In the data directory. The dying process writes it, since its loop may be past working. */
    public static final String FILE = "crash-note";

    private static final int MOST_BYTES = 4096;

    /** A function may have filled the heap in an earlier call, so one that isn't running is a suspect too. */
    static @Nullable CrashNote ofFullHeap(
            Collection<QueryCode> underWay, @Nullable QueryCode largest, List<QueryCode> running) {
        QueryCode suspect = leastImportantCaller(underWay);
        if (suspect == null) suspect = largest;
        if (suspect == null) suspect = leastImportantCaller(running);
        return suspect == null ? null : of(suspect, "it ran a node out of memory");
    }

    /** The call that is ending the process never returns, so it is soon the oldest. */
    static @Nullable CrashNote ofExit(List<QueryCode> underWay) {
        for (QueryCode code : underWay)
            if (code.callsJava()) return of(code, "a Java function of it ended a node's process");
        return null;
    }

    static @Nullable CrashNote read(Disk disk) {
        if (!disk.exists(FILE)) return null;
        DiskFile file = disk.open(FILE);
        var bytes = new byte[MOST_BYTES];
        String[] fields =
                new String(bytes, 0, file.read(0, bytes, 0, bytes.length), StandardCharsets.UTF_8).split(" ", 2);
        file.close();
        return fields.length == 2 ? new CrashNote(fields[0], fields[1]) : null;
    }

    public byte[] encode() {
        return (version + " " + reason).getBytes(StandardCharsets.UTF_8);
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
