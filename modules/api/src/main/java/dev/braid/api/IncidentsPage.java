package dev.braid.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Refusal;
import dev.braid.replica.protocol.HoldUps;
import dev.braid.results.LateSpell;
import java.util.ArrayDeque;

/** The past week's late spells, as one console node saw them. */
record IncidentsPage(ControlParts context, RpcForwarder forwarder) {
    private static final int READ_SECONDS = 4;

    void serve(Call call) {
        Topology topology = context.state().topology();
        NodeId self = context.channel().self();
        if (topology.siteOf(self).consoles()) {
            call.answer(page(self));
            return;
        }
        var nearest = new ArrayDeque<NodeId>();
        for (Site site : topology.nearestTo(topology.siteOf(self)))
            if (site.consoles()) site.nodes().forEach(node -> nearest.add(node.id()));
        if (nearest.isEmpty() || call.id() != Call.LOCAL) throw new Refusal(503, "ask a node of a site with consoles");
        forwarder.call(
                () -> {
                    nearest.add(nearest.remove());
                    return nearest.getLast();
                },
                call.request(),
                READ_SECONDS,
                call.reply(),
                () -> call.refuse(new Refusal(503, "the nearest console nodes did not answer; ask one directly")));
    }

    private ObjectNode page(NodeId self) {
        ObjectNode page =
                ApiJson.object().put("time_ms", context.loop().wallMillis()).put("node", self.name());
        ArrayNode incidents = page.putArray("incidents");
        for (LateSpell spell : context.results().lateSpells()) {
            LateSpell.Delay worst = spell.worst();
            ObjectNode line = incidents
                    .addObject()
                    .put("from_ms", spell.fromMillis())
                    .put("until_ms", spell.untilMillis())
                    .put("cause", describe(worst.cause()));
            ApiJson.putTexts(line, "queries", spell.queries());
            line.putObject("worst")
                    .put("query", worst.query())
                    .put("window", worst.window())
                    .put("delay_ms", worst.millis())
                    .put("seal_ms", worst.sealMillis())
                    .put("stages_ms", worst.stagesMillis())
                    .put("network_ms", worst.networkMillis());
        }
        return page;
    }

    private static String describe(HoldUps cause) {
        String sites = String.join(", ", cause.sites());
        return switch (cause.kind()) {
            case SEAL -> "waiting for the rows of " + sites;
            case STAGE -> "a stage was behind at " + sites;
            case NETWORK -> "frames did not come from " + sites;
            case ISOLATION -> "this node, at " + sites + ", heard no other site";
            case UNKNOWN -> "unknown; this node may have stood still";
        };
    }
}
