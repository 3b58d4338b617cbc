package dev.braid.gateway.inlet;

import dev.braid.ingest.Ingest;
import dev.braid.ingest.IngestCondition;
import dev.braid.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Makes all the loops that read batches look like one to ingest. It belongs to the node's loop. */
public final class Inlets implements Ingest.Readers {
    private static final long PULSE_NANOS = 100_000_000;

    private final Loop loop;
    private final Ingest ingest;
    private final LongSupplier ownOldestNanos;
    private final MovingConnections moves;
    private final List<MailedInlet> inlets = new ArrayList<>();
    private volatile IngestCondition condition;
    private Loop.@Nullable Timer pulse;

    /** @param ownOldestNanos as in {@link MailedInlet#parsesFrom}, for the bodies that the node's loop reads itself */
    public Inlets(Loop loop, Ingest ingest, LongSupplier ownOldestNanos, MovingConnections moves) {
        this.loop = loop;
        this.ingest = ingest;
        this.ownOldestNanos = ownOldestNanos;
        this.moves = moves;
        condition = ingest.copyCondition();
        ingest.readBy(this);
    }

    public MailedInlet open(Loop clientLoop) {
        var inlet = new MailedInlet(ingest, loop, clientLoop, () -> condition);
        inlets.add(inlet);
        if (inlets.size() == 1) beat();
        return inlet;
    }

    /** Its loop must have no request left. It may stop after the callback, when no marker waits for it either. */
    public void close(MailedInlet inlet, Runnable closed) {
        inlet.mark(closed);
        inlets.remove(inlet);
        if (inlets.isEmpty() && pulse != null) pulse.cancel();
    }

    @Override
    public long oldestUntakenNanos() {
        long oldest = ownOldestNanos.getAsLong();
        for (int i = 0; i < inlets.size(); i++) {
            long reported = inlets.get(i).reportedOldestNanos().orElse(oldest);
            if (reported - oldest < 0) oldest = reported;
        }
        return oldest;
    }

    @Override
    public OptionalLong oldestUnadmittedNanos() {
        return moves.newOnesWaitSinceNanos();
    }

    /** A connection that moves can dodge the first round, and what is then read from it is in the reports of the second. */
    @Override
    public void markOtherLoops(Runnable passed) {
        long endedMoves = moves.ended();
        markEach(() -> {
            CompletableFuture<?> underWay = moves.underWay();
            if (underWay.isDone() && moves.ended() == endedMoves) passed.run();
            else underWay.thenRun(() -> loop.execute(() -> markEach(passed)));
        });
    }

    private void markEach(Runnable passed) {
        int[] left = {inlets.size()};
        if (inlets.isEmpty()) passed.run();
        else
            for (MailedInlet inlet : inlets)
                inlet.mark(() -> {
                    if (--left[0] == 0) passed.run();
                });
    }

    private void beat() {
        condition = ingest.copyCondition();
        inlets.forEach(MailedInlet::checkPulse);
        pulse = loop.schedule(PULSE_NANOS, this::beat);
    }
}
