package dev.braid.ingest.closing;

import dev.braid.platform.Loop;
import org.jspecify.annotations.Nullable;

/** The {@link Soundness} of a node that takes batches though it is in no trio, and so has no member to speak for it. */
public final class SeatlessWitness {
    private static final long PERIOD_NANOS = 250_000_000;

    public final Availability availability;
    private final Loop loop;
    private Loop.@Nullable Timer timer;
    private long seenAt;

    public SeatlessWitness(Loop loop, ReadThrough readThrough, Hearing hearing) {
        this.loop = loop;
        availability = new Availability(readThrough, hearing, new ReceiptTime());
        seenAt = availability.nowAt();
        tick();
    }

    public Soundness soundness() {
        noticeStop();
        return availability.soundness();
    }

    public void end() {
        if (timer != null) timer.cancel();
    }

    private void tick() {
        noticeStop();
        timer = loop.schedule(PERIOD_NANOS, this::tick);
    }

    public void noticeStop() {
        if (Availability.isAStop(availability.nowAt() - seenAt)) availability.wasStopped(seenAt);
        seenAt = availability.nowAt();
    }
}
