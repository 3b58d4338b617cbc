package dev.braid.gateway.inlet;

import dev.braid.frame.Batch;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.IngestCondition;
import dev.braid.ingest.SaveOutcome;
import dev.braid.platform.Loop;
import dev.braid.platform.Mailbox;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The inlet of a client loop. */
public final class MailedInlet implements Inlet {
    private static final int MOST_BACKLOG_ON_THE_WAY = 256;

    /** How soon a report of waiting bodies is followed by another, if no batch takes one along. */
    private static final long REPORT_NANOS = 10_000_000;

    private final Ingest ingest;
    private final Loop nodeLoop;
    private final Loop loop;
    private final Supplier<IngestCondition> condition;
    private final Mailbox live;
    private final Mailbox backlog;
    private final Mailbox back;

    // The client loop's.
    private LongSupplier oldestUntakenNanos;
    private int unansweredQuestions;
    private int backlogOnTheWay;
    private final Queue<Runnable> awaitingRoom = new ArrayDeque<>();
    private boolean reportIsDue;

    // The node's loop's.
    private OptionalLong reportedOldestNanos = OptionalLong.empty();

    private boolean pinging;

    MailedInlet(Ingest ingest, Loop nodeLoop, Loop loop, Supplier<IngestCondition> condition) {
        this.ingest = ingest;
        this.nodeLoop = nodeLoop;
        this.loop = loop;
        this.condition = condition;
        oldestUntakenNanos = loop::nanos;
        live = new Mailbox(loop, nodeLoop, Mailbox.Pace.LIVE, this::report);
        backlog = new Mailbox(loop, nodeLoop, Mailbox.Pace.BACKLOG);
        back = new Mailbox(nodeLoop, loop, Mailbox.Pace.LIVE);
    }

    /** The supplier says when this loop read the oldest live body that is not yet {@linkplain #whenTaken taken}, or else the present. */
    public void parsesFrom(LongSupplier oldestNanos) {
        oldestUntakenNanos = oldestNanos;
    }

    @Override
    public boolean isDirect() {
        return false;
    }

    @Override
    public IngestCondition condition() {
        return condition.get();
    }

    @Override
    public void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        live.post(() -> ingest.save(site, stream, batch, declaration, mailed(reply)));
    }

    @Override
    public void tell(Consumer<Ingest> news) {
        live.post(() -> news.accept(ingest));
    }

    @Override
    public <T> void ask(BiConsumer<Ingest, Consumer<T>> question, Consumer<T> answer) {
        unansweredQuestions++;
        live.post(() -> question.accept(
                ingest,
                value -> back.post(() -> {
                    unansweredQuestions--;
                    answer.accept(value);
                })));
    }

    @Override
    public void whenTaken(Runnable task) {
        live.post(() -> ingest.whenTaken(() -> back.post(task)));
    }

    @Override
    public void saveBacklog(
            String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        backlogOnTheWay++;
        backlog.post(() -> ingest.saveBacklog(
                site, stream, batch, declaration, mailed(reply), () -> back.post(this::backlogTaken)));
    }

    @Override
    public void whenBacklogHasRoom(Runnable task) {
        if (backlogOnTheWay < MOST_BACKLOG_ON_THE_WAY) task.run();
        else awaitingRoom.add(task);
    }

    /** On the node's loop. It may leave out bodies that were read after the last marker. */
    OptionalLong reportedOldestNanos() {
        return reportedOldestNanos;
    }

    /** On the node's loop. Calls back once all that has reached this loop's sockets is taken, or counts in its report. */
    void mark(Runnable passed) {
        back.post(() -> loop.afterPendingInput(() -> {
            // A body that is being asked about has yet to join the queue.
            if (unansweredQuestions > 0) whenTaken(() -> live.post(passed));
            else live.post(passed);
        }));
    }

    /** On the node's loop, several times a second. To its sources, a client loop that stands still is a node that does. */
    void checkPulse() {
        if (pinging) return;
        pinging = true;
        long askedNanos = nodeLoop.nanos();
        loop.execute(() -> live.post(() -> {
            ingest.mayHaveStoodStill(askedNanos);
            pinging = false;
        }));
    }

    private Consumer<SaveOutcome> mailed(Consumer<SaveOutcome> reply) {
        return outcome -> back.post(() -> reply.accept(outcome));
    }

    private void backlogTaken() {
        backlogOnTheWay--;
        while (backlogOnTheWay == 0 && !awaitingRoom.isEmpty())
            awaitingRoom.remove().run();
    }

    private Runnable report() {
        long now = loop.nanos(), oldest = oldestUntakenNanos.getAsLong();
        OptionalLong waiting = oldest - now < 0 ? OptionalLong.of(oldest) : OptionalLong.empty();
        if (waiting.isPresent() && !reportIsDue) {
            reportIsDue = true;
            loop.schedule(REPORT_NANOS, () -> {
                reportIsDue = false;
                live.post(() -> {});
            });
        }
        return () -> reportedOldestNanos = waiting;
    }
}
