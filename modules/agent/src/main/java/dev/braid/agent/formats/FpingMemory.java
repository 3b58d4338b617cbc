package dev.braid.agent.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Tells an agent's next run that this one counted reports whose totals have yet to come. */
public final class FpingMemory {
    private final @Nullable Path marker;

    /** Whether the input may go on with a run whose first reports an earlier one had. */
    final boolean hadOpenRun;

    private boolean hasHadReport;

    /** @param spool null if nothing is sent */
    public FpingMemory(@Nullable Path spool) {
        marker = spool == null ? null : spool.resolve("fping-awaits-totals");
        hadOpenRun = marker != null && Files.exists(marker);
    }

    void reportBegins() throws IOException {
        if (marker != null && !hasHadReport) Files.write(marker, new byte[0]);
        hasHadReport = true;
    }

    void everyRunHasEnded() throws IOException {
        if (marker != null && hasHadReport) Files.deleteIfExists(marker);
    }
}
