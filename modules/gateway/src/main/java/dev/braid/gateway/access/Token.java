package dev.braid.gateway.access;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a bearer token says. Revoking its id or its name also revokes the browser sessions made from it.
 *
 * @param sites if there are any, it may only send or export the batches of these sites
 * @param streams likewise, of these streams
 * @param tenant if there is one, it reaches only that tenant's rows
 * @param session whether it was made by a login, and so can't be used to prolong one
 */
public record Token(
        String id,
        String name,
        Role role,
        List<String> sites,
        List<String> streams,
        @Nullable String tenant,
        long expiresMillis,
        boolean session) {
    public static final long NEVER = Long.MAX_VALUE;

    /** What its role applies to. */
    public enum Scope {
        EVERYTHING,
        SOME_BATCHES,
        ONE_TENANT
    }

    /** A token with a fresh id. */
    public static Token create(String name, Role role, List<String> sites, long expiresMillis) {
        String id = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
        return new Token(id, name, role, List.copyOf(sites), List.of(), null, expiresMillis, false);
    }

    /** One for every site, that never expires, and is named after its role. */
    public static Token create(Role role) {
        return create(role.toString(), role, List.of(), NEVER);
    }

    public Token limitedTo(List<String> itsStreams, @Nullable String itsTenant) {
        return new Token(id, name, role, sites, List.copyOf(itsStreams), itsTenant, expiresMillis, session);
    }

    public Scope scope() {
        if (tenant != null) return Scope.ONE_TENANT;
        return sites.isEmpty() && streams.isEmpty() ? Scope.EVERYTHING : Scope.SOME_BATCHES;
    }

    public boolean coversStream(String stream) {
        return streams.isEmpty() || streams.stream().anyMatch(stream::equalsIgnoreCase);
    }

    /** For a log. */
    public String label() {
        return name + " (" + role + (tenant == null ? "" : " of the tenant " + tenant) + ", id " + id + ")";
    }

    public boolean covers(String site) {
        return sites.isEmpty() || sites.contains(site);
    }

    /** The same identity, for a browser. */
    public Token asSession(Role sessionRole, long latestExpiryMillis) {
        return new Token(
                id,
                name,
                sessionRole,
                sites,
                streams,
                tenant,
                session ? expiresMillis : Math.min(expiresMillis, latestExpiryMillis),
                true);
    }
}
