package dev.braid.replica.site;

import dev.braid.frame.Batch;
import dev.braid.ingest.SealedLog;
import dev.braid.replica.output.Frame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Site stages that read one scan of each window, or a stage alone. The scan is only a cache, so if a shared one is closed,
 * the stages that wait for it go on alone.
 */
final class ScanGroup {
    final List<SiteStage> stages;

    private final SiteWork work;

    /** Each with what it does if it must go on alone. */
    private final Map<SiteStage.Track, Runnable> waiting = new LinkedHashMap<>();

    private @Nullable Fold fold;
    private boolean closed;

    ScanGroup(List<SiteStage> stages, SiteWork work) {
        this.stages = stages;
        this.work = work;
    }

    boolean isShared() {
        return stages.size() > 1;
    }

    /** Whether it has begun early on one of these windows. */
    boolean hasBegun(long first, long last) {
        return fold != null && fold.window >= first && fold.window <= last;
    }

    /** Whether live work waits for its scan. */
    boolean isScanning() {
        return stages.stream().anyMatch(stage -> waiting.containsKey(stage.live));
    }

    long nanosPerWindow() {
        return work.worker.leastNanosPerWindow();
    }

    /**
     * Scans what has come of an open window, and then guesses the frames of the stages that have terms.
     *
     * @param previewed the window's batches so far, in the same list each time
     */
    void advance(long window, List<Batch> previewed, Map<SiteStage, Fold.Terms> terms) {
        if (fold == null || fold.window != window) {
            dropFold();
            fold = new Fold(window, previewed, work, stages.getFirst().guessing);
        }
        fold.advance(terms);
    }

    /** Has some of its stages' tracks make their frames of a sealed window. */
    void complete(SealedLog.SealedWindow sealed, boolean urgent, List<SiteStage.Track> tracks) {
        var terms = new LinkedHashMap<SiteStage, Fold.Terms>();
        for (SiteStage.Track track : tracks) {
            waiting.put(track, () -> track.finishAlone(sealed, urgent, null, sealed.batches()));
            if (track.stage().termsOf(sealed) instanceof Fold.Terms its) terms.put(track.stage(), its);
        }
        if (fold instanceof Fold begun && begun.window == sealed.window()) {
            fold = null;
            begun.end(sealed.batches(), terms, rest -> finish(sealed, urgent, tracks, rest));
        } else finish(sealed, urgent, tracks, new Fold.Rest(Map.of(), null, sealed.batches()));
    }

    void dropFold() {
        if (fold != null) fold.drop();
        fold = null;
    }

    void close() {
        closed = true;
        dropFold();
        work.close();
        List<Runnable> alone = List.copyOf(waiting.values());
        waiting.clear();
        alone.forEach(Runnable::run);
    }

    private void finish(SealedLog.SealedWindow sealed, boolean urgent, List<SiteStage.Track> tracks, Fold.Rest rest) {
        if (closed) return;
        var left = new ArrayList<SiteStage.Track>();
        for (SiteStage.Track track : tracks)
            if (rest.hits().get(track.stage()) instanceof Frame frame) {
                waiting.remove(track);
                track.publish(frame);
            } else left.add(track);
        if (left.isEmpty()) {
            work.release(rest.scanned());
            if (isShared()) work.worker.endWindow();
        } else if (!isShared()) {
            waiting.remove(left.getFirst());
            left.getFirst().finishAlone(sealed, urgent, rest.scanned(), rest.batches());
        } else
            work.sort(
                    urgent,
                    sealed.window(),
                    rest.scanned(),
                    rest.batches(),
                    sorted -> read(sealed, urgent, left, sorted));
    }

    /** A stage that never finishes has been closed, and so has this group, whose scans are then not used again. */
    private void read(
            SealedLog.SealedWindow sealed, boolean urgent, List<SiteStage.Track> tracks, SiteWork.Scanned sorted) {
        work.worker.endWindow();
        int[] readers = {tracks.size()};
        for (SiteStage.Track track : tracks) {
            waiting.remove(track);
            track.finishFrom(sealed, urgent, sorted.holder().window(), () -> {
                if (--readers[0] == 0) work.release(sorted);
            });
        }
    }
}
