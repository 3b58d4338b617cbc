package dev.braid.replica.stage;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.ingest.SealedLog;
import dev.braid.overlay.FrameStreams;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The site stages of one trio at this member. A window is read once for all the stages that want it, and stages that are
 * behind go oldest first, so that they fall into step and share their reads too.
 */
public final class SiteStages {
    /** However far ingest is ahead, only this many windows that consoles wait for are in memory, beside the newest. */
    private static final int MOST_OLD_WINDOWS = 3;

    /** Costly stages read apart, since they would keep cheap ones from their share of those windows. */
    private record Read(long window, String stream, boolean costly) {}

    private final Surroundings around;
    private final Site site;
    private final SealedLog log;
    private final Map<Partition, SiteStage> stages = new LinkedHashMap<>();
    private int cheapWindows;
    private int costlyWindows;
    private boolean pumpDue;
    private boolean spareDue;

    public SiteStages(Surroundings around, Site site, SealedLog log) {
        this.around = around;
        this.site = site;
        this.log = log;
        log.watch(this::pump);
    }

    public SealedLog log() {
        return log;
    }

    /** Starts a stage, unless it runs already. */
    public void add(Query query, Partition partition, QueryCode code, Consumer<String> failed) {
        SiteStage present = stages.get(partition);
        if (present != null) present.update(query);
        else
            stages.put(
                    partition,
                    new SiteStage(around, query, partition, site, code, this::wanted, this::pumpSoon, failed));
        pumpSoon();
    }

    public void keepOnly(Predicate<Partition> kept) {
        for (Partition partition : List.copyOf(stages.keySet()))
            if (!kept.test(partition))
                Objects.requireNonNull(stages.remove(partition)).close();
    }

    public FrameStreams.@Nullable Source open(StreamName name, FrameStreams.Outlet outlet) {
        SiteStage stage = stages.get(name.partition());
        return stage == null ? null : stage.open(name, outlet);
    }

    private void wanted(long window) {
        if (window < log.sealedBefore()) pumpSoon();
    }

    private void pumpSoon() {
        if (pumpDue) return;
        pumpDue = true;
        around.loop().defer(() -> {
            pumpDue = false;
            pump();
        });
    }

    /** Starts on whatever is both wanted and sealed. */
    private void pump() {
        long sealedBefore = log.sealedBefore();
        var live = new LinkedHashMap<Read, List<SiteStage.Track>>();
        for (SiteStage stage : stages.values()) {
            long window = stage.nextLive(sealedBefore);
            if (window == Outlets.NONE) continue;
            live.computeIfAbsent(new Read(window, stage.stream, false), _ -> new ArrayList<>())
                    .add(stage.live);
        }
        for (Map.Entry<Read, List<SiteStage.Track>> read : live.entrySet())
            start(read.getKey(), read.getValue(), true, false);
        boolean started = true;
        while (started) started = startOld(true);
        if (spareDue || oldest(false) == null) return;
        spareDue = true;
        around.spareLane().prepare(() -> {
            spareDue = false;
            startOld(false);
            pumpSoon();
        });
    }

    private boolean startOld(boolean needed) {
        Read read = oldest(needed);
        if (read == null) return false;
        var tracks = new ArrayList<SiteStage.Track>();
        for (SiteStage stage : stages.values()) if (read.equals(nextOld(stage, needed))) tracks.add(stage.old);
        start(read, tracks, needed, needed);
        // Spare work takes turns, or one stage's long rebuild would hold up every other's catch-up.
        if (!needed)
            for (Partition partition : List.copyOf(stages.keySet()))
                if (tracks.contains(Objects.requireNonNull(stages.get(partition)).old))
                    stages.put(partition, Objects.requireNonNull(stages.remove(partition)));
        return true;
    }

    private @Nullable Read oldest(boolean needed) {
        Read oldest = null;
        for (SiteStage stage : stages.values()) {
            Read read = nextOld(stage, needed);
            if (read == null || (needed && (read.costly ? costlyWindows : cheapWindows) >= MOST_OLD_WINDOWS)) continue;
            if (oldest == null || (needed && read.window < oldest.window)) oldest = read;
        }
        return oldest;
    }

    private @Nullable Read nextOld(SiteStage stage, boolean needed) {
        long window = stage.nextOld(log.sealedBefore());
        boolean matches = window != Outlets.NONE && stage.isNeeded(window) == needed;
        return matches ? new Read(window, stage.stream, stage.isCostly()) : null;
    }

    private void count(Read read, int change) {
        if (read.costly) costlyWindows += change;
        else cheapWindows += change;
    }

    /** A read that waits for a mate's copy holds no batches yet, so it counts only from its reply. */
    private void start(Read read, List<SiteStage.Track> tracks, boolean urgent, boolean counted) {
        for (SiteStage.Track track : tracks) track.claim(read.window);
        log.read(
                read.window,
                read.stream,
                window -> {
                    int[] holders = {tracks.size()};
                    if (counted) count(read, 1);
                    Runnable released = () -> {
                        if (--holders[0] == 0 && counted) count(read, -1);
                    };
                    for (SiteStage.Track track : tracks) track.compute(window, urgent, released);
                },
                () -> tracks.forEach(SiteStage.Track::gone));
    }
}
