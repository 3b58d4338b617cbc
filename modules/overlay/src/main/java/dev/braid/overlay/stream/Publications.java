package dev.braid.overlay.stream;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams.Publisher;
import dev.braid.overlay.FrameStreams.Strain;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.link.Link;
import dev.braid.overlay.link.Links;
import dev.braid.overlay.packet.Note;
import dev.braid.overlay.packet.PacketChunk;
import dev.braid.overlay.time.Alarm;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The sending side of all streams. */
public final class Publications {
    /** Subscribers repeat their demand every three seconds at most. */
    private static final long LEASE_NANOS = 6 * Nanos.SECOND;

    private static final long REOPEN_NANOS = 200 * Nanos.MILLI;

    private final Loop loop;
    private final Links links;
    private final Geography geography;
    private final Metrics metrics;
    private final Set<String> meteredRegions = new HashSet<>();
    private final Map<String, Publication> byKey = new LinkedHashMap<>();
    /** By the subscriber's node code and racer number. */
    private final Map<Long, Subscriber> subscribers = new LinkedHashMap<>();

    /** When each node that has subscribed since the strain began was last told of it. Those that spare this node subscribe no more. */
    private final Map<NodeId, Long> toldOfStrainAt = new LinkedHashMap<>();

    private final SendBudget budget;
    private final Alarm reopen;

    private Publisher publisher = (_, _) -> null;

    private Set<NodeId> shunned = Set.of();
    private Strain strain = Strain.NONE;

    public Publications(Platform platform, Links links, Geography geography) {
        loop = platform.loop();
        budget = new SendBudget(loop.heap());
        this.links = links;
        this.geography = geography;
        metrics = platform.metrics();
        reopen = new Alarm(loop, this::openAll);

        links.read(PacketChunk.Type.SUBSCRIBE, (from, in) -> subscribe(from, Demand.read(in)));
        links.read(PacketChunk.Type.UNSUBSCRIBE, (from, in) -> remove(index(from.id(), in.varint())));
        links.onRestart(node -> removeIf(subscriber -> subscriber.node.equals(node)));
        metrics.gauge("braid_overlay_subscribers", "Subscriptions that this node serves", subscribers::size);
    }

    public void serve(Publisher publisher) {
        this.publisher = publisher;
        reopen.noLaterThan(loop.nanos());
    }

    /** They go on repeating their demands, and are served again once they have left the set. */
    public void shun(Set<NodeId> nodes) {
        shunned = nodes;
        removeIf(subscriber -> nodes.contains(subscriber.node));
    }

    public void strain(Strain changed) {
        if (changed == strain) return;
        strain = changed;
        List<NodeId> told = List.copyOf(toldOfStrainAt.keySet());
        toldOfStrainAt.clear();
        told.forEach(this::tellOfStrain);
        for (Subscriber subscriber : subscribers.values()) tellOfStrain(subscriber.node);
    }

    public void tick() {
        long now = loop.nanos();
        removeIf(subscriber -> now - subscriber.heardAt() > LEASE_NANOS);
        List.copyOf(toldOfStrainAt.keySet()).forEach(this::tellOfStrain);
    }

    private void tellOfStrain(NodeId node) {
        long now = loop.nanos();
        if (strain == Strain.NONE
                || (toldOfStrainAt.get(node) instanceof Long at && now - at < StrainedSenders.WORD_NANOS / 3)) return;
        toldOfStrainAt.put(node, now);
        if (links.to(node) instanceof Link link)
            link.send(Note.fleeting(Note.begin(PacketChunk.Type.STRAINED).u8(strain.ordinal()), loop));
    }

    private void subscribe(Link from, Demand demand) {
        if (shunned.contains(from.id())) return;
        long index = index(from.id(), demand.racer());
        Subscriber subscriber = subscribers.get(index);
        if (subscriber != null) subscriber.update(demand, from, loop.nanos());
        else {
            Publication publication = byKey.computeIfAbsent(
                    demand.key().name(),
                    _ -> new Publication(demand.key(), budget, () -> reopen.noLaterThan(loop.nanos() + Nanos.MILLI)));
            subscriber = new Subscriber(links, from.id(), publication, demand, loop.nanos());
            subscribers.put(index, subscriber);
            meterRegionOf(from.id());
            tellOfStrain(from.id());
            publication.add(subscriber);
            open(publication);
        }
        subscriber.publication.changed(subscriber);
    }

    private void meterRegionOf(NodeId node) {
        String region = regionOf(node);
        if (!meteredRegions.add(region)) return;
        metrics.gauge(
                "braid_overlay_region_subscribers",
                "Subscriptions that this node serves, by the receiver's region",
                () -> subscribers.values().stream()
                        .filter(subscriber -> regionOf(subscriber.node).equals(region))
                        .count(),
                "region",
                region);
    }

    /** A node that leaves the topology takes its subscriptions with it. */
    private String regionOf(NodeId node) {
        return geography.region(geography.topology().node(node));
    }

    private void openAll() {
        for (Publication publication : byKey.values()) open(publication);
    }

    private void open(Publication publication) {
        if (!publication.isOpen()) publication.open(publisher);
        if (!publication.isOpen()) reopen.noLaterThan(loop.nanos() + REOPEN_NANOS);
    }

    private void removeIf(Predicate<Subscriber> doomed) {
        for (Subscriber subscriber : new ArrayList<>(subscribers.values()))
            if (doomed.test(subscriber))
                remove(index(subscriber.node, subscriber.demand().racer()));
    }

    private void remove(long index) {
        Subscriber subscriber = subscribers.remove(index);
        if (subscriber != null && subscriber.publication.remove(subscriber))
            byKey.remove(subscriber.publication.key.name());
    }

    private static long index(NodeId node, long racer) {
        return (long) node.code() << 32 | (racer & 0xffffffffL);
    }
}
