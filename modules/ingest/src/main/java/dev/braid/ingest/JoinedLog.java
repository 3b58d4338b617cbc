package dev.braid.ingest;

import dev.braid.frame.Batch;
import dev.braid.frame.LateRows;
import dev.braid.ingest.serve.SealedWindows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * The sealed windows of a trio's shards as one log, so that nothing after ingest knows of shards. A window is sealed once every shard that
 * may have rows of it has sealed it.
 *
 * <p>A node can't overlook such a shard. Buckets move only once all members know of the plan, and one that has lost that knowledge with its
 * disk learns no seal until it has it again. Its catalog may also be older than its log. So until it has merged with its peers, any shard
 * that is on its disk may have rows.
 */
final class JoinedLog {
    private final SealedWindows first;
    private final BooleanSupplier hasMerged;
    private final BooleanSupplier awaitsFormerLateBatches;
    private final CatalogFence fence;
    private final int shardsOnDisk;
    private final List<LocalShard> further;
    private final List<Runnable> listeners = new ArrayList<>();
    private long sealedBefore;
    private long announcedBefore;
    private boolean retired;

    /** @param further the trio's other shards, which may become more */
    JoinedLog(TrioMember first, List<LocalShard> further) {
        this.first = first.sealed;
        hasMerged = first.recovering.recovery::isReady;
        awaitsFormerLateBatches = first.exports::awaitsFormerLateBatches;
        shardsOnDisk = first.store.shardsOnDisk();
        this.further = further;
        fence = first.catalogFence;
        fence.onOpening(this::review);
    }

    SealedLog view() {
        return new View(this, 0);
    }

    /** Call it whenever a shard may have sealed more. */
    void review() {
        if (retired || announcedBefore == sealedBefore()) return;
        announcedBefore = sealedBefore;
        for (int i = 0; i < listeners.size(); i++) listeners.get(i).run();
    }

    /** This node has left the trio, and answers no more reads. */
    void retire() {
        retired = true;
    }

    /** A plan that is heard of only after its window must not take this back. It can't have been agreed. */
    private long sealedBefore() {
        boolean lacksAShard = !hasMerged.getAsBoolean() && shardsOnDisk > 1 + further.size();
        long least = lacksAShard || !fence.isOpen() ? 0 : first.sealedBefore();
        for (LocalShard shard : further) least = Math.min(least, Math.max(sealedBefore(shard), rowsFrom(shard)));
        sealedBefore = Math.max(sealedBefore, Math.max(least, oldestKept(0)));
        return sealedBefore;
    }

    private long rowsFrom(LocalShard shard) {
        return hasMerged.getAsBoolean() ? shard.rowsFromWindow() : Math.min(shard.rowsFromWindow(), shard.firstWindow);
    }

    private static long sealedBefore(LocalShard shard) {
        return shard.state().standing().sealedBefore();
    }

    private long oldestKept(long lateness) {
        long oldest = first.oldestKept(lateness);
        for (LocalShard shard : further)
            if (shard.state().oldestKept() > shard.rowsFromWindow())
                oldest = Math.max(oldest, shard.state().oldestKept());
        return oldest;
    }

    private void read(SealedWindows.Wish wish, Consumer<SealedLog.SealedWindow> reply, Runnable gone) {
        if (wish.decidedIn() >= sealedBefore())
            throw new IllegalArgumentException("window " + wish.window() + " is not sealed");
        if (retired) return;
        List<LocalShard> holders = further.stream()
                .filter(shard -> wish.window() >= rowsFrom(shard) && wish.decidedIn() < sealedBefore(shard))
                .toList();
        if (wish.window() < oldestKept(wish.lateness())) gone.run();
        else if (holders.isEmpty()) first.read(wish, reply, gone);
        else {
            var parts = new Parts(1 + holders.size(), reply, gone);
            for (LocalShard shard : holders)
                shard.ask((member, part) -> readPart(member.sealed, wish, part), parts::add);
            readPart(first, wish, parts::add);
        }
    }

    private void preview(long window, String stream, Consumer<SealedLog.Preview> reply) {
        if (retired || window != sealedBefore()) return;
        LocalShard.<SealedLog.Preview>gather(
                further.stream().filter(shard -> window >= rowsFrom(shard)).toList(),
                (member, answer) -> member.sealed.preview(window, stream, answer),
                others -> first.preview(
                        window, stream, own -> reply.accept(others.stream().reduce(own, SealedLog.Preview::and))));
    }

    /** A part is empty if it is no longer kept. */
    private static void readPart(
            SealedWindows shard, SealedWindows.Wish wish, Consumer<Optional<SealedLog.SealedWindow>> part) {
        shard.read(wish, window -> part.accept(Optional.of(window)), () -> part.accept(Optional.empty()));
    }

    private final class Parts {
        private final List<SealedLog.SealedWindow> read = new ArrayList<>();
        private final int count;
        private final Consumer<SealedLog.SealedWindow> reply;
        private final Runnable gone;
        private boolean isGone;

        Parts(int count, Consumer<SealedLog.SealedWindow> reply, Runnable gone) {
            this.count = count;
            this.reply = reply;
            this.gone = gone;
        }

        void add(Optional<SealedLog.SealedWindow> part) {
            if (isGone || retired) return;
            isGone = part.isEmpty();
            part.ifPresent(read::add);
            if (isGone) gone.run();
            else if (read.size() == count) reply.accept(joined());
        }

        private SealedLog.SealedWindow joined() {
            var batches = new ArrayList<Batch>();
            var arrivals = new ArrayList<LateRows>();
            var absent = new HashSet<String>();
            int missing = 0;
            for (SealedLog.SealedWindow part : read) {
                batches.addAll(part.batches());
                arrivals.addAll(part.arrivals());
                missing += part.missingSources();
                // Around a move, two shards may await one source.
                for (String source : part.absences().sources()) if (!absent.add(source)) missing--;
            }
            return new SealedLog.SealedWindow(
                    read.getFirst().window(),
                    batches,
                    arrivals,
                    missing,
                    read.stream().map(SealedLog.SealedWindow::absences).reduce(Absences.NONE, Absences::and));
        }
    }

    private record View(JoinedLog log, long lateness) implements SealedLog {
        @Override
        public long sealedBefore() {
            return log.sealedBefore() - lateness;
        }

        @Override
        public long oldestKept() {
            return log.oldestKept(lateness);
        }

        /** The other shards keep all that the first does. */
        @Override
        public void retain(LongUnaryOperator neededFrom) {
            log.first.retain(neededFrom);
        }

        @Override
        public void watch(Runnable listener) {
            log.listeners.add(listener);
        }

        @Override
        public void read(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
            log.read(new SealedWindows.Wish(window, stream, lateness, SealedWindows.Wanted.BATCHES), reply, gone);
        }

        @Override
        public void readWithArrivals(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
            log.read(new SealedWindows.Wish(window, stream, lateness, SealedWindows.Wanted.BOTH), reply, gone);
        }

        @Override
        public void readArrivals(long window, String stream, Consumer<List<LateRows>> reply, Runnable gone) {
            log.read(
                    new SealedWindows.Wish(window, stream, lateness, SealedWindows.Wanted.ARRIVALS),
                    read -> reply.accept(read.arrivals()),
                    gone);
        }

        @Override
        public void preview(long window, String stream, Consumer<Preview> reply) {
            if (lateness == 0) log.preview(window, stream, reply);
        }

        @Override
        public boolean awaitsFormerLateBatches() {
            return log.awaitsFormerLateBatches.getAsBoolean();
        }

        @Override
        public SealedLog delayedBy(long windows) {
            return new View(log, lateness + windows);
        }
    }
}
