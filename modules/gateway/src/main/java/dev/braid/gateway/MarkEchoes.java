package dev.braid.gateway;

import dev.braid.gateway.access.Tokens;
import dev.braid.gateway.inlet.Inlet;
import dev.braid.ingest.Stub;
import dev.braid.platform.Loop;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives senders their trios' high-water marks, and passes on those that they echo, at one loop. A mark reads {@code TRIO:WINDOW:STUB:PROOF},
 * with the {@link Stub} of the newest batch that this loop has answered. It is signed, since one that shows a loss stops its trio.
 */
final class MarkEchoes {
    private static final int MOST_IN_A_HEADER = 16, MOST_REMEMBERED = 4096;

    /** A member may learn of a gap only after it has heard the mark that lies in it, so each is passed on again and again. */
    private static final long MEMORY_NANOS = 1_000_000_000;

    /** Signing and checking a stub for every batch of a busy loop would show, so beyond a burst it makes one in this time. */
    private static final long STUB_NANOS = 5_000_000, BURST_NANOS = 100_000_000;

    private record Given(long window, String stub, Tokens signer, String text, long stubDueNanos) {}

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

    /** Null if this node has no seat in the trio, or no mark yet. The stub is null if the batch has none. */
    @Nullable
    String markOf(String trio, Supplier<@Nullable Stub> newest) {
        long window = inlet.condition().markOf(trio), now = loop.nanos();
        if (window == 0) return null;
        Given last = given.get(trio);
        String stub = last == null ? "" : last.stub;
        long dueNanos = last == null || now - last.stubDueNanos > BURST_NANOS ? now - BURST_NANOS : last.stubDueNanos;
        if (now - dueNanos >= 0 && newest.get() instanceof Stub made) {
            stub = Base64.getUrlEncoder().withoutPadding().encodeToString(made.encode());
            dueNanos += STUB_NANOS;
        }
        if (last == null || last.window != window || !last.stub.equals(stub) || !last.signer.equals(tokens.get())) {
            String claim = trio + ":" + window + ":" + stub;
            last = new Given(
                    window, stub, tokens.get(), claim + ":" + tokens.get().proofOf(claim), dueNanos);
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
            String[] parts = mark.strip().split(":", 4);
            if (parts.length < 4 || !tokens.get().isProven(parts[0] + ":" + parts[1] + ":" + parts[2], parts[3]))
                continue;
            inlet.tell(ingest -> {
                ingest.echoed(parts[0], Long.parseLong(parts[1]));
                if (!parts[2].isEmpty())
                    ingest.echoed(parts[0], Stub.decode(Base64.getUrlDecoder().decode(parts[2])));
            });
        }
    }
}
