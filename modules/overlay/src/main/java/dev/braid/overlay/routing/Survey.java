package dev.braid.overlay.routing;

import dev.braid.cluster.Node;
import dev.braid.cluster.Site;
import dev.braid.overlay.Routes;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.geography.Nearness;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.link.Peer;
import dev.braid.overlay.packet.Note;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;
import dev.braid.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Visits this node's share of the other sites in turn, at a rate that doesn't depend on how many there are. Each visit
 * measures the direct path and swaps route reports.
 */
public final class Survey {
    /** Long enough for a handshake, or three strikes, over the longest path. */
    private static final long VISIT_NANOS = 2500 * Nanos.MILLI;

    private static final int TICKS_PER_VISIT = 6;
    /** The first visits follow each other at every tick, so that the placer soon has its matrix. */
    private static final long HURRY_NANOS = 60 * Nanos.SECOND;

    private record Visit(Node node, long at) {}

    private record Finding(Peer.Direct direct, long at) {}

    private final Loop loop;
    private final Links links;
    private final Geography geography;
    private final RelayPicker picker;
    private final Relay relay;
    private final ArrayDeque<Visit> visits = new ArrayDeque<>();
    private final Map<String, Finding> findings = new TreeMap<>();
    /** The node to visit at each site, with the next in turn first. */
    private final ArrayDeque<Node> round = new ArrayDeque<>();

    private final long startedAt;
    private long ticks;

    public Survey(Platform platform, Links links, Geography geography, RelayPicker picker, long relayBytesPerSecond) {
        loop = platform.loop();
        this.links = links;
        this.geography = geography;
        this.picker = picker;
        relay = new Relay(platform, relayBytesPerSecond, this::refuse);
        startedAt = loop.nanos();
        // All nodes tick together, and their visits should not come in waves.
        ticks = loop.random().nextInt(TICKS_PER_VISIT);
        links.read(PacketChunk.Type.REPORT, this::readReport);
        links.read(PacketChunk.Type.REFUSAL, this::readRefusal);
        topologyChanged();
    }

    public Relay relay() {
        return relay;
    }

    public void topologyChanged() {
        Site home = geography.topology().site(geography.self().site());
        int place = home.nodes().indexOf(geography.self());
        var others = new ArrayList<>(geography.topology().sites());
        others.removeIf(site -> site.equals(home) || site.nodes().isEmpty());
        others.sort(Comparator.comparing(Site::region));
        var share = new ArrayList<Node>();
        for (int i = place; i < others.size(); i += home.nodes().size()) {
            List<Node> nodes = others.get(i).nodes();
            share.add(nodes.get(loop.random().nextInt(nodes.size())));
        }
        Collections.shuffle(share, loop.random());
        round.clear();
        round.addAll(share);
        findings.keySet().retainAll(share.stream().map(Node::site).collect(Collectors.toSet()));
    }

    public List<Routes.Link> links() {
        var result = new ArrayList<Routes.Link>();
        findings.forEach((site, found) -> result.add(new Routes.Link(
                site,
                found.direct.up(),
                found.direct.roundTripNanos() / Nanos.MICRO,
                found.direct.loss(),
                (loop.nanos() - found.at) / Nanos.MILLI)));
        return result;
    }

    public void tick() {
        long now = loop.nanos();
        relay.tick();
        while (!visits.isEmpty() && now - visits.element().at > VISIT_NANOS) conclude(visits.remove(), now);
        boolean hurry = now - startedAt < HURRY_NANOS && findings.size() < round.size() + visits.size();
        if (ticks % TICKS_PER_VISIT == 0) warnOwnSite();
        if ((ticks++ % TICKS_PER_VISIT != 0 && !hurry) || round.isEmpty()) return;
        Node node = round.remove();
        Link link = links.to(node.id());
        if (link == null) return;
        sendReport(link, true);
        visits.add(new Visit(node, now));
    }

    /** Any node of the site may be asked to take over this one's streams, at a moment's notice. */
    private void warnOwnSite() {
        if (report().legs().stream().noneMatch(Report.Leg::congested)) return;
        for (Node mate : geography.topology().site(geography.self().site()).nodes())
            if (links.peer(mate.id().code()) instanceof Peer peer) sendReport(peer, false);
    }

    private void conclude(Visit visit, long now) {
        Site site = geography.topology().findSite(visit.node.site());
        Peer peer = links.existing(visit.node.id().code());
        if (site == null
                || peer == null
                || round.stream().anyMatch(node -> node.site().equals(site.name()))) return;
        Peer.Direct direct = peer.direct();
        Finding last = findings.get(site.name());
        if (direct.measured()) findings.put(site.name(), new Finding(direct, now));
        else if (last != null) {
            var down =
                    new Peer.Direct(true, false, last.direct.roundTripNanos(), last.direct.loss(), false, Nanos.AGES);
            findings.put(site.name(), new Finding(down, now));
        }
        // One silent node says little about its site, so the next visit goes to another.
        List<Node> nodes = site.nodes();
        round.add(direct.up() ? visit.node : nodes.get((nodes.indexOf(visit.node) + 1) % nodes.size()));
    }

    /** Sums up the direct paths of all links, so that flows in use keep the report fresh at no cost. */
    private Report report() {
        var byRegion = new TreeMap<String, List<Peer.Direct>>();
        for (Peer peer : links.peers()) {
            Peer.Direct direct = peer.direct();
            if (direct.measured() && peer.reach() != Nearness.SITE)
                byRegion.computeIfAbsent(geography.region(peer.node()), _ -> new ArrayList<>())
                        .add(direct);
        }
        var legs = new ArrayList<Report.Leg>();
        for (var entry : byRegion.entrySet())
            if (legs.size() < Report.MAX_LEGS) legs.add(leg(entry.getKey(), entry.getValue()));
        return new Report(relay.spareBytesPerSecond(), legs);
    }

    private static Report.Leg leg(String region, List<Peer.Direct> paths) {
        long roundTrips = 0;
        double loss = 0;
        Peer.Direct freshest = paths.getFirst();
        for (Peer.Direct path : paths) {
            roundTrips += path.roundTripNanos();
            loss += path.loss();
            if (path.unansweredNanos() < freshest.unansweredNanos()) freshest = path;
        }
        return new Report.Leg(
                region.hashCode(),
                freshest.up(),
                freshest.congested(),
                Math.clamp(roundTrips / paths.size() / Nanos.MILLI, 0, Report.MAX_VALUE),
                (int) (100 * loss / paths.size()),
                freshest.up() ? Math.clamp(freshest.unansweredNanos() / Nanos.SECOND, 0, Report.MAX_VALUE) : 0);
    }

    private void readReport(Link from, WireReader in) {
        boolean wantsAnswer = in.bool();
        Report report = Report.read(in);
        if (from.reach() != Nearness.WORLD)
            links.pacer.heardOfLimits(region -> report.to(region) instanceof Report.Leg leg && leg.congested());
        if (from.reach() != Nearness.SITE) heard(from, report);
        if (wantsAnswer) sendReport(from, false);
    }

    private void sendReport(Link to, boolean wantsAnswer) {
        to.send(Note.fleeting(report().write(Note.begin(PacketChunk.Type.REPORT).bool(wantsAnswer)), loop));
    }

    private void refuse(int sender, long share, boolean exhausted) {
        Peer origin = links.peer(sender);
        if (origin != null)
            origin.send(Note.fleeting(
                    Note.begin(PacketChunk.Type.REFUSAL).varint(share).bool(exhausted), loop));
    }

    private void readRefusal(Link from, WireReader in) {
        heard(from, new Report(0, List.of()));
        links.refusedBy(from.id(), in.bounded(Integer.MAX_VALUE), in.bool());
    }

    private void heard(Link from, Report report) {
        picker.heard(geography.topology().node(from.id()), report, from.roundTripNanos());
    }
}
