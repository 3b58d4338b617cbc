package dev.braid.replica.stage;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.StopReasons;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.store.WindowStore;
import dev.braid.replica.talk.Message;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica of a partition: its live run, its spool of frames, and what it tells twins and the placer. */
public final class StageReplica {
    public static final String DIRECTORY = "replica";

    private static final long TROUBLED_REVIEW_NANOS = 200_000_000;
    /** The host reviews every second, so a longer break was a pause. */
    private static final long PAUSE_NANOS = 1_500_000_000;

    /** A window's input has come by this time after its end, unless something is wrong. */
    private static final long EXPECTED_MILLIS = 350;

    /** A twin that has just restarted says for a moment that it has nothing. */
    private static final long LOST_NANOS = 20_000_000_000L;

    private static final int PROVING_WINDOWS = 2;
    private static final long PROVING_NANOS = PROVING_WINDOWS * Windows.LENGTH_MILLIS * 1_000_000;
    private static final int REPORTED_DIGESTS = 8;

    /** A spool holds about this much, or two hours. Older frames are computed again if they are ever wanted. */
    private static final long SPOOL_BYTES = 128 << 20;

    private static final int MOST_SPOOLED_WINDOWS = 7200;
    private static final int LEAST_SPOOLED_WINDOWS = 128;

    private final Assignment assignment;
    private final Loop loop;
    private final Consumer<String> failed;
    private final WindowStore spool;
    private final Origins origins;
    private final Front front;
    private final Backlist backlist;
    private final SnapshotShelf shelf;
    private final TreeMap<Long, Digest> digests = new TreeMap<>();
    private final Average outputBytes = new Average();
    private final long startNanos;
    private Loop.@Nullable Timer timer;
    private @Nullable StandIn standIn;
    private long reviewedNanos;
    private long hopeNanos;
    private long producedBefore;
    private long producedMillis;

    private boolean level;
    private boolean closed;

    public StageReplica(
            Surroundings around, Dataflow dataflow, Partition partition, QueryCode code, Consumer<Failure> givenUp) {
        failed = reason -> givenUp.accept(Failure.broken(reason));
        loop = around.loop();
        producedMillis = loop.wallMillis();
        assignment = new Assignment(around, dataflow, partition, code, this::wanted, givenUp);
        String directory = directory(assignment.query(), partition);
        var outcomes = new Outcomes();
        spool = new WindowStore(around.platform(), directory);
        producedBefore = spool.end();
        origins = new Origins(assignment, directory, spool, failed);
        front = new Front(assignment, origins, spool, outcomes);
        backlist = new Backlist(assignment, origins, spool, front, outcomes);
        shelf = new SnapshotShelf(assignment);
        startNanos = hopeNanos = reviewedNanos = loop.nanos();
        reviewIn(0);
        front.startIfNew();
    }

    public static String directory(Query query, Partition partition) {
        return DIRECTORY + "/" + Dataflow.fileName(query) + "-" + partition.stage() + "-" + partition.zone() + "-"
                + partition.slice() + "of" + partition.slices();
    }

    public FrameStreams.Source open(StreamName name, FrameStreams.Outlet outlet) {
        return assignment.outlets.open(name, outlet);
    }

    public void update(Dataflow dataflow) {
        assignment.update(dataflow);
        for (Run run : new Run[] {front.live(), backlist.rebuild()}) if (run != null) run.connect();
    }

    /** Makes it a replica that consumers have called and the catalog doesn't know of, or an ordinary one again. */
    public void standsIn(boolean standsIn) {
        standIn = standsIn ? new StandIn(loop) : null;
        if (front.live() instanceof Run live) live.holdBack(standsIn);
    }

    /** Whether it stands in, and some consumer still calls for that. */
    public boolean isCalled() {
        return standIn != null && standIn.isCalled();
    }

    /** The host calls this every second. A replica in trouble also has a timer of its own. */
    public void beat() {
        if (timer == null) review();
    }

    public void receive(NodeId from, Message message) {
        switch (message) {
            case Message.Ask ask ->
                assignment
                        .around
                        .messenger()
                        .send(
                                from,
                                ask.replyOn(),
                                Messenger.Priority.CONTROL,
                                status(from, ask.window()).encode());
            case Message.Status _ -> reviewIn(0);
            case Message.Dispute dispute -> failed.accept(dispute.reason());
            case Message.StandIn _ -> {
                if (standIn != null) standIn.renew();
            }
            case Message.AskPiece ask -> {
                Run live = front.live();
                if (live != null) shelf.serve(from, ask, live);
            }
            case Message.Piece piece -> front.receive(from, piece);
        }
    }

    public Replicas.Report report() {
        Run live = front.live();
        long next = live == null ? 0 : live.next();
        long needsFrom = assignment.unbounded() ? origins.startFor(Long.MAX_VALUE / 2) : assignment.replayStart(next);
        if (hasLostState()) needsFrom = assignment.around.liveEdge();
        // A replica that only ever jumps ahead must not look on time, and a frame under way can't be called back.
        long given = Math.max(producedBefore, live != null && live.finishing() ? next + 1 : 0);
        return new Replicas.Report(
                assignment.partition,
                given > 0 ? given : next,
                live != null && live.right() && (level || (front.onTime() && isProven(live))),
                new TreeMap<>(digests),
                assignment.worker.nanosPerWindow(),
                assignment.inputBytes.mean(),
                outputBytes.mean(),
                assignment.stateBytes,
                needsFrom,
                null);
    }

    public void addWarnings(List<Warning> warnings) {
        if (!hasLostState()) return;
        warnings.add(new Warning(
                "state-lost",
                "a replica of " + assignment.query().name() + " has lost its state, and the input is no longer kept",
                producedMillis,
                "that query is stale unless a twin has the state, and stops if every twin says that it has none",
                "bring the other replica back, or remove its node and then replace the query"));
    }

    public void close() {
        closed = true;
        if (timer != null) timer.cancel();
        front.drop();
        backlist.drop();
        assignment.worker.stop();
        assignment.outlets.close();
        spool.close();
    }

    private boolean hasLostState() {
        return assignment.unbounded() && front.live() == null && !origins.reaches(assignment.around.liveEdge());
    }

    /** Consumers take up to two windows to notice that a replica has restarted, and until then its twin is alone. */
    private boolean isProven(Run live) {
        boolean idle = live.next() > assignment.around.liveEdge() || live.next() >= assignment.limit();
        return idle
                || (live.settled() && digests.size() >= PROVING_WINDOWS && loop.nanos() - startNanos >= PROVING_NANOS);
    }

    private void wanted(long window) {
        Run live = front.live();
        if (live != null && live.right() && window >= Math.max(live.next(), producedBefore)) return;
        if (spool.has(window)) loop.defer(backlist::serveSpooled);
        else if (timer == null) reviewIn(TROUBLED_REVIEW_NANOS);
    }

    private void reviewIn(long delayNanos) {
        if (timer != null) timer.cancel();
        if (!closed) timer = loop.schedule(delayNanos, this::review);
    }

    private void review() {
        timer = null;
        boolean woken = loop.nanos() - reviewedNanos > PAUSE_NANOS;
        reviewedNanos = loop.nanos();
        if (woken) front.woken();
        boolean onTime = front.onTime();
        boolean calm = onTime && backlist.idle() && !isOnCall();
        if (calm) level = false;
        else recover(onTime);
        if (closed) return;
        Run live = front.live();
        if (live != null) {
            if (onTime) live.pace(Pace.STEADY);
            live.upkeep();
            if (!woken) live.seekStandIns();
            trimSpool(live.next());
            calm &= live.next() >= assignment.limit()
                    || loop.wallMillis() < Windows.endMillis(live.next()) + EXPECTED_MILLIS;
        }
        spool.flush();
        shelf.tidy();
        if (!calm) reviewIn(isOnCall() ? StandIn.REVIEW_NANOS : TROUBLED_REVIEW_NANOS);
    }

    private void recover(boolean onTime) {
        Twins twins = Twins.ask(assignment, backlist.firstOwed());
        if (standIn != null) {
            standIn.observe(twins);
            if (!standIn.mayPrepare()) {
                front.drop();
                return;
            }
            twins = twins.withoutTheSilent();
        }
        if (!hasLostState() || !twins.allAnswered() || twins.next() > 0) hopeNanos = loop.nanos();
        else if (loop.nanos() - hopeNanos > LOST_NANOS) {
            failed.accept(StopReasons.stateLost(
                    "no replica of " + assignment + " has its tables, and the input has expired"));
            return;
        }
        if (!onTime) front.steer(twins);
        Run live = front.live();
        // The first few windows cost little, and open the paths to every producer while the twins may yet answer.
        if (live != null) live.holdBack(isOnCall());
        if (isOnCall()) return;
        backlist.review(twins);
        backlist.serveSpooled();
        live = front.live();
        level = live != null && live.stalled() && twins.settled() && twins.servingNext() <= live.next();
    }

    /** Whether it has been called to stand in, and is still giving its twins the time to answer. */
    private boolean isOnCall() {
        return standIn != null && !standIn.hasStarted();
    }

    private void trimSpool(long next) {
        long windows = Math.clamp(SPOOL_BYTES / (1 + outputBytes.mean()), LEAST_SPOOLED_WINDOWS, MOST_SPOOLED_WINDOWS);
        long keepFrom = next - (spool.full() ? LEAST_SPOOLED_WINDOWS : windows);
        // With unbounded history an old frame may be beyond rebuilding, so it stays until the results are safe.
        if (assignment.unbounded())
            keepFrom = Math.min(keepFrom, assignment.dataflow().catalog().safeBeforeWindow());
        spool.dropBefore(keepFrom);
    }

    private Message.Status status(NodeId asker, long window) {
        Run live = front.live();
        boolean right = live != null && live.right();
        Run responsible = live != null && window < live.gives() ? backlist.rebuild() : live;
        boolean moving =
                live != null && right && live.next() < assignment.limit() && (front.onTime() || !live.stalled());
        return new Message.Status(
                assignment.partition,
                live != null && right ? live.next() : 0,
                spool.has(window),
                moving ? shelf.costInWindows(asker) : Message.Status.NO_SNAPSHOT,
                responsible == null || window == Outlets.NONE ? List.of() : responsible.holdUps());
    }

    private final class Outcomes implements Run.Listener {
        @Override
        public void produced(Frame frame, Digest digest) {
            assignment.outlets.publish(frame);
            if (!spool.has(frame.window())) spool.put(frame.window(), frame.whole());
            outputBytes.add(frame.whole().length);
            producedMillis = loop.wallMillis();
            producedBefore = Math.max(producedBefore, frame.window() + 1);
            digests.put(frame.window(), digest);
            if (digests.size() > REPORTED_DIGESTS) digests.pollFirstEntry();
            Run live = front.live();
            if (live != null) origins.checkpointIfDue(live);
        }

        @Override
        public void gone(Run run, long window) {
            origins.inputGone(window);
            if (run.equals(front.live())) front.drop();
            else backlist.drop();
        }

        @Override
        public void disputed(String reason) {
            Query query = assignment.query();
            for (Replica last : assignment.dataflow().replicas(query.id(), query.finalStage(), ""))
                assignment.around.send(
                        last.node(), Messenger.Priority.CONTROL, new Message.Dispute(last.partition(), reason));
            failed.accept(reason);
        }
    }
}
