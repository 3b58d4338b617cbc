package dev.braid.replica.run;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Zones;
import dev.braid.operators.plan.KeyRange;
import dev.braid.overlay.FrameStreams;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.flow.TrioGroup;
import dev.braid.replica.protocol.ReplicaMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link Combiner}s that consumers have asked of this node. */
public final class Combiners {
    private final StageContext context;
    private final Set<Combiner> open = new LinkedHashSet<>();

    public Combiners(StageContext context) {
        this.context = context;
        context.platform()
                .metrics()
                .gauge("braid_combiners", "Streams in which this node merges several trios' frames", open::size);
    }

    /** Null unless the name is of some trios that run the stage. */
    public FrameStreams.@Nullable Source open(
            Dataflow dataflow, StreamName name, QueryCode code, FrameStreams.Outlet outlet, Consumer<String> disputed) {
        Partition partition = name.partition().with(new KeyRange(name.part(), name.parts()));
        TrioGroup group = TrioGroup.named(partition.zone());
        if (!group.hasSeveral()
                || !dataflow.isSitePartition(
                        code.query(), partition.in(group.trios().getFirst()))) return null;
        if (!Zones.of(dataflow.catalog().topology(), code.query().widest(), partition.stage())
                .containsAll(group.trios())) return null;
        var combiner = new Combiner(context, dataflow, partition, code, outlet, disputed, open::remove);
        open.add(combiner);
        return combiner;
    }

    public void follow(Dataflow dataflow, Predicate<Partition> kept) {
        for (Combiner combiner : List.copyOf(open))
            if (kept.test(combiner.partition)) combiner.follow(dataflow);
            else combiner.withdraw();
    }

    /** Null if this node doesn't combine that. */
    public ReplicaMessage.@Nullable Status status(Partition partition) {
        Combiner combiner = open.stream()
                .filter(it -> it.partition.equals(partition))
                .findFirst()
                .orElse(null);
        if (combiner == null) return null;
        return new ReplicaMessage.Status(
                partition, combiner.next(), false, ReplicaMessage.Status.NO_SNAPSHOT, false, combiner.holdUps());
    }
}
