package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.catalog.Query;
import dev.braid.catalog.Replica;
import dev.braid.catalog.TableUse;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.Stage;
import dev.braid.operators.plan.TableBranch;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.output.FrameCache;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.resources.Guessing;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A partition that this node was told to run: what the catalog says of it, and what its runs share. */
public final class Assignment {
    private static final int SHORT_HISTORY_WINDOWS = 120;
    private static final long NO_ROOM_NANOS = 600_000_000_000L;

    public final StageContext context;
    public final Partition partition;
    public final Stage stage;
    public final QueryCode code;
    final StageBaselines baselines;
    public final List<TableBranch> tables;
    public final Worker worker;
    public final Outlets outlets;
    public final MovingAverage inputBytes = new MovingAverage();
    public final Headroom headroom = new Headroom(this);
    final Guessing guessing;

    /** The catalog doesn't name its variant, so nobody waits for it. */
    public boolean isSpeculative;

    long stateBytes;
    boolean dividesState;
    long runs;

    private Dataflow dataflow;
    private Query query;
    private long noRoomNanos;
    private boolean hadNoRoom;
    private volatile boolean refusedLoan;

    public Assignment(
            StageContext context,
            Dataflow dataflow,
            Partition partition,
            Query query,
            QueryCode code,
            LongConsumer wanted,
            Consumer<Failure> failed) {
        this.context = context;
        this.dataflow = dataflow;
        this.partition = partition;
        this.code = code;
        this.query = query;
        stage = query.plan().stages().get(partition.stage());
        tables = code.sharedTables().stream()
                .filter(table -> table.stage() == partition.stage())
                .toList();
        guessing = new Guessing(context.platform(), stage);
        baselines = new StageBaselines(this);
        worker = new Worker(context.meter(), code, failed);
        outlets = new Outlets(code, partition.stage(), worker, new FrameCache(context.frames(), 0), wanted);
    }

    public void update(Dataflow changed) {
        dataflow = changed;
        query = Objects.requireNonNull(changed.queryOf(partition));
    }

    /** For another variant of the same partition. */
    public void expectAsMuchAs(Assignment former) {
        worker.expectAsMuchAs(former.worker);
        inputBytes.add(former.inputBytes.mean());
    }

    /** Whether a catalog that names its variant has it read the same input, and give no earlier window. */
    public boolean canBecome(Dataflow flow) {
        if (!(flow.queryOf(partition) instanceof Query named)) return false;
        return Horizons.firstNeeded(named, partition.stage()) >= Horizons.firstNeeded(query, partition.stage())
                && named.inputFromWindow() == query.inputFromWindow()
                && stage.inputs().stream()
                        .allMatch(edge -> zonesFeeding(edge)
                                .equals(Zones.feeding(flow.catalog().topology(), named, edge, partition.zone())));
    }

    /** Whether it serves, and its next variant would have a history, all of which comes from the trios' frames. */
    public boolean replaysKeptFrames() {
        return kept() != null
                && stage.historyWindows() > 0
                && tableUses().isEmpty()
                && dataflow.servesHere(partition)
                && stage.inputs().stream().allMatch(this::readsTrios);
    }

    boolean readsATrioOfThisRegion(ZoneInput input) {
        Topology topology = dataflow.catalog().topology();
        return readsTrios(input.edge)
                && !input.zone.equals(Topology.TABLES)
                && topology.site(topology.trio(input.zone).site())
                        .region()
                        .equals(topology.siteOf(context.self()).region());
    }

    private boolean readsTrios(Stage.Edge edge) {
        Stage from = query.plan().stages().get(edge.from());
        return from.scope() == Stage.Scope.SITE && from.queryRead() == null;
    }

    public Dataflow dataflow() {
        return dataflow;
    }

    public Query query() {
        return query;
    }

    /** The query's window that is under way by this node's clock. The clock may be wrong, so this steers effort and never content. */
    public long liveEdge() {
        return query.plan().windowAt(context.loop().wallMillis());
    }

    /** What its newest run held after its last step. */
    public long stateBytes() {
        return stateBytes;
    }

    @Override
    public String toString() {
        String slice = partition.slices() == 1 ? "" : " slice " + partition.slice() + "/" + partition.slices();
        return (query.name() + " stage " + partition.stage() + " " + partition.zone()).strip() + slice;
    }

    /** Encodes some state beside the live work, with a way to pause. The time doesn't count as a window's, and a failure costs only this. */
    public <T> void encode(Function<Runnable, T> encoder, Runnable failed, Consumer<T> done) {
        new Worker(context.meter(), code, _ -> failed.run())
                .run(false, () -> encoder.apply(context.loop()::yieldCpu), done);
    }

    /** Takes room for some of a snapshot, on any thread. With unbounded history a baseline would take as much, so it always may. */
    public boolean borrow(MemoryBudget.Loan loan, long bytes) {
        if (loan.grow(bytes) || unbounded()) return true;
        refusedLoan = true;
        return false;
    }

    /** Whether a snapshot has lately found no room here. Another try would only undo the replay that took its place. */
    public boolean lacksRoomForSnapshots() {
        if (refusedLoan) {
            refusedLoan = false;
            hadNoRoom = true;
            noRoomNanos = context.loop().nanos();
        }
        return hadNoRoom && context.loop().nanos() - noRoomNanos < NO_ROOM_NANOS;
    }

    /** Null unless its query may leave a site out by itself. */
    @Nullable
    KeptFrames kept() {
        return context.kept().of(partition);
    }

    /** The tables that its stage reads. */
    List<TableUse> tableUses() {
        return query.tables().stream()
                .filter(use -> use.stage() == partition.stage())
                .toList();
    }

    /** Whether its state can be divided among other slices. Known once it has run. */
    public boolean dividesState() {
        return dividesState;
    }

    /** The first window that it may not compute. */
    public long limit() {
        return Horizons.limit(query, partition.stage());
    }

    /** The first window that no epoch needs of it. */
    long end() {
        return Horizons.atStage(query, partition.stage(), query.endWindow());
    }

    /** Whether the catalog has it here, and consumers don't read it yet. A stand-in is not in the catalog. */
    public boolean joins() {
        for (Replica replica : dataflow.replicasBeside(partition))
            if (replica.partition().equals(partition) && replica.node().equals(context.self()))
                return !replica.serving();
        return false;
    }

    public boolean unbounded() {
        return stage.historyWindows() == Stage.UNBOUNDED;
    }

    /** Whether live input alone rebuilds its state within a time that is worth waiting. */
    public boolean hasShortHistory() {
        return !unbounded() && stage.historyWindows() <= SHORT_HISTORY_WINDOWS;
    }

    /** One for each edge and each zone that feeds it. They have yet to be connected. */
    List<ZoneInput> openInputs(long from, ZoneInput.Listener listener) {
        var inputs = new ArrayList<ZoneInput>();
        List<Stage.Edge> edges = stage.inputs();
        for (int i = 0; i < edges.size(); i++) {
            Stage.Edge edge = edges.get(i);
            for (String zone : zonesFeeding(edge))
                inputs.add(new ZoneInput(
                        context,
                        partition,
                        () -> query.priority() == Priority.PROTECTED,
                        i,
                        edge,
                        zone,
                        dataflow.firstFrame(query, edge.from(), zone),
                        from,
                        listener));
        }
        return inputs;
    }

    void connect(ZoneInput input) {
        input.connect(dataflow.producers(query, input.edge.from(), input.zone, partition.stage()));
    }

    List<String> zonesFeeding(Stage.Edge edge) {
        return Zones.feeding(dataflow.catalog().topology(), query, edge, partition.zone());
    }

    /** Where an empty runner with bounded history must start in order to be right at a window. */
    public long replayStart(long window) {
        return Math.max(query.inputFromWindow(), window - stage.historyWindows());
    }
}
