package dev.braid.history.ask;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Effort;
import dev.braid.history.job.Engines;
import dev.braid.history.job.Job;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.sites.LiveCluster;
import dev.braid.history.sites.Sites;
import dev.braid.history.store.Scratch;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/** The line of questions at a node. Every protocol comes through {@link #ask}. */
public final class Questions implements AutoCloseable {
    public static final int MOST_SQL_BYTES = 256 << 10;

    private static final int WAITING_FOR_EACH_ENGINE = 32;

    /** What is wanted of a statement. */
    public enum Wanted {
        /** Of a statement that still has parameters, it gives their types, in columns that are named by their numbers. */
        COLUMNS,
        ROWS
    }

    private interface Steps {
        Answer take(Inquiry inquiry) throws IOException, InterruptedException;
    }

    private final Relations relations;
    private final LiveCluster cluster;
    private final Sites sites;
    private final Referrals referrals;
    private final Engines engines;
    private final Caps caps;
    private final Map<Question, Asker> open = new HashMap<>();

    /** Tenants together get half of the engines and of the line, so that they can't keep the staff out. */
    private final Semaphore tenantEngines;

    /** Each tenant has one question in that line, so they take turns. */
    private final Map<Asker, Semaphore> tenantTurns = new HashMap<>();

    private final ExecutorService workers = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("question").factory());

    public Questions(
            Relations relations, LiveCluster cluster, Sites sites, Referrals referrals, Engines engines, Caps caps) {
        this.relations = relations;
        this.cluster = cluster;
        this.sites = sites;
        this.referrals = referrals;
        this.engines = engines;
        this.caps = caps;
        tenantEngines = new Semaphore(caps.engines() / 2, true);
    }

    /** Returns at once. Any thread may call it. */
    public Question ask(String sql, Wanted wanted, Asker asker) {
        return ask(sql, wanted, asker, caps.time());
    }

    /** The same, for an asker that may have less time than others. */
    public Question ask(String sql, Wanted wanted, Asker asker, Duration time) {
        Duration most = time.compareTo(caps.time()) < 0 ? time : caps.time();
        return admit(
                asker,
                most,
                inquiry -> inquiry.answerOrRefer(
                        new Referrals.Request(new Job.Text(sql, cluster.nowMillis()), wanted, asker, most), referrals));
    }

    /** Answers a question that another node has {@linkplain Referrals referred} here. */
    public Path answerReferred(WireReader wish, Scratch scratch, Effort effort)
            throws IOException, InterruptedException {
        Referrals.Request request = Referrals.Request.read(wish);
        Question question =
                admit(request.asker(), request.time(), inquiry -> inquiry.answer(request.text(), request.wanted()));
        try {
            var answer = new WireWriter();
            effort.await(question::await).writeTo(answer);
            return Files.write(scratch.file("answer"), answer.toBytes());
        } finally {
            question.cancel();
        }
    }

    private synchronized Question admit(Asker asker, Duration time, Steps steps) {
        var question = new Question();
        if (!hasRoomFor(asker)) {
            question.answer.completeExceptionally(Engines.busy());
            return question;
        }
        open.put(question, asker);
        Seat seat = asker.isTenant()
                ? new Seat(
                        engines,
                        List.of(tenantTurns.computeIfAbsent(asker, _ -> new Semaphore(1, true)), tenantEngines),
                        question.effort,
                        time)
                : new Seat(engines, List.of(), question.effort, time);
        // One that is cancelled gives up its place at once.
        question.answer.whenComplete((_, _) -> forget(question));
        workers.execute(() -> settle(question, seat, asker, steps));
        return question;
    }

    @Override
    public void close() {
        synchronized (this) {
            workers.shutdownNow();
        }
        workers.close();
    }

    private boolean hasRoomFor(Asker asker) {
        int mostWaiting = caps.engines() * WAITING_FOR_EACH_ENGINE;
        if (workers.isShutdown() || open.size() >= caps.engines() + mostWaiting) return false;
        return !asker.isTenant()
                || open.values().stream().filter(Asker::isTenant).count() < mostWaiting / 2;
    }

    private synchronized void forget(Question question) {
        open.remove(question);
        tenantTurns.keySet().retainAll(open.values());
    }

    private void settle(Question question, Seat seat, Asker asker, Steps steps) {
        try (seat) {
            question.answer.complete(steps.take(new Inquiry(relations, sites, seat, question.effort, asker, caps)));
        } catch (Unanswered refusal) {
            question.answer.completeExceptionally(refusal);
        } catch (IOException | InterruptedException | RuntimeException e) {
            question.answer.completeExceptionally(new Unanswered(
                    Cause.UNAVAILABLE, "this node can't read its history" + (asker.isTenant() ? "" : ": " + e)));
        }
    }
}
