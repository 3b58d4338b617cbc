package dev.braid.sink;

import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells whether waiting can help after an error of PostgreSQL's. It outlasts a query's connections. */
final class PostgresFailures {
    /** SQLSTATE classes: connection, read-only standby, conflict, resources, locks, shutdown and I/O. */
    private static final Set<String> PASSING = Set.of("08", "25", "40", "53", "55", "57", "58");

    private static final String NO_SUCH_TABLE = "42P01";

    /** What else a restore takes away for a while: the database, a schema, a column or a right. */
    private static final Set<String> MISSING = Set.of("3D000", "3F000", "42703", "42501");

    /** The driver says this for a missing password, but also when a server that is short of processes won't begin TLS. */
    private static final String REFUSED_LOGIN = "08004";

    /** PgBouncer gives this state to all its own errors, so only the text tells a refused login from a full pool. */
    private static final String OF_POOLER = "08P01";

    private static final Pattern REFUSED_BY_POOLER =
            Pattern.compile("authentication failed|login rejected|no such user");

    private boolean hasDelivered;

    void delivered() {
        hasDelivered = true;
    }

    /** If so, the settings are right, and whatever the database lacks now has been taken away. */
    boolean hasDelivered() {
        return hasDelivered;
    }

    /** It throws {@link MalformedException} if waiting can't help. */
    IOException of(SQLException cause) {
        String message = "PostgreSQL: " + cause.getMessage();
        String state = Objects.requireNonNullElse(cause.getSQLState(), "08");
        boolean passing = switch (state) {
            case REFUSED_LOGIN -> hasDelivered;
            case OF_POOLER -> !REFUSED_BY_POOLER.matcher(message).find();
            case NO_SUCH_TABLE -> true;
            default -> PASSING.contains(state.substring(0, 2)) || (hasDelivered && MISSING.contains(state));
        };
        if (!passing) throw new MalformedException(message);
        return new IOException(message, cause);
    }
}
