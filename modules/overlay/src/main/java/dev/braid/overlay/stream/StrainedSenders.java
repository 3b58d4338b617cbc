package dev.braid.overlay.stream;

import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams.Strain;
import dev.braid.overlay.geography.Geography;
import dev.braid.overlay.time.Nanos;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The senders that have lately said that they are short of CPU, and the order of asking that spares them. See journal/strained-members.md. */
final class StrainedSenders {
    /** A sender repeats its word more than twice in this time. */
    static final long WORD_NANOS = 7 * Nanos.SECOND;

    /** @param swamped would lose any race with a mate, and have better use for their cores */
    record Order(List<NodeId> bestFirst, List<NodeId> swamped) {}

    private record Word(Strain strain, long heardAt) {}

    private final Loop loop;
    private final Geography geography;
    private final Map<NodeId, Word> words = new HashMap<>();

    StrainedSenders(Loop loop, Geography geography) {
        this.loop = loop;
        this.geography = geography;
    }

    /** Returns whether that is news. */
    boolean heard(NodeId sender, Strain strain) {
        boolean isNews = strain != strainOf(sender);
        words.put(sender, new Word(strain, loop.nanos()));
        return isNews;
    }

    boolean has(NodeId sender) {
        return words.containsKey(sender);
    }

    void tick() {
        words.values().removeIf(word -> loop.nanos() - word.heardAt > WORD_NANOS);
    }

    /**
     * Sorts the leading senders of one site by their strain. Equals go by name, so that every stream spares the same one. But if all are
     * equal, they share the work as usual.
     */
    Order order(List<NodeId> senders) {
        if (words.isEmpty() || senders.stream().noneMatch(words::containsKey)) return new Order(senders, List.of());
        String site = siteOf(senders.getFirst());
        var ordered = new ArrayList<>(senders);
        List<NodeId> mates = ordered.subList(0, (int) senders.stream()
                .takeWhile(sender -> Objects.equals(site, siteOf(sender)))
                .count());
        if (mates.stream().map(this::strainOf).distinct().count() == 1) return new Order(senders, List.of());
        mates.sort(Comparator.comparing(this::strainOf).thenComparing(Comparator.naturalOrder()));
        return new Order(
                ordered,
                mates.stream().filter(mate -> strainOf(mate) == Strain.SWAMPED).toList());
    }

    private Strain strainOf(NodeId sender) {
        return words.get(sender) instanceof Word word ? word.strain : Strain.NONE;
    }

    private @Nullable String siteOf(NodeId sender) {
        return geography.topology().findNode(sender.code()) instanceof Node node ? node.site() : null;
    }
}
