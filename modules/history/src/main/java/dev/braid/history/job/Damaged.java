package dev.braid.history.job;

import dev.braid.history.store.Archives;
import java.io.IOException;
import java.util.List;

/** A job has read bytes that are not those that were written, so its outcome means nothing. */
public final class Damaged extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MOST_TRIES = 3;

    private final transient List<String> pieceNames;

    public Damaged(List<String> pieceNames) {
        super("damage in " + pieceNames, null, false, false);
        this.pieceNames = pieceNames;
    }

    /** Gathers files and runs a job on them, and does both again once any damaged ones have been set aside. */
    public static <T> T avoiding(Archives archives, Effort.Step<T> attempt) throws IOException, InterruptedException {
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            try {
                return attempt.run();
            } catch (Damaged damage) {
                archives.verify(damage.pieceNames);
            }
        }
        throw new Unanswered(Unanswered.Cause.UNAVAILABLE, "this node's disk returns damaged files; ask at another");
    }

    public List<String> pieceNames() {
        return pieceNames;
    }
}
