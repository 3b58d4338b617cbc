package dev.braid.ingest.serve;

import dev.braid.frame.LateRows;
import dev.braid.frame.StreamDefinition;
import dev.braid.ingest.Absences;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.SealedLog.SealedWindow;
import dev.braid.ingest.arrival.Arrivals;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.seal.BatchSet;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.seal.MissingSources;
import dev.braid.ingest.seal.Seal;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Placeholder;
import dev.braid.ingest.store.SourceId;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard's part of a {@link SealedLog}. It fetches from a peer whatever this member missed. */
public final class SealedWindows {
    private static final Seal EMPTY = new Seal(BatchSet.of(List.of()), List.of());
    private static final int MAX_FETCHING_READS = 8;

    /** A preview is kept until the next, or for so long. This shard may seal several windows while another holds the first. */
    private static final int PREVIEWED_WINDOWS = 8;

    public enum Wanted {
        BATCHES,
        ARRIVALS,
        BOTH
    }

    /** @param lateness how many later windows' arrivals count in it */
    public record Wish(long window, String stream, long lateness, Wanted wanted) {
        /** The window whose seal it needs. */
        public long decidedIn() {
            return window + lateness;
        }
    }

    private record Read(
            long window, String stream, long lateness, Wanted wanted, Consumer<SealedWindow> reply, Runnable gone) {}

    private final Loop loop;
    private final Store store;
    private final Ledger ledger;
    private final Fetcher fetcher;
    private final Arrivals arrivals;
    private final WindowRows windowRows;
    private final Previews previews;
    private final List<Runnable> listeners = new ArrayList<>();
    private final ArrayDeque<Read> waiting = new ArrayDeque<>();
    private LongUnaryOperator neededFrom = wish -> wish;
    private Function<String, @Nullable StreamDefinition> streams = _ -> null;
    private long announcedBefore;
    private long retriedAt;
    private boolean retired;

    public SealedWindows(Loop loop, Store store, Ledger ledger, Roster roster, Fetcher fetcher, Arrivals arrivals) {
        previews = new Previews(loop, store, roster);
        this.loop = loop;
        this.store = store;
        this.ledger = ledger;
        this.fetcher = fetcher;
        this.arrivals = arrivals;
        windowRows = new WindowRows(loop);
    }

    public void configure(Function<String, @Nullable StreamDefinition> definitions) {
        streams = definitions;
    }

    public long sealedBefore() {
        return ledger.sealedBefore();
    }

    public long oldestKept() {
        return oldestKept(0);
    }

    /** Late rows can reach windows from before the trio's first, if those wait long enough. */
    public long oldestKept(long lateness) {
        return Math.max(ledger.firstWindow() - lateness, ledger.oldestKept());
    }

    public void retain(LongUnaryOperator given) {
        LongUnaryOperator others = neededFrom;
        neededFrom = wish -> Math.min(others.applyAsLong(wish), given.applyAsLong(wish));
    }

    /** Where the log must be kept from, if nothing else needs the windows below {@code wish}. */
    public long neededFrom(long wish) {
        return neededFrom.applyAsLong(wish);
    }

    public void watch(Runnable listener) {
        listeners.add(listener);
    }

    public void read(Wish wish, Consumer<SealedWindow> reply, Runnable gone) {
        start(new Read(wish.window, wish.stream, wish.lateness, wish.wanted, reply, gone));
    }

    public void preview(long window, String stream, Consumer<SealedLog.Preview> reply) {
        if (!retired && window >= oldestKept()) previews.next(window, stream, reply);
    }

    private void start(Read read) {
        if (read.window + read.lateness >= ledger.sealedBefore())
            throw new IllegalArgumentException("window " + read.window + " is not sealed");
        if (!attempt(read)) waiting.add(read);
    }

    /** This node has left the trio, and answers no more reads. */
    public void retire() {
        retired = true;
        previews.forgetBefore(Long.MAX_VALUE);
    }

    public void step() {
        if (!waiting.isEmpty() && retriedAt != arrivals.changes()) {
            retriedAt = arrivals.changes();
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
        previews.forgetBefore(announcedBefore - PREVIEWED_WINDOWS);
        for (int i = 0; i < listeners.size(); i++) listeners.get(i).run();
    }

    /** False if the read has to wait for a peer. */
    private boolean attempt(Read read) {
        if (isOver(read)) return true;
        if (!store.oldPages().hasWhole(Page.of(read.window))) {
            store.oldPages().withWhole(Page.of(read.window), Loop.Priority.QUERY, () -> start(read));
            return true;
        }
        Seal seal = read.window < ledger.firstWindow() ? EMPTY : ledger.seal(read.window);
        List<Entry> entries = seal == null ? null : entries(read.window, read.stream, seal.batches());
        if (seal == null || entries == null) {
            fetch(read.window, seal);
            return false;
        }
        List<Entry> late = read.lateness == 0
                ? List.of()
                : arrivals.arrivedBy(read.window + read.lateness, read.window, read.stream);
        if (late == null) return false;
        for (Entry entry : late) if (!seal.batches().contains(entry.label().key())) entries.add(entry);
        SortedMap<SourceId, List<Absences.Stretch>> gaps = gaps(read, seal, entries);
        // A source that was given up on is not missing from a window that has waited until its batches came.
        int missing = (int) (read.lateness == 0 ? seal.missing() : gaps.keySet())
                .stream().filter(source -> source.countsIn(read.stream)).count();
        Consumer<List<LateRows>> goOn = arrived -> load(
                read,
                read.wanted == Wanted.ARRIVALS ? List.of() : entries,
                new SealedWindow(
                        read.window, List.of(), tooLate(read, arrived), missing, absences(read, gaps, arrived)));
        if (read.wanted == Wanted.BATCHES) goOn.accept(List.of());
        else
            arrivals.read(
                    read.window + read.lateness,
                    read.stream,
                    Loop.Priority.PROTECTED_QUERY,
                    goOn,
                    () -> loop.defer(() -> waiting.add(read)));
        return true;
    }

    /** A placeholder covers its time too. The shard that has those rows says whether they are missing. */
    private SortedMap<SourceId, List<Absences.Stretch>> gaps(Read read, Seal seal, List<Entry> entries) {
        if (seal.missing().isEmpty()) return Collections.emptySortedMap();
        Stream<Entry> placeholders = store.batchesIn(read.window).stream()
                .filter(entry -> Placeholder.is(entry.label())
                        && seal.batches().contains(entry.label().key()));
        return MissingSources.gaps(
                read.window,
                seal,
                Stream.concat(entries.stream(), placeholders).map(Entry::label).toList());
    }

    private static Absences absences(
            Read read, SortedMap<SourceId, List<Absences.Stretch>> gaps, List<LateRows> arrived) {
        if (read.wanted == Wanted.ARRIVALS || (gaps.isEmpty() && arrived.isEmpty())) return Absences.NONE;
        return new Absences(
                gaps.entrySet().stream()
                        .filter(each -> each.getKey().countsIn(read.stream))
                        .flatMap(each -> each.getValue().stream())
                        .toList(),
                arrived.stream()
                        .map(LateRows::batch)
                        .map(batch ->
                                Absences.Stretch.ofBatch(batch.source(), batch.from(), batch.until(), batch.last()))
                        .toList());
    }

    /** Those of some late rows that their own windows have done without. */
    private static List<LateRows> tooLate(Read read, List<LateRows> arrived) {
        return arrived.stream()
                .filter(late -> late.batch().rowCount() > 0)
                .map(late -> late.before(read.window))
                .filter(late -> !late.windows().isEmpty())
                .flatMap(late -> late.batch().isOnDisk() ? Stream.of(late) : late.parts().stream())
                .toList();
    }

    /** Whether a sealed window's seal is here, with every batch that it names. If not, the peers are asked. */
    boolean isWhole(long window, String stream) {
        Seal seal = ledger.seal(window);
        if (seal != null && entries(window, stream, seal.batches()) != null) return true;
        fetch(window, seal);
        return false;
    }

    private void fetch(long window, @Nullable Seal seal) {
        if (seal == null) fetcher.wantSeal(window);
        else if (!fetcher.isFetching(window))
            fetcher.want(window, seal.batches().keys());
    }

    private boolean isOver(Read read) {
        if (retired) return true;
        if (read.window >= oldestKept(read.lateness)) return false;
        read.gone.run();
        return true;
    }

    /** In the order of the log, which is the cheapest to read. Null if some are missing or damaged. */
    private @Nullable List<Entry> entries(long window, String stream, BatchSet sealed) {
        List<Entry> held = store.batchesIn(window);
        if (held.size() < sealed.size()) return null;
        var entries = new ArrayList<Entry>(sealed.size());
        int found = 0;
        for (Entry entry : held) {
            Label label = entry.label();
            if (!sealed.contains(label.key())) continue;
            found++;
            if (!label.source().stream().equals(stream) || Placeholder.is(label)) continue;
            if (store.isDamaged(label.key())) return null;
            entries.add(entry);
        }
        return found == sealed.size() ? entries : null;
    }

    private void load(Read read, List<Entry> entries, SealedWindow sealed) {
        WindowLoad.Cutter cutter = (batches, done) -> {
            if (streams.apply(read.stream) instanceof StreamDefinition stream)
                windowRows.cut(batches, read.window, stream.schema(), done);
            else done.accept(batches);
        };
        Previews.Split split = previews.split(read.window, read.stream, entries);
        new WindowLoad(loop, store, split.unread(), cutter, rest -> {
                    if (isOver(read)) return;
                    if (rest == null) start(read);
                    else
                        read.reply.accept(new SealedWindow(
                                read.window,
                                Stream.concat(split.previewed().stream(), rest.stream())
                                        .toList(),
                                sealed.arrivals(),
                                sealed.missingSources(),
                                sealed.absences()));
                })
                .start();
    }
}
