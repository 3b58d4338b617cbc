package dev.braid.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.Partition;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.TooBigException;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MIB = 1 << 20;

    private final MemoryBudget budget = new MemoryBudget(200 * MIB, (_, _) -> {});

    @Test
    void aQueryIsJudgedByAllItsRunnersTogether() {
        MemoryBudget.Account other = open(1);
        MemoryBudget.Account first = open(2);
        MemoryBudget.Account second = open(2);
        first.accept(30 * MIB);
        second.accept(30 * MIB);
        other.accept(45 * MIB);
        assertThatThrownBy(() -> first.accept(MIB)).hasMessageContaining("holds 60 MiB");
        assertThatThrownBy(() -> second.accept(MIB)).isInstanceOf(QueryLimitException.class);
    }

    @Test
    void onlyTheLargestPartitionOfAQueryGivesWay() {
        MemoryBudget.Account large = open(1);
        MemoryBudget.Account small = budget.open(new Partition(1, 0, "ams", 0, 1));
        large.accept(90 * MIB);
        small.accept(20 * MIB);
        assertThatThrownBy(() -> large.accept(91 * MIB)).isInstanceOf(TooBigException.class);
    }

    @Test
    void aNewQueryThatDoesNotFitStopsRatherThanALargerOneThatDid() {
        MemoryBudget.Account established = open(1);
        established.accept(45 * MIB);
        open(2).accept(35 * MIB);
        MemoryBudget.Account tiny = open(4);
        tiny.accept(MIB);
        assertThatThrownBy(() -> open(3).accept(25 * MIB)).hasMessageContaining("holds 25 MiB");
        assertThatCode(() -> established.accept(46 * MIB)).doesNotThrowAnyException();
        assertThatCode(() -> tiny.accept(2 * MIB)).doesNotThrowAnyException();
    }

    @Test
    void aSecondLargeQueryCannotFillTheHeapWhileTheFirstIsBeingStopped() {
        open(1).accept(95 * MIB);
        MemoryBudget.Account second = open(2);
        second.accept(40 * MIB);
        assertThatThrownBy(() -> second.accept(60 * MIB)).isInstanceOf(QueryLimitException.class);
    }

    @Test
    void aClosedAccountFreesItsShareAndEndsItsWork() {
        MemoryBudget.Account closed = open(1);
        closed.accept(90 * MIB);
        closed.close();
        assertThatThrownBy(() -> closed.accept(95 * MIB)).isInstanceOf(MemoryBudget.Abandoned.class);
        open(2).accept(80 * MIB);
        assertThat(budget.heldBytes()).isEqualTo(80 * MIB);
    }

    private MemoryBudget.Account open(long query) {
        return budget.open(new Partition(query, 1, "europe", 0, 1));
    }
}
