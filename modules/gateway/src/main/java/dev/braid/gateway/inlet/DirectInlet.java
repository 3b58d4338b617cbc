package dev.braid.gateway.inlet;

import dev.braid.frame.Batch;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.IngestCondition;
import dev.braid.ingest.SaveOutcome;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

record DirectInlet(Ingest ingest) implements Inlet {
    @Override
    public boolean isDirect() {
        return true;
    }

    @Override
    public IngestCondition condition() {
        return ingest;
    }

    @Override
    public void save(String site, String stream, Batch batch, int failoverMillis, Consumer<SaveOutcome> reply) {
        ingest.save(site, stream, batch, failoverMillis, reply);
    }

    @Override
    public void tell(Consumer<Ingest> news) {
        news.accept(ingest);
    }

    @Override
    public <T extends @Nullable Object> void ask(Function<Ingest, T> question, Consumer<T> answer) {
        answer.accept(question.apply(ingest));
    }

    @Override
    public void whenTaken(Runnable task) {
        task.run();
    }

    @Override
    public void saveBacklog(String site, String stream, Batch batch, int failoverMillis, Consumer<SaveOutcome> reply) {
        save(site, stream, batch, failoverMillis, reply);
    }

    @Override
    public void whenBacklogHasRoom(Runnable task) {
        task.run();
    }
}
