package dev.braid.api;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.consensus.VersionPoll;
import java.util.List;
import java.util.Map;

/** Names new members for the catalog without the old ones' consent, when most of those are gone for good. */
final class CatalogRecovery {
    private static final int SURVEY_SECONDS = 10;

    /** More than the lost members can have agreed on unheard, so that no version or query id is used twice. */
    private static final long LEAP = 1_000_000;

    private final ControlParts context;
    private final RpcForwarder forwarder;
    private boolean underWay;

    CatalogRecovery(ControlParts context, RpcForwarder forwarder) {
        this.context = context;
        this.forwarder = forwarder;
    }

    void recover(Call call) {
        List<String> names =
                ApiJson.texts(call.json(), "members").stream().distinct().toList();
        if (names.size() < 2 || names.size() > 5)
            throw new Refusal(400, "name two to five running nodes as the new members");
        if (!call.isForced())
            throw new Refusal(
                    409,
                    "this is only for when most of " + context.state().catalog().members()
                            + " are gone for good. If they still run somewhere, the cluster splits in two and consoles may disagree. Force it if you are sure");
        if (underWay) throw new Refusal(409, "a recovery is under way at this node");
        VersionPoll survey = context.acceptor().survey();
        var probe = new Api.Request("GET", List.of("nodes"), Map.of(), new byte[0]);
        forwarder.call(
                () -> {
                    survey.ask();
                    return context.state().placer();
                },
                probe,
                SURVEY_SECONDS,
                _ -> {
                    underWay = false;
                    call.refuse(new Refusal(
                            409, "the placer answers, so the catalog has its majority and needs no recovery"));
                },
                () -> {
                    underWay = false;
                    call.attempt(() -> publish(call, survey, names));
                });
        underWay = true;
    }

    private void publish(Call call, VersionPoll survey, List<String> names) {
        call.requireInTime();
        if (!survey.hasTheNewest())
            throw new Refusal(
                    503, "a newer catalog is still on its way to this node; nothing was changed, so try again");
        EncodedCatalog base = survey.newest();
        List<NodeId> unheard = survey.unheard();
        List<NodeId> members = names.stream()
                .map(name -> Call.node(base.state().topology(), name))
                .toList();
        for (NodeId member : members)
            if (unheard.contains(member))
                throw new Refusal(409, member + " did not answer, and every new member must be running");
        // Each node leaps by another amount, so that of two recoveries at once, one replaces the other.
        List<NodeId> nodes =
                base.state().topology().nodes().stream().map(Node::id).toList();
        long leap = LEAP * (2 + nodes.indexOf(context.channel().self()));
        var draft = new Draft(base.state(), base.version() + leap);
        draft.skipQueryIds(leap);
        draft.members.clear();
        draft.members.addAll(members);
        draft.placer = members.getFirst();
        // Every section counts as new, so that no part of the lost history is taken for a part of this one.
        context.distributor()
                .publish(EncodedCatalog.first(base.clusterId(), draft.toState()).changesSince(0), _ -> true);
        call.confirm("The catalog's members are now " + members + ". It goes on from version " + base.version()
                + ", the newest that any node had"
                + (unheard.isEmpty()
                        ? ""
                        : ". Changes that only " + unheard + " held are lost, since they did not answer"));
    }
}
