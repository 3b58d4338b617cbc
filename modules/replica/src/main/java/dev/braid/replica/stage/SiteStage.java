package dev.braid.replica.stage;

import dev.braid.catalog.Partition;
import dev.braid.catalog.Query;
import dev.braid.cluster.Site;
import dev.braid.ingest.SealedLog;
import dev.braid.overlay.FrameStreams;
import dev.braid.replica.Coverage;
import dev.braid.replica.Failure;
import dev.braid.replica.flow.Envelope;
import dev.braid.replica.flow.Horizons;
import dev.braid.replica.flow.QueryCode;
import dev.braid.replica.flow.StreamName;
import dev.braid.replica.flow.Worker;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A site stage at one member of its trio. It has no state, and computes a window from the seal when that is wanted. */
final class SiteStage {
    /** This many of the newest sealed windows count as live work. */
    private static final int LIVE_WINDOWS = 2;

    final String stream;
    final Track live;
    final Track old;

    private final Partition partition;
    private final QueryCode code;
    private final SiteRunners runners;
    private final Worker worker;
    private final Outlets outlets;
    private final Runnable idle;
    private final long firstNeeded;
    private long limit;

    /** {@code wanted} hears of each want that it can't meet at once, and {@code idle} of each track that falls free. */
    SiteStage(
            Surroundings around,
            Query query,
            Partition partition,
            Site site,
            QueryCode code,
            LongConsumer wanted,
            Runnable idle,
            Consumer<Failure> failed) {
        this.partition = partition;
        this.code = code;
        this.idle = idle;
        stream = Objects.requireNonNull(query.plan().stages().get(partition.stage()).stream());
        limit = Horizons.limit(query, partition.stage());
        worker = new Worker(around.meter(), code, failed);
        outlets = new Outlets(code, partition.stage(), worker, wanted);
        firstNeeded = Horizons.firstNeeded(query, partition.stage());
        runners = new SiteRunners(code, partition, site, around.memory());
        live = new Track();
        old = new Track();
        live.prepare();
    }

    FrameStreams.Source open(StreamName name, FrameStreams.Outlet outlet) {
        return outlets.open(name, outlet);
    }

    void update(Query query) {
        limit = Horizons.limit(query, partition.stage());
    }

    /** What the live track should compute now, if anything. */
    long nextLive(long sealedBefore) {
        if (live.busy) return Outlets.NONE;
        long end = Math.min(sealedBefore, limit);
        long wanted = outlets.firstWanted(sealedBefore - LIVE_WINDOWS);
        if (wanted < end) return wanted;
        // A member that rests computes one window unasked, so that its code is loaded when it has to stand in.
        return live.last == 0 && end > firstNeeded ? end - 1 : Outlets.NONE;
    }

    /** The same for the other track. Going round keeps one consumer's long rebuild from starving another's short catch-up. */
    long nextOld(long sealedBefore) {
        if (old.busy) return Outlets.NONE;
        long end = Math.min(sealedBefore - LIVE_WINDOWS, limit);
        long window = outlets.firstWanted(old.last + 1);
        if (window >= end) window = outlets.firstWanted(0);
        return window < end && !(live.busy && live.last == window) ? window : Outlets.NONE;
    }

    /** Whether consoles may be waiting for an old window. */
    boolean isNeeded(long window) {
        return outlets.needed(window) && worker.mayBeLive(window);
    }

    boolean isProtected() {
        return code.isProtected();
    }

    long nanosPerWindow() {
        return worker.nanosPerWindow();
    }

    void close() {
        worker.stop();
        runners.close();
        live.letGo();
        old.letGo();
        outlets.close();
    }

    /** One window at a time. */
    final class Track {
        private Runnable release = () -> {};
        private boolean busy;
        private long last;

        /** Keeps the track for a window that is being read. */
        void claim(long window) {
            busy = true;
            last = window;
        }

        /** {@code released} is called once the batches are no longer held. */
        void compute(SealedLog.SealedWindow sealed, boolean urgent, Runnable released) {
            if (worker.isStopped()) {
                released.run();
                return;
            }
            release = released;
            List<Integer> partCounts = outlets.partCounts();
            worker.run(urgent, () -> frameOf(sealed, partCounts), frame -> {
                outlets.publish(frame);
                worker.endWindow();
                finish();
            });
        }

        void gone() {
            outlets.gone(last);
            finish();
        }

        private void prepare() {
            busy = true;
            worker.run(true, runners::prepare, _ -> finish());
        }

        private Frame frameOf(SealedLog.SealedWindow sealed, List<Integer> partCounts) {
            var envelope = new Envelope(
                    Coverage.of(partition.zone(), stream, sealed.missingSources()),
                    runners.run(sealed.window(), sealed.batches()));
            return Frame.divided(sealed.window(), envelope, code, partition.stage(), partCounts);
        }

        private void finish() {
            busy = false;
            letGo();
            idle.run();
        }

        private void letGo() {
            Runnable released = release;
            release = () -> {};
            released.run();
        }
    }
}
