package dev.braid.ingest.store;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * How far a log is synced, noted before anything counts on the sync, in memory that outlives the process. No snapshot of the volume takes
 * it back, so a log that reaches that far has all that the process promised.
 */
public final class RestartNote {
    public static final int BYTES = 32;

    private static final int LINEAGE = 0, SALT = 8, POSITION = 16, CHECK = 24;

    private final ByteBuffer memory;
    private final boolean isInherited;
    private final long lineage;
    private long salt, position;
    private boolean isValid;

    /** @param newLineage is not 0, and no earlier process of this member has had it */
    public RestartNote(ByteBuffer memory, Store store, long newLineage) {
        this.memory = memory;
        salt = memory.getLong(SALT);
        position = memory.getLong(POSITION);
        isValid = isInherited = memory.getLong(CHECK) == checkOf(memory.getLong(LINEAGE))
                && store.reaches(salt, (int) position)
                && !store.mayHaveLostRecords();
        lineage = isInherited ? memory.getLong(LINEAGE) : newLineage;
        write();
        store.log().onEachSync(segment -> {
            salt = segment.salt;
            position = segment.syncedEnd;
            write();
        });
    }

    /** Whether the start found a valid note, and the log as that says. */
    public boolean isInherited() {
        return isInherited;
    }

    /** Names the processes that have inherited the note from each other. */
    public long lineage() {
        return lineage;
    }

    /** It is valid only while the log has all that this member ever promised. */
    public void setValid(boolean valid) {
        if (valid == isValid) return;
        isValid = valid;
        write();
    }

    /** A process that is killed halfway leaves a note that fails its check. */
    private void write() {
        memory.putLong(LINEAGE, lineage)
                .putLong(SALT, salt)
                .putLong(POSITION, position)
                .putLong(CHECK, isValid ? checkOf(lineage) : 0);
    }

    private long checkOf(long ofLineage) {
        return mix(mix(mix(ofLineage) + salt) + position) | 1;
    }

    private static long mix(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
