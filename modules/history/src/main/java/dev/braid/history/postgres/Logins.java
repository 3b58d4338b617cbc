package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;

/** Decides who may connect. */
public interface Logins {
    /** Throws {@link Unanswered} unless the token may read. It may block. */
    Visit admit(String token);
}
