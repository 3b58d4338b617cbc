package dev.braid.gateway;

import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.platform.Warning;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The senders' tokens that were refused in the last minute. To a trio such a sender is only silent. A stranger can add none, since each
 * has this cluster's signature. Any thread may use it.
 */
final class RefusedSenders {
    private static final long MEMORY_MILLIS = 60_000;
    private static final int MOST_TOKENS = 3;

    private record Refusal(Warning warning, long lastMillis) {}

    private final Map<String, Refusal> byToken = new HashMap<>();

    synchronized void note(Token token, String reason, long nowMillis) {
        if (token.role() != Role.INGEST) return;
        forgetBefore(nowMillis);
        if (byToken.get(token.id()) instanceof Refusal earlier)
            byToken.put(token.id(), new Refusal(earlier.warning(), nowMillis));
        else if (byToken.size() < MOST_TOKENS)
            byToken.put(token.id(), new Refusal(warningOf(token, reason, nowMillis), nowMillis));
    }

    synchronized List<Warning> warnings(long nowMillis) {
        forgetBefore(nowMillis);
        return byToken.values().stream()
                .map(Refusal::warning)
                .sorted(Comparator.comparing(Warning::problem))
                .toList();
    }

    private void forgetBefore(long nowMillis) {
        byToken.values().removeIf(refusal -> nowMillis - refusal.lastMillis() > MEMORY_MILLIS);
    }

    private static Warning warningOf(Token token, String reason, long sinceMillis) {
        return new Warning(
                "sender-refused",
                "Senders get 401, since the token " + token.label() + " " + reason,
                sinceMillis,
                "Their rows are not saved, and windows may wait for them as in an outage",
                "Give them a new one from `braid token`, or stop them");
    }
}
