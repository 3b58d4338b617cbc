package dev.braid.replica.table;

import dev.braid.frame.Batch;
import dev.braid.ingest.SealedLog;
import dev.braid.operators.Compactor;
import dev.braid.operators.SiteRunner;
import dev.braid.operators.plan.KeyRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;

/** What a share's log has changed since a checkpoint. One thread at a time, and not the loop. */
final class GatheredChanges {
    private final TableSource source;
    private final long heavyWeight;
    private final LongConsumer meter;
    private final SiteRunner runner;
    private final Compactor unpacked;

    /** Those of heavy windows, which are unpacked only one range of keys at a time. */
    private final List<byte[]> packed = new ArrayList<>();

    /** With the frames of the window under way. */
    private long packedBytes;

    GatheredChanges(TableSource source, long heavyWeight, LongConsumer meter) {
        this.source = source;
        this.heavyWeight = heavyWeight;
        this.meter = meter;
        unpacked = source.newCompactor();
        runner = source.newRunner();
        runner.meter(bytes -> meter.accept(bytes + heapBytes()));
    }

    /** Gives the heap that they now take. */
    long add(SealedLog.SealedWindow sealed) {
        Queue<byte[]> frames = new ArrayDeque<>();
        for (List<Batch> batches : source.divide(sealed.batches())) {
            byte[] frame = runner.run(sealed.window(), batches);
            frames.add(frame);
            packedBytes += frame.length;
        }
        boolean isHeavy = !source.table().isOfPanes()
                && frames.stream().mapToLong(unpacked::weigh).sum() > heavyWeight;
        while (frames.poll() instanceof byte[] frame) {
            if (isHeavy) keepPacked(frame);
            else unpacked.add(sealed.window(), frame);
            packedBytes -= frame.length;
        }
        if (source.takesLateRows()) runner.runLate(sealed.arrivals()).forEach(unpacked::addLate);
        meter.accept(heapBytes());
        return heapBytes();
    }

    /** As a {@link PartMerger} takes them. */
    List<byte[]> parts() {
        var parts = new ArrayList<>(unpacked.frames(SharePart.LEAST_PARTS));
        parts.addAll(packed);
        return parts;
    }

    private void keepPacked(byte[] frame) {
        meter.accept(heapBytes() + unpacked.weigh(frame) + frame.length);
        for (byte[] part : unpacked.divide(frame, KeyRange.ALL.split(SharePart.LEAST_PARTS))) {
            packed.add(part);
            packedBytes += part.length;
        }
    }

    private long heapBytes() {
        return unpacked.heapBytes() + packedBytes;
    }
}
