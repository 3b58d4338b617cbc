package dev.braid.control.consensus;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.control.catalog.Fields;
import dev.braid.control.catalog.Handover;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.ReportGroups;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Brings agreed versions to every node. A new one is pushed down a tree, and a node that missed it fetches it from the
 * next sender whose header shows a newer version.
 */
public final class CatalogDistributor {
    private static final int FAN_OUT = 8;
    private static final long FETCH_GAP_NANOS = Seconds.nanos(0.5);

    private final Loop loop;
    private final ControlChannel channel;
    private final CatalogStore store;
    private final ResendGuard transfers;
    private long fetchedNanos;

    public CatalogDistributor(Loop loop, ControlChannel channel, CatalogStore store) {
        this.loop = loop;
        this.channel = channel;
        this.store = store;
        transfers = new ResendGuard(loop);
        fetchedNanos = loop.nanos() - FETCH_GAP_NANOS;
        channel.on(MessageKind.FETCH, this::supply);
        channel.on(MessageKind.UPDATE, this::update);
        channel.onAny(this::compare);
    }

    /** Takes changes that were just agreed, and pushes them to the nodes that are thought to listen. */
    public void publish(byte[] changes, Predicate<NodeId> listens) {
        EncodedCatalog encoded = EncodedCatalog.apply(store.incoming(), changes);
        if (encoded == null) return;
        ClusterState state = encoded.state();
        boolean isAwaited = leavesASiteOut(state)
                || (store.incoming() instanceof EncodedCatalog last
                        && (leavesASiteOut(last.state())
                                || !last.state().placer().equals(state.placer())));
        store.offer(encoded);
        List<NodeId> members = state.catalog().members();
        var sites = new ArrayList<>(state.topology().sites());
        sites.sort(Comparator.comparing(Site::region));
        var others = new ArrayList<NodeId>();
        for (Site site : sites)
            for (Node node : site.nodes())
                if (!members.contains(node.id()) && listens.test(node.id())) others.add(node.id());
        if (changes.length >= ResendGuard.LARGE_BYTES) {
            pushBySite(changes, state, others, listens);
            return;
        }
        for (NodeId member : members) if (!member.equals(channel.self())) push(changes, List.of(member));
        if (isAwaited) pushToHeads(changes, sites, listens);
        else push(changes, others);
    }

    private static boolean leavesASiteOut(ClusterState state) {
        return state.handovers().stream().anyMatch(Handover::leavesOutAtOnce);
    }

    /** The tree's links have mostly been idle, and need a handshake at each level. Those to the groups' heads carry the reports, or are about to. */
    private void pushToHeads(byte[] changes, List<Site> sites, Predicate<NodeId> listens) {
        for (Site site : sites)
            for (List<NodeId> group : ReportGroups.of(site)) {
                List<NodeId> listening = group.stream()
                        .filter(node -> listens.test(node) && !node.equals(channel.self()))
                        .toList();
                if (!listening.isEmpty()) send(changes, listening);
            }
    }

    /** A site's nodes share its link, so a copy for each would hold up the next change. Members' sites get theirs directly. */
    private void pushBySite(byte[] changes, ClusterState state, List<NodeId> others, Predicate<NodeId> listens) {
        List<NodeId> members = state.catalog().members().stream()
                .filter(state.topology()::contains)
                .toList();
        var targets = new ArrayList<>(members);
        targets.remove(channel.self());
        targets.addAll(others);
        // A silent member can't be trusted to pass anything on.
        Set<NodeId> silent = members.stream().filter(listens.negate()).collect(Collectors.toSet());
        targets.sort(Comparator.comparing(silent::contains));
        var bySite = new LinkedHashMap<String, List<NodeId>>();
        for (NodeId node : targets) {
            bySite.computeIfAbsent(state.topology().siteOf(node).name(), _ -> new ArrayList<>())
                    .add(node);
            transfers.began(node, state.catalog().version() - 1, changes.length);
        }
        for (NodeId member : members)
            if (bySite.remove(state.topology().siteOf(member).name()) instanceof List<NodeId> nodes)
                send(changes, nodes);
        for (List<List<NodeId>> run : runs(List.copyOf(bySite.values())))
            send(changes, run.stream().flatMap(List::stream).toList());
    }

    /** Each of a few nodes gets a run of its neighbours in the list to pass the changes on to. */
    private void push(byte[] changes, List<NodeId> targets) {
        for (List<NodeId> run : runs(targets)) send(changes, run);
    }

    private static <T> List<List<T>> runs(List<T> all) {
        int share = Math.max(1, Math.ceilDiv(all.size(), FAN_OUT));
        return all.stream().gather(Gatherers.windowFixed(share)).toList();
    }

    private void send(byte[] changes, List<NodeId> run) {
        List<NodeId> rest = run.subList(1, run.size());
        channel.send(
                run.getFirst(), channel.start(MessageKind.UPDATE).bytes(changes).list(rest, Fields::writeNode));
    }

    private void update(ControlChannel.Message received) {
        byte[] changes = received.body().bytes();
        List<NodeId> targets = received.body().list(Fields::readNode);
        EncodedCatalog known = store.incoming();
        EncodedCatalog encoded = EncodedCatalog.apply(known, changes);
        if (encoded != null && (known == null || known.clusterId() == encoded.clusterId())) {
            store.offer(encoded);
            notePush(encoded, changes);
        }
        push(changes, targets);
    }

    private void supply(ControlChannel.Message received) {
        long theirs = received.body().varint();
        EncodedCatalog encoded = store.incoming();
        if (encoded == null || encoded.version() <= theirs || transfers.isUnderWay(received.from(), theirs)) return;
        NodeId asker = received.from();
        Site site = otherSites(encoded).stream()
                .filter(each -> has(each, asker))
                .findAny()
                .orElse(null);
        if (site != null && transfers.isUnderWay(site.name(), theirs)) return;
        byte[] changes = encoded.changesSince(theirs);
        if (site == null || changes.length < ResendGuard.LARGE_BYTES) {
            transfers.began(asker, theirs, changes.length);
            send(changes, List.of(asker));
            return;
        }
        // One copy serves the whole site. If it is lost, another of its nodes gets the next.
        transfers.began(site.name(), theirs, changes.length);
        transfers.began(asker, theirs, 2 * changes.length);
        send(
                changes,
                Stream.concat(Stream.of(asker), site.nodes().stream().map(Node::id))
                        .distinct()
                        .toList());
    }

    /** Those who have large changes first must not send them to a site to which they are still being pushed. */
    private void notePush(EncodedCatalog encoded, byte[] changes) {
        if (changes.length < ResendGuard.LARGE_BYTES) return;
        for (Site site : otherSites(encoded)) transfers.began(site.name(), encoded.version() - 1, changes.length);
    }

    private List<Site> otherSites(EncodedCatalog encoded) {
        return encoded.state().topology().sites().stream()
                .filter(site -> !has(site, channel.self()))
                .toList();
    }

    private static boolean has(Site site, NodeId node) {
        return site.nodes().stream().anyMatch(each -> each.id().equals(node));
    }

    private void compare(ControlChannel.Message received) {
        if (received.version() > store.incomingVersion() && loop.nanos() - fetchedNanos >= FETCH_GAP_NANOS) {
            fetchedNanos = loop.nanos();
            channel.send(received.from(), channel.start(MessageKind.FETCH).varint(store.incomingVersion()));
        } else if (received.version() < store.version()
                && received.kind() != MessageKind.FETCH
                && received.kind() != MessageKind.UPDATE) channel.greet(received.from());
    }
}
