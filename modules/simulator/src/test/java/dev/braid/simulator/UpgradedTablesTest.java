package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.cluster.NodeId;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Handover;
import dev.braid.control.lifecycle.Handovers;
import dev.braid.frame.Batch;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.ingest.Declaration;
import dev.braid.operators.plan.Planner;
import dev.braid.upgrade.OwnerMark;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables as earlier releases kept them, with input that has expired or not. No reader may see fewer rows than another unless its windows say so. */
class UpgradedTablesTest extends ScriptScenario {
    private static final int FORMAT_OF_0_6 = 3;
    private static final String FILTERED = DERIVED_TABLE + " WHERE FAMILY(target) > 0";

    @TempDir
    Path scratch;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFilteredTableOf04IsRebuiltOrElseKeepsItsRowsAndSaysThatItMayLackSome(boolean hasExpired) {
        start(FILTERED);
        fill(4);
        long keys = countOf("q");
        if (hasExpired) expire();

        upgrade((_, use) -> with(use, filtered(use)));
        run(counting("everything", DERIVED_TABLE));

        assertThat(countOf("everything")).isPositive().isEqualTo(countOf("q")).isEqualTo(keys);
        for (String name : List.of("q", "everything"))
            assertThat(isPartial(name)).isEqualTo(hasExpired);
    }

    @Test
    void aTableOf02ThatOnlyItsReplicasHaveKeepsItsRows() {
        start(FILTERED);
        long keys = fillAndExpire();

        upgrade((version, use) -> TableUse.of(use.in(version.plan()), filtered(use)));

        assertThat(countOf("q")).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theReaderOfAYoungerWholeTableComesToAgreeWithIt(boolean hasExpired) {
        start(FILTERED);
        fill(1);
        run("CREATE QUERY younger AS SELECT COUNT(*) FILTER (" + FILTERED.substring(DERIVED_TABLE.length())
                + ") AS n FROM " + DERIVED_TABLE);
        if (hasExpired) expire();
        long young = now();

        upgrade((version, use) -> version.name().equals("q")
                ? with(use, filtered(use))
                : TableUse.of(use.in(version.plan()), new Table(use.table().id(), young, young, null)));

        long window = now() + 5;
        assertThat(countOf("younger", window)).isPositive().isEqualTo(countOf("q", window));
    }

    @Test
    void aLateRowRevisesNoCountInATableThat05Began() {
        String text = """
                CREATE QUERY %s AS SELECT COALESCE(SUM(n), 0) AS n
                FROM LATEST((SELECT MAX(ts) AS ts, target, COUNT(*) AS n FROM measurements GROUP BY target), DESCRIPTOR(ts), DESCRIPTOR(target))""";
        startScript(text.formatted("q"), PLANNER);
        upgrade((_, use) -> with(
                use,
                new Table(
                        use.table().id(), use.table().firstWindow(), use.table().inputFromWindow(), null, false)));
        world.runFor(Duration.ofMillis(1000 - world.millis() % 1000));
        long second = now();
        ping("punctual", Windows.startMillis(second), 3);
        world.runFor(Duration.ofSeconds(5));
        ping("late", Windows.endMillis(second) - 1, 1);
        run(text.formatted("later"));

        assertThat(countOf("q", now() + 5)).isEqualTo(3).isEqualTo(countOf("later"));
    }

    @Test
    void aQueryWhoseTableIsLostAtTheUpgradeIsStopped() {
        start(FILTERED);
        fillAndExpire();

        upgrade(withTables((_, use) -> with(use, filtered(use))), name -> name.startsWith("replica/"));

        assertThat(world.runUntil(() -> newest().stoppedBecause() != null, Duration.ofSeconds(150)))
                .isTrue();
    }

    @Test
    void aReplacementThatWasUnderWayIsCalledOffAndTheQueryGoesOn() {
        start(TABLE);
        long keys = fillAndExpire();
        Query old = newest();
        var text = (Planner.DeclaredQuery)
                PLANNER.plan(List.of(), STREAMS + query("other", TABLE)).getLast();
        var replace = new Handover.Replace(Query.of(0, "q", text.sql(), text.plan(), Query.OPEN, cluster.topology));

        upgrade(
                draft -> Handovers.begin(
                        draft.toState(), draft, Handover.planned("q", replace, now() + 3, draft.version)),
                _ -> false);

        assertThat(newest().sql()).isEqualTo(old.sql());
        assertThat(countOf("q")).isEqualTo(keys);
        run(text.sql());
        assertThat(countOf("q")).isEqualTo(keys);
    }

    @Test
    void soIsOneOfAQueryThatStillCountsASuspendedSite() {
        String table =
                "LATEST((SELECT THIS_SECOND() AS ts, target, COUNT(*) AS v FROM measurements GROUP BY target), DESCRIPTOR(ts), DESCRIPTOR(target))";
        start(table);
        long keys = fillAndExpire();
        for (String site : List.of("s0", "s1", "s2")) feed(site, 7);
        run("CREATE QUERY plain AS SELECT COUNT(*) AS n FROM measurements");
        world.runFor(Duration.ofSeconds(70));
        ok("POST sites/s2/suspend", "");
        world.runFor(Duration.ofSeconds(20));
        var replace = new Api.Request(
                "POST", List.of("queries"), Map.of(), query("other", table).getBytes(StandardCharsets.UTF_8));
        cluster.machine(operatorsNode)
                .run(() -> cluster.running(operatorsNode).member().api().handle(replace, _ -> {}));
        world.runFor(Duration.ofMillis(300));

        upgrade(_ -> {}, _ -> false);

        long began = now();
        assertThat(countOf("q")).isGreaterThan(keys);
        assertThat(now() - began).isLessThan(20);
    }

    private boolean isPartial(String name) {
        return newest(name).wholeFromWindow() > now();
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
        cluster.machine(node)
                .run(() -> cluster.clientLoops(node).save("s0", "measurements", batch, Declaration.NONE, _ -> {}));
    }

    private static Table filtered(TableUse use) {
        return new Table(
                use.table().id() + "/filter",
                use.table().firstWindow(),
                use.table().inputFromWindow(),
                null,
                false);
    }

    private static TableUse with(TableUse use, Table table) {
        return new TableUse(use.stage(), use.operator(), table, use.baseline(), null, List.of(), 0, use.lostShares());
    }

    private void upgrade(BiFunction<Query, TableUse, TableUse> asStored) {
        upgrade(withTables(asStored), _ -> false);
    }

    private static Consumer<Draft> withTables(BiFunction<Query, TableUse, TableUse> asStored) {
        return draft -> draft.queries.replaceAll(version -> version.withTables(version.tables().stream()
                .map(use -> asStored.apply(version, use))
                .toList()));
    }

    private void upgrade(Consumer<Draft> asStored, Predicate<String> isLost) {
        rewriteCatalog(asStored, disk -> {
            disk.keySet().removeIf(isLost);
            disk.put(OwnerMark.FILE, new OwnerMark(FORMAT_OF_0_6, "node").text().getBytes(StandardCharsets.UTF_8));
            try {
                return Upgrades.of(disk, PLANNER, scratch);
            } catch (IOException refusal) {
                throw new UncheckedIOException(refusal);
            }
        });
    }
}
