package dev.braid.control.placer;

import dev.braid.catalog.Query;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.control.catalog.ClusterState;
import dev.braid.control.catalog.Draft;
import dev.braid.control.health.ClusterView;
import dev.braid.control.health.Health;
import dev.braid.control.health.NodeReport;
import dev.braid.control.lifecycle.Stops;
import dev.braid.control.messaging.Seconds;
import dev.braid.wire.Windows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Notes in the catalog how far each trio has sealed, so that one whose disks are lost can't take itself for new. Every
 * version is written on every node, so a mark moves only as it must to stay ahead of an empty disk and of a member that
 * is away, and once more when a trio stops, since it may return on snapshots.
 */
final class SealMarks {
    /** Longer than a restart takes. */
    private static final long AWAY_WINDOWS = 10;

    /** A site that is cut off again may not have heard the one before. */
    private static final int KEPT_WORDS = 3;

    private static final String LOST_CHANGES =
            "it may have seen changes to a table that the table trio has lost. Replace it by its own text.";

    private final ClusterView view;

    /** How far each trio was when it last ran. Its members' reports forget that as they restart. */
    private final Map<String, Long> lastReported = new HashMap<>();

    /** The highest mark that each trio has given. */
    private final Map<String, TrioInput.LastWord> lastWords = new HashMap<>();

    SealMarks(ClusterView view) {
        this.view = view;
    }

    void advance(ClusterState state, Draft draft) {
        draft.inputs.replaceAll(feed -> {
            Trio trio = draft.topology.trio(feed.trio());
            return witnessed(advanced(pastLostChanges(feed, trio, state, draft), trio), trio);
        });
    }

    /** A replica that has run throughout would keep a row that the table has lost. The mark moves past the loss, so this happens once. */
    private TrioInput pastLostChanges(TrioInput feed, Trio trio, ClusterState state, Draft draft) {
        if (!trio.keepsTables()) return feed;
        long lostBefore = 0;
        for (NodeId member : trio.members())
            if (view.report(member) instanceof NodeReport report)
                lostBefore = Math.max(lostBefore, report.seating().changesLostBefore());
        if (lostBefore <= feed.sealedBefore()) return feed;
        for (Query version : state.running())
            if (version.plan().readsKeyedTable()) Stops.note(state, draft, version.id(), LOST_CHANGES);
        return feed.withSealedBefore(lostBefore);
    }

    private TrioInput advanced(TrioInput feed, Trio trio) {
        long[] sealed = trio.members().stream()
                .mapToLong(member -> sealedBefore(view.report(member), trio))
                .sorted()
                .toArray();
        long sealedAtTwo = sealed[1], reported = lastReported.getOrDefault(trio.name(), 0L);
        if (sealedAtTwo > 0) lastReported.put(trio.name(), Math.max(reported, sealed[2]));
        else if (mayStopAt(reported, feed, trio)) return feed.withSealedBefore(reported);
        if (sealedAtTwo <= feed.firstWindow()) return feed;
        long missed = 0;
        for (NodeId member : trio.members()) missed = Math.max(missed, missedWindows(member, trio, sealedAtTwo));
        boolean due =
                feed.sealedBefore() == 0 || (missed >= AWAY_WINDOWS && sealedAtTwo - feed.sealedBefore() > missed / 2);
        return due ? feed.withSealedBefore(sealedAtTwo) : feed;
    }

    /** The table trio's witnesses show a lost change, and a lost empty window is no reason to stop it. */
    private static boolean mayStopAt(long reported, TrioInput feed, Trio trio) {
        return !trio.keepsTables() && reported > feed.firstWindow() && reported >= feed.sealedBefore();
    }

    /** Echoes a trio's highest mark once fewer than two members give one, as after any cold start. */
    private TrioInput witnessed(TrioInput feed, Trio trio) {
        int marking = 0;
        for (NodeId member : trio.members()) {
            if (!(view.report(member) instanceof NodeReport report)) continue;
            long mark = report.marks().getOrDefault(trio.name(), 0L);
            if (mark == 0) continue;
            marking++;
            var word = new TrioInput.LastWord(member, report.seating().life(), mark);
            lastWords.merge(trio.name(), word, (known, _) -> known.sealedBefore() < mark ? word : known);
        }
        if (marking >= 2
                || !(lastWords.get(trio.name()) instanceof TrioInput.LastWord last)
                || last.sealedBefore() <= feed.firstWindow()
                || feed.lastWords().stream().anyMatch(word -> word.sealedBefore() >= last.sealedBefore())) return feed;
        var words = new ArrayList<>(feed.lastWords());
        words.add(last);
        return feed.withLastWords(List.copyOf(words.subList(Math.max(0, words.size() - KEPT_WORDS), words.size())));
    }

    private long missedWindows(NodeId member, Trio trio, long sealedBefore) {
        NodeReport report = view.report(member);
        // After a pause of the placer, what it last heard of a member says nothing of where that is now.
        if (view.health(member) == Health.UNKNOWN) return 0;
        if (report == null) return Seconds.toMillis(view.silentNanos(member)) / Windows.LENGTH_MILLIS;
        long own = sealedBefore(report, trio);
        return own == 0
                ? report.upMillis() / Windows.LENGTH_MILLIS
                : sealedBefore - own - Seconds.toMillis(view.reportAgeNanos(member)) / Windows.LENGTH_MILLIS;
    }

    /** 0 unless the member is up and has merged. */
    private static long sealedBefore(@Nullable NodeReport report, Trio trio) {
        return report == null ? 0 : report.sealedBefore().getOrDefault(trio.name(), 0L);
    }
}
