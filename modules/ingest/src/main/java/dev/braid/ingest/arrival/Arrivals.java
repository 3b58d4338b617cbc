package dev.braid.ingest.arrival;

import dev.braid.frame.LateRows;
import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Notice;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads late batches back: by the window in which they arrived, or by a window that they missed. */
public final class Arrivals {
    private static final int PIECE_BYTES = 8 << 20;

    private final Store store;
    private final Fetcher fetcher;
    private final ArrivalIndex index;
    private final LongPredicate mayBeLost;

    /** @param mayBeLost whether all three members may lack records of a window, so that comparing them proves nothing */
    public Arrivals(Store store, Fetcher fetcher, ArrivalIndex index, LongPredicate mayBeLost) {
        this.store = store;
        this.fetcher = fetcher;
        this.index = index;
        this.mayBeLost = mayBeLost;
    }

    /** See {@link ArrivalIndex#changes}. */
    public long changes() {
        return index.changes();
    }

    /**
     * The window before {@code before} in which a batch arrived, or {@link ArrivalIndex#NONE}. Null until the seals are here.
     *
     * @param window one of the batch's, whose page has been compared with the peers since those were sealed
     */
    public @Nullable Long arrivalOf(Label batch, long window, long before) {
        return index.arrival(index.mentionsOf(batch.key(), window), before);
    }

    /** The same, up to the newest seal whose notices are all here. It needs no comparison by the caller. */
    public long arrivalSoFar(Label batch, long window) {
        Long arrival = index.isComplete(window) ? arrivalOf(batch, window, index.checkedBefore()) : null;
        return arrival == null ? ArrivalIndex.NONE : arrival;
    }

    /**
     * The batches that touch a window and had arrived by a later, sealed one. Some may have been on time for it, and late for
     * others. Null until all are here.
     */
    public @Nullable List<Entry> arrivedBy(long last, long window, String stream) {
        if (!index.isComplete(window) || index.checkedBefore() <= last) return null;
        if (index.needsComparing(window) && mayBeLost.test(window)) return null;
        var keys = new ArrayList<Digest>();
        for (Map.Entry<Digest, List<Label>> batch : store.mentionsAround(window).entrySet()) {
            Label any = batch.getValue().getFirst();
            if (window < any.firstWindow()
                    || window > any.lastWindow()
                    || !any.source().stream().equals(stream)) continue;
            Long arrival = index.arrival(batch.getValue(), last + 1);
            if (arrival == null) return null;
            if (arrival != ArrivalIndex.NONE) keys.add(batch.getKey());
        }
        var entries = new ArrayList<Entry>();
        for (Digest key : keys) {
            if (!store.holds(window, key)) {
                fetcher.want(window, keys);
                return null;
            }
            entries.add(store.find(window, key));
        }
        return entries;
    }

    /** The rows that arrived in a sealed window. {@code stuck} runs instead if a peer has to supply something first. */
    public void read(
            long window, String stream, Loop.Priority priority, Consumer<List<LateRows>> reply, Runnable stuck) {
        new Read(window, stream, priority, reply, stuck).load(window);
    }

    /** Goes back through the windows that the notices' writers had not checked, since a batch may have arrived in one. */
    private final class Read {
        private final long window;
        private final String filedUnder;
        private final Loop.Priority priority;
        private final Consumer<List<LateRows>> reply;
        private final Runnable stuck;
        private final Map<Digest, LateRows> arrived = new LinkedHashMap<>();
        private long checkedBefore;

        Read(long window, String stream, Loop.Priority priority, Consumer<List<LateRows>> reply, Runnable stuck) {
            this.window = checkedBefore = window;
            filedUnder = Notice.streamOf(stream);
            this.priority = priority;
            this.reply = reply;
            this.stuck = stuck;
        }

        void load(long next) {
            if (next < checkedBefore) reply.accept(List.copyOf(arrived.values()));
            else store.oldPages().withWhole(Page.of(next), priority, () -> list(next));
        }

        private void list(long next) {
            if (index.noticesIn(next) instanceof List<Entry> notices)
                load(
                        next,
                        notices.stream()
                                .filter(entry -> entry.label().source().stream().equals(filedUnder))
                                .toList());
            else stuck.run();
        }

        private void load(long next, List<Entry> notices) {
            store.preload(notices, PIECE_BYTES, priority, () -> {
                int count = 0;
                for (long size = 0; count < notices.size() && size < PIECE_BYTES; count++) {
                    Content content = store.content(notices.get(count));
                    if (content == null) {
                        stuck.run();
                        return;
                    }
                    size += content.size();
                    take(next, Notice.decode(content));
                }
                if (count < notices.size()) load(next, notices.subList(count, notices.size()));
                else load(next - 1);
            });
        }

        private void take(long sealedIn, Notice notice) {
            if (sealedIn == window) checkedBefore = Math.min(checkedBefore, notice.checkedBefore());
            for (Notice.Late late : notice.batches())
                if (sealedIn < window) arrived.remove(late.key());
                else arrived.put(late.key(), new LateRows(store.batch(late.content()), late.windows()));
        }
    }
}
