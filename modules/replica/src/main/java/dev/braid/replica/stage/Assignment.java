package dev.braid.replica.stage;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.operators.plan.LatestTable;
import dev.braid.operators.plan.Stage;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.Worker;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A partition that this node was told to run: what the catalog says of it, and what its runs share. */
final class Assignment {
    final Surroundings around;
    final Partition partition;
    final Stage stage;
    final QueryCode code;
    final List<LatestTable> tables;
    final Worker worker;
    final Outlets outlets;
    final Average inputBytes = new Average();
    long stateBytes;

    private Dataflow dataflow;
    private Query query;

    Assignment(
            Surroundings around,
            Dataflow dataflow,
            Partition partition,
            QueryCode code,
            LongConsumer wanted,
            Consumer<Failure> failed) {
        this.around = around;
        this.dataflow = dataflow;
        this.partition = partition;
        this.code = code;
        query = Objects.requireNonNull(dataflow.query(partition.query()));
        stage = query.plan().stages().get(partition.stage());
        tables = code.tables().stream()
                .filter(table -> table.stage() == partition.stage())
                .toList();
        worker = new Worker(around.meter(), code, failed);
        outlets = new Outlets(code, partition.stage(), worker, new FrameCache(around.frames(), 0), wanted);
    }

    void update(Dataflow changed) {
        dataflow = changed;
        query = Objects.requireNonNull(changed.query(partition.query()));
    }

    Dataflow dataflow() {
        return dataflow;
    }

    Query query() {
        return query;
    }

    @Override
    public String toString() {
        String slice = partition.slices() == 1 ? "" : " slice " + partition.slice() + "/" + partition.slices();
        return (query.name() + " stage " + partition.stage() + " " + partition.zone()).strip() + slice;
    }

    /** The first window that it may not compute. */
    long limit() {
        return Horizons.limit(query, partition.stage());
    }

    boolean unbounded() {
        return stage.historyWindows() == Stage.UNBOUNDED;
    }

    List<String> zonesFeeding(Stage.Edge edge) {
        return Zones.feeding(dataflow.catalog().topology(), query, edge, partition.zone());
    }

    /** Where an empty runner must start in order to be right at a window. */
    long replayStart(long window) {
        return Math.max(query.inputFromWindow(), window - stage.historyWindows());
    }
}
