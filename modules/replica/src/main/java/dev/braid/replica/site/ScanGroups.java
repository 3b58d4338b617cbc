package dev.braid.replica.site;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Priority;
import dev.braid.operators.Engine;
import dev.braid.operators.OpenWindow;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.output.Outlets;
import dev.braid.replica.resources.Worker;
import dev.braid.replica.run.StageContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a trio's stages share their scans at this member: those of one stream and priority that are in demand here.
 * That changes no frame, so members need not agree. See journal/one-scan.md.
 */
final class ScanGroups {
    /** Stages that could go on wait so long for the rest of their group to move. */
    private static final long PATIENCE_NANOS = 300_000_000;

    private record Kind(String stream, Priority priority) {}

    /** Makes a group's scans on worker threads, and plans them only once. */
    private static final class Scans implements Supplier<OpenWindow> {
        private final List<SiteStage> stages;
        private @Nullable Supplier<OpenWindow> planned;

        Scans(List<SiteStage> stages) {
            this.stages = stages;
        }

        @Override
        public OpenWindow get() {
            // Planning may give way to other work, which must not find a lock held.
            Supplier<OpenWindow> plan = planned();
            if (plan == null)
                plan = keep(Engine.sharedScans(
                        stages.stream().map(SiteStage::anyRunner).toList()));
            return plan.get();
        }

        private synchronized @Nullable Supplier<OpenWindow> planned() {
            return planned;
        }

        private synchronized Supplier<OpenWindow> keep(Supplier<OpenWindow> plan) {
            if (planned == null) planned = plan;
            return planned;
        }
    }

    private final StageContext context;
    private final Collection<SiteStage> stages;
    private final Map<Kind, ScanGroup> shared = new LinkedHashMap<>();
    private long revisedAt;

    ScanGroups(StageContext context, Collection<SiteStage> stages) {
        this.context = context;
        this.stages = stages;
    }

    /** The group that scans for a stage now. */
    ScanGroup of(SiteStage stage) {
        if (!stage.isApart()) for (ScanGroup group : shared.values()) if (group.stages.contains(stage)) return group;
        return stage.alone;
    }

    /** Those of a group that go on together. */
    List<SiteStage> inStep(ScanGroup group) {
        return group.stages.stream().filter(stage -> !stage.isApart()).toList();
    }

    /** A stage has ended, perhaps while it was reading a scan. */
    void remove(SiteStage stage) {
        for (ScanGroup group : List.copyOf(shared.values())) if (group.stages.contains(stage)) close(group);
    }

    /** Changes the groups at most once a window, and only between two. */
    void revise(long sealedBefore) {
        for (ScanGroup group : shared.values()) setStragglersApart(group, sealedBefore);
        if (revisedAt == sealedBefore) return;
        for (ScanGroup group : shared.values())
            if (group.hasBegun(sealedBefore - 1, sealedBefore)
                    || inStep(group).stream().anyMatch(stage -> stage.live.isBusy())) return;
        revisedAt = sealedBefore;
        var wanted = new LinkedHashMap<Kind, List<SiteStage>>();
        for (SiteStage stage : stages)
            if (stage.wouldShare(sealedBefore))
                wanted.computeIfAbsent(new Kind(stage.stream, stage.code.query().priority()), _ -> new ArrayList<>())
                        .add(stage);
        new LinkedHashMap<>(shared).forEach((kind, group) -> {
            List<SiteStage> members = wanted.getOrDefault(kind, List.of());
            if (members.size() != group.stages.size() || !members.containsAll(group.stages)) close(group);
        });
        wanted.forEach((kind, members) -> {
            if (members.size() > 1 && !shared.containsKey(kind)) shared.put(kind, form(kind, members));
        });
    }

    private void setStragglersApart(ScanGroup group, long sealedBefore) {
        List<SiteStage> members = inStep(group);
        long now = context.loop().nanos();
        if (!group.isScanning()
                && members.stream().allMatch(stage -> now - stage.live.movedNanos() > PATIENCE_NANOS)
                && members.stream().anyMatch(stage -> stage.nextLive(sealedBefore) != Outlets.NONE))
            for (SiteStage stage : members) if (stage.live.isBusy()) setApart(stage, "slow");
    }

    private ScanGroup form(Kind kind, List<SiteStage> members) {
        for (SiteStage member : members) member.alone.dropFold();
        SiteStage least =
                Collections.min(members, Comparator.comparing(stage -> stage.code, QueryCode.LEAST_IMPORTANT_FIRST));
        var owner = new Partition(least.partition.query(), -1 - least.partition.stage(), least.partition.zone(), 0, 1);
        // Any of them may be at fault, and alone only that one fails.
        Runnable dissolve = () -> {
            if (!(shared.get(kind) instanceof ScanGroup group) || !group.stages.equals(members)) return;
            members.forEach(member -> setApart(member, "failure"));
            close(group);
        };
        Worker worker =
                least.worker().sharedBy(members.stream().map(SiteStage::worker).toList(), _ -> dissolve.run());
        var scans = new SiteRunners(
                new Scans(members), () -> context.memory().open(owner, least.code, (_, _, _) -> dissolve.run()));
        return new ScanGroup(members, new SiteWork(context.loop(), worker, scans));
    }

    private void setApart(SiteStage stage, String reason) {
        stage.setApart();
        context.platform()
                .metrics()
                .counter(
                        "braid_site_stages_set_apart_total",
                        "Site stages that had to scan alone for a while",
                        "reason",
                        reason)
                .add(1);
    }

    private void close(ScanGroup group) {
        shared.values().remove(group);
        group.close();
    }
}
