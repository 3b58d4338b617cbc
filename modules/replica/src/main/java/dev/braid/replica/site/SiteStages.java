package dev.braid.replica.site;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.ingest.SealedLog;
import dev.braid.overlay.FrameStreams;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.run.StageContext;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The site stages of one trio at this member. A window is read once for all the stages that want it, and stages that are
 * behind go oldest first, so that they fall into step and share their reads too.
 */
public final class SiteStages {
    /** However far ingest is ahead, only this many windows that consoles wait for are in memory, beside the newest. */
    private static final int MOST_OLD_WINDOWS = 3;

    /** A window goes to a shared scan if a stage wants it, and one in so many of the group besides. */
    private static final int READERS_SHARE = 3;

    /** Who waits for an old window. Each has its own share of those windows, so that none can keep another from it. */
    private enum Demand {
        PROTECTED(MOST_OLD_WINDOWS),
        OTHER(MOST_OLD_WINDOWS),
        NOBODY(1);

        final int mostWindows;

        Demand(int mostWindows) {
            this.mostWindows = mostWindows;
        }
    }

    private record Read(long window, String stream) {}

    private final StageContext context;
    private final Site site;
    private final SealedLog log;
    private final SequencedMap<Partition, SiteStage> stages = new LinkedHashMap<>();
    private final Map<Demand, Integer> heldWindows = new EnumMap<>(Demand.class);
    private final ScanGroups groups;
    private final Previewer previewer;
    private boolean pumpDue;

    public SiteStages(StageContext context, Site site, SealedLog log) {
        this.context = context;
        this.site = site;
        this.log = log;
        groups = new ScanGroups(context, stages.values());
        previewer = new Previewer(context.loop(), log, stages.values(), groups);
        log.watch(this::pump);
        log.watch(previewer::follow);
    }

    public SealedLog log() {
        return log;
    }

    /** Starts a stage, unless it runs already. */
    public void add(
            Query query, Partition partition, QueryCode code, Supplier<MissedReads> missed, Consumer<Failure> failed) {
        SiteStage present = stages.get(partition);
        if (present != null) present.update(query);
        else {
            var stage = new SiteStage(
                    context, query, partition, site, code, missed.get(), this::wanted, this::pumpSoon, failed);
            if (query.isRegionalFeed()) stages.values().forEach(stage::borrowIfFeedOf);
            stages.put(partition, stage);
        }
        pumpSoon();
    }

    public void keepOnly(Predicate<Partition> kept) {
        List<SiteStage> ended = stages.values().stream()
                .filter(stage -> !kept.test(stage.partition))
                .toList();
        stages.values().removeAll(ended);
        ended.forEach(SiteStage::close);
        ended.forEach(groups::remove);
        if (!ended.isEmpty()) pumpSoon();
    }

    public FrameStreams.@Nullable Source open(StreamName name, FrameStreams.Outlet outlet) {
        SiteStage stage = stages.get(name.partition());
        return stage == null ? null : stage.open(name, outlet);
    }

    /** What each stage that this member computes takes for a window. */
    public LongStream nanosPerWindow() {
        return stages.values().stream().mapToLong(SiteStage::nanosPerWindow).filter(nanos -> nanos > 0);
    }

    private void wanted(long window) {
        if (window < log.sealedBefore()) pumpSoon();
    }

    private void pumpSoon() {
        if (pumpDue) return;
        pumpDue = true;
        context.loop().defer(() -> {
            pumpDue = false;
            pump();
        });
    }

    /** Starts on whatever is both wanted and sealed. */
    private void pump() {
        long sealedBefore = log.sealedBefore();
        groups.revise(sealedBefore);
        var live = new LinkedHashMap<Read, List<SiteStage.Track>>();
        var turns = new HashMap<ScanGroup, Long>();
        for (SiteStage stage : stages.values()) {
            long window = stage.nextLive(sealedBefore);
            if (window == Outlets.NONE
                    || window != turns.computeIfAbsent(groups.of(stage), group -> nextLive(group, sealedBefore)))
                continue;
            live.computeIfAbsent(new Read(window, stage.stream), _ -> new ArrayList<>())
                    .add(stage.live);
        }
        for (Map.Entry<Read, List<SiteStage.Track>> read : live.entrySet())
            start(read.getKey(), read.getValue(), true, _ -> {});
        for (Demand demand : Demand.values()) {
            boolean started = true;
            while (started) started = startOld(demand);
        }
    }

    /** The stages of a group take each live window together. If each began when it could, they would stop sharing just when they are behind. */
    private long nextLive(ScanGroup group, long sealedBefore) {
        List<SiteStage> members = group.isShared() ? groups.inStep(group) : group.stages;
        if (members.stream().anyMatch(stage -> stage.live.isBusy())) return Outlets.NONE;
        return members.stream()
                .mapToLong(stage -> stage.nextLive(sealedBefore))
                .min()
                .orElse(Outlets.NONE);
    }

    private boolean startOld(Demand demand) {
        Read read = heldWindows.getOrDefault(demand, 0) < demand.mostWindows ? nextRead(demand) : null;
        if (read == null) return false;
        var readers = new LinkedHashMap<Partition, SiteStage>();
        stages.forEach((partition, stage) -> {
            if (read.equals(nextOld(stage, demand))) readers.put(partition, stage);
        });
        // Work that nobody waits for takes turns, or one stage's long rebuild would hold up every other's catch-up.
        if (demand == Demand.NOBODY) readers.forEach(stages::putLast);
        List<SiteStage.Track> tracks =
                readers.values().stream().map(stage -> stage.old).toList();
        start(read, tracks, demand != Demand.NOBODY, change -> heldWindows.merge(demand, change, Integer::sum));
        return true;
    }

    private @Nullable Read nextRead(Demand demand) {
        Read oldest = null;
        for (SiteStage stage : stages.values()) {
            Read read = nextOld(stage, demand);
            if (read != null && demand == Demand.NOBODY) return read;
            if (read != null && (oldest == null || read.window < oldest.window)) oldest = read;
        }
        return oldest;
    }

    private @Nullable Read nextOld(SiteStage stage, Demand demand) {
        long window = stage.nextOld(log.sealedBefore());
        if (window == Outlets.NONE) return null;
        Demand its = !stage.isNeeded(window) ? Demand.NOBODY : stage.isProtected() ? Demand.PROTECTED : Demand.OTHER;
        return its == demand ? new Read(window, stage.stream) : null;
    }

    /** A read that waits for a mate's copy holds no batches yet, so it counts as {@code held} only from its reply. */
    private void start(Read read, List<SiteStage.Track> tracks, boolean urgent, IntConsumer held) {
        for (SiteStage.Track track : tracks) track.claim(read.window);
        Consumer<SealedLog.SealedWindow> reply = window -> {
            int[] holders = {tracks.size()};
            held.accept(1);
            Runnable released = () -> {
                if (--holders[0] > 0) return;
                held.accept(-1);
                pumpSoon();
            };
            var byGroup = new LinkedHashMap<ScanGroup, List<SiteStage.Track>>();
            for (SiteStage.Track track : tracks)
                if (track.hold(released))
                    byGroup.computeIfAbsent(groups.of(track.stage()), _ -> new ArrayList<>())
                            .add(track);
            byGroup.forEach((group, readers) -> {
                // A shared scan does the work of all its stages, which a few of them would not repay.
                if (group.isShared()
                        && (group.hasBegun(read.window, read.window)
                                || READERS_SHARE * (readers.size() - 1) >= group.stages.size()))
                    group.complete(window, urgent, readers);
                else readers.forEach(track -> track.computeAlone(window, urgent));
            });
        };
        Runnable gone = () -> tracks.forEach(SiteStage.Track::gone);
        if (tracks.stream().anyMatch(SiteStage.Track::feedsTable))
            log.readWithArrivals(read.window, read.stream, reply, gone);
        else log.read(read.window, read.stream, reply, gone);
    }
}
