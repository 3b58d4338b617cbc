package dev.braid.history.ask;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Engine;
import dev.braid.history.job.Engines;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Scratch;
import dev.braid.wire.WireReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The line of questions at a node. Every protocol comes through {@link #ask}. */
public final class Questions implements AutoCloseable {
    public static final int MOST_SQL_BYTES = 256 << 10;

    private static final int AT_ONCE = 2;
    private static final int MOST_WAITING = 64;
    private static final Duration IDLE_TIME = Duration.ofMinutes(10);

    /** What is wanted of a statement. */
    public enum Wanted {
        COLUMNS,
        ROWS
    }

    private final Relations relations;
    private final Archives archives;
    private final Caps caps;
    private final Engines engines;
    private final ThreadPoolExecutor workers = new ThreadPoolExecutor(
            AT_ONCE,
            AT_ONCE,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MOST_WAITING),
            Thread.ofPlatform().daemon().name("question").factory());

    public Questions(Relations relations, Archives archives, Caps caps) {
        this.relations = relations;
        this.archives = archives;
        this.caps = caps;
        engines = new Engines(AT_ONCE, caps, IDLE_TIME);
        workers.allowCoreThreadTimeOut(true);
    }

    /** Returns at once. Any thread may call it. */
    public Question ask(String sql, Wanted wanted) {
        var question = new Question();
        long askedNanos = System.nanoTime();
        Runnable task = () -> {
            if (System.nanoTime() - askedNanos > caps.time().toNanos()) question.answer.completeExceptionally(busy());
            if (!question.answer.isDone()) settle(question, sql, wanted);
        };
        // One that is cancelled gives up its place at once.
        question.answer.whenComplete((_, _) -> workers.remove(task));
        try {
            workers.execute(task);
        } catch (RejectedExecutionException _) {
            question.answer.completeExceptionally(busy());
        }
        return question;
    }

    @Override
    public void close() {
        engines.close();
        workers.shutdownNow();
        workers.close();
    }

    private void settle(Question question, String sql, Wanted wanted) {
        try {
            relations.requireReady();
            Answer answer;
            try (Engines.Turn turn = engines.take()) {
                question.runsOn(turn.engine);
                try {
                    answer = answer(question, turn.engine, sql, wanted);
                } finally {
                    question.runsOn(null);
                }
            }
            question.answer.complete(answer);
        } catch (Unanswered refusal) {
            question.answer.completeExceptionally(refusal);
        } catch (IOException | InterruptedException | RuntimeException e) {
            question.answer.completeExceptionally(
                    new Unanswered(Cause.UNAVAILABLE, "this node can't read its history: " + e));
        }
    }

    private Answer answer(Question question, Engine engine, String sql, Wanted wanted)
            throws IOException, InterruptedException {
        question.stopIfCancelled();
        Answer checked = engine.run(new Job.Check(sql), caps.time());
        var names = new ArrayList<String>();
        for (var in = new WireReader(checked.values()); names.size() < checked.rowCount(); )
            names.add(String.valueOf(Answer.readValue(in)));
        try (Scratch scratch = archives.newScratch()) {
            List<Job.Relation> read = relations.gather(names, wanted, scratch, question);
            var job = new Job.Select(sql, scratch.directory() + "/", read, wanted == Wanted.COLUMNS);
            return engine.run(job, caps.time());
        }
    }

    private static Unanswered busy() {
        return new Unanswered(Cause.BUSY, "this node is busy with other questions; ask again, or at another node");
    }
}
