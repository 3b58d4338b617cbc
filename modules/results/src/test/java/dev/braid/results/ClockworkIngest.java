package dev.braid.results;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.frame.Batch;
import dev.braid.ingest.Declaration;
import dev.braid.ingest.ExportOutcome;
import dev.braid.ingest.Ingest;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.SealedLog;
import dev.braid.platform.Loop;
import dev.braid.platform.Warning;
import dev.braid.wire.Windows;
import dev.braid.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/** Trios that seal every window just after its end, and lose nothing. */
final class ClockworkIngest implements Ingest, SealedLog {
    private static final long SEAL_MILLIS = 20;

    private final World world;
    private final Loop loop;
    private final LongSupplier oldestKept;
    private final LongSupplier heldAt;
    private final List<Runnable> listeners = new ArrayList<>();
    private long sealedBefore;

    ClockworkIngest(World world, Loop loop, LongSupplier oldestKept, LongSupplier heldAt) {
        this.heldAt = heldAt;
        this.world = world;
        this.loop = loop;
        this.oldestKept = oldestKept;
        seal();
    }

    static int missingSources(long window) {
        return window % 7 == 0 ? 2 : 0;
    }

    private void seal() {
        long open = Windows.of(world.millis() - SEAL_MILLIS);
        sealedBefore = Math.max(sealedBefore, Math.min(open, heldAt.getAsLong()));
        listeners.forEach(Runnable::run);
        loop.schedule((Windows.endMillis(open) + SEAL_MILLIS - world.millis()) * 1_000_000, this::seal);
    }

    @Override
    public long sealedBefore() {
        return sealedBefore;
    }

    @Override
    public long oldestKept() {
        return oldestKept.getAsLong();
    }

    @Override
    public void retain(LongUnaryOperator neededFrom) {}

    @Override
    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        assertThat(window).isLessThan(sealedBefore);
        if (window < oldestKept()) gone.run();
        else reply.accept(new SealedWindow(window, List.of(), List.of(), missingSources(window)));
    }

    @Override
    public void readWithArrivals(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        read(window, stream, reply, gone);
    }

    @Override
    public SealedLog delayedBy(long windows) {
        assertThat(windows).isZero();
        return this;
    }

    @Override
    public SealedLog sealedLog(String trio) {
        return this;
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public List<Warning> warnings() {
        return List.of();
    }

    @Override
    public void save(String site, String stream, Batch batch, Declaration declaration, Consumer<SaveOutcome> reply) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void export(
            String site, String stream, long first, long last, boolean withArrivals, Consumer<ExportOutcome> reply) {
        throw new UnsupportedOperationException();
    }
}
