package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Table;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.health.ClusterView;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the tables that have a primary key, and with the first of them the trio that keeps them all. See journal/keyed-tables.md. */
public final class TableCreation {
    public static final int MOST_TABLES = 200;
    private static final int TRIO_SIZE = 3;

    private TableCreation() {}

    /** Unless it exists. There is no view while the cluster forms. */
    public static void declare(
            Draft draft, Planner.DeclaredTable declared, Outliner outliner, long window, @Nullable ClusterView view) {
        if (draft.findTable(declared.name()) != null) return;
        // A cluster file of 0.6 must still form the cluster that its backups are restored into.
        if (view != null && declared.table().hasContestedKeys())
            throw new Refusal(
                    400,
                    "tenants may change " + declared.name() + ", so its primary key must have "
                            + declared.table().tenantColumn()
                            + "; add that to the key, or give the table tenant_access = 'read'");
        draft.define(declared, outliner);
        create(draft, declared.table(), window, view);
    }

    /** The same, for one whose text is among the definitions already. */
    public static void create(Draft draft, TableDefinition definition, long window, @Nullable ClusterView view) {
        if (draft.keyedTables.size() == MOST_TABLES)
            throw new Refusal(
                    422, "a cluster has " + MOST_TABLES + " tables with a primary key at most; drop one first");
        if (draft.topology.tableTrio() == null) {
            draft.topology = draft.topology.withTableTrio(members(draft, view));
            draft.open(Topology.TABLES, window, trio -> view == null ? List.of() : view.livesOf(trio));
        }

        String name = definition.name();
        draft.keyedTables.add(new KeyedTable(
                definition, new Table(TableDefinition.streamOf(name), window, window, name + "-" + draft.version)));
    }

    private static List<NodeId> members(Draft draft, @Nullable ClusterView view) {
        var members = new ArrayList<NodeId>();
        while (members.size() < Math.min(TRIO_SIZE, draft.topology.nodes().size()))
            members.add(new TableSeats(draft, view == null ? NodeId::code : view::machineOf)
                    .candidates(members, node -> view == null || view.isUp(node))
                    .findFirst()
                    .orElseThrow(() -> new Refusal(
                            503, "the first table with a primary key needs three running nodes to keep it")));
        return List.copyOf(members);
    }
}
