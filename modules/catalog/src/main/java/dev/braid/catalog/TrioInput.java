package dev.braid.catalog;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.operators.plan.QueryPlan;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A span of windows in which a trio's rows count. Outside all its spans, and after the first, it is suspended.
 *
 * @param sealedBefore the trio is known to have sealed the windows before this one, whatever its disks now say, or 0
 * @param heldFromWindow a query that waits for suspended sites alone, or a table that its region is to return to, needs its batches from this window on, or {@link Query#OPEN}
 * @param gainedAt for each stream that its site has gained, a window before which it has no rows of it
 * @param founders the lives of the members' processes that ran when the trio opened. No earlier life of theirs can have had a part in it.
 * @param removed an operator has given up its site's rows, so questions do without them
 * @param lastWords its highest marks at the last few times that it stopped, or was cut off from the placer
 * @param sharesLostBefore by {@link Table#shareKey}, for each table whose share no member had any more: the window at which it began again, empty
 */
public record TrioInput(
        String trio,
        long firstWindow,
        long endWindow,
        long sealedBefore,
        long heldFromWindow,
        SortedMap<String, Long> gainedAt,
        List<Long> founders,
        boolean removed,
        List<LastWord> lastWords,
        SortedMap<String, Long> sharesLostBefore) {
    /** A high-water mark, and who gave it. A trio that started behind it has lost windows, whenever it hears of it. */
    public record LastWord(NodeId member, long life, long sealedBefore) {}

    public TrioInput {
        lastWords = Objects.requireNonNullElse(lastWords, List.of());
        founders = Objects.requireNonNullElse(founders, List.of());
        sharesLostBefore = Objects.requireNonNullElse(sharesLostBefore, Collections.emptySortedMap());
    }

    public TrioInput(String trio, long firstWindow, long endWindow, long sealedBefore) {
        this(
                trio,
                firstWindow,
                endWindow,
                sealedBefore,
                Query.OPEN,
                Collections.emptySortedMap(),
                List.of(),
                false,
                List.of(),
                Collections.emptySortedMap());
    }

    public TrioInput(String trio, long firstWindow, long endWindow) {
        this(trio, firstWindow, endWindow, 0);
    }

    public TrioInput withSealedBefore(long window) {
        return new TrioInput(
                trio,
                firstWindow,
                endWindow,
                window,
                heldFromWindow,
                gainedAt,
                founders,
                removed,
                lastWords,
                sharesLostBefore);
    }

    public TrioInput withLastWords(List<LastWord> words) {
        return new TrioInput(
                trio,
                firstWindow,
                endWindow,
                sealedBefore,
                heldFromWindow,
                gainedAt,
                founders,
                removed,
                words,
                sharesLostBefore);
    }

    public TrioInput heldFrom(long window) {
        return new TrioInput(
                trio,
                firstWindow,
                endWindow,
                sealedBefore,
                window,
                gainedAt,
                founders,
                removed,
                lastWords,
                sharesLostBefore);
    }

    public TrioInput gaining(String stream, long window) {
        var gained = new TreeMap<>(gainedAt);
        gained.put(stream, window);
        return new TrioInput(
                trio,
                firstWindow,
                endWindow,
                sealedBefore,
                heldFromWindow,
                gained,
                founders,
                removed,
                lastWords,
                sharesLostBefore);
    }

    public TrioInput foundedBy(List<Long> lives) {
        return new TrioInput(
                trio,
                firstWindow,
                endWindow,
                sealedBefore,
                heldFromWindow,
                gainedAt,
                lives,
                removed,
                lastWords,
                sharesLostBefore);
    }

    public TrioInput withRemoved(boolean now) {
        return new TrioInput(
                trio,
                firstWindow,
                endWindow,
                sealedBefore,
                heldFromWindow,
                gainedAt,
                founders,
                now,
                lastWords,
                sharesLostBefore);
    }

    public TrioInput withSharesLostBefore(SortedMap<String, Long> lost) {
        return new TrioInput(
                trio,
                firstWindow,
                endWindow,
                sealedBefore,
                heldFromWindow,
                gainedAt,
                founders,
                removed,
                lastWords,
                lost);
    }

    /** The first window that can have rows of a stream. */
    public long firstWindowOf(String stream) {
        return Math.max(firstWindow, gainedAt.getOrDefault(stream, 0L));
    }

    /** The first window that can have rows which a plan reads. Nobody needs the trio's earlier ones for it. */
    public long firstWindowOf(Topology topology, QueryPlan plan) {
        Site site = topology.site(topology.trio(trio).site());
        return plan.stages().stream()
                .filter(stage -> Zones.reads(Query.NEXT_ID, stage, site))
                .mapToLong(stage -> firstWindowOf(Objects.requireNonNull(stage.stream())))
                .min()
                .orElse(firstWindow);
    }

    /** False for a trio whose rows for a plan begin after all that the catalog has let go. */
    public boolean mayHaveExpired(Topology topology, QueryPlan plan, long safeBeforeWindow) {
        return firstWindowOf(topology, plan) < safeBeforeWindow;
    }

    public boolean isHeld() {
        return heldFromWindow != Query.OPEN;
    }
}
