package dev.braid.api;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;

/** Passes an operator's orders to trios. They need no placer, so they work at a site that is cut off. */
final class IngestOrders {
    private static final int MEMBER_SECONDS = 3;
    private static final int NO_ANSWER = -1;

    private final ControlParts context;
    private final RpcForwarder forwarder;

    IngestOrders(ControlParts context, RpcForwarder forwarder) {
        this.context = context;
        this.forwarder = forwarder;
    }

    void releaseSite(Call call) {
        Site site = Call.site(context.state().topology(), call.name());
        if (site.trios().isEmpty()) throw new Refusal(409, site.name() + " ingests nothing");
        release(call, site, context.state().openTrios(site), 0, new ArrayList<>());
    }

    void releaseHere(Call call) {
        Site site = Call.site(context.state().topology(), Objects.requireNonNullElse(call.parameter("site"), ""));
        boolean inTouch = context.ingest().trios().stream()
                .allMatch(trio -> trio.ready() && trio.notStoring().size() < 2);
        context.ingest()
                .release(
                        site.name(),
                        sources -> call.answer(
                                ApiJson.object().put("sources", sources).put("in_touch", inTouch)));
    }

    void stopWaiting(Call call) {
        if (!call.isForced())
            throw new Refusal(
                    409,
                    "if the disk of " + call.name()
                            + " is empty or old, batches that only it and the dead member held can be lost, and consoles may see two versions of a window. Starting the dead member is safer. Force it if you are sure");
        context.ingest().stopWaitingForDeadMembers(without -> call.confirm(call.name() + effectOf(without)));
    }

    private String effectOf(List<NodeId> without) {
        if (without.isEmpty())
            return " was not waiting for a dead member, or has lost its own disk and so can't do without it";
        return " goes on without "
                + without.stream()
                        .map(node -> node.equals(context.channel().self())
                                ? "what its trio's old disks have lost"
                                : node.name())
                        .toList();
    }

    void acceptLoss(Call call) {
        List<String> meant = triosToGiveUp(call);
        boolean tablesWait = !meant.contains(Topology.TABLES)
                && context.ingest().trios().stream()
                        .anyMatch(state -> state.trio().equals(Topology.TABLES) && !state.ready());
        String ofTables = tablesWait
                ? ". The table trio waits too, and is left as it is; the runbook says how to keep its rows"
                : "";
        if (!call.isForced())
            throw new Refusal(
                    409,
                    (meant.contains(Topology.TABLES)
                                    ? "every table with a primary key would lose all its rows"
                                    : "the trio of " + call.name() + " would give up all its batches until now")
                            + ", even on disks that come back later. Force it if you are sure" + ofTables);
        context.ingest()
                .acceptLoss(
                        meant,
                        trios -> call.attempt(() -> {
                            if (trios.isEmpty())
                                throw new Refusal(
                                        409,
                                        call.name() + " does not show ingest-history-lost for "
                                                + Objects.requireNonNullElse(call.parameter("trio"), "a site's trio"));
                            call.confirm("trio " + String.join(", ", trios)
                                    + " has given up its earlier windows, and takes batches again" + ofTables);
                        }));
    }

    /** Unless a trio is named, the order reaches one site's at most, and never the tables. */
    private List<String> triosToGiveUp(Call call) {
        if (call.parameter("trio") instanceof String named) return List.of(named);
        List<Trio> waiting = context.state().triosOf(context.channel().self()).stream()
                .filter(trio -> !trio.keepsTables())
                .filter(trio -> context.ingest().trios().stream()
                        .noneMatch(state -> state.trio().equals(trio.name()) && state.ready()))
                .toList();
        List<String> names = waiting.stream().map(Trio::name).toList();
        if (waiting.stream().map(Trio::site).distinct().count() > 1)
            throw new Refusal(409, call.name() + " waits in the trios " + names + "; name one with --trio");
        return names;
    }

    /** Trio by trio. One that is down doesn't keep the order from the rest. */
    private void release(Call call, Site site, List<Trio> trios, int sources, List<NodeId> silent) {
        if (!trios.isEmpty())
            ask(call, site, trios.getFirst().members(), 0, NO_ANSWER, more -> {
                if (more == NO_ANSWER) silent.addAll(trios.getFirst().members());
                release(call, site, trios.subList(1, trios.size()), sources + Math.max(0, more), silent);
            });
        else if (silent.isEmpty())
            call.confirm(site.name() + " has stopped waiting for " + sources + (sources == 1 ? " source" : " sources"));
        else
            throw new Refusal(503, "none of " + silent + " answers; if the site is cut off, ask one of them with --at");
    }

    /** Member by member, until one answers that can tell its peers. */
    private void ask(Call call, Site site, List<NodeId> members, int member, int sources, IntConsumer done) {
        if (member == members.size()) {

            done.accept(sources);
            return;
        }
        var order = new Api.Request(
                "POST",
                List.of("nodes", members.get(member).name(), "release"),
                Map.of("site", site.name()),
                new byte[0]);
        forwarder.call(
                () -> members.get(member),
                order,
                MEMBER_SECONDS,
                answer -> call.attempt(() -> {
                    var json = ApiJson.parse(answer.json());
                    int most = Math.max(sources, json.path("sources").asInt(NO_ANSWER));
                    if (json.path("in_touch").asBoolean(false)) done.accept(most);
                    else ask(call, site, members, member + 1, most, done);
                }),
                () -> call.attempt(() -> ask(call, site, members, member + 1, sources, done)));
    }
}
