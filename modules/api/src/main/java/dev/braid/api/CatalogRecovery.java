package dev.braid.api;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.control.ControlParts;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.Refusal;
import dev.braid.control.consensus.VersionPoll;
import dev.braid.control.messaging.MessageKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Names new members for the catalog without the old ones' consent, when most of those are gone for good. It also ends a split between two such catalogs. */
final class CatalogRecovery {
    private static final int SURVEY_SECONDS = 10;

    /** More than the lost members can have agreed on unheard, so that no version or query id is used twice. */
    private static final long LEAP = 1_000_000;

    /** The first packet of each session lists them. */
    private static final int MOST_RECOVERIES = 100;

    private final ControlParts context;
    private final RpcForwarder forwarder;
    private boolean underWay;

    /** Of two nodes that recover at once and hear each other, the one with the later name gives way. */
    private @Nullable NodeId givesWayTo;

    CatalogRecovery(ControlParts context, RpcForwarder forwarder) {
        this.context = context;
        this.forwarder = forwarder;
        context.channel().on(MessageKind.RECOVERING, received -> {
            if (received.from().compareTo(context.channel().self()) < 0) givesWayTo = received.from();
        });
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
        if (context.placer().isInCharge() && !context.rivals().nodes().isEmpty()) {
            // A change that this placer has yet to store gets no answer once the version has leapt.
            publish(call, Objects.requireNonNull(context.store().incoming()), names, context.view()::isUp);
            return;
        }
        givesWayTo = null;
        VersionPoll survey = context.acceptor().survey();
        var probe = new Api.Request("GET", List.of("nodes"), Map.of(), new byte[0]);
        forwarder.call(
                () -> {
                    survey.ask();
                    for (NodeId node : nodesOf(context.state()))
                        context.channel().send(node, MessageKind.RECOVERING);
                    return context.state().placer();
                },
                probe,
                SURVEY_SECONDS,
                _ -> {
                    underWay = false;
                    call.refuse(new Refusal(
                            409,
                            "the placer answers, so the catalog has its majority and needs no recovery. To end `catalog-split`, send this to "
                                    + context.state().placer()));
                },
                () -> {
                    underWay = false;
                    call.attempt(() -> conclude(call, survey, names));
                });
        underWay = true;
    }

    private void conclude(Call call, VersionPoll survey, List<String> names) {
        call.requireInTime();
        if (givesWayTo != null) throw new Refusal(409, "a recovery is under way at " + givesWayTo);
        if (!survey.hasTheNewest())
            throw new Refusal(
                    503, "a newer catalog is still on its way to this node; nothing was changed, so try again");
        List<NodeId> unheard = survey.unheard();
        publish(call, survey.newest(), names, node -> !unheard.contains(node));
    }

    private void publish(Call call, EncodedCatalog base, List<String> names, Predicate<NodeId> isHeard) {
        List<NodeId> nodes = nodesOf(base.state());
        List<NodeId> unheard = nodes.stream().filter(isHeard.negate()).toList();
        List<NodeId> members = names.stream()
                .map(name -> Call.node(base.state().topology(), name))
                .toList();
        for (NodeId member : members)
            if (unheard.contains(member))
                throw new Refusal(409, member + " did not answer, and every new member must be running");
        if (base.state().recoveries().size() >= MOST_RECOVERIES)
            throw new Refusal(409, "this catalog has been recovered too often; restore its backup in a new cluster");
        List<Long> overruled = context.rivals().recoveries();
        // Each node leaps by another amount, so that two recoveries share no version or query id.
        long version = overruled.stream().reduce(base.version(), Math::max)
                + LEAP * (2 + nodes.indexOf(context.channel().self()));
        var draft = new Draft(base.state(), version);
        draft.skipQueryIds(version - base.version());
        draft.recoveries.addAll(overruled);
        draft.recoveries.add(version);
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

    private static List<NodeId> nodesOf(ClusterState state) {
        return state.topology().nodes().stream().map(Node::id).toList();
    }
}
