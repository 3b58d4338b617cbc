package dev.braid.control.api;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.Control;
import dev.braid.control.catalog.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Passes an operator's orders to trios. They need no placer, so they work at a site that is cut off. */
final class IngestOrders {
    private static final int MEMBER_SECONDS = 3;

    private final ApiContext context;
    private final RpcForwarder forwarder;

    IngestOrders(ApiContext context, RpcForwarder forwarder) {
        this.context = context;
        this.forwarder = forwarder;
    }

    void releaseSite(Call call) {
        Site site = Call.site(context.state().topology(), call.name());
        if (site.trios().isEmpty()) throw new Refusal(409, site.name() + " ingests nothing");
        release(call, site, 0, 0, 0);
    }

    void releaseHere(Call call) {
        Site site = Call.site(context.state().topology(), Objects.requireNonNullElse(call.parameter("site"), ""));
        call.answer(ApiJson.object().put("sources", context.ingest().release(site.name())));
    }

    void stopWaiting(Call call) {
        if (!call.isForced())
            throw new Refusal(
                    409,
                    "if the disk of " + call.name()
                            + " is empty or old, batches that only it and the dead member held can be lost, and consoles may see two versions of a window. Starting the dead member is safer. Force it if you are sure");
        List<NodeId> without = context.ingest().stopWaitingForDeadMembers();
        call.confirm(call.name()
                + (without.isEmpty() ? " was not waiting for a dead member" : " goes on without " + without));
    }

    void acceptLoss(Call call) {
        if (!call.isForced())
            throw new Refusal(
                    409,
                    "the trio of " + call.name()
                            + " would give up all its batches until now, even on disks that come back later. Force it if you are sure");
        List<String> trios = context.ingest().acceptLoss();
        if (trios.isEmpty()) throw new Refusal(409, call.name() + " does not show ingest-history-lost");
        call.confirm("trio " + String.join(", ", trios) + " has given up its earlier windows, and takes batches again");
    }

    /** Trio by trio, through the first member of each that answers. */
    private void release(Call call, Site site, int trio, int member, int sources) {
        if (trio == site.trios().size()) {
            call.confirm(site.name() + " has stopped waiting for " + sources + (sources == 1 ? " source" : " sources"));
            return;
        }
        List<NodeId> members = site.trios().get(trio).members();
        if (member == members.size())
            throw new Refusal(
                    503, "none of " + members + " answers; if the site is cut off, ask one of them with --at");
        var order = new Control.Request(
                "POST",
                List.of("nodes", members.get(member).name(), "release"),
                Map.of("site", site.name()),
                new byte[0]);
        forwarder.call(
                () -> members.get(member),
                order,
                MEMBER_SECONDS,
                answer -> call.attempt(() -> release(
                        call,
                        site,
                        trio + 1,
                        0,
                        sources + ApiJson.parse(answer.json()).path("sources").asInt())),
                () -> call.attempt(() -> release(call, site, trio, member + 1, sources)));
    }
}
