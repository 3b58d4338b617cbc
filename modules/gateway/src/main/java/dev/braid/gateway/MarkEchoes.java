package dev.braid.gateway;

import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.platform.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives senders their trios' high-water marks, and passes on those that they echo, at one loop. A mark reads {@code TRIO:WINDOW:PROOF}. It
 * is signed, since one that shows a loss stops its trio.
 */
final class MarkEchoes {
    private static final int MOST_IN_A_HEADER = 16, MOST_REMEMBERED = 4096;

    /** A member may learn of a gap only after it has heard the mark that lies in it, so each is passed on again and again. */
    private static final long MEMORY_NANOS = 1_000_000_000;

    private record Given(long window, Tokens signer, String text) {}

    private final Loop loop;
    private final Inlet inlet;
    private final Supplier<Tokens> tokens;
    private final Map<String, Given> given = new HashMap<>();
    private final Set<String> passedOn = new HashSet<>();
    private long rememberedSinceNanos;

    MarkEchoes(Loop loop, Inlet inlet, Supplier<Tokens> tokens) {
        this.loop = loop;
        this.inlet = inlet;
        this.tokens = tokens;
        rememberedSinceNanos = loop.nanos();
    }

    /** Null if this node has no seat in the trio, or no mark yet. */
    @Nullable
    String markOf(String trio) {
        long window = inlet.condition().markOf(trio);
        if (window == 0) return null;
        Given last = given.get(trio);
        if (last == null || last.window != window || !last.signer.equals(tokens.get())) {
            String claim = trio + ":" + window;
            String proof = tokens.get().proofOf(claim);
            last = new Given(window, tokens.get(), claim + ":" + proof);
            given.put(trio, last);
        }
        return last.text;
    }

    /** A mark that no secret has signed is passed over, since it may be from before the secret was changed. */
    void hear(@Nullable String header) {
        if (header == null) return;
        if (loop.nanos() - rememberedSinceNanos > MEMORY_NANOS || passedOn.size() >= MOST_REMEMBERED) {
            passedOn.clear();
            rememberedSinceNanos = loop.nanos();
        }
        if (!passedOn.add(header)) return;
        for (String mark : header.split(",", MOST_IN_A_HEADER)) {
            String[] parts = mark.strip().split(":", 3);
            if (parts.length == 3 && tokens.get().isProven(parts[0] + ":" + parts[1], parts[2]))
                inlet.tell(ingest -> ingest.echoed(parts[0], Long.parseLong(parts[1])));
        }
    }
}
