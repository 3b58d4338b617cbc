package dev.braid.history.job;

import dev.braid.history.store.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a question reads.
 *
 * @param listsAll whether it reads the list of all relations
 */
public record QuestionInputs(List<Read> reads, boolean listsAll) {
    /**
     * A name, as the question spells it.
     *
     * @param byWindowTime rows with a {@code window_time} outside this span have no effect on the answer
     */
    public record Read(String name, Span byWindowTime) {}

    /** Case doesn't matter. */
    public @Nullable Read find(String name) {
        return reads.stream()
                .filter(read -> read.name.equalsIgnoreCase(name))
                .findFirst()
                .orElse(null);
    }
}
