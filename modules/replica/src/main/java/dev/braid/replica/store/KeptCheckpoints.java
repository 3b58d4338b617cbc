package dev.braid.replica.store;

import dev.braid.catalog.Baseline.Checkpoint;
import dev.braid.catalog.Partition;
import dev.braid.cluster.NodeId;
import dev.braid.platform.Platform;
import dev.braid.replica.Replicas;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.transfer.SnapshotFetches;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints of which the catalog names this node as a holder, and the small ones that it would need as a stand-in. It fetches those
 * that it lacks from the holders, one at a time.
 */
public final class KeptCheckpoints {
    private static final long REVIEW_NANOS = 500_000_000;

    /** A larger one would take a stand-in about as long as a repair takes. */
    private static final long MOST_BYTES_FOR_A_STAND_IN = 16 << 20;

    private final Platform platform;
    private final NodeId self;
    private final SnapshotFetches fetches;
    private final Function<Partition, @Nullable Checkpoints> ofReplica;
    private final Set<Replicas.Kept> onDisk = new LinkedHashSet<>();
    private final Set<Partition> tooLarge = new LinkedHashSet<>();
    private Map<Checkpoint, String> directories = Map.of();
    private @Nullable Copy copy;
    private boolean reviewing;
    private int turn;

    /** A running replica's directory is written only through its own {@link Checkpoints}, which {@code ofReplica} gives. */
    public KeptCheckpoints(
            Platform platform,
            NodeId self,
            SnapshotFetches fetches,
            Function<Partition, @Nullable Checkpoints> ofReplica) {
        this.platform = platform;
        this.self = self;
        this.fetches = fetches;
        this.ofReplica = ofReplica;
    }

    public List<Replicas.Kept> onDisk() {
        return List.copyOf(onDisk);
    }

    /** Takes the directory of each checkpoint that the catalog names. */
    public void follow(Map<Checkpoint, String> named) {
        directories = new LinkedHashMap<>(named);
        onDisk.retainAll(named.keySet().stream().map(KeptCheckpoints::nameOf).toList());
        tooLarge.retainAll(named.keySet().stream().map(Checkpoint::partition).toList());
        if (copy != null && !named.containsKey(copy.checkpoint)) endCopy();
        named.forEach((checkpoint, directory) -> {
            if (!onDisk.contains(nameOf(checkpoint))
                    && new Checkpoints(platform, directory).windows().contains(checkpoint.window()))
                onDisk.add(nameOf(checkpoint));
        });
        if (!reviewing) review();
    }

    /** Call before a replica starts, and takes its directory over. */
    public void leaveTo(Partition partition) {
        if (copy != null && copy.checkpoint.partition().equals(partition)) endCopy();
    }

    /** For one that has turned out to be damaged, and is fetched again. */
    public void lost(Replicas.Kept checkpoint) {
        if (onDisk.remove(checkpoint) && !reviewing) review();
    }

    private void review() {
        if (copy != null && !copy.persist()) endCopy();
        List<Map.Entry<Checkpoint, String>> lacking = directories.entrySet().stream()
                .filter(entry -> !onDisk.contains(nameOf(entry.getKey())) && mayFetch(entry.getKey()))
                .toList();
        reviewing = !lacking.isEmpty();
        if (!reviewing) return;
        if (copy == null) {
            Map.Entry<Checkpoint, String> next = lacking.get(turn % lacking.size());
            List<NodeId> others = next.getKey().holders().stream()
                    .filter(holder -> !holder.equals(self))
                    .toList();
            copy = new Copy(next.getKey(), next.getValue(), others.get(turn / lacking.size() % others.size()));
            turn++;
        }
        platform.loop().schedule(REVIEW_NANOS, this::review);
    }

    private boolean mayFetch(Checkpoint checkpoint) {
        return checkpoint.holders().contains(self)
                ? checkpoint.holders().size() > 1
                : !checkpoint.holders().isEmpty() && !tooLarge.contains(checkpoint.partition());
    }

    private void endCopy() {
        if (copy != null) copy.close();
        copy = null;
    }

    private static Replicas.Kept nameOf(Checkpoint checkpoint) {
        return new Replicas.Kept(checkpoint.partition(), checkpoint.window());
    }

    private final class Copy {
        private final Checkpoint checkpoint;
        private final @Nullable Checkpoints borrowed;
        private final Checkpoints files;
        private final SnapshotFetches.Fetch fetch;

        Copy(Checkpoint checkpoint, String directory, NodeId holder) {
            this.checkpoint = checkpoint;
            borrowed = ofReplica.apply(checkpoint.partition());
            files = borrowed == null ? new Checkpoints(platform, directory) : borrowed;
            var name = new ReplicaMessage.StateName(checkpoint.partition(), checkpoint.window(), true, 0, 1);
            fetch = fetches.start(holder, name, true, this::isWorthFetching, this::write);
        }

        private boolean isWorthFetching(long bytes) {
            if (bytes > MOST_BYTES_FOR_A_STAND_IN) tooLarge.add(checkpoint.partition());
            return mayFetch(checkpoint);
        }

        /** False once it is done or has failed. */
        boolean persist() {
            if (files.windows().contains(checkpoint.window())) onDisk.add(nameOf(checkpoint));
            if (onDisk.contains(nameOf(checkpoint))
                    || !Objects.equals(borrowed, ofReplica.apply(checkpoint.partition()))) return false;
            if (fetch.isWhole()) return files.isWriting();
            // A holder may be at the very site whose silence calls for the copy.
            return fetch.persist() && !fetch.isUnanswered();
        }

        void close() {
            fetch.close();
            if (borrowed == null) files.close();
        }

        private void write() {
            if (fetch.isWhole())
                files.write(
                        new Checkpoints.Checkpoint(checkpoint.window(), fetch.bytes()),
                        Checkpoints.NONE,
                        this::written);
        }

        /** A stand-in's directory outlasts many baselines, and no replica thins it. */
        private void written() {
            onDisk.add(nameOf(checkpoint));
            if (borrowed == null && !checkpoint.holders().contains(self))
                files.keepOnly(
                        directories.keySet().stream().map(Checkpoint::window).toList());
        }
    }
}
