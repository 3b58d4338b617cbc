package dev.braid.replica.run;

import dev.braid.catalog.Baseline;
import dev.braid.catalog.Query;
import dev.braid.operators.FrozenState;
import dev.braid.operators.StageRunner;
import dev.braid.operators.plan.KeyRange;
import dev.braid.overlay.FrameStreams;
import dev.braid.platform.Loop;
import dev.braid.replica.output.Frame;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.replica.resources.Guessing;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.table.TableFetch;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One pass of a partition over consecutive windows. It gives a frame only when it has every input and all history. */
public final class StageRun implements ZoneInput.Listener, TableFetch.Listener {
    /** Fewer bytes than this wait for the rest of their window, since a hand-off would cost more than it saves. */
    private static final int FEED_BYTES = 4096;

    /** A stage that is nearer than this to a limit doesn't guess, since a guess that fails costs the run its state. */
    private static final int SAFE_PERCENT = 60;

    private static final long WINDOW_NANOS = Windows.LENGTH_MILLIS * 1_000_000;
    private static final long STALL_NANOS = 1_000_000_000;

    /** Hears what a run comes to. */
    public interface Listener {
        void produced(Frame frame, Digest digest);

        /** It has rebuilt its state, and has yet to give a frame. */
        void replayed(StageRun run);

        /** The input of this window is no longer kept anywhere. */
        void gone(StageRun run, long window);

        /** A guess has failed half way, so the run can't go on. The query may be sound. */
        void spoiled(StageRun run);

        void disputed(String reason);
    }

    /** Takes the state before a window. */
    public interface StateTaker {
        void take(long window, FrozenState state);
    }

    /**
     * The trios that a window waits for, and that don't answer.
     *
     * @param window the first that one of them has not given, as they count
     * @param pendingNanos how long some other still has to answer, or {@link Long#MAX_VALUE} if none has
     */
    public record Silence(List<String> trios, long window, long pendingNanos) {}

    private record Freeze(
            long fromWindow, Function<StageRunner, FrozenState> freezer, StateTaker taker, Runnable missed) {}

    /** How far a hand-off takes the window, after any upkeep that is owed. */
    private enum Goal {
        UPKEEP,
        FEED,
        FINISH
    }

    /** Tells it from its partition's other runs, without keeping its state alive. */
    final long id;

    private final Assignment assignment;
    private final Loop loop;
    private final Listener listener;
    private final MemoryBudget.Account memory;
    private final Computation computation;
    private final long first;
    private final long rightFrom;
    private final TableSeeds seeds;
    private final List<ZoneInput> inputs;
    private final List<GroupInput> groups;
    private final List<ZoneInput> nearTrios;
    private final List<Freeze> freezes = new ArrayList<>();
    private Loop.@Nullable Timer timer;
    private @Nullable Prefetch prefetch;
    private @Nullable Replay replay;
    private Runnable loaded = () -> {};
    private Pace pace = Pace.LIVE;
    private Set<Integer> optionalEdges = Set.of();
    private boolean needsOptionalEdges;

    /** The same of the last frame or guess that it made. */
    private boolean neededOptionalEdges;

    /** Of the guess that stands. */
    private @Nullable Assumptions assumptions;

    private int guessesLeft;
    private long next;
    private long end = Long.MAX_VALUE;
    private long finishedNanos;
    private long completeWindow;
    private long completeNanos;
    private long windowBytes;

    /** What this window has cost. Wrong guesses, and runs that were given up, would make a stage look too large just when it is late. */
    private long windowNanos;

    private long guessNanos;
    /** The size of a window of which the mean doesn't know yet. It fades as the run moves on. */
    private long burstBytes;

    private boolean hasBegun;
    private boolean heldBack;
    private boolean advanceOwed;
    private boolean settled;
    private boolean busy;
    private boolean finishing;
    private boolean closed;

    /** A run that is right from {@code target} at the latest. Null if nothing that it could start from is left. */
    public static @Nullable StageRun toward(
            long target, Assignment assignment, RestartPoints restartPoints, Pace pace, Listener listener) {
        if (!(restartPoints.originFor(target) instanceof Origin origin)) return null;
        Snapshot state = origin.state();
        boolean hasAllInput = state.window() == assignment.query().inputFromWindow()
                && origin.baselines().values().stream().allMatch(Baseline::isBeginning);
        return new StageRun(
                assignment, origin, !state.isEmpty() || hasAllInput ? state.window() : target, pace, null, listener);
    }

    /** A run that goes on from another replica's state, with the input that has come meanwhile. */
    public static StageRun from(Snapshot copied, Prefetch prefetch, Assignment assignment, Listener listener) {
        boolean fits = prefetch.canFeed(copied.window());
        if (!fits) prefetch.close();
        return new StageRun(
                assignment,
                Origin.of(copied),
                copied.window(),
                Pace.BACKGROUND_CATCH_UP,
                fits ? prefetch : null,
                listener);
    }

    /** Starts from {@code origin}. The windows before {@code rightFrom} only build history. */
    private StageRun(
            Assignment assignment,
            Origin origin,
            long rightFrom,
            Pace pace,
            @Nullable Prefetch prefetch,
            Listener listener) {
        this.assignment = assignment;
        id = ++assignment.runs;
        this.rightFrom = rightFrom;

        this.listener = listener;
        loop = assignment.context.loop();
        memory = assignment.context.memory().open(assignment.partition, assignment.code);
        computation = new Computation(assignment, origin, memory);
        first = next = origin.state().window();
        memory.reached(gives());
        finishedNanos = loop.nanos();
        this.prefetch = prefetch;
        inputs = prefetch == null ? assignment.openInputs(next, this) : prefetch.handOver(next, this);
        groups = GroupInput.among(inputs, assignment);
        nearTrios = inputs.stream().filter(assignment::readsATrioOfThisRegion).toList();
        seeds = new TableSeeds(assignment, origin, this);
        if (pace == Pace.URGENT_CATCH_UP && assignment.kept() instanceof KeptFrames kept)
            replayByEdge(kept.pastWindows());
        pace(pace);
        connect();
        perform(Goal.UPKEEP);
    }

    /** Calls back once a new run has read its origin, or has ended. */
    public void onceLoaded(Runnable task) {
        loaded = task;
    }

    /** The first window that it has not finished. */
    public long next() {
        return next;
    }

    /** The first window that it is still going to give. */
    public long gives() {
        return Math.max(next, rightFrom);
    }

    /** Whether a worker has it, so that it lacks time and not input. */
    public boolean working() {
        return busy;
    }

    /** Whether the frame of {@link #next()} is being made. */
    public boolean finishing() {
        return finishing;
    }

    /** Whether it has finished a window at the pace of one that is on time. */
    public boolean settled() {
        return settled;
    }

    public boolean right() {
        return next >= rightFrom && !seeding();
    }

    /** Whether it is still fetching its tables. */
    public boolean seeding() {
        return !seeds.isDone();
    }

    /** Whether it has not finished a window for a while. */
    public boolean stalled() {
        return loop.nanos() - finishedNanos > STALL_NANOS;
    }

    /** Follows the catalog. */
    public void connect() {
        if (isOver()) inputs.forEach(ZoneInput::close);
        else {
            inputs.forEach(assignment::connect);
            for (ZoneInput input : inputs) allow(input, true);
        }
        seeds.connect();
        loop.defer(this::pump);
    }

    /** Its producers may go on for a later epoch, and would send it all the windows that it had allowed. A later catalog may connect it again. */
    private boolean isOver() {
        return next >= assignment.end();
    }

    /** Tells a run that began with a snapshot, and has not been on time since, how far its donors have come. */
    public void follow(long front) {
        if (prefetch != null) prefetch.follow(front);
    }

    /** The first window whose input it would still have to fetch. */
    public long fetchesFrom() {
        return prefetch == null ? next : Math.max(next, prefetch.fetchedBefore());
    }

    public void pace(Pace changed) {
        assignment.context.budget().paceChanged(pace, changed);
        pace = changed;
        if (pace == Pace.LIVE && prefetch != null) {
            prefetch.end();
            prefetch = null;
        }
        seeds.urgent(!pace.background());
        for (ZoneInput input : inputs) {
            input.pace(pace);
            allow(input, false);
        }
    }

    /** Moves the last window into the history. That waits for a quiet time, since stages downstream may share the threads. */
    public void upkeep() {
        seeds.persist();
        if (!busy && awaitsUpkeep()) perform(next < limit() ? Goal.FEED : Goal.UPKEEP);
    }

    /** Goes round combiners that are late, and has other nodes stand in for producers whose replicas are all silent. Returns how soon a further one may turn out to be. */
    public long reviewProducers() {
        groups.forEach(GroupInput::review);
        long nanos = Long.MAX_VALUE;
        for (ZoneInput input : inputs) {
            boolean late =
                    input.window() == nextOf(input) && assignment.liveEdge() > input.window() - input.edge.lagWindows();
            nanos = Math.min(nanos, input.reviewStandIns(assignment.context.poller(), late && next < limit()));
        }
        return nanos;
    }

    /** Asks the trios whose frames it lacks. All its inputs must be trios'. */
    public Silence silence() {
        var trios = new ArrayList<String>();
        long window = next;
        long pendingNanos = Long.MAX_VALUE;
        for (ZoneInput input : awaited()) {
            long nanos = input.nanosUntilSilent(assignment.context.poller());
            if (nanos > 0) pendingNanos = Math.min(pendingNanos, nanos);
            else {
                trios.add(input.zone);
                window = Math.min(window, next - input.edge.lagWindows());
            }
        }
        return new Silence(trios, window, pendingNanos);
    }

    /** Makes it wait before this window. */
    public void stopBefore(long window) {
        end = window;
        pace(pace);
        pump();
    }

    /** Makes it wait after the few windows that it asks for at first, or lets it go on. */
    public void holdBack(boolean held) {
        if (held == heldBack) return;
        heldBack = held;
        stopBefore(end);
    }

    /** About how long the rest of its history will take it. */
    public long nanosUntilRight() {
        return Math.max(0, rightFrom - next) * assignment.worker.nanosPerWindow();
    }

    /** Calls back at the next boundary between windows, though not before {@code fromWindow}, or {@code missed} if the run ends first. */
    public void freeze(long fromWindow, Function<StageRunner, FrozenState> freezer, StateTaker taker, Runnable missed) {
        freezes.add(new Freeze(fromWindow, freezer, taker, missed));
    }

    public HoldUps holdUps() {
        var sites = new TreeSet<String>();
        seeds.addHoldUps(sites);
        HoldUps all = sites.isEmpty() ? HoldUps.NONE : new HoldUps(HoldUps.Kind.NETWORK, List.copyOf(sites));
        for (ZoneInput input : inputs)
            if (input.window() == nextOf(input)) all = all.and(input.holdUps(assignment.context.poller()));
        return all;
    }

    public void close() {
        assignment.context.budget().paceChanged(pace, Pace.LIVE);
        closed = true;
        memory.close();
        endLoading();
        cancelTimer();
        seeds.close();
        inputs.forEach(ZoneInput::close);
        for (Freeze freeze : freezes) freeze.missed().run();
    }

    @Override
    public void arrived(ZoneInput input) {
        if (prefetch == null
                && input.allowedBefore() > nextOf(input) + InputBudget.LIVE_WINDOWS
                && input.newestBytes() >= FEED_BYTES) curbInputs();
        allow(input, true);
        pump();
    }

    @Override
    public void received(ZoneInput input, long window, List<String> trios, byte[] frame) {
        if (assignment.kept() instanceof KeptFrames kept) kept.put(input.edgeIndex, window, trios, frame);
    }

    /** Every producer may send two windows, whatever their size, so only a pause bounds their sum. */
    @Override
    public void arriving() {
        if (assignment.context.loop().heap().isFull())
            memory.pauseIfLarge(
                    inputs.stream().mapToLong(ZoneInput::heldOrArrivingBytes).sum());
    }

    @Override
    public void guessed() {
        pump();
    }

    @Override
    public void partArrived() {
        pump();
    }

    @Override
    public void gone(long window) {
        if (!closed) listener.gone(this, window);
    }

    @Override
    public void disputed(String reason) {
        listener.disputed(reason);
    }

    private long limit() {
        return Math.min(end, assignment.limit());
    }

    private long limitOf(ZoneInput input) {
        long start = replay == null ? first : replay.startOf(input);
        return heldBack ? Math.min(limit(), start + InputBudget.LIVE_WINDOWS) : limit();
    }

    private long nextOf(ZoneInput input) {
        return replay == null ? next : replay.nextOf(input);
    }

    /** Windows are allowed by the size of earlier ones, and a burst may make them a hundred times as large. */
    private void curbInputs() {
        long held = 0;
        for (ZoneInput input : inputs) held += input.heldBytes();
        if (!assignment.context.budget().isOverrun(held)) return;
        burstBytes = Math.max(
                burstBytes, inputs.stream().mapToLong(ZoneInput::newestBytes).sum());
        int windows = Math.min(InputBudget.LIVE_WINDOWS, lookAhead(false));
        for (ZoneInput input : inputs) input.allowOnlyBefore(nextOf(input) + windows);
    }

    private int lookAhead(boolean pilingUp) {
        return assignment
                .context
                .budget()
                .lookAhead(pace, Math.max(burstBytes, assignment.inputBytes.mean()), pilingUp);
    }

    /** Raising the limit is free while a frame is being acknowledged. At other times it waits until it matters. */
    private void allow(ZoneInput input, boolean free) {
        long from = nextOf(input);
        boolean blocking = input.window() == from && input.readyBytes() < 0;
        int windows = InputBudget.worthAsking(lookAhead(!blocking && stalled()), from, assignment.liveEdge());
        long end = Math.min(from + windows, limitOf(input));
        takeKept(input, end);
        if (!free && input.allowedBefore() >= from + windows * 3 / 5) return;
        input.allowBefore(pace == Pace.URGENT_CATCH_UP ? Math.min(end, inFlightBefore(input)) : end);
    }

    /** Far trios are paced, and need more under way to fill their path. */
    private long inFlightBefore(ZoneInput input) {
        long old = assignment.liveEdge() - InputBudget.LIVE_WINDOWS;
        if (input.fetchedBefore() > old || !nearTrios.contains(input)) return Long.MAX_VALUE;
        int trios = (int)
                nearTrios.stream().filter(any -> any.fetchedBefore() <= old).count();
        long frameBytes =
                input.lastFrameBytes() > 0 ? input.lastFrameBytes() : assignment.inputBytes.mean() / inputs.size();
        return input.fetchedBefore() + InputBudget.inFlight(trios, frameBytes);
    }

    private void takeKept(ZoneInput input, long end) {
        int windows = assignment.kept() instanceof KeptFrames kept ? kept.feed(input, inputs, end) : 0;
        if (windows == 0) return;
        assignment.context.kept().reusedWindows.add(windows);
        loop.defer(this::pump);
    }

    private void pump() {
        if (busy || closed || next >= limit()) return;
        if (seeding()) {
            List<Computation.Seed> arrived = seeds.takeArrived();
            if (!arrived.isEmpty())
                hand(
                        new Computation.Step(
                                false, List.of(), arrived, List.of(), Computation.Ending.STAY_OPEN, List.of()),
                        List.of());
            return;
        }
        if (replay != null) {
            replayReady(replay);
            return;
        }
        Assumptions.Verdict verdict = assumptions == null ? null : assumptions.check(probablyNeeded());
        if (verdict == Assumptions.Verdict.CONFIRMED) confirm();
        else if (verdict != Assumptions.Verdict.OPEN) goOn();
    }

    private void goOn() {
        boolean lacksRequired = false;
        boolean lacksOptional = false;
        boolean requiredAreFed = true;
        boolean timedByInput = false;
        long readyBytes = 0;
        for (ZoneInput input : inputs) {
            boolean optional = optionalEdges.contains(input.edgeIndex);
            timedByInput |= !optional && input.edge.lagWindows() == 0 && input.firstWindow <= next;
            if (input.window() != next) continue;
            requiredAreFed &= optional;
            long bytes = input.readyBytes();
            if (bytes >= 0) readyBytes += bytes;
            else if (optional) lacksOptional = true;
            else lacksRequired = true;
        }
        // Only the required inputs tell whether the window needs the optional ones.
        boolean complete = !lacksRequired && (!lacksOptional || (requiredAreFed && !needsOptionalEdges));
        if (complete && (timedByInput || hasEnded())) perform(Goal.FINISH);
        else if (!complete && !lacksRequired && !requiredAreFed) perform(Goal.FEED);
        else if (!complete && timedByInput && canGuess()) guess();
        else if (assumptions != null || (readyBytes >= FEED_BYTES && !awaitsUpkeep())) perform(Goal.FEED);
        else if (timer == null && complete) wakeAtWindowsEnd();
    }

    /** The inputs that it has yet to take for the window. */
    private List<ZoneInput> awaited() {
        return inputs.stream().filter(input -> input.window() == next).toList();
    }

    private List<ZoneInput> probablyNeeded() {
        return awaited().stream()
                .filter(input -> neededOptionalEdges || needsOptionalEdges || !optionalEdges.contains(input.edgeIndex))
                .toList();
    }

    private boolean canGuess() {
        if (guessesLeft == 0) return false;
        List<ZoneInput> needed = probablyNeeded();
        return needed.stream().allMatch(input -> input.likely() != null) && assignment.guessing.isAllowed();
    }

    /** What is certain goes first, in a step of its own, so that a failure there is the query's. */
    private void guess() {
        if (advanceOwed || assumptions != null || awaited().stream().anyMatch(input -> input.readyBytes() >= 0)) {
            perform(Goal.FEED);
            return;
        }
        guessesLeft--;
        busy = true;
        var made = new Assumptions(awaited());
        List<Computation.Delivery> deliveries = made.deliveries();
        List<KeyRange> ranges = assignment.outlets.ranges();
        assignment.worker.run(
                isAwaited(), () -> Guessing.attempt(() -> computation.guess(deliveries, ranges)), outcome -> {
                    if (closed) return;
                    if (outcome.isEmpty()) {
                        assignment.guessing.failed();
                        listener.spoiled(this);
                        return;
                    }
                    assumptions = made;
                    guessNanos = assignment.worker.lastNanos();
                    neededOptionalEdges = outcome.get().needsOptionalEdges();
                    Frame frame = Objects.requireNonNull(outcome.get().frame());
                    // A console node does nothing with a guess, so only a large one saves it time.
                    boolean isOfUse =
                            assignment.partition.stage() != assignment.query().finalStage()
                                    || frame.whole().length > FEED_BYTES;
                    if (isOfUse && made.check(probablyNeeded()) == Assumptions.Verdict.OPEN)
                        assignment.outlets.guess(frame);
                    busy = false;
                    pump();
                });
    }

    private void confirm() {
        assumptions = null;
        assignment.guessing.hit();
        windowNanos += guessNanos;
        takeReady();
        performed(computation.confirm(), List.of(), true);
    }

    /** A replay that nobody waits for keeps its inputs in step, which suits a narrow link. */
    private void begin() {
        hasBegun = true;
        if (assignment.kept() instanceof KeptFrames kept) kept.pastWindows(computation.pastWindows());
        if (pace != Pace.URGENT_CATCH_UP || replay != null) return;
        replayByEdge(computation.pastWindows());
        if (replay != null) for (ZoneInput input : inputs) allow(input, true);
    }

    private void replayByEdge(Map<Integer, Integer> pastWindows) {
        if (next < rightFrom && !pastWindows.isEmpty())
            replay = new Replay(inputs, assignment.stage.inputs().size(), pastWindows, first, rightFrom);
    }

    private void replayReady(Replay underWay) {
        List<Computation.Past> ready = underWay.takeReady();
        if (ready.isEmpty()) return;
        busy = true;
        assignment.inputBytes.add(Math.max(1, underWay.windowBytes()));
        for (ZoneInput input : inputs) allow(input, false);
        assignment.worker.run(isAwaited(), () -> computation.replay(ready), stateBytes -> {
            if (closed) return;
            assignment.stateBytes = stateBytes;
            assignment.worker.endWindow(assignment.worker.lastNanos());
            finishedNanos = loop.nanos();
            next = underWay.next();
            if (next == rightFrom) replay = null;
            busy = false;
            pump();
        });
    }

    private boolean isAwaited() {
        return pace.urgent() && !assignment.isSpeculative && assignment.worker.mayBeLive(gives());
    }

    /** Without history there is next to no upkeep, and it goes with the next window's work. */
    private boolean awaitsUpkeep() {
        return advanceOwed && assignment.stage.historyWindows() != 0;
    }

    /**
     * With no input of its own window to wait for, a stage would run into the future. The clock may be slow, so a later frame
     * counts as proof too, and so does a second that has passed since the frames of the window before were all in.
     */
    private boolean hasEnded() {
        boolean begun = false;
        for (ZoneInput input : inputs) {
            if (input.provesEnded(next)) return true;
            begun |= input.firstWindow <= next;
        }
        if (begun && completeWindow != next) {
            completeWindow = next;
            completeNanos = loop.nanos();
        }
        return next < assignment.liveEdge() || (begun && loop.nanos() - completeNanos >= WINDOW_NANOS);
    }

    private void wakeAtWindowsEnd() {
        long millis =
                Math.clamp(assignment.query().plan().dueMillis(next) - loop.wallMillis(), 0, Windows.LENGTH_MILLIS);
        timer = loop.schedule(millis * 1_000_000, () -> {
            timer = null;
            pump();
        });
    }

    private void perform(Goal goal) {
        boolean finish = goal == Goal.FINISH;
        cancelTimer();
        List<Freeze> due = freezes.stream()
                .filter(asked -> advanceOwed && right() && asked.fromWindow() <= next)
                .toList();
        Computation.Ending ending =
                !finish ? Computation.Ending.STAY_OPEN : right() ? Computation.Ending.FINISH : Computation.Ending.PASS;
        var step = new Computation.Step(
                advanceOwed,
                due.stream().map(Freeze::freezer).toList(),
                List.of(),
                goal == Goal.UPKEEP ? List.of() : takeReady(),
                ending,
                assignment.outlets.ranges());

        advanceOwed = false;
        hand(step, due);
    }

    private void hand(Computation.Step step, List<Freeze> due) {
        boolean finish = step.ending() != Computation.Ending.STAY_OPEN;
        if (assumptions != null) assignment.guessing.missed();
        assumptions = null;
        busy = true;
        finishing = step.ending() == Computation.Ending.FINISH;
        assignment.worker.run(isAwaited(), right() ? next : Query.OPEN, () -> computation.perform(step), result -> {
            windowNanos += assignment.worker.lastNanos();
            performed(result, due, finish);
        });
    }

    private List<Computation.Delivery> takeReady() {
        var deliveries = new ArrayList<Computation.Delivery>();
        for (ZoneInput input : inputs) {
            long bytes = input.window() == next ? input.readyBytes() : -1;
            if (bytes < 0) continue;
            windowBytes += bytes;
            List<byte[]> frames = input.take();
            deliveries.add(input.delivery(frames, awaited()));
        }
        return deliveries;
    }

    private void performed(Computation.Result result, List<Freeze> due, boolean finished) {
        if (closed) return;
        endLoading();
        assignment.stateBytes = result.stateBytes();
        assignment.dividesState = result.dividesState();
        optionalEdges = result.optionalEdges();
        needsOptionalEdges = !finished && result.needsOptionalEdges();
        freezes.removeAll(due);
        for (int i = 0; i < due.size(); i++)
            due.get(i).taker().take(next, result.frozen().get(i));
        if (finished) finished(result);
        if (!hasBegun) begin();
        busy = false;
        pump();
    }

    private void finished(Computation.Result result) {
        Frame frame = result.frame();
        if (frame != null && frame.window() != next)
            throw new IllegalStateException("finished " + frame.window() + ", not " + next);

        for (ZoneInput input : inputs) if (input.window() == next) input.skip();
        next++;
        if (assignment.kept() instanceof KeptFrames kept) kept.reached(next);
        settled = pace == Pace.LIVE;
        memory.reached(gives());
        finishing = false;
        advanceOwed = true;
        finishedNanos = loop.nanos();
        assignment.inputBytes.add(Math.max(1, windowBytes));
        assignment.worker.endWindow(windowNanos);
        windowNanos = 0;
        assignment.headroom.endWindow(computation.takeStrain());
        neededOptionalEdges = result.needsOptionalEdges();
        boolean hasRoom = assignment.headroom.limitPercent() < SAFE_PERCENT
                && assignment.context.memory().freeBytes() > 4 * windowBytes;
        guessesLeft = computation.allowGuesses(settled && right() && hasRoom) ? FrameStreams.MOST_GUESSES : 0;
        windowBytes = 0;
        burstBytes = burstBytes * 7 / 8;
        if (frame != null) listener.produced(frame, Objects.requireNonNull(result.digest()));
        else if (next == rightFrom) listener.replayed(this);
        if (isOver()) inputs.forEach(ZoneInput::close);
        else for (ZoneInput input : inputs) allow(input, false);
    }

    private void endLoading() {
        loaded.run();
        loaded = () -> {};
    }

    private void cancelTimer() {
        if (timer != null) timer.cancel();
        timer = null;
    }
}
