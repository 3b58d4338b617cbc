package dev.braid.simulator.check;

import dev.braid.catalog.TrioInput;
import dev.braid.cluster.BucketMove;
import dev.braid.cluster.Buckets;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.frame.LateRows;
import dev.braid.ingest.Absences;
import dev.braid.ingest.SaveOutcome;
import dev.braid.ingest.SealedLog;
import dev.braid.simulator.client.SentBatch;
import dev.braid.simulator.client.SimulatedSource;
import dev.braid.simulator.cluster.SimulatedCluster;
import dev.braid.simulator.cluster.Violation;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Notes when each late batch arrived, which no receipt says. It must do so once, after the windows that it missed, and no
 * later than its receipt. Only logs that should have some arrival are read, by each member in turn.
 */
public final class ArrivalWatch {
    private static final Duration TICK = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private record Place(String trio, String stream, long window) {}

    private record Key(String stream, Digest batch) {}

    private record Arrival(long window, List<Long> lateWindows) {}

    private record Filling(String source, long from) {}

    private record Awaited(SentBatch sent, List<Long> lateWindows, AtomicLong receiptWindow) {}

    private final SimulatedCluster cluster;
    private final List<SimulatedSource> sources;
    /** For each source, how many of its first batches have been looked at. */
    private final Map<String, Integer> seen = new HashMap<>();

    private final List<Awaited> awaited = new ArrayList<>();
    private final Set<Place> read = new HashSet<>();
    private final Map<Key, Arrival> arrivals = new HashMap<>();
    private final Map<Filling, Long> fillings = new HashMap<>();
    private int turn;

    public ArrivalWatch(SimulatedCluster cluster, List<SimulatedSource> sources) {
        this.cluster = cluster;
        this.sources = sources;
    }

    /** Follows the sources for the rest of the run, so that no arrival expires unseen. */
    public void start() {
        look();
        cluster.world.after(TICK, this::start);
    }

    /** Runs the world until every late batch with a receipt has been found, unless its trio has yet to open. */
    void finish() {
        long end = cluster.world.millis() + PATIENCE.toMillis();
        for (look();
                awaited.stream().anyMatch(batch -> firstWindowOf(trioOf(batch)) <= Windows.of(cluster.world.millis()));
                look()) {
            if (cluster.world.millis() > end) throw new Violation("no-arrival", awaited.getFirst() + " can't be read");
            cluster.world.runFor(TICK);
        }
    }

    private void look() {
        for (SimulatedSource source : sources) noteReceipts(source);
        turn++;
        var asked = new HashSet<Place>();
        awaited.removeIf(batch -> hasArrived(batch) || !seek(batch, asked));
    }

    private void noteReceipts(SimulatedSource source) {
        int next = seen.getOrDefault(source.name, 0);
        for (;
                next < source.batches.size() && source.batches.get(next).receipt instanceof SaveOutcome.Saved receipt;
                next++) {
            SentBatch sent = source.batches.get(next);
            if (!receipt.lateWindows().isEmpty())
                await(new Awaited(sent, receipt.lateWindows(), new AtomicLong(Windows.of(cluster.world.millis()))));
        }
        seen.put(source.name, next);
    }

    /** A receipt's window is the one on its site's clock, which is ahead if the whole trio has started under a wrong one. */
    private void await(Awaited batch) {
        awaited.add(batch);
        Trio trio = trioOf(batch);
        for (NodeId node : trio.members())
            if (cluster.running(node) instanceof SimulatedCluster.Running running)
                cluster.machine(node)
                        .run(() -> running.member().ingest().readSiteClock(trio.name(), millis -> {
                            if (millis != Long.MAX_VALUE)
                                batch.receiptWindow.accumulateAndGet(Windows.of(millis), Math::max);
                        }));
    }

    private boolean hasArrived(Awaited batch) {
        if (batch.sent.batch.rowCount() == 0) return hasFilledItsTime(batch.sent);
        Arrival arrival = arrivals.get(new Key(batch.sent.stream, batch.sent.batch.digest()));
        if (arrival == null) return false;
        if (!arrival.lateWindows.equals(batch.lateWindows) || arrival.window <= batch.lateWindows.getLast())
            throw new Violation("wrong-arrival", batch + " had " + arrival);
        batch.sent.arrivedIn = arrival.window;
        cluster.census.add("effect", "a late batch arrived");
        return true;
    }

    /** An empty batch arrives only if its source is missing from one of its windows. */
    private boolean hasFilledItsTime(SentBatch sent) {
        Long window = fillings.get(new Filling(sent.batch.source(), sent.batch.from()));
        if (window != null) sent.arrivedIn = window;
        return window != null;
    }

    /** Asks for the windows in which it may have arrived. False if those have expired. */
    private boolean seek(Awaited batch, Set<Place> asked) {
        Trio trio = trioOf(batch);
        NodeId node = trio.members().get(turn % trio.members().size());
        if (!cluster.ready(node)
                || !(cluster.running(node) instanceof SimulatedCluster.Running member)
                || !(member.member().ingest().sealedLog(trio.name()) instanceof SealedLog log)) return true;

        long opened = firstWindowOf(trio);
        long first = Math.max(batch.lateWindows.getLast() + 1, opened);
        // The site's clock may be a little ahead of the world's.
        long last = Math.max(batch.receiptWindow.get() + 1, opened);
        boolean allRead = true;
        for (long window = Math.max(first, log.oldestKept()); window <= last; window++) {
            var place = new Place(trio.name(), batch.sent.stream, window);
            if (read.contains(place)) continue;
            allRead = false;
            if (window < log.sealedBefore() && asked.add(place))
                cluster.machine(node)
                        .run(() -> log.readWithArrivals(
                                place.window, place.stream, found -> note(place, found), () -> {}));
        }
        if (allRead && mayHaveMoved(batch)) return true;
        if (allRead && first >= log.oldestKept() && batch.sent.batch.rowCount() > 0)
            throw new Violation("never-arrived", batch.toString());
        return !allRead;
    }

    /** A site acts on a move once it has agreed to it, which the catalog may learn much later. */
    private boolean mayHaveMoved(Awaited batch) {
        Buckets buckets = cluster.topology.site(batch.sent.site.name()).buckets();
        return buckets.planned() instanceof BucketMove move
                && move.startMillis() <= batch.sent.batch.from()
                && move.moves(buckets.bucketOf(batch.sent.batch.source()));
    }

    private Trio trioOf(Awaited batch) {
        return cluster.trioOf(batch.sent.site, batch.sent.batch.source(), batch.sent.batch.from());
    }

    private long firstWindowOf(Trio trio) {
        return cluster.catalog().inputs().stream()
                .filter(feed -> feed.trio().equals(trio.name()))
                .mapToLong(TrioInput::firstWindow)
                .min()
                .orElseThrow();
    }

    private void note(Place place, SealedLog.SealedWindow found) {
        read.add(place);
        for (Absences.Stretch filled : found.absences().filled())
            fillings.put(new Filling(filled.source(), filled.from()), place.window);
        for (LateRows late : found.arrivals()) {
            var arrival = new Arrival(place.window, late.windows());
            Arrival known =
                    arrivals.putIfAbsent(new Key(place.stream, late.batch().digest()), arrival);
            if (known != null && !known.equals(arrival))
                throw new Violation("arrived-twice", late.batch().source() + " had " + known + " and " + arrival);
        }
    }
}
