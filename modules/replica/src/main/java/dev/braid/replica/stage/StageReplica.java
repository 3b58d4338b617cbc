package dev.braid.replica.stage;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.StopReasons;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.StallClock;
import dev.braid.platform.Warning;
import dev.braid.replica.Failure;
import dev.braid.replica.Replicas;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.output.Frame;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.recovery.Backfill;
import dev.braid.replica.recovery.RecoveryController;
import dev.braid.replica.recovery.SnapshotDonor;
import dev.braid.replica.recovery.TwinStatus;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.MovingAverage;
import dev.braid.replica.run.Pace;
import dev.braid.replica.run.RestartPoints;
import dev.braid.replica.run.StageContext;
import dev.braid.replica.run.StageRun;
import dev.braid.replica.store.Checkpoints;
import dev.braid.replica.store.WindowStore;
import dev.braid.wire.Digest;
import dev.braid.wire.Formats;
import dev.braid.wire.Windows;
import java.util.List;
import java.util.Optional;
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

    final Assignment assignment;

    private final Loop loop;
    private final StallClock stalls;
    private final Consumer<String> failed;
    private final WindowStore spool;
    private final RestartPoints restartPoints;
    private final RecoveryController recovery;
    private final Backfill backfill;
    private final SnapshotDonor donor;
    private final Preparations preparations;

    private final TreeMap<Long, Digest> digests = new TreeMap<>();
    private final MovingAverage outputBytes = new MovingAverage();
    private final long startNanos;
    private Loop.@Nullable Timer timer;
    private @Nullable StandIn standIn;
    private long hopeNanos;
    private long producedBefore;
    private long producedMillis;

    private boolean level;
    private boolean closed;

    /** @param query as the variant sees it */
    public StageReplica(
            StageContext context,
            Dataflow dataflow,
            Partition partition,
            Query query,
            QueryCode code,
            Preparations preparations,
            Consumer<Failure> givenUp) {
        this.preparations = preparations;
        failed = reason -> givenUp.accept(Failure.broken(reason));
        loop = context.loop();
        producedMillis = loop.wallMillis();
        assignment = new Assignment(context, dataflow, partition, query, code, this::wanted, givenUp);
        String directory = directory(code.query(), partition);
        var outcomes = new Outcomes();
        spool = new WindowStore(context.platform(), directory, Formats.ENCODING);
        producedBefore = spool.end();
        restartPoints = new RestartPoints(assignment, directory, spool);
        recovery = new RecoveryController(assignment, restartPoints, spool, outcomes);
        backfill = new Backfill(assignment, restartPoints, spool, recovery, outcomes);
        donor = new SnapshotDonor(assignment);

        startNanos = hopeNanos = loop.nanos();
        stalls = new StallClock(loop, PAUSE_NANOS);
    }

    /** Passing frames may be coded otherwise by each release, so an earlier one's are left to be deleted. */
    public static String directory(Query query, Partition partition) {
        String coding = query.plan().hasPassingFrames(partition.stage()) ? "-g1" : "";
        return DIRECTORY + "/" + Dataflow.fileName(query) + "-" + partition.stage() + "-" + partition.zone() + "-"
                + partition.slice() + "of" + partition.slices() + coding
                + (partition.variant() == 0 ? "" : "-" + partition.variant());
    }

    public FrameStreams.Source open(StreamName name, FrameStreams.Outlet outlet) {
        return assignment.outlets.open(name, outlet);
    }

    public Checkpoints checkpoints() {
        return restartPoints.checkpoints();
    }

    public void update(Dataflow dataflow) {
        assignment.update(dataflow);
        recovery.connect();
        if (backfill.rebuild() instanceof StageRun rebuild) rebuild.connect();
    }

    public void begin() {
        reviewIn(0);
        recovery.startIfNew();
    }

    /** The same, for a new variant of a partition that this node already serves. */
    public void beginEpochAfter(StageReplica former) {
        assignment.expectAsMuchAs(former.assignment);
        recovery.startIfHeldUp();
        begin();
    }

    /** Only builds its history, for a variant that the catalog has yet to name. */
    void prepareAfter(Assignment former) {
        assignment.isSpeculative = true;
        assignment.expectAsMuchAs(former);
        recovery.prepare();
    }

    /** The catalog has named that variant. */
    public void beginPrepared(Dataflow dataflow) {
        assignment.isSpeculative = false;
        update(dataflow);
        recovery.startIfHeldUp();
        begin();
    }

    /** Makes it a replica that consumers have called, and that the catalog doesn't know of. */
    public void standInFor(List<NodeId> silent) {
        begin();
        standIn = new StandIn(loop, silent);
        if (recovery.live() instanceof StageRun live) live.holdBack(true);
    }

    /** The catalog has put a replica where this one stood in. */
    public void stay() {
        standIn = null;
        if (recovery.live() instanceof StageRun live) live.holdBack(false);
    }

    /** Whether it stands in, and some consumer still calls for that. */
    public boolean isCalled() {
        return standIn != null && standIn.isCalled();
    }

    /** The host calls this every second. A replica in trouble also has a timer of its own. */
    public void beat() {

        if (timer == null) review();
    }

    public void receive(NodeId from, ReplicaMessage message) {
        switch (message) {
            case ReplicaMessage.Ask ask ->
                assignment
                        .context
                        .messenger()
                        .send(
                                from,
                                ask.replyOn(),
                                Messenger.Priority.CONTROL,
                                status(from, ask.window()).encode());
            case ReplicaMessage.Status _ -> reviewIn(0);

            case ReplicaMessage.StandIn call -> {
                if (standIn != null) standIn.renew(call.silent());
            }
            case ReplicaMessage.AskPiece ask -> {
                StageRun live = recovery.live();
                if (live != null) donor.serve(from, ask, live);
            }
            case ReplicaMessage.Piece _, ReplicaMessage.NoPiece _, ReplicaMessage.Dispute _ -> {}
        }
    }

    public Replicas.Report report() {
        StageRun live = recovery.live();
        long next = live == null ? 0 : live.next();
        long needsFrom =
                assignment.unbounded() ? restartPoints.startFor(Long.MAX_VALUE / 2) : assignment.replayStart(next);
        if (hasLostState()) needsFrom = assignment.liveEdge();
        // A replica that only ever jumps ahead must not look on time, and a frame under way can't be called back.
        long given = Math.max(producedBefore, live != null && live.finishing() ? next + 1 : 0);
        return new Replicas.Report(
                assignment.partition,
                given > 0 ? given : next - recovery.windowsToFill(),
                live != null && live.right() && (level || (recovery.onTime() && isProven(live))),
                new TreeMap<>(digests),
                assignment.worker.nanosPerWindow(),
                assignment.inputBytes.mean(),
                outputBytes.mean(),
                assignment.stateBytes(),
                assignment.headroom.limitPercent(),
                needsFrom,
                restartPoints.checkpointWindows(),
                null);
    }

    public void addWarnings(List<Warning> warnings) {
        assignment.headroom.addWarning(warnings);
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
        recovery.close();
        backfill.drop();

        assignment.worker.stop();
        assignment.outlets.close();
        restartPoints.close();
        spool.close();
    }

    private boolean hasLostState() {
        return standIn == null
                && assignment.unbounded()
                && recovery.live() == null
                && !restartPoints.reaches(assignment.liveEdge());
    }

    /** Consumers take up to two windows to notice that a replica has restarted, and until then its twin is alone. */
    private boolean isProven(StageRun live) {
        boolean idle = live.next() > assignment.liveEdge() || live.next() >= assignment.limit();
        return idle
                || (live.settled() && digests.size() >= PROVING_WINDOWS && loop.nanos() - startNanos >= PROVING_NANOS);
    }

    /** For a joiner it is enough to be level. Late input would keep it from being on time, while its move loads the producers. */
    private boolean isProvenJoiner() {
        return assignment.joins() && digests.size() >= PROVING_WINDOWS;
    }

    private void wanted(long window) {
        StageRun live = recovery.live();
        if (live != null && live.right() && window >= Math.max(live.next(), producedBefore)) return;
        if (spool.has(window)) loop.defer(backfill::serveSpooled);
        else if (timer == null) reviewIn(TROUBLED_REVIEW_NANOS);
    }

    private void reviewIn(long delayNanos) {
        if (timer != null) timer.cancel();
        if (!closed && !assignment.isSpeculative) timer = loop.schedule(delayNanos, this::review);
    }

    private void review() {
        timer = null;
        boolean woken = stalls.tick() > 0;
        if (woken) recovery.woken();
        boolean onTime = recovery.onTime();
        boolean calm = onTime && backfill.idle() && !isOnCall();
        if (calm) level = isProvenJoiner();
        else recover(onTime);
        if (closed) return;
        StageRun live = recovery.live();
        long nextNanos = isOnCall() ? StandIn.REVIEW_NANOS : TROUBLED_REVIEW_NANOS;
        if (live != null) {
            if (onTime) live.pace(Pace.LIVE);
            live.upkeep();
            if (!woken) nextNanos = Math.min(nextNanos, live.reviewProducers());
            long silentNanos = woken || standIn != null ? Long.MAX_VALUE : preparations.review(assignment, live);
            nextNanos = Math.min(nextNanos, silentNanos);
            calm &= silentNanos == Long.MAX_VALUE;
            trimSpool(live.next());
            calm &= live.next() >= assignment.limit()
                    || loop.wallMillis() < assignment.query().plan().dueMillis(live.next()) + EXPECTED_MILLIS;
        }
        spool.flush();

        if (!calm) reviewIn(nextNanos);
    }

    private void recover(boolean onTime) {
        TwinStatus twins = TwinStatus.ask(assignment, backfill.firstOwed());
        if (standIn != null) {
            standIn.observe(twins);
            if (!standIn.mayPrepare()) {
                recovery.drop();
                return;
            }
            if (recovery.live() == null && (leavesToBarredTwin(standIn, twins) || !hasNearStart())) return;
            twins = twins.withoutTheSilent();
        }
        if (!hasLostState() || !twins.allAnswered() || twins.next() > 0 || assignment.joins()) hopeNanos = loop.nanos();
        else if (loop.nanos() - hopeNanos > LOST_NANOS) {
            failed.accept(StopReasons.stateLost(
                    "no replica of " + assignment + " has its tables, and the input has expired"));
            return;
        }
        if (!onTime) recovery.steer(twins);
        StageRun live = recovery.live();
        // The first few windows cost little, and open the paths to every producer while the twins may yet answer.
        if (live != null)
            live.holdBack(standIn != null && standIn.holdsBack(live.nanosUntilRight(), nanosToDeadline(live.gives())));
        if (isOnCall()) return;
        backfill.review(twins);
        backfill.serveSpooled();
        live = recovery.live();
        boolean proven = isProvenJoiner() && twins.servingNext() > 0;
        level = live != null && (proven || live.stalled()) && twins.settled() && twins.servingNext() <= live.next();
    }

    /** If the callers know of a twin that lives, but may not read it, its frames are passed on. That spares a replay. */
    private boolean leavesToBarredTwin(StandIn terms, TwinStatus twins) {
        List<NodeId> living = assignment.dataflow().replicasBeside(assignment.partition).stream()
                .filter(twin ->
                        twin.serving() && twin.partition().equals(assignment.partition) && !terms.isFor(twin.node()))
                .map(Replica::node)
                .toList();
        Optional<NodeId> answering =
                living.stream().filter(twins.answering()::contains).findFirst();
        answering.ifPresent(backfill::relay);
        return answering.isPresent()
                || (!living.isEmpty() && !twins.settled() && assignment.stage.historyWindows() > 0);
    }

    /** A table that must be built from far back is left to a repair. */
    private boolean hasNearStart() {
        long now = assignment.liveEdge();
        return !assignment.unbounded()
                || (restartPoints.reaches(now)
                        && now - restartPoints.startFor(now) <= StandIn.MOST_WINDOWS_FOR_A_TABLE);
    }

    private long nanosToDeadline(long window) {
        return (assignment.query().plan().dueMillis(window) + Windows.DEADLINE_MILLIS - loop.wallMillis()) * 1_000_000;
    }

    /** Whether it has been called to stand in, and is still giving its twins the time to answer. */
    private boolean isOnCall() {
        return standIn != null && !standIn.hasStarted();
    }

    private void trimSpool(long next) {
        long windows = Math.clamp(SPOOL_BYTES / (1 + outputBytes.mean()), LEAST_SPOOLED_WINDOWS, MOST_SPOOLED_WINDOWS);
        long keepFrom = next - (spool.full() ? LEAST_SPOOLED_WINDOWS : windows);

        spool.dropBefore(keepFrom);
    }

    private ReplicaMessage.Status status(NodeId asker, long window) {
        StageRun live = recovery.live();
        boolean right = live != null && live.right();
        StageRun responsible = live != null && window < live.gives() ? backfill.rebuild() : live;
        boolean goesOn = live != null && right && live.next() < assignment.limit();
        int cost = donor.costInWindows(asker);
        boolean moving = live != null && goesOn && (recovery.onTime() || !live.stalled() || live.working());
        return new ReplicaMessage.Status(
                assignment.partition,
                live != null && right ? live.next() : 0,
                spool.has(window),
                moving ? cost : ReplicaMessage.Status.NO_SNAPSHOT,
                goesOn && assignment.dividesState() && cost != ReplicaMessage.Status.NO_SNAPSHOT,
                responsible == null || window == Outlets.NONE ? HoldUps.NONE : responsible.holdUps());
    }

    private final class Outcomes implements StageRun.Listener {
        @Override
        public void produced(Frame frame, Digest digest) {
            assignment.outlets.publish(frame);
            if (!spool.has(frame.window())) spool.put(frame.window(), frame.whole());
            outputBytes.add(frame.whole().length);
            producedMillis = loop.wallMillis();
            producedBefore = Math.max(producedBefore, frame.window() + 1);
            digests.put(frame.window(), digest);
            if (digests.size() > REPORTED_DIGESTS) digests.pollFirstEntry();
            StageRun live = recovery.live();
            if (live != null) restartPoints.checkpointIfDue(live);
        }

        @Override
        public void replayed(StageRun run) {
            if (run.equals(recovery.live())) restartPoints.checkpointAfterReplay(run);
        }

        @Override
        public void gone(StageRun run, long window) {
            restartPoints.inputGone(window);
            if (run.equals(recovery.live())) recovery.drop();
            else backfill.drop();
        }

        @Override
        public void spoiled(StageRun run) {
            if (run.equals(recovery.live())) recovery.drop();
            else backfill.drop();
            reviewIn(0);
        }

        @Override
        public void disputed(String reason) {
            Query query = assignment.query();
            for (Replica last : assignment.dataflow().replicas(query.id(), query.finalStage(), ""))
                assignment.context.send(
                        last.node(), Messenger.Priority.CONTROL, new ReplicaMessage.Dispute(last.partition(), reason));
            failed.accept(reason);
        }
    }
}
