package dev.braid.ingest.copy;

import dev.braid.ingest.link.Calls;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeer;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.store.Content;
import dev.braid.ingest.store.Entry;
import dev.braid.ingest.store.Label;
import dev.braid.ingest.store.OldPages;
import dev.braid.ingest.store.Page;
import dev.braid.ingest.store.Store;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Loop;
import dev.braid.platform.Metrics;
import dev.braid.platform.Platform;
import dev.braid.wire.Digest;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what a peer holds and this member lacks, by comparing sums of keys: first of pages, then of their slices. It keeps no cursor, so it
 * mends a missed message, an old disk, an empty one and damage in the same way.
 */
public final class CopyReconciler {
    /** Stands for the end of time as a last window. */
    public static final long ALL_LATER = Long.MAX_VALUE / 2;

    /** Why pages are compared. */
    public enum Purpose {
        /** A start, which takes the peer's on-time marks as well. */
        MERGE,
        LIVE,
        HISTORY
    }

    /** How a comparison ended. */
    public enum Result {
        FAILED,
        DONE,
        /** Done, with a peer that has merged its own history since it started. */
        DONE_WITH_WHOLE_PEER
    }

    private static final long TIMEOUT_NANOS = 2_000_000_000;
    private static final int MAX_DOUBLINGS = 4;
    private static final int KEYS_PER_PULL = 2048;

    /** Keeps the history from taking all of the loop and the disk. */
    private static final long HISTORY_PAUSE_NANOS = 10_000_000;

    /** A peer with no more load than this is asked without a rest. */
    private static final int IDLE_PERCENT = 30;

    private static final int MOST_RESTS_PER_PULL = 4;
    private static final long LONGEST_REST_NANOS = 500_000_000;

    /** A record whose pieces are still at the peer, or whose old pages are not in memory. */
    private record Pending(Label label, Content theirs) {}

    private final Loop loop;
    private final Calls calls;
    private final String shard;
    private final Store store;
    private final Admission admission;
    private final Transfers transfers;
    private final Pulse pulse;
    private final TrioPeers peers;
    private final Metrics.Counter fetched;

    /** The peer may be overloaded, or its reply large, so each timeout in a session allows more time. */
    private final int[] failures = new int[2];

    private long peersKeepFrom;

    public CopyReconciler(
            Platform platform,
            Calls calls,
            String shard,
            Store store,
            Admission admission,
            Transfers transfers,
            Pulse pulse,
            TrioPeers peers) {
        this.peers = peers;
        this.transfers = transfers;
        loop = platform.loop();
        this.calls = calls;
        this.shard = shard;
        this.store = store;
        this.admission = admission;
        this.pulse = pulse;
        fetched = platform.metrics()
                .counter("braid_ingest_fetched_records_total", "Batches and seals fetched from peers", "trio", shard);
    }

    public void compare(TrioPeer peer, Purpose purpose, long firstWindow, long lastWindow, Consumer<Result> done) {
        new Job(peer, purpose, Page.of(lastWindow), done).compareFrom(Math.max(0, Page.of(firstWindow)));
    }

    /** Fetches those of some records of a window that the peer has. */
    void fetch(TrioPeer peer, long window, List<Digest> keys, Consumer<Result> done) {
        var job = new Job(peer, Purpose.LIVE, 0, done);
        // The two peers are asked from opposite ends, so that what is wanted of both comes once.
        List<Digest> inTurn = peer.slot() == 0 ? keys : keys.reversed();
        job.pull(Page.of(window), inTurn, key -> store.holds(window, key), () -> job.end(Result.DONE));
    }

    /** A comparison says nothing of the windows before this one, since a peer may have dropped them. */
    public long peersKeepFrom() {
        return peersKeepFrom;
    }

    /** A new session starts with the short timeout. */
    public void forget(TrioPeer peer) {
        failures[peer.slot()] = 0;
    }

    private void readOldestKept(WireReader reply) {
        peersKeepFrom = Math.max(peersKeepFrom, reply.varint());
    }

    private final class Job {
        private final TrioPeer peer;
        private final Purpose purpose;
        private final long lastPage;
        private final Consumer<Result> done;
        private boolean peerWhole = true;
        /** About twice what fits in a reply. */
        private int keysPerPull = KEYS_PER_PULL;
        /** Lets go of the page that is being compared. */
        private Runnable unpin = () -> {};

        Job(TrioPeer peer, Purpose purpose, long lastPage, Consumer<Result> done) {
            this.peer = peer;
            this.purpose = purpose;
            this.lastPage = lastPage;
            this.done = done;
        }

        void compareFrom(long first) {
            var sums = new WireWriter();
            int count = 0;
            long last = lastPage;
            for (long page = store.nextPage(first);
                    page <= last && purpose != Purpose.MERGE;
                    page = store.nextPage(page + 1)) {
                sums.varint(page - first).i64(store.keySum(page));
                if (++count == PageServer.MAX_PAGES) last = page;
            }
            var request =
                    new WireWriter().varint(first).varint(last).varint(count).raw(sums.array(), 0, sums.size());
            call(Calls.Request.COMPARE, request, in -> {
                peerWhole &= in.bool();
                long through = in.varint();
                List<Long> pages = in.list(WireReader::varint);
                readOldestKept(in);
                pullEach(pages.iterator(), through);
            });
        }

        private void pullEach(Iterator<Long> pages, long through) {
            if (pages.hasNext()) {
                long page = pages.next();
                Runnable again = () -> pull(page, wantedAgain(page), _ -> false, () -> pullEach(pages, through));
                store.oldPages().withWhole(page, OldPages.FOR_SAVING, () -> {
                    pinInstead(store.oldPages().pin(page));
                    list(page, 0, again);
                });
            } else if (through < lastPage) compareFrom(through + 1);
            else end(peerWhole ? Result.DONE_WITH_WHOLE_PEER : Result.DONE);
        }

        /** Fetches what the peer lists of a page, and this member lacks. */
        private void list(long page, long skip, Runnable then) {
            var request = new WireWriter().varint(page).varint(skip);
            for (long sum : store.sliceSums(page)) request.i64(sum);
            call(Calls.Request.LIST, request, in -> {
                List<Digest> keys = in.list(WireReader::digest);
                long next = in.varint();
                readOldestKept(in);
                Predicate<Digest> isHere = key -> store.find(page * Page.WINDOWS, key) != null;
                pull(page, keys, isHere, next == 0 ? then : () -> list(page, next, then));
            });
        }

        void pull(long page, List<Digest> keys, Predicate<Digest> isHere, Runnable then) {
            pullNext(page, new ArrayDeque<>(keys), isHere, then);
        }

        private void pullNext(long page, ArrayDeque<Digest> keys, Predicate<Digest> isHere, Runnable then) {
            var asked = new ArrayList<Digest>();
            while (asked.size() < keysPerPull && keys.poll() instanceof Digest key)
                if (!isHere.test(key)) asked.add(key);
            if (asked.isEmpty()) {
                then.run();
                return;
            }
            if (!admission.takes(purpose)) {
                loop.schedule(TIMEOUT_NANOS / 4, () -> end(Result.FAILED));
                return;
            }
            long askedNanos = loop.nanos();
            var request = new WireWriter().varint(page).list(asked, WireWriter::digest);
            call(Calls.Request.PULL, request, in -> {
                boolean room = true;
                var pending = new ArrayList<Pending>();
                while (room && in.bool()) {
                    Label label = Label.read(in);
                    Content content = Content.read(in);
                    if (content.isWhole() && store.oldPages().hasAround(label)) room = adopt(label, content);
                    else pending.add(new Pending(label, content));
                }
                store.log().barrier();
                pulse.wake();
                if (!room) {
                    end(Result.FAILED);
                    return;
                }
                int covered = in.bounded(asked.size());
                int loadPercent = in.bounded(100);
                readOldestKept(in);
                asked.subList(covered, asked.size()).reversed().forEach(keys::addFirst);
                if (covered < asked.size()) keysPerPull = Math.min(KEYS_PER_PULL, 2 * covered + 1);
                else keysPerPull = Math.min(KEYS_PER_PULL, 2 * keysPerPull);
                long restNanos = Math.max(
                        purpose == Purpose.HISTORY ? HISTORY_PAUSE_NANOS : 0,
                        keys.isEmpty() ? 0 : restNanos(loop.nanos() - askedNanos, loadPercent));
                Runnable next = () -> pullNext(page, keys, isHere, then);
                transferEach(pending.iterator(), restNanos == 0 ? next : () -> loop.schedule(restNanos, next));
            });
        }

        /** While the peers can save and seal without this member, it takes only a share of what their live work leaves. */
        private long restNanos(long tookNanos, int loadPercent) {
            if (!peers.bothStoring() || loadPercent <= IDLE_PERCENT) return 0;
            double rests = (double) (loadPercent - IDLE_PERCENT) / Math.max(1, 100 - loadPercent);
            return Math.min(LONGEST_REST_NANOS, (long) ((double) tookNanos * Math.min(MOST_RESTS_PER_PULL, rests)));
        }

        private void transferEach(Iterator<Pending> records, Runnable then) {
            while (records.hasNext()) {
                Pending next = records.next();
                Runnable transfer = () -> transfer(next, () -> transferEach(records, then));
                if (!store.oldPages().hasAround(next.label)) {
                    if (!store.oldPages().withAround(next.label, next.theirs.head().length, transfer))
                        end(Result.FAILED);
                    return;
                }
                if (!next.theirs.isWhole()) {
                    transfer.run();
                    return;
                }
                if (!keep(next.label, next.theirs)) return;
            }
            then.run();
        }

        private void transfer(Pending record, Runnable then) {
            Consumer<@Nullable Content> arrived = own -> {
                if (keep(record.label, own)) then.run();
            };
            if (record.theirs.isWhole()) arrived.accept(record.theirs);
            else transfers.fetch(peer, record.label, record.theirs, purpose, arrived);
        }

        /** If it can't, the comparison has failed. */
        private boolean keep(Label label, @Nullable Content own) {
            boolean stored = own != null && adopt(label, own);
            store.log().barrier();
            pulse.wake();
            if (!stored) end(Result.FAILED);
            return stored;
        }

        private boolean adopt(Label label, Content content) {
            fetched.add(1);
            return admission.adopt(label, content, purpose);
        }

        private void pinInstead(Runnable unpinNext) {
            unpin.run();
            unpin = unpinNext;
        }

        void end(Result result) {
            pinInstead(() -> {});
            done.accept(result);
            pulse.wake();
        }

        /** The records here that are damaged, or that a peer's mark could make on time. */
        private List<Digest> wantedAgain(long page) {
            var keys = new ArrayList<Digest>();
            for (Entry entry : store.entries(page)) {
                Label label = entry.label();
                if (store.isDamaged(label.key()) || (purpose == Purpose.MERGE && admission.couldInherit(label)))
                    keys.add(label.key());
            }
            return keys;
        }

        private void call(Calls.Request request, WireWriter content, Consumer<WireReader> replied) {
            int slot = peer.slot();
            var priority = purpose == Purpose.HISTORY ? Messenger.Priority.CATCH_UP : Messenger.Priority.LIVE;
            long timeout = (TIMEOUT_NANOS + 4 * peer.roundTripNanos()) << failures[slot];
            long sentNanos = loop.nanos();
            calls.call(
                    new Calls.Target(peer.id(), shard, priority, timeout),
                    request,
                    content,
                    in -> {
                        if (request == Calls.Request.PULL && loop.nanos() - sentNanos < TIMEOUT_NANOS / 2)
                            failures[slot] = 0;
                        replied.accept(in);
                    },
                    () -> {
                        if (peer.isOpen()) failures[slot] = Math.min(failures[slot] + 1, MAX_DOUBLINGS);
                        end(Result.FAILED);
                    });
        }
    }
}
