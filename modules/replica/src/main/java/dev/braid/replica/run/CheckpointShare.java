package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.catalog.TableOrigin;
import dev.braid.cluster.NodeId;
import dev.braid.operators.CompiledQuery;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.resources.Worker;
import dev.braid.replica.transfer.SnapshotFetches;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a joiner its keys from a checkpoint of the slice that it splits or takes over. A table that is paused or held up gives no snapshot, and its consoles would never
 * pass a checkpoint of the joiner's own, so the catalog names an earlier one.
 */
public final class CheckpointShare {
    private final Assignment assignment;
    private final RestartPoints restartPoints;
    private SnapshotFetches.@Nullable Fetch fetch;
    private MemoryBudget.@Nullable Account memory;
    private int turn;
    private boolean hasOthersToTry;

    public CheckpointShare(Assignment assignment, RestartPoints restartPoints) {
        this.assignment = assignment;
        this.restartPoints = restartPoints;
    }

    /** Call now and then. */
    public void review() {
        if (memory != null || (fetch != null && fetch.persist() && !(hasOthersToTry && fetch.isUnanswered()))) return;
        close();
        if (!(source() instanceof TableOrigin.Checkpoint source)
                || restartPoints.checkpointWindows().stream().anyMatch(window -> window <= source.window())) return;
        NodeId holder = source.holders().get(turn++ % source.holders().size());
        // One may be the dead replica. In later rounds, a slow one gets its time.
        hasOthersToTry = turn < source.holders().size();
        var name = new ReplicaMessage.StateName(source.partition(), source.window(), true, 0, 1);
        fetch = assignment
                .context
                .fetches()
                .start(
                        holder,
                        name,
                        true,
                        source.partition().equals(assignment.partition) ? this::adopt : this::divide);
    }

    public void close() {
        if (fetch != null) fetch.close();
        if (memory != null) memory.close();
        fetch = null;
        memory = null;
    }

    /** Null unless one checkpoint has all its keys. */
    private TableOrigin.@Nullable Checkpoint source() {
        if (!(assignment.query().savedTables() instanceof TableOrigin saved) || !assignment.joins()) return null;
        Partition own = assignment.partition;
        return saved.checkpoints().stream()
                .filter(checkpoint -> checkpoint.partition() instanceof Partition old
                        && old.query() == own.query()
                        && old.stage() == own.stage()
                        && old.zone().equals(own.zone())
                        && own.slices() % old.slices() == 0
                        && old.overlaps(own))
                .min(Comparator.comparingLong(TableOrigin.Checkpoint::window))
                .orElse(null);
    }

    private void adopt() {
        if (fetch == null || !fetch.isWhole()) return;
        restartPoints.adopt(fetch.window(), fetch.bytes());
        close();
    }

    private void divide() {
        if (fetch == null || !fetch.isWhole()) return;
        long window = fetch.window();
        List<byte[]> whole = List.of(fetch.bytes());
        Partition own = assignment.partition;
        MemoryBudget.Account account = assignment.context.memory().open(own, assignment.code);
        account.reached(window);
        memory = account;
        new Worker(assignment.context.meter(), assignment.code, _ -> close())
                .run(
                        false,
                        () -> {
                            CompiledQuery code = assignment.code.get();
                            if (!code.dividesState(own.stage())) return new byte[0];
                            return code.restore(own.stage(), whole, account)
                                    .freeze()
                                    .encode(own.slice(), own.slices(), assignment.context.loop()::yieldCpu);
                        },
                        share -> {
                            account.close();
                            // State that can't be divided is not asked for again.
                            if (share.length == 0) return;
                            restartPoints.adopt(window, share);
                            close();
                        });
    }
}
