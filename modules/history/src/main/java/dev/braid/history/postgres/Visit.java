package dev.braid.history.postgres;

import dev.braid.history.ask.Question;
import dev.braid.history.ask.Questions;
import dev.braid.history.job.Unanswered;

/** What one connection may do. Each call checks the token again, may block, and throws {@link Unanswered} to refuse. */
public interface Visit extends AutoCloseable {
    Question ask(String sql, Questions.Wanted wanted);

    /** Makes a script's changes to tables, and returns how many rows they inserted or deleted. */
    long change(String script);

    @Override
    void close();
}
