package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.cluster.NodeId;
import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.testing.ExpectedToFail;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.4 kept only the rows that passed a reader's filter. No reader without that filter may see fewer rows. */
class FormerTableChoiceTest extends ScriptScenario {
    private static final String FILTERED = DERIVED_TABLE + " WHERE FAMILY(target) > 0";

    @Test
    void theWholeTableBeginsWhereTheFilteredOneDid() {
        startFiltered();
        fill(4);

        run(counting("everything", DERIVED_TABLE));

        assertThat(countOf("everything")).isPositive().isEqualTo(countOf("q"));
    }

    @Test
    void itIsRefusedOnceThatInputHasExpired() {
        startFiltered();
        fill(4);
        expire();

        assertThat(send("POST sql", counting("everything", DERIVED_TABLE))).isEqualTo(409);
        run(counting("alike", FILTERED));

        assertThat(countOf("alike")).isPositive().isEqualTo(countOf("q"));
    }

    @Test
    void theOldReaderDoesNotMoveToAYoungerWholeTable() {
        start(FILTERED);
        run(counting("everything", DERIVED_TABLE));
        long young = now();
        rewriteTables((version, use) -> version.name().equals("q")
                ? filtered(version, use)
                : new Table(use.table().id(), young, young, null));

        assertThat(send("POST sql", counting("q", DERIVED_TABLE))).isEqualTo(409);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 3"})
    void aLateRowRevisesACountOnlyInATableThat05BeganAndThenForAllItsReaders(boolean hasFinalSums, long count) {
        String text = """
                CREATE QUERY %s AS SELECT COALESCE(SUM(n), 0) AS n
                FROM LATEST((SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements GROUP BY target), DESCRIPTOR(ts), DESCRIPTOR(target))""";
        startScript(text.formatted("q"), PLANNER);
        rewriteTables((_, use) -> new Table(
                use.table().id(), use.table().firstWindow(), use.table().inputFromWindow(), null, hasFinalSums));
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000));
        long second = now();
        ping("punctual", Windows.startMillis(second), 3);
        world.runFor(Duration.ofSeconds(5));
        ping("late", Windows.endMillis(second) - 1, 1);
        run(text.formatted("later"));

        assertThat(countOf("q", now() + 5)).isEqualTo(count).isEqualTo(countOf("later"));
    }

    @Test
    @ExpectedToFail(
            because = "The older table lacks the rows that its filter hid, and their input may have expired",
            with = "the same filter")
    void theReaderOfAYoungerWholeTableComesToAgreeWithIt() {
        start(FILTERED);
        fill(1);
        run("CREATE QUERY younger AS SELECT COUNT(*) FILTER (" + FILTERED.substring(DERIVED_TABLE.length())
                + ") AS n FROM " + DERIVED_TABLE);
        long young = now();
        rewriteTables((version, use) -> version.name().equals("q")
                ? filtered(version, use)
                : new Table(use.table().id(), young, young, null));

        long window = now() + 30;
        assertThat(countOf("younger", window)).as("the same filter").isEqualTo(countOf("q", window));
    }

    private void ping(String source, long millis, int times) {
        var rows = new Rows(cluster.catalog().findStream("measurements").schema());
        for (int row = 0; row < times; row++) {
            rows.longs(0).add(millis);
            rows.nets(1).add(new Net(1L << 56, 0, 32));
            rows.longs(2).add(row);
        }
        Batch batch = Batch.of(source, millis, millis + 1, true, rows);
        var node = new NodeId("s0-1");
        cluster.machine(node).run(() -> cluster.clientLoops(node).save("s0", "measurements", batch, 0, _ -> {}));
    }

    private void startFiltered() {
        start(FILTERED);
        rewriteTables(FormerTableChoiceTest::filtered);
    }

    private static Table filtered(Query version, TableUse use) {
        return new Table(
                use.in(version.plan()).filteredId(),
                use.table().firstWindow(),
                use.table().inputFromWindow(),
                null);
    }

    private void rewriteTables(BiFunction<Query, TableUse, Table> change) {
        rewriteCatalog(draft -> draft.queries.replaceAll(version -> version.withTables(version.tables().stream()
                .map(use -> TableUse.of(use.in(version.plan()), change.apply(version, use)))
                .toList())));
    }
}
