package dev.braid.history.job;

/** Why a question gets no answer, in words for the one who asked. */
public final class Unanswered extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Each with its HTTP status and its SQLSTATE. */
    public enum Cause {
        BAD_SQL(400, "42601"),
        UNKNOWN_NAME(400, "42P01"),
        UNSUPPORTED(400, "0A000"),
        BAD_VALUE(400, "22P02"),
        /** Its columns have changed since it was prepared. */
        STALE_STATEMENT(400, "0A000"),
        READ_ONLY(400, "25006"),
        FAILED_TRANSACTION(400, "25P02"),
        NOT_ADMITTED(401, "28P01"),
        FORBIDDEN(403, "42501"),
        /** To a tenant, whether the name exists or not. */
        NOT_VISIBLE(404, "42P01"),
        NO_CONSOLES(404, "55000"),
        TOO_COSTLY(422, "54000"),
        CANCELLED(422, "57014"),
        BUSY(429, "53000"),
        LACKS_A_SPAN(503, "58030"),
        /** No member of a trio can do better. */
        UNSEALED(503, "58030"),
        /** Another member would be quicker. */
        BEHIND(503, "57P03"),
        /** Another console node may have the room. */
        NO_ROOM(503, "53100"),
        UNAVAILABLE(503, "57P03");

        public final int status;
        public final String sqlState;

        Cause(int status, String sqlState) {
            this.status = status;
            this.sqlState = sqlState;
        }
    }

    private final Cause why;

    public Unanswered(Cause why, String message) {
        super(message, null, false, false);
        this.why = why;
    }

    public Cause why() {
        return why;
    }

    public String reason() {
        return String.valueOf(getMessage());
    }
}
