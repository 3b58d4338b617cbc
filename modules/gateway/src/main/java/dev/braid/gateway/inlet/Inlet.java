package dev.braid.gateway.inlet;

import dev.braid.frame.Batch;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.IngestCondition;
import dev.braid.ingest.SaveOutcome;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Ingest, as a loop that reads batches sees it. Calls reach ingest in order, and every callback runs on the caller's loop. */
public interface Inlet {
    /** For the node's own loop. */
    static Inlet direct(Ingest ingest) {
        return new DirectInlet(ingest);
    }

    /** Whether it is on the node's own loop. */
    boolean isDirect();

    /** On a client loop it may be a tenth of a second old. */
    IngestCondition condition();

    /** See {@link Ingest#save}. */
    void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply);

    void tell(Consumer<Ingest> news);

    <T> void ask(BiConsumer<Ingest, Consumer<T>> question, Consumer<T> answer);

    /** Runs a task once ingest has had all earlier calls. */
    void whenTaken(Runnable task);

    /** Saves a batch that no window waits for, in the time that the others leave. */
    void saveBacklog(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply);

    /** Runs a task once there is room for another of those. */
    void whenBacklogHasRoom(Runnable task);
}
