package dev.braid.gateway.inlet;

import dev.braid.frame.Batch;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.IngestCondition;
import dev.braid.ingest.SaveOutcome;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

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
    public void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        ingest.save(site, stream, batch, declaration, reply);
    }

    @Override
    public void tell(Consumer<Ingest> news) {
        news.accept(ingest);
    }

    @Override
    public <T> void ask(BiConsumer<Ingest, Consumer<T>> question, Consumer<T> answer) {
        question.accept(ingest, answer);
    }

    @Override
    public void whenTaken(Runnable task) {
        ingest.whenTaken(task);
    }

    @Override
    public void saveBacklog(
            String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        save(site, stream, batch, declaration, reply);
    }

    @Override
    public void whenBacklogHasRoom(Runnable task) {
        whenTaken(task);
    }
}
