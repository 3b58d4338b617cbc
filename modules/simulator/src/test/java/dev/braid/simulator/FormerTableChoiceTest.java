package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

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
