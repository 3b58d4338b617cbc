package dev.braid.history.ask;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Effort;
import dev.braid.history.job.EngineProcess;
import dev.braid.history.job.Engines;
import dev.braid.history.job.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** A question's use of an engine. It keeps one from job to job, but not while it waits for something else. */
final class Seat implements AutoCloseable {
    private final Engines engines;
    private final List<Semaphore> shares;
    private final Effort effort;
    private final Duration time;
    private Engines.@Nullable Turn turn;

    /** @param shares each has a permit for every engine that some askers may hold together */
    Seat(Engines engines, List<Semaphore> shares, Effort effort, Duration time) {
        this.engines = engines;
        this.shares = shares;
        this.effort = effort;
        this.time = time;
    }

    Answer run(Job job, DoubleConsumer progress) throws IOException, InterruptedException {
        EngineProcess engine = take();
        return effort.on(engine, () -> engine.run(job, time, progress));
    }

    <T> T report(Job job, Class<T> type) throws IOException, InterruptedException {
        EngineProcess engine = take();
        return effort.on(engine, () -> engine.report(job, time, type));
    }

    EngineProcess take() throws IOException, InterruptedException {
        if (turn == null) turn = effort.await(() -> engines.take(shares));
        return turn.engine;
    }

    /** It can be taken again. */
    void leave() {
        if (turn != null) turn.close();
        turn = null;
    }

    @Override
    public void close() {
        leave();
    }
}
