package dev.braid.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Shard;
import dev.braid.cluster.Site;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import java.util.List;
import java.util.stream.IntStream;

/** Lists the sites' trios with their buckets, and every other node that holds something for a trio. */
final class TrioPage {
    private TrioPage() {}

    static ObjectNode of(ControlParts context) {
        ObjectNode page = StatusPages.header(context);
        ArrayNode lines = page.putArray("trios");
        long now = context.view().millis();
        for (Site site : context.state().topology().sites())
            for (Trio trio : site.trios()) {
                ObjectNode line = lines.addObject();
                describe(line, trio, site.buckets(), now);
                ApiJson.putTexts(
                        line,
                        "handing_over",
                        context.state().topology().nodes().stream()
                                .map(Node::id)
                                .filter(node -> trio.isStandingBy(node)
                                        || (!trio.members().contains(node)
                                                && Inventory.hasRowsOf(context.view(), node, trio)))
                                .toList());
            }
        ApiJson.putTexts(
                page,
                "table_trio",
                context.state().topology().tableTrio() instanceof Trio tables ? tables.inUse() : List.of());
        return page;
    }

    private static void describe(ObjectNode line, Trio trio, Buckets buckets, long now) {
        line.put("name", trio.name()).put("site", trio.site()).put("retired", trio.retired());
        ApiJson.putTexts(
                line, "members", trio.members().stream().map(NodeId::name).toList());
        line.put(
                "buckets",
                IntStream.range(0, buckets.count())
                        .filter(bucket ->
                                Shard.trioOf(buckets.ownerAt(bucket, now)).equals(trio.name()))
                        .count());
        line.put("shards", buckets.shardsOf(trio.name()).size());
        for (BucketMove move : buckets.moves())
            if (move.agreed() && move.involvesAShardOf(trio.name()) && move.startMillis() > now)
                line.putObject("next")
                        .put("window", move.window())
                        .put(
                                "buckets",
                                buckets.shardsOf(trio.name()).stream()
                                        .flatMapToInt(buckets::ownedBy)
                                        .count());
    }
}
