package dev.braid.gateway.access;

import dev.braid.gateway.http.HttpError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All the rules on what a token may do. No request is let in without naming one. A limited token has only the rights that name its
 * scope, so a new endpoint is closed to tenants until it is made to serve only their own rows. See journal/tenants.md.
 */
public enum Right {
    SEND_BATCHES(Role.INGEST, Token.Scope.SOME_BATCHES),
    EXPORT_BATCHES(Role.READ, Token.Scope.SOME_BATCHES),
    READ_STREAM_DEFINITIONS(null, Token.Scope.SOME_BATCHES),
    /** Of results and tables, and their columns. */
    READ_ROWS(Role.READ, Token.Scope.ONE_TENANT),
    /** Scripts and loads. What they may change depends on their statements, so control decides the rest. */
    CHANGE_ROWS(Role.ANALYST, Token.Scope.ONE_TENANT),
    READ_CLUSTER(Role.READ, Token.Scope.EVERYTHING),
    CHANGE_QUERIES(Role.ANALYST, Token.Scope.EVERYTHING),
    CHANGE_CLUSTER(Role.ADMIN, Token.Scope.EVERYTHING);

    private final @Nullable Role role;
    private final Token.Scope scope;

    Right(@Nullable Role role, Token.Scope scope) {
        this.role = role;
        this.scope = scope;
    }

    /** What a call of the control API needs. Its path is what follows {@code /v1/}. */
    public static Right toCall(String method, List<String> path) {
        return switch (method + " " + (path.isEmpty() ? "" : path.getFirst())) {
            case "GET streams" -> READ_STREAM_DEFINITIONS;
            case "GET queries", "GET tables", "GET table-version" -> READ_ROWS;
            case "POST sql", "POST queries", "POST tables", "PUT tables" -> CHANGE_ROWS;
            case "DELETE queries", "POST explain" -> CHANGE_QUERIES;
            default -> method.equals("GET") ? READ_CLUSTER : CHANGE_CLUSTER;
        };
    }

    /** Throws 403 unless the token has this right. */
    public void require(Token token) {
        if (role != null && !token.role().includes(role))
            throw new HttpError(403, "this needs the role " + role + ", and the token has " + token.role());
        if (token.scope() == scope) return;
        switch (token.scope()) {
            case EVERYTHING -> {}
            case SOME_BATCHES ->
                throw new HttpError(403, "a token for certain sites or streams may only send or export their batches");
            case ONE_TENANT -> throw new HttpError(403, "a tenant's token may not do this");
        }
    }
}
