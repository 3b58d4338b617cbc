package dev.braid.cluster;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group of nodes in one place. It has trios exactly if it ingests some stream.
 *
 * @param streams those whose batches it takes
 * @param gainedStreams for each stream that it gained while it ingested others, the id of the first query version that
 *     reads it here. Such a stream joins {@code streams} once the earlier versions have ended.
 */
public record Site(
        String name,
        String region,
        @Nullable Location location,
        List<String> streams,
        boolean consoles,
        List<Node> nodes,
        List<Trio> trios,
        SortedMap<String, Long> gainedStreams,
        Buckets buckets) {
    private static final double GUESS_WITHIN_REGION_KM = 1500;
    private static final double GUESS_BETWEEN_REGIONS_KM = 9000;

    public Site(
            String name,
            String region,
            @Nullable Location location,
            List<String> streams,
            boolean consoles,
            List<Node> nodes,
            List<Trio> trios) {
        this(name, region, location, streams, consoles, nodes, trios, Collections.emptySortedMap(), dealtTo(trios));
    }

    /** Whether the query version with this id reads the stream here. That never changes for a version. */
    public boolean feeds(String stream, long queryId) {
        Long firstId = gainedStreams.get(stream);
        return firstId == null ? streams.contains(stream) : queryId >= firstId;
    }

    public Site withStreams(Collection<String> taken, SortedMap<String, Long> gained) {
        return new Site(
                name, region, location, List.copyOf(new TreeSet<>(taken)), consoles, nodes, trios, gained, buckets);
    }

    /** The distance, or a guess from the regions if either site has no location. */
    public double kilometresTo(Site other) {
        if (name.equals(other.name)) return 0;
        if (location != null && other.location != null) return location.kilometresTo(other.location);
        return region.equals(other.region) ? GUESS_WITHIN_REGION_KM : GUESS_BETWEEN_REGIONS_KM;
    }

    public Site withNodes(List<Node> nodes) {
        return new Site(name, region, location, streams, consoles, List.copyOf(nodes), trios, gainedStreams, buckets);
    }

    /** A site's first trios share the buckets. Later ones begin with none. */
    public Site withTrios(List<Trio> trios) {
        Buckets dealt = this.trios.isEmpty() ? dealtTo(trios) : buckets;
        return new Site(name, region, location, streams, consoles, nodes, List.copyOf(trios), gainedStreams, dealt);
    }

    public Site withBuckets(Buckets buckets) {
        return new Site(name, region, location, streams, consoles, nodes, trios, gainedStreams, buckets);
    }

    /** Whether its trios and buckets are as its first `ingest` list made them, but for replaced members. */
    public boolean isAsFounded() {
        return buckets.newestPlan() == 0
                && buckets.added().isEmpty()
                && buckets.founders().size() == trios.size()
                && trios.stream().allMatch(trio -> trio.equals(new Trio(trio.name(), name, trio.members())));
    }

    /** The names of all its trios' shards. */
    public List<String> shards() {
        return Stream.concat(
                        trios.stream().map(Trio::name), buckets.added().stream().map(Shard::name))
                .toList();
    }

    /** The trios that are not retired. */
    public List<Trio> activeTrios() {
        return trios.stream().filter(trio -> !trio.retired()).toList();
    }

    /** Whether a trio has to open. Even a retired one must if it began with buckets, since it has to agree to their move. */
    public boolean needs(Trio trio) {
        return !trio.retired() || buckets.founders().contains(trio.name());
    }

    /** The members of a trio that have yet to give their seats up. */
    public List<NodeId> leavers(Trio trio) {
        return trio.members().stream()
                .filter(member -> !homesOf(trio).contains(member))
                .toList();
    }

    /** The nodes that a trio's seats should be on. A retired trio may be on those of any other. */
    public List<NodeId> homesOf(Trio trio) {
        if (!trio.retired()) return trio.listed();
        return activeTrios().stream()
                .flatMap(active -> active.listed().stream())
                .distinct()
                .toList();
    }

    private static Buckets dealtTo(List<Trio> trios) {
        return Buckets.dealtTo(trios.stream().map(Trio::name).toList());
    }
}
