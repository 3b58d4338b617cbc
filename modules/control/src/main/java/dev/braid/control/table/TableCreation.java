package dev.braid.control.table;

import dev.braid.catalog.KeyedTable;
import dev.braid.catalog.Table;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.Outliner;
import dev.braid.control.catalog.Refusal;
import dev.braid.operators.plan.Planner;
import dev.braid.operators.plan.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Creates the tables that have a primary key, and with the first of them the trio that keeps them all. See journal/keyed-tables.md. */
public final class TableCreation {
    public static final int MOST_TABLES = 200;
    private static final int TRIO_SIZE = 3;

    private TableCreation() {}

    /** Unless it exists. {@code usable} says which nodes could take a seat in a new trio. */
    public static void declare(
            Draft draft, Planner.DeclaredTable declared, Outliner outliner, long window, Predicate<NodeId> usable) {
        if (draft.findTable(declared.name()) != null) return;
        draft.define(declared, outliner);
        create(draft, declared.table(), window, usable);
    }

    /** The same, for one whose text is among the definitions already. */
    public static void create(Draft draft, TableDefinition definition, long window, Predicate<NodeId> usable) {
        if (draft.keyedTables.size() == MOST_TABLES)
            throw new Refusal(
                    422, "a cluster has " + MOST_TABLES + " tables with a primary key at most; drop one first");
        if (draft.topology.tableTrio() == null) {
            draft.topology = draft.topology.withTableTrio(members(draft, usable));
            draft.open(Topology.TABLES, window);
        }

        String name = definition.name();
        draft.keyedTables.add(new KeyedTable(
                definition, new Table(TableDefinition.streamOf(name), window, window, name + "-" + draft.version)));
    }

    private static List<NodeId> members(Draft draft, Predicate<NodeId> usable) {
        var members = new ArrayList<NodeId>();
        while (members.size() < Math.min(TRIO_SIZE, draft.topology.nodes().size()))
            members.add(new TableSeats(draft)
                    .candidates(members, usable)
                    .findFirst()
                    .orElseThrow(() -> new Refusal(
                            503, "the first table with a primary key needs three running nodes to keep it")));
        return List.copyOf(members);
    }
}
