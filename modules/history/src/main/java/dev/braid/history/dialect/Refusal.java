package dev.braid.history.dialect;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;

/** The two reasons why a text has no translation. */
final class Refusal {
    private Refusal() {}

    /** PostgreSQL may well answer it. */
    static Unanswered of(String thing, String advice) {
        return new Unanswered(Cause.UNSUPPORTED, "one-off SQL lacks " + thing + "; " + advice);
    }

    static Unanswered mistake(String reason) {
        return new Unanswered(Cause.BAD_SQL, reason);
    }
}
