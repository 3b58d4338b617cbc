package dev.braid.control.table;

import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.operators.plan.LookBack;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Each reader of a LATEST over a long window fills its own copy. Those with different lateness count different rows, and so can't share
 * their panes. They agree only if the panes of each reach back equally far.
 */
record PanesBelowTables(KeptTables kept) {
    /**
     * The panes that a new version must not start with, and the window from which to sum each.
     *
     */
    Map<TableUse, Long> toSumAgain(QueryPlan plan, List<TableUse> uses, long window) {
        var sums = new LinkedHashMap<TableUse, Long>();
        List<Table> own = kept.own().map(KeptTables.Kept::table).toList();
        for (TableUse panes : uses) {
            List<TableUse> filled = filledBy(panes, plan, uses);
            if (filled.isEmpty()
                    || (own.contains(panes.table())
                            && own.containsAll(tablesOf(filled))
                            && readerOfOthers(panes, plan, uses, window, true).isEmpty())) continue;
            long changesFrom = filled.stream()
                    .mapToLong(use -> Objects.requireNonNull(use.baseline()).fromWindow())
                    .min()
                    .orElseThrow();
            long others = othersFrom(panes, plan, filled);
            long first = panes.table().firstWindow();
            long needed = Math.max(others, panes.rollup(plan).keptFrom(changesFrom - 1 - LookBack.besidesPanes(plan)));
            boolean isNew = !own.contains(panes.table())
                    && kept.lasting().noneMatch(other -> other.table().equals(panes.table()));
            if (first > needed) sums.put(panes, needed);
            else if (isNew && first < others && others != Query.OPEN) sums.put(panes, others);
        }
        return sums;
    }

    /** A reader of another lateness whose panes cover a different part of a window's time. */
    Optional<Query> readerOfOthers(
            TableUse panes, QueryPlan plan, List<TableUse> uses, long window, boolean onlyOlder) {
        List<TableUse> filled = filledBy(panes, plan, uses);
        if (filled.isEmpty()) return Optional.empty();
        long reach = panes.rollup(plan).keptFrom(window);
        long first = Math.max(reach, panes.table().firstWindow());
        return alike(kept.ofOthers(), panes, plan, filled)
                .filter(other -> Math.max(reach, other.table().firstWindow()) < first
                        || (!onlyOlder && other.table().firstWindow() > first))
                .map(KeptTables.Kept::reader)
                .findFirst();
    }

    /** Where the oldest panes begin with which a reader of another lateness fills these tables, or {@link Query#OPEN}. */
    private long othersFrom(TableUse panes, QueryPlan plan, List<TableUse> filled) {
        return alike(kept.lasting(), panes, plan, filled)
                .mapToLong(other -> other.table().firstWindow())
                .min()
                .orElse(Query.OPEN);
    }

    private static Stream<KeptTables.Kept> alike(
            Stream<KeptTables.Kept> among, TableUse panes, QueryPlan plan, List<TableUse> filled) {
        return among.filter(other -> other.reader().plan().latenessWindows() != plan.latenessWindows())
                .filter(other -> other.use()
                        .in(other.reader().plan())
                        .sums()
                        .equals(panes.in(plan).sums()))
                .filter(other -> !Collections.disjoint(tablesOf(other.reader().tables()), tablesOf(filled)));
    }

    private static List<TableUse> filledBy(TableUse panes, QueryPlan plan, List<TableUse> uses) {
        if (!panes.table().isOfPanes()) return List.of();
        StageTable below = panes.in(plan);
        return uses.stream()
                .filter(use -> below.fills().contains(use.in(plan).id()))
                .toList();
    }

    private static List<Table> tablesOf(List<TableUse> uses) {
        return uses.stream().map(TableUse::table).toList();
    }
}
