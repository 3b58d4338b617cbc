package dev.braid.ingest.copy;

import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.wire.Digest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Fetches particular records that something here is waiting for. Whoever waits asks again in every pass. */
public final class Fetcher {
    /** A copy that is on its way needs no asking. */
    private static final long FIRST_WAIT_NANOS = 2_000_000;

    private static final long RETRY_NANOS = 100_000_000;
    private static final int MAX_WINDOWS = 32;

    private static final class Attempt {
        final Set<Digest> keys = new LinkedHashSet<>();
    }

    private record Request(int slot, long window) {}

    private final Loop loop;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Store store;
    private final CopyReconciler reconciler;
    private final Map<Long, Attempt> wanted = new HashMap<>();

    /** A peer is not asked about a window again until it has answered, however slow it is. */
    private final Set<Request> outstanding = new HashSet<>();

    private long changes;

    public Fetcher(Loop loop, Pulse pulse, TrioPeers peers, Store store, CopyReconciler reconciler) {
        this.loop = loop;
        this.pulse = pulse;
        this.peers = peers;
        this.store = store;
        this.reconciler = reconciler;
    }

    public void want(long window, List<Digest> keys) {
        if (wanted.containsKey(window) || wanted.size() < MAX_WINDOWS)
            wanted.computeIfAbsent(window, this::begin).keys.addAll(keys);
    }

    /** Grows whenever an attempt ends or a record arrives, which is when it is worth looking again. */
    public long changes() {
        return changes + store.log().lazyBarrier();
    }

    public boolean isFetching(long window) {
        return wanted.containsKey(window);
    }

    public void wantSeal(long window) {
        want(window, List.of(Label.key(Label.Kind.SEAL, window)));
    }

    private Attempt begin(long window) {
        var attempt = new Attempt();
        loop.schedule(peers.bothPrompt() ? TrioPeers.COPY_LAG_NANOS : FIRST_WAIT_NANOS, () -> ask(window, attempt));
        return attempt;
    }

    /** Asks both peers at once, because the one that took a batch may be the one that has just died. */
    private void ask(long window, Attempt attempt) {
        List<Digest> asked =
                attempt.keys.stream().filter(key -> !store.holds(window, key)).toList();
        Runnable end = () -> {
            if (!wanted.remove(window, attempt)) return;
            changes++;
            pulse.wake();
        };
        if (asked.isEmpty()) {
            end.run();
            return;
        }
        for (TrioPeer peer : peers) {
            var request = new Request(peer.slot(), window);
            if (!peer.isOpen() || !outstanding.add(request)) continue;
            reconciler.fetch(peer, window, asked, _ -> {
                outstanding.remove(request);
                if (asked.stream().allMatch(key -> store.holds(window, key))) end.run();
            });
        }
        long roundTrip = Math.max(peers.get(0).roundTripNanos(), peers.get(1).roundTripNanos());
        loop.schedule(RETRY_NANOS + 2 * roundTrip, end);
    }
}
