package dev.braid.ingest;

import dev.braid.platform.Beat;
import dev.braid.platform.Loop;
import dev.braid.wire.Windows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Looks for the batches whose {@link Stub stubs} senders echo, and stops the trio if one is gone. An export has every batch that had its
 * receipt, so a miss is proof. That costs a window's reading, so it is done only for stubs from before a <i>break</i>: a start, a
 * standstill, a step of the clock or a new session with a peer. No two members can go back without one. What goes back loses its newest
 * batches, so the last stub of each second stands for the others.
 */
final class StubAudit {
    /** Beats that are further apart have had a standstill between them. */
    private static final long MOST_BEAT_MILLIS = 2000;

    /** How far the members' clocks may differ before sound stubs are looked up. */
    private static final long SKEW_MILLIS = 100;

    /** A break may show only after the stub has come. */
    private static final long HOLD_NANOS = 5_000_000_000L;

    /** After so long with no stub it stops watching, and then takes the time between for a break. */
    private static final long WATCH_NANOS = 300_000_000_000L;

    private static final int MOST_SECONDS = 4096;

    /** @param isAhead it was given later than the present, as after a clock has gone back with its machine */
    private record Heard(Stub stub, long atNanos, boolean isAhead) {}

    private final Loop loop;
    private final Seat seat;
    private final BiConsumer<Stub, Consumer<ExportOutcome>> exportOfSite;

    /** By the second in which they were given. */
    private final TreeMap<Long, Heard> open = new TreeMap<>();

    /** For each second, when the last stub was given that needs no more thought. A WebSocket echoes one for as long as it lasts. */
    private final LinkedHashMap<Long, Long> settled = new LinkedHashMap<>(16, 0.75f, true);

    private long steadySinceMillis;
    private long beatMillis;
    private long sessions;
    private long heardNanos;
    private boolean isWatching;
    private boolean isLooking;

    StubAudit(Loop loop, Seat seat, BiConsumer<Stub, Consumer<ExportOutcome>> exportOfSite) {
        this.loop = loop;
        this.seat = seat;
        this.exportOfSite = exportOfSite;
    }

    void hear(Stub stub) {
        long second = Windows.of(stub.givenMillis());
        heardNanos = loop.nanos();
        var heard = new Heard(stub, heardNanos, stub.givenMillis() > loop.wallMillis() + SKEW_MILLIS);
        if (settled.getOrDefault(second, 0L) < stub.givenMillis())
            open.merge(second, heard, (known, _) -> known.stub.givenMillis() < stub.givenMillis() ? heard : known);
        if (open.size() > MOST_SECONDS) open.pollFirstEntry();
        if (!isWatching) beat();
    }

    private void beat() {
        long now = loop.wallMillis(),
                nowSessions =
                        seat.first().peers.get(0).sessions()
                                + seat.first().peers.get(1).sessions();
        if (now < beatMillis || now > beatMillis + MOST_BEAT_MILLIS || nowSessions != sessions) steadySinceMillis = now;
        beatMillis = now;
        sessions = nowSessions;
        // Without a peer it can't know yet whether both have gone back.
        if (seat.first().peers.anyStoring())
            for (Heard heard : List.copyOf(open.values()))
                if (!isSuspect(heard) && loop.nanos() - heard.atNanos > HOLD_NANOS) settle(heard.stub);
        lookUpBefore(Long.MAX_VALUE);
        isWatching = !seat.isRetired() && (!open.isEmpty() || loop.nanos() - heardNanos < WATCH_NANOS);
        if (isWatching) loop.schedule(Beat.nanosToNext(loop), this::beat);
    }

    private boolean isSuspect(Heard heard) {
        return heard.isAhead || heard.stub.givenMillis() <= steadySinceMillis + SKEW_MILLIS;
    }

    private void settle(Stub stub) {
        long second = Windows.of(stub.givenMillis());
        if (open.get(second) instanceof Heard heard && heard.stub.equals(stub)) open.remove(second);
        settled.merge(second, stub.givenMillis(), Math::max);
        if (settled.size() > MOST_SECONDS) settled.pollFirstEntry();
    }

    /** One at a time, the newest first. Those that get no verdict have another turn at the next beat. */
    private void lookUpBefore(long second) {
        if (isLooking || seat.isRetired() || !seat.isReady()) return;
        for (Map.Entry<Long, Heard> entry :
                open.headMap(second, false).descendingMap().entrySet()) {
            Stub stub = entry.getValue().stub;
            if (!isSuspect(entry.getValue())) continue;
            isLooking = true;
            // A batch that began as its bucket moved may be at another trio.
            seat.exportNow(
                    stub.stream(),
                    stub.window(),
                    stub.window(),
                    false,
                    own -> search(
                            stub,
                            own,
                            () -> exportOfSite.accept(
                                    stub,
                                    all -> search(stub, all, () -> {
                                        if (!seat.isRetired())
                                            seat.noteLossOfBatchSavedIn(Windows.of(stub.givenMillis()));
                                        conclude(stub, true);
                                    }))));
            return;
        }
    }

    private void search(Stub stub, ExportOutcome export, Runnable missed) {
        if (export instanceof ExportOutcome.Pages pages)
            pages.next(
                    page -> {
                        if (page.isEmpty()) missed.run();
                        else if (page.stream().anyMatch(saved -> stub.isOf(saved.batch()))) conclude(stub, true);
                        else search(stub, pages, missed);
                    },
                    _ -> conclude(stub, false));
        else conclude(stub, export instanceof ExportOutcome.Gone);
    }

    private void conclude(Stub stub, boolean isSettled) {
        if (isSettled) settle(stub);
        isLooking = false;
        loop.defer(() -> lookUpBefore(Windows.of(stub.givenMillis())));
    }
}
