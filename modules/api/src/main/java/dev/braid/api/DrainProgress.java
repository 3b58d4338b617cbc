package dev.braid.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.table.TableSeats;
import java.util.ArrayList;
import java.util.List;

/** Says what a drained node still holds, so that nobody takes it for empty. Copies on other drained nodes don't count. */
final class DrainProgress {
    private DrainProgress() {}

    static void describe(ControlParts context, NodeId node, ObjectNode line) {
        ClusterState state = context.state();
        var inventory = new Inventory(context, other -> !state.draining().contains(other));
        var keeps = new ArrayList<String>();
        for (Trio trio : Inventory.seatsOf(state, node))
            keeps.add(
                    trio.keepsTables()
                            ? "it is in the trio that keeps the tables"
                            : "it is in the trio " + trio.name());
        keeps.addAll(inventory.lastCopiesOn(List.of(node)));
        ApiJson.putTexts(line, "needed_because", keeps);
        line.put(
                "handing_over",
                isLeavingTableTrio(state, context.view(), node)
                        || state.topology().trios().stream().anyMatch(trio -> trio.isStandingBy(node))
                        || !inventory
                                .lastRowsOn(
                                        List.of(node),
                                        trio -> !trio.members().contains(node)
                                                && context.view().isUp(node))
                                .isEmpty());
    }

    /** It stays if no other node could take its seat, unless its site is to be retired. */
    private static boolean isLeavingTableTrio(ClusterState state, ClusterView view, NodeId node) {
        if (!(state.topology().tableTrio() instanceof Trio trio)
                || !trio.members().contains(node)) return false;
        return state.suspendedSites().contains(state.topology().node(node).site())
                || new TableSeats(new Draft(state), view::machineOf)
                        .candidates(trio.members(), _ -> true)
                        .findAny()
                        .isPresent();
    }
}
