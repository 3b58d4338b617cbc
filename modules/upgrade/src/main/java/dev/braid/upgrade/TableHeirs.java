package dev.braid.upgrade;

import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.control.catalog.ClusterState;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.StageTable;
import dev.braid.operators.plan.TableBranch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each table of a query's new plan its past: the stored table, the kept input, or else the stored checkpoints, which then count as incomplete. */
final class TableHeirs {
    /**
     * @param source the place among the stored version's tables of the one whose checkpoints it may start from, or -1
     * @param lacksRows whether its windows will say so
     */
    record Heir(StageTable read, Table table, int source, boolean lacksRows) {}

    private TableHeirs() {}

    /** Empty if some table would lose its rows. */
    static Optional<List<Heir>> of(ClusterState state, Query version, QueryPlan plan) {
        long keptFrom = Math.max(state.catalog().inputKeptFrom(plan), state.expiredBeforeWindow());
        long oldest = keptFrom <= state.catalog().firstInput() ? 0 : keptFrom;
        List<TableUse> stored = version.tables();
        List<StageTable> wanted = StageTable.all(plan);
        var others = new ArrayList<>(stored);
        others.removeIf(use -> wanted.stream().anyMatch(read -> isSame(use, version, read)));
        var heirs = new ArrayList<Heir>();
        for (StageTable read : wanted) {
            if (first(stored, use -> isSame(use, version, read)) instanceof TableUse same) {
                heirs.add(new Heir(read, same.table(), stored.indexOf(same), false));
                continue;
            }
            TableUse alike = first(
                    others, use -> use.in(version.plan()).shape(version.plan()).equals(read.shape(plan)));
            if (!((alike != null ? alike : first(others, use -> use.table().isOfPanes() == read.isOfPanes()))
                    instanceof TableUse old)) return Optional.empty();
            others.remove(old);
            long firstWindow = old.table().firstWindow(),
                    inputFrom = old.table().inputFromWindow();
            boolean canBeRebuilt = inputFrom >= oldest;
            if (canBeRebuilt
                    && !TableBranch.at(plan, read.stage(), read.operator()).isEmpty())
                heirs.add(new Heir(read, Table.ofShares(read.id(), firstWindow), -1, false));
            else if (alike != null && !old.table().hasShares())
                heirs.add(new Heir(
                        read, new Table(read.id(), firstWindow, inputFrom, null), stored.indexOf(old), !canBeRebuilt));
            else if (canBeRebuilt)
                heirs.add(new Heir(read, new Table(read.id(), firstWindow, inputFrom, null), -1, false));
            else return Optional.empty();
        }
        return Optional.of(heirs);
    }

    private static boolean isSame(TableUse use, Query version, StageTable read) {
        return !TableNames.isOutdated(use.table())
                && use.in(version.plan()).id().equals(read.id());
    }

    private static @Nullable TableUse first(List<TableUse> uses, Predicate<TableUse> wanted) {
        return uses.stream().filter(wanted).findFirst().orElse(null);
    }
}
