package dev.braid.replica.site;

import dev.braid.catalog.MissedArrivals;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.SealedLog.SealedWindow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Adds a site stage's {@link MissedArrivals} to the windows that it reads.
 *
 * @param log with no delay
 * @param firstSeal nothing has arrived at the trio before this window
 */
public record MissedReads(List<MissedArrivals> missed, SealedLog log, long firstSeal) {
    record Read(long arrivedIn, long rowsBefore) {}

    void addTo(SealedWindow sealed, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        add(readsFor(missed, sealed.window()).tailMap(firstSeal).values().iterator(), sealed, stream, reply, gone);
    }

    /** By their windows of arrival. Two tables may have missed the same, whose rows must count once. */
    static SortedMap<Long, Read> readsFor(List<MissedArrivals> missed, long frame) {
        var reads = new TreeMap<Long, Read>();
        for (MissedArrivals span : missed)
            span.takenIn(frame)
                    .forEach(window -> reads.merge(
                            window,
                            new Read(window, span.firstWindow()),
                            BinaryOperator.maxBy(Comparator.comparingLong(Read::rowsBefore))));
        return reads;
    }

    private void add(
            Iterator<Read> reads, SealedWindow sealed, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        if (!reads.hasNext()) {
            reply.accept(sealed);
            return;
        }
        Read read = reads.next();
        log.readArrivals(
                read.arrivedIn(),
                stream,
                arrived -> {
                    var all = new ArrayList<>(sealed.arrivals());
                    arrived.stream()
                            .map(late -> late.before(read.rowsBefore()))
                            .filter(late -> !late.windows().isEmpty())
                            .forEach(all::add);
                    add(
                            reads,
                            new SealedWindow(
                                    sealed.window(), sealed.batches(), all, sealed.missingSources(), sealed.absences()),
                            stream,
                            reply,
                            gone);
                },
                gone);
    }
}
