package dev.braid.replica.stage;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.catalog.Timeline;
import dev.braid.catalog.Zones;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.platform.Metrics;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.Dataflow;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.run.Assignment;
import dev.braid.replica.run.StageContext;
import dev.braid.replica.run.StageRun;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * While a stage waits for a silent site, it builds the history of the variant without that site, so that the decision finds it ready. Such a replica
 * is held before its first window, and nobody can read or ask it, until the catalog names its variant. See journal/kept-inputs.md.
 */
public final class Preparations {
    /** So long before a site may be left out, and until so long after. */
    private static final long LEAD_MILLIS = 4000, LINGER_MILLIS = 10_000;

    /** Trios are asked about a window that is this late. */
    private static final long OVERDUE_MILLIS = 350;

    /** A link that flaps, or a trio that stalls again and again, must not keep a node replaying. */
    private static final long AFTER_FALSE_ALARM_NANOS = 20_000_000_000L;

    /** @param heldWindow the one that the stage was waiting for */
    private record Preparation(StageReplica replica, Assignment held, long heldWindow, long untilMillis) {
        Partition variant() {
            return replica.assignment.partition;
        }
    }

    private final StageContext context;
    private final Predicate<Partition> isRunning;
    private final BiConsumer<Partition, Failure> givenUp;
    private final Metrics.Counter begun;
    private final Metrics.Counter used;

    /** By placed partition. */
    private final Map<Partition, Preparation> underWay = new LinkedHashMap<>();

    private long barredUntilNanos;

    public Preparations(StageContext context, Predicate<Partition> isRunning, BiConsumer<Partition, Failure> givenUp) {
        this.context = context;
        this.isRunning = isRunning;
        this.givenUp = givenUp;
        barredUntilNanos = context.loop().nanos();
        Metrics metrics = context.platform().metrics();
        String help = "Histories that replicas built while they waited for a silent site";
        begun = metrics.counter("braid_prepared_variants_total", help, "step", "begun");
        used = metrics.counter("braid_prepared_variants_total", help, "step", "used");
    }

    /** Call at each review of a replica that serves. Returns how soon some site may turn out to be silent. */
    long review(Assignment held, StageRun run) {
        Partition placed = held.partition.placed();
        if (underWay.get(placed) instanceof Preparation old && old.held.equals(held) && run.next() > old.heldWindow)
            dropUnused(placed);
        long overdueMillis = context.loop().wallMillis() - held.query().plan().dueMillis(run.next());
        if (overdueMillis < OVERDUE_MILLIS || !run.right() || !held.replaysKeptFrames()) return Long.MAX_VALUE;
        long millisLeft = held.dataflow().leaveOutAfterMillis(placed.query()) - overdueMillis;
        if (millisLeft > LEAD_MILLIS || millisLeft < -LEAD_MILLIS) return Long.MAX_VALUE;
        StageRun.Silence silence = run.silence();
        if (silence.pendingNanos() == Long.MAX_VALUE && !silence.trios().isEmpty())
            prepare(held, run.next(), silence, context.loop().wallMillis() + millisLeft + LINGER_MILLIS);
        return silence.pendingNanos();
    }

    private void prepare(Assignment held, long heldWindow, StageRun.Silence silence, long untilMillis) {
        Query epoch = epochWithout(held, silence);
        Partition placed = held.partition.placed();
        Partition variant = placed.inVariant(
                Zones.variant(held.dataflow().catalog().topology(), epoch, placed.stage(), placed.zone()));
        if (underWay.get(placed) instanceof Preparation old && old.variant().equals(variant)) return;
        if (isRunning.test(variant)
                || context.loop().nanos() - barredUntilNanos < 0
                || context.messenger().isIsolated()) return;
        drop(placed);
        if (context.memory().freeBytes() < 2 * context.memory().heldBy(held.partition)) return;
        var replica = new StageReplica(
                context, held.dataflow(), variant, epoch, held.code, this, failure -> givenUp.accept(variant, failure));
        underWay.put(placed, new Preparation(replica, held, heldWindow, untilMillis));
        begun.add(1);
        replica.prepareAfter(held);
    }

    /** It begins where the silent trios' frames end, and is held at the first frame that it would give. */
    private static Query epochWithout(Assignment held, StageRun.Silence silence) {
        Topology topology = held.dataflow().catalog().topology();
        List<Timeline.Absence> absences = Stream.concat(
                        held.query().leftOutSites().stream(),
                        silence.trios().stream().map(trio -> topology.trio(trio).site()))
                .distinct()
                .map(site -> new Timeline.Absence(
                        site,
                        topology.trios().stream()
                                .filter(trio -> trio.site().equals(site))
                                .map(Trio::name)
                                .toList(),
                        0,
                        Query.OPEN))
                .toList();
        Query epoch = held.query().with(Timeline.beginningWithout(absences)).spanning(silence.window(), Query.OPEN);
        int stage = held.partition.stage();
        long first = Horizons.firstNeeded(epoch, stage);
        return epoch.holdingAt(first + (first - Horizons.atStage(epoch, stage, first)));
    }

    /** The replica that was prepared for a variant which the catalog now names, if it fits. */
    public @Nullable StageReplica take(Dataflow flow, Partition variant) {
        if (!(underWay.get(variant.placed()) instanceof Preparation ready)) return null;
        Assignment prepared = ready.replica.assignment;
        if (prepared.partition.equals(variant) && prepared.canBecome(flow)) {
            underWay.remove(variant.placed());
            used.add(1);
            return ready.replica;
        }
        // Sites that fell silent one after another are left out in as many steps.
        boolean isLaterStep = !prepared.partition.equals(variant)
                && flow.queryOf(variant) instanceof Query named
                && prepared.query().leftOutSites().containsAll(named.leftOutSites());
        if (!isLaterStep) drop(variant.placed());
        return null;
    }

    /** Whether the variant was only being prepared, which its failure then ends. */
    public boolean fail(Partition variant) {
        boolean isPrepared = underWay.get(variant.placed()) instanceof Preparation one
                && one.variant().equals(variant);
        if (isPrepared) dropUnused(variant.placed());
        return isPrepared;
    }

    /** Call every second, and once the kept frames have followed a catalog. What was built from those goes with them. */
    public void tidy() {
        for (Preparation one : List.copyOf(underWay.values()))
            if (!one.held.replaysKeptFrames() || context.loop().wallMillis() > one.untilMillis)
                dropUnused(one.variant().placed());
    }

    private void dropUnused(Partition placed) {
        drop(placed);
        barredUntilNanos = context.loop().nanos() + AFTER_FALSE_ALARM_NANOS;
    }

    private void drop(Partition placed) {
        if (underWay.remove(placed) instanceof Preparation one) one.replica.close();
    }
}
