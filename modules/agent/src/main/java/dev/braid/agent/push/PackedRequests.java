package dev.braid.agent.push;

import dev.braid.agent.formats.ParcelInput;
import dev.braid.agent.formats.SampleId;
import dev.braid.client.Parcel;
import dev.braid.wire.Digest;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** Puts requests' rows into one parcel, and then finds from its receipts what became of each. */
final class PackedRequests {
    /**
     * @param skipped how many of the part's rows could not be added
     * @param places those of the others in the parcel, unless they were saved before
     */
    private record Packed(Request request, RequestLog.Part part, int skipped, List<Long> places) {}

    private final Parcel parcel;
    private final RequestLog log;
    private final ParcelInput.Feed feed;
    private final List<Packed> packed = new ArrayList<>();

    /** A sample that comes twice is added once, and both share its fate. */
    private final Map<SampleId, Long> placeOfSample;

    PackedRequests(Parcel parcel, RequestLog log, ParcelInput.Feed feed, int expectedRows) {
        placeOfSample = LinkedHashMap.newLinkedHashMap(expectedRows);
        this.parcel = parcel;
        this.log = log;
        this.feed = feed;
    }

    /**
     * Adds a request's rows from one up to another, or as many as fit. Returns the first that it hasn't added.
     *
     * @param arrivals when each row came
     * @param untilMillis it stops at a row that came later
     */
    int add(Request request, int from, int to, IntToLongFunction arrivals, long untilMillis) {
        int end = Math.min(to, request.samples().size()), next = from, skipped = 0;
        var places = new ArrayList<Long>();
        for (; next < end; next++) {
            long arrived = arrivals.applyAsLong(next);
            if (arrived > untilMillis || !parcel.takes(arrived)) break;
            try {
                Request.Sample sample = request.samples().get(next);
                if (!log.isSaved(sample.id()))
                    places.add(placeOfSample.computeIfAbsent(sample.id(), _ -> add(sample, arrived)));
            } catch (MalformedException e) {
                feed.skipped(e);
                request.noteProblem(String.valueOf(e.getMessage()));
                skipped++;
            }
        }
        if (next > from)
            packed.add(new Packed(
                    request, new RequestLog.Part(request.key(), request.message, from, next), skipped, places));
        return next;
    }

    private long add(Request.Sample sample, long arrivedMillis) {
        feed.add(sample.values(), feed.timeOf(sample.values(), parcel.packedMillis()), arrivedMillis, parcel);
        return parcel.lastPlace();
    }

    List<RequestLog.Part> parts() {
        return packed.stream().map(Packed::part).toList();
    }

    /** Call it once the parcel has been sent. */
    void finish() throws IOException {
        var progress = new HashMap<Digest, RequestLog.Progress>();
        for (Packed each : packed) {
            int skipped = log.progressOf(each.part.request()).skipped() + each.skipped;
            for (Long place : each.places)
                if (parcel.rejectionOf(place) instanceof String problem) {
                    each.request.noteProblem(problem);
                    skipped++;
                }
            progress.put(each.part.request(), new RequestLog.Progress(each.part.to(), skipped));
        }
        placeOfSample.values().removeIf(place -> parcel.rejectionOf(place) != null);
        log.finish(progress, List.copyOf(placeOfSample.keySet()));
    }
}
