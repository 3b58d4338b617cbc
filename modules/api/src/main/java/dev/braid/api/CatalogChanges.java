package dev.braid.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.TokenNames;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Refusal;
import java.util.Collection;

/** Revokes tokens, and sets the retention. */
final class CatalogChanges {
    /** Nodes go on expiring until they hear of a longer retention. */
    private static final long NOTICE_WINDOWS = 5;

    private static final int MOST_REVOKED = 10_000;

    static final long LONGEST_KEEP_WINDOWS = 3650L * 24 * 3600;

    private final ControlParts context;

    CatalogChanges(ControlParts context) {
        this.context = context;
    }

    void revoke(Call call) {
        String token = TokenNames.withoutSecret(ApiJson.text(call.json(), "token"));
        if (token.equals(TokenNames.COMMAND_LINE))
            throw new Refusal(409, "that would lock the operator's commands out; change the cluster's secret instead");
        if (!TokenNames.isName(token)) throw new Refusal(400, "give a token, its id or its name");
        call.change(
                draft -> revoke(draft, token),
                () -> call.confirm("Tokens with the id or name " + token + " are revoked"));
    }

    void reinstate(Call call) {
        String token = TokenNames.withoutSecret(call.name());
        call.change(
                draft -> {
                    if (!draft.revokedTokens.remove(token)) throw new Refusal(404, token + " is not revoked");
                },
                () -> call.confirm(token + " is no longer revoked"));
    }

    void setRetention(Call call) {
        long seconds = retention(call.json());
        call.change(
                draft -> keep(draft, seconds),
                () -> call.confirm("Batches and results are kept for " + seconds + " s"));
    }

    /** A longer retention doesn't bring back what the shorter one let go. */
    void keep(Draft draft, long windows) {
        if (windows > draft.keepWindows) {
            draft.expiredBeforeWindow = context.state().oldestInput(context.window());
            draft.keptFromWindow =
                    Math.max(draft.keptFromWindow, context.window() + NOTICE_WINDOWS - draft.keepWindows);
        }
        draft.keepWindows = windows;
    }

    private static void revoke(Draft draft, String token) {
        draft.revokedTokens.add(token);
        checkRevoked(draft.revokedTokens);
    }

    static void checkRevoked(Collection<String> tokens) {
        if (tokens.size() > MOST_REVOKED)
            throw new Refusal(
                    422, "over " + MOST_REVOKED + " tokens would be revoked; change the cluster's secret instead");
    }

    private static long retention(JsonNode body) {
        long seconds = body.path("retention_s").asLong();
        if (seconds < ClusterFile.LEAST_KEEP_WINDOWS || seconds > LONGEST_KEEP_WINDOWS)
            throw new Refusal(400, "`retention_s` must be from a minute to ten years");
        return seconds;
    }
}
