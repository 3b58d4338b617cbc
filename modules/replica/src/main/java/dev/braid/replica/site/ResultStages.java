package dev.braid.replica.site;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Zones;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.ResultInput;
import dev.braid.overlay.FrameStreams;
import dev.braid.overlay.Messenger;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.protocol.ReplicaMessage;
import dev.braid.replica.run.StageContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The site stages that read other queries' results, at a console node. Like a trio's, they have no state, and compute what a consumer asks for. */
public final class ResultStages {
    private record Reading(ResultLog log, SiteStages stages) {}

    /** A scan gives each row its site and region, and these frames must be the same at every console site. */
    private static final Site NOWHERE = new Site(Zones.RESULTS, "", null, List.of(), false, List.of(), List.of());

    private final StageContext context;
    private final SequencedMap<Partition, Reading> readings = new LinkedHashMap<>();
    private ResultLog.@Nullable Keeper keeper;

    public ResultStages(StageContext context) {
        this.context = context;
    }

    public void readFrom(ResultLog.Keeper given) {
        keeper = given;
    }

    public void follow(
            Dataflow flow,
            Predicate<Partition> isUsable,
            Function<Query, QueryCode> code,
            BiConsumer<Partition, Failure> failed) {
        Topology topology = flow.catalog().topology();
        boolean hasResults = topology.contains(context.self())
                && topology.siteOf(context.self()).consoles();
        for (Partition partition : List.copyOf(readings.keySet()))
            if (!hasResults || !isUsable.test(partition)) {
                Reading ended = Objects.requireNonNull(readings.remove(partition));
                ended.stages.keepOnly(_ -> false);
                ended.log.close();
            }
        if (!hasResults) return;
        for (Query query : flow.catalog().queries())
            for (ResultInput input : ResultInput.all(query.plan())) {
                var partition = new Partition(query.id(), input.stage(), Zones.RESULTS, 0, 1);
                if (!isUsable.test(partition)) continue;
                Reading reading = readings.computeIfAbsent(partition, _ -> {
                    ResultLog log = Objects.requireNonNull(keeper).open(query, input);
                    return new Reading(log, new SiteStages(context, NOWHERE, log));
                });
                reading.stages.add(
                        query,
                        partition,
                        code.apply(query),
                        () -> new MissedReads(List.of(), reading.log, 0),
                        failure -> failed.accept(partition, failure));
            }
    }

    public FrameStreams.@Nullable Source open(StreamName name, FrameStreams.Outlet outlet) {
        return readings.get(name.partition()) instanceof Reading reading ? reading.stages.open(name, outlet) : null;
    }

    /** Passes on what the input waits for, so that a reader's consoles learn the cause at the bottom. False if the question is for no stage of these. */
    public boolean answer(NodeId from, ReplicaMessage.Ask ask) {
        if (!(readings.get(ask.partition()) instanceof Reading reading)) return false;
        long next = reading.log.sealedBefore();
        var status = new ReplicaMessage.Status(
                ask.partition(),
                next,
                ask.window() < next,
                ReplicaMessage.Status.NO_SNAPSHOT,
                false,
                reading.log.holdUps());
        context.messenger().send(from, ask.replyOn(), Messenger.Priority.CONTROL, status.encode());
        return true;
    }
}
