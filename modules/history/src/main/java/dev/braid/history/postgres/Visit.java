package dev.braid.history.postgres;

import dev.braid.frame.Schema;
import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Unanswered;
import java.util.List;

/** What one connection may do. Each call checks the token again, may block, and throws {@link Unanswered} to refuse. */
public interface Visit extends AutoCloseable {
    /** Any thread may call this one. */
    void checkToken();

    Question ask(String sql, Questions.Wanted wanted);

    /** Those of a table with a primary key. */
    Schema columnsOf(String table);

    /**
     * Makes a script's changes to one table, and returns how many rows each of its DELETEs has removed.
     *
     * @param waitedNanos how long ago it may have reached this node
     */
    List<Long> change(String script, long waitedNanos);

    @Override
    void close();
}
