package dev.braid.upgrade;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.catalog.Table;
import dev.braid.catalog.TableUse;
import dev.braid.operators.plan.LatePaths;
import dev.braid.operators.plan.Operator;
import dev.braid.operators.plan.PlaceFilters;
import dev.braid.operators.plan.Provenance;
import dev.braid.operators.plan.QueryPlan;
import dev.braid.operators.plan.SortKey;
import dev.braid.operators.plan.TableBranch;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** Gives each stored table the id of the rows that it really holds. Nodes then compare ids, and need know nothing of who began a table. */
final class TableNames {
    /** Begins the id of a table that no plan of this release may go on with. */
    private static final String OUTDATED = "outdated/";

    private TableNames() {}

    static Query renew(Query version) {
        return version.withTables(version.tables().stream()
                .map(use -> new TableUse(
                        use.stage(),
                        use.operator(),
                        named(use.table(), idOf(use, version)),
                        use.baseline(),
                        use.proposed(),
                        use.reserves(),
                        use.slices(),
                        use.lostShares()))
                .toList());
    }

    static boolean isOutdated(Table table) {
        return table.id().startsWith(OUTDATED);
    }

    private static Table named(Table table, String id) {
        return new Table(id, table.firstWindow(), table.inputFromWindow(), table.shareName(), table.hasFinalSums());
    }

    private static String idOf(TableUse use, Query version) {
        if (use.table().isStandIn() || use.table().isKeyed()) return use.table().id();
        QueryPlan plan = version.plan();
        boolean isSound = !isFiltered(use.table()) && !hasOnlyItsPlaces(use, plan) && !hasRevisedSums(use, plan);
        return isSound
                ? use.in(plan).id()
                : OUTDATED + version.lineage().firstVersion() + "/"
                        + use.table().id();
    }

    /** Up to 0.4, checkpoints lacked the keys that their reader's filter dropped. */
    private static boolean isFiltered(Table table) {
        return table.id().contains("/");
    }

    /** Up to 0.4, shares were named after their reader's site stage, and had its filters on places. */
    private static boolean hasOnlyItsPlaces(TableUse use, QueryPlan plan) {
        Table table = use.table();
        List<TableBranch> branches = TableBranch.at(plan, use.stage(), use.operator());
        if (PlaceFilters.liftedFrom(plan, branches).equals(plan)) return false;
        if (!table.hasShares()) return !table.id().equals(use.in(plan).id());
        return branches.stream()
                .anyMatch(branch -> List.of(sharesIn04(branch, plan), sharesIn03(branch, plan))
                        .contains(table.shareName()));
    }

    /** In a table that 0.5 began, a late row replaced the sums of its second. */
    private static boolean hasRevisedSums(TableUse use, QueryPlan plan) {
        if (use.table().hasShares() || use.table().isOfPanes() || use.table().hasFinalSums()) return false;
        LatePaths.InStage paths = new LatePaths(plan).in(use.stage());
        return paths.takesFragments(use.operator())
                && !paths.finalColumns(use.operator()).isEmpty();
    }

    static String sharesIn04(TableBranch branch, QueryPlan plan) {
        return shares(branch, plan, Provenance.Detail.WRITTEN_OUT);
    }

    /** Another table may have had the same name. */
    static String sharesIn03(TableBranch branch, QueryPlan plan) {
        return shares(branch, plan, Provenance.Detail.AMBIGUOUS);
    }

    private static String shares(TableBranch branch, QueryPlan plan, Provenance.Detail detail) {
        var latest = (Operator.Latest) branch.kept();
        return Digest.of(plan.stages().get(branch.siteStage()).stream() + " "
                        + Provenance.ofOutput(plan, branch.siteStage(), detail) + " " + latest.keys() + " "
                        + latest.order().stream().map(SortKey::column).toList())
                .toString();
    }

    /** The versions whose shares may hold another table's rows. 0.3 filled a name by its oldest reader, or after a replacement by either. */
    static List<Query> withMixedShares(Catalog catalog) {
        record Reader(Query version, TableUse use) {
            String definition() {
                return use.in(version.plan()).id();
            }
        }
        var readers = new LinkedHashMap<String, List<Reader>>();
        for (Query version : catalog.queries())
            for (TableUse use : version.tables())
                if (catalog.keepsTables(version)
                        && use.table().hasShares()
                        && !use.table().isKeyed())
                    readers.computeIfAbsent(
                                    use.table().shareName() + " " + use.table().firstWindow(), _ -> new ArrayList<>())
                            .add(new Reader(version, use));
        var mixed = new ArrayList<Query>();
        for (List<Reader> all : readers.values()) {
            List<Reader> others = all.stream()
                    .filter(reader -> !reader.definition().equals(all.getFirst().definition()))
                    .toList();
            boolean replaced = all.stream()
                    .anyMatch(reader ->
                            reader.version.firstWindow() > reader.use.table().firstWindow());
            if (!others.isEmpty()) for (Reader reader : replaced ? all : others) mixed.add(reader.version);
        }
        return mixed;
    }
}
