package dev.braid.replica.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.platform.HeapUse;
import dev.braid.replica.flow.QueryCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MIB = 1 << 20;

    private final List<String> evicted = new ArrayList<>();
    private final Map<Long, QueryCode> queries = new HashMap<>();
    private final TestLoop loop = new TestLoop();
    private final MemoryBudget budget = new MemoryBudget(
            loop, (partition, bytes, _) -> evicted.add(partition.query() + partition.zone() + " " + bytes / MIB));

    @Test
    void aQueryIsJudgedByAllItsRunnersTogetherAndItsLargestPartitionGivesWay() {
        MemoryBudget.Account large = hold(1, Priority.NORMAL, "a", 35);
        hold(1, Priority.NORMAL, "b", 25);
        hold(2, Priority.NORMAL, "a", 45);
        assertEvicted("1a 35");
        assertThatThrownBy(() -> large.accept(35 * MIB)).isInstanceOf(MemoryBudget.Abandoned.class);
    }

    @Test
    void aNewQueryThatDoesNotFitGivesWayRatherThanALargerOneThatDid() {
        MemoryBudget.Account established = hold(1, Priority.NORMAL, "a", 30);
        hold(2, Priority.NORMAL, "a", 35);
        hold(3, Priority.NORMAL, "a", 25);
        hold(4, Priority.NORMAL, "a", 1);
        established.accept(45 * MIB);
        assertEvicted("3a 25");
    }

    @Test
    void manySmallQueriesGiveWayToALargeProtectedOneTheLowestAndNewestFirst() {
        MemoryBudget.Account main = hold(1, Priority.PROTECTED, "a", 60);
        hold(2, Priority.LOW, "a", 1);
        for (int query = 3; query < 42; query++) hold(query, Priority.NORMAL, "a", 1);
        main.accept(63 * MIB);
        assertEvicted("2a 1", "41a 1", "40a 1");
        assertThat(budget.heldBytes()).isEqualTo(100 * MIB);
    }

    @Test
    void ofProtectedSlicesThatDoNotFitTogetherTheOneThatIsAheadGivesWay() {
        hold(1, Priority.PROTECTED, "a", 40).reached(20);
        hold(2, Priority.PROTECTED, "a", 1).reached(30);
        MemoryBudget.Account behind = hold(1, Priority.PROTECTED, "b", 50);
        behind.reached(10);
        behind.accept(70 * MIB);
        assertEvicted("1a 40");
    }

    @Test
    void aClosedAccountFreesItsShareAndEndsItsWork() {
        MemoryBudget.Account closed = hold(1, Priority.NORMAL, "a", 90);
        closed.close();
        assertThatThrownBy(() -> closed.accept(95 * MIB)).isInstanceOf(MemoryBudget.Abandoned.class);
        hold(2, Priority.NORMAL, "a", 80);
        assertEvicted();
        assertThat(budget.heldBytes()).isEqualTo(80 * MIB);
    }

    @Test
    void queriesThatGrowAfterASnapshotHasBegunLeaveItItsRoom() {
        MemoryBudget.Loan snapshot = budget.lend();
        assertThat(snapshot.grow(80 * MIB)).isTrue();
        hold(1, Priority.NORMAL, "a", 30);
        hold(2, Priority.PROTECTED, "a", 45);
        assertEvicted("1a 30");

        snapshot.close();
        hold(1, Priority.NORMAL, "a", 30);
        assertEvicted("1a 30");
    }

    @Test
    void evenProtectedQueriesGiveWayToABatchAfterTheOthers() {
        hold(1, Priority.PROTECTED, "a", 25).reached(10);
        hold(2, Priority.PROTECTED, "a", 40).reached(20);
        hold(3, Priority.NORMAL, "a", 30);
        loop.heap().room(HeapUse.LARGE_PARSES).takeFromQueries(90 * MIB, isTaken -> evicted.add("taken: " + isTaken));
        assertThat(evicted).containsExactly("3a 30", "2a 40", "taken: true");
    }

    @Test
    void aRunnerGoesOnOnlyOnceThoseThatItHasCrowdedOutHaveLeft() {
        hold(1, Priority.NORMAL, "a", 90);
        hold(2, Priority.PROTECTED, "a", 90);
        assertThat(evicted).containsExactly("1a 90");
    }

    private MemoryBudget.Account hold(long query, Priority priority, String zone, long mebibytes) {
        QueryCode code = queries.computeIfAbsent(query, _ -> TestLoop.code(query, priority));
        MemoryBudget.Account account = budget.open(new Partition(query, 1, zone, 0, 1), code);
        account.accept(mebibytes * MIB);
        return account;
    }

    private void assertEvicted(String... partitions) {
        budget.enforce();
        assertThat(evicted).containsExactly(partitions);
    }
}
