package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;

/** Decides who may ask. It is consulted at login and for each statement, since tokens expire and are revoked. */
public interface Admission {
    /** Throws {@link Unanswered} unless the token may read. It may block. */
    void admit(String token);
}
