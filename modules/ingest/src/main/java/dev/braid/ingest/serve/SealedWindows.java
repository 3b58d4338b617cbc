package dev.braid.ingest.serve;

import dev.braid.frame.Batch;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.seal.BatchSet;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Hands sealed windows to site stages, fetching from a peer whatever this member missed. */
public final class SealedWindows implements SealedLog {
    private static final int MAX_FETCHING_READS = 8;

    private record Read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {}

    private final Store store;
    private final Ledger ledger;
    private final Fetcher fetcher;
    private final List<Runnable> listeners = new ArrayList<>();
    private final ArrayDeque<Read> waiting = new ArrayDeque<>();
    private LongUnaryOperator neededFrom = wish -> wish;
    private long announcedBefore;
    private long retriedAt;
    private boolean retired;

    public SealedWindows(Store store, Ledger ledger, Fetcher fetcher) {
        this.store = store;
        this.ledger = ledger;
        this.fetcher = fetcher;
    }

    @Override
    public long sealedBefore() {
        return ledger.sealedBefore();
    }

    @Override
    public long oldestKept() {
        return Math.max(ledger.firstWindow(), ledger.oldestKept());
    }

    @Override
    public void retain(LongUnaryOperator given) {
        neededFrom = given;
    }

    /** Where the log must be kept from, if nothing else needs the windows below {@code wish}. */
    public long neededFrom(long wish) {
        return neededFrom.applyAsLong(wish);
    }

    @Override
    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        if (window >= ledger.sealedBefore()) throw new IllegalArgumentException("window " + window + " is not sealed");
        var read = new Read(window, stream, reply, gone);
        var entries = new ArrayList<Entry>();
        if (!store.isAtHand(window))
            for (Entry entry : store.batchesIn(window))
                if (entry.label().source().stream().equals(stream)) entries.add(entry);
        store.preload(entries, Long.MAX_VALUE, Loop.Priority.PROTECTED_QUERY, () -> {
            if (!attempt(read)) waiting.add(read);
        });
    }

    /** This node has left the trio, and answers no more reads. */
    public void retire() {
        retired = true;
    }

    public void step() {
        if (!waiting.isEmpty() && retriedAt != fetcher.changes()) {
            retriedAt = fetcher.changes();
            // The oldest come first, and the others get their turn once those make progress.
            var stuck = new ArrayDeque<Read>();
            while (!waiting.isEmpty() && stuck.size() < MAX_FETCHING_READS) {
                Read read = waiting.remove();
                if (!attempt(read)) stuck.add(read);
            }
            while (!stuck.isEmpty()) waiting.addFirst(stuck.removeLast());
        }
        if (announcedBefore == ledger.sealedBefore()) return;
        announcedBefore = ledger.sealedBefore();
        for (int i = 0; i < listeners.size(); i++) listeners.get(i).run();
    }

    /** False if the read has to wait for a peer. */
    private boolean attempt(Read read) {
        if (retired) return true;
        if (read.window < oldestKept()) {
            read.gone.run();
            return true;
        }
        Seal seal = ledger.seal(read.window);
        List<Batch> batches = seal == null ? null : batches(read, seal.batches());
        if (seal == null || batches == null) {
            if (seal == null) fetcher.wantSeal(read.window);
            else if (!fetcher.isFetching(read.window))
                fetcher.want(read.window, seal.batches().keys());
            return false;
        }
        int missing = 0;
        for (SourceId source : seal.missing()) if (source.stream().equals(read.stream)) missing++;
        read.reply.accept(new SealedWindow(read.window, batches, missing));
        return true;
    }

    /** In the order of the log, which is the cheapest to read. Null if some are missing or damaged. */
    private @Nullable List<Batch> batches(Read read, BatchSet sealed) {
        List<Entry> held = store.batchesIn(read.window);
        if (held.size() < sealed.size()) return null;
        var batches = new ArrayList<Batch>(sealed.size());
        int found = 0;
        for (Entry entry : held) {
            Label label = entry.label();
            if (!sealed.contains(label.key())) continue;
            found++;
            if (!label.source().stream().equals(read.stream)) continue;
            byte[] bytes = store.read(entry);
            if (bytes == null) return null;
            batches.addAll(Batch.decode(bytes).parts());
        }
        return found == sealed.size() ? batches : null;
    }
}
