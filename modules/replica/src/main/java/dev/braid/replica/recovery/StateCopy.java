package dev.braid.replica.recovery;

import dev.braid.catalog.Partition;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.resources.MemoryBudget;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.Prefetch;
import dev.braid.replica.run.Snapshot;
import dev.braid.replica.transfer.SnapshotFetches;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers a partition's state from the replicas that have its keys: one twin, or the slices that it is to take over from. */
final class StateCopy {
    /** A donor's answer may be a second old, and all must still have the window ahead of them. */
    private static final int LEAD_WINDOWS = 2;

    /** The input that follows the state. Whoever takes the snapshot takes this too. */
    final Prefetch prefetch;

    /** For the snapshot, and as much again for the state that it becomes. Whoever takes the snapshot closes it. */
    final MemoryBudget.Loan loan;

    private final List<SnapshotFetches.Fetch> fetches = new ArrayList<>();

    /** {@code ended} runs whenever one donor has given or refused its part. */
    StateCopy(Assignment assignment, List<TwinStatus.Donor> donors, Runnable ended, Consumer<String> disputed) {
        Partition own = assignment.partition;
        loan = assignment.context.memory().lend();
        long window = donors.stream().mapToLong(TwinStatus.Donor::next).max().orElseThrow()
                + (donors.size() > 1 ? LEAD_WINDOWS : 0);
        for (TwinStatus.Donor donor : donors) {
            var name = new ReplicaMessage.StateName(donor.partition(), window, false, own.slice(), own.slices());
            fetches.add(assignment
                    .context
                    .fetches()
                    .start(donor.node(), name, false, bytes -> assignment.borrow(loan, 2 * bytes), ended));
        }
        int cost = donors.stream().mapToInt(TwinStatus.Donor::cost).max().orElseThrow();
        prefetch = new Prefetch(assignment, window, cost, disputed);
        prefetch.follow(window);
    }

    /** Null until every part has come. */
    @Nullable
    Snapshot snapshot() {
        if (!fetches.stream().allMatch(SnapshotFetches.Fetch::isWhole) || !isOfOneWindow()) return null;
        return new Snapshot(
                fetches.getFirst().window(),
                fetches.stream().map(SnapshotFetches.Fetch::bytes).toList());
    }

    /** Asks again for what seems lost. False once it is not worth waiting any longer. */
    boolean persist(TwinStatus twins) {
        prefetch.follow(twins.next());
        boolean hopeful = isOfOneWindow();
        for (SnapshotFetches.Fetch fetch : fetches)
            hopeful &=
                    fetch.isWhole() || (twins.answering().contains(fetch.donor) ? fetch.persist() : !twins.settled());
        return hopeful;
    }

    void close() {
        fetches.forEach(SnapshotFetches.Fetch::close);
        prefetch.close();
        loan.close();
    }

    private boolean isOfOneWindow() {
        return fetches.stream()
                        .mapToLong(SnapshotFetches.Fetch::window)
                        .filter(window -> window > 0)
                        .distinct()
                        .count()
                <= 1;
    }
}
