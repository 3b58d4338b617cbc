package dev.braid.ingest.closing;

import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.SourceId;
import java.util.LinkedHashMap;
import java.util.Set;

/** Which sources the seals gave up on. A seal is costly to read, and thousands of sources may ask about the same few. */
final class SealedWithout {
    private static final int MOST_WINDOWS = 64;

    private final Ledger ledger;
    private final LinkedHashMap<Long, Set<SourceId>> missing = new LinkedHashMap<>(16, 0.75f, true);

    SealedWithout(Ledger ledger) {
        this.ledger = ledger;
    }

    /** A member that lost its disk learns this only from the history, which comes after it has rebuilt its roster. */
    boolean names(long window, SourceId source) {
        if (window < ledger.firstWindow() || window >= ledger.sealedBefore()) return false;
        if (!missing.containsKey(window) && ledger.seal(window) instanceof Seal seal) {
            missing.put(window, Set.copyOf(seal.missing()));
            if (missing.size() > MOST_WINDOWS) missing.pollFirstEntry();
        }
        return missing.getOrDefault(window, Set.of()).contains(source);
    }
}
